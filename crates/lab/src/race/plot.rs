//! Accuracy against time, as an SVG.

use anyhow::Result;
use plotters::prelude::*;

use super::{Race, Runner};

/// The runners that are drawn, in colours that colour-blind readers can tell apart.
const DRAWN: [(&str, RGBColor); 6] = [
    ("Relaywood", RGBColor(0, 114, 178)),
    ("synchronous", RGBColor(213, 94, 0)),
    ("synchronous, free network", RGBColor(230, 159, 0)),
    ("plain SGD, free network", RGBColor(120, 120, 120)),
    ("RelaySGD, free network", RGBColor(0, 158, 115)),
    ("gossip, free network", RGBColor(204, 121, 167)),
];
const FONT: &str = "sans-serif";

pub fn draw(race: &Race) -> Result<String> {
    let ends = race.runners.iter().filter(|runner| runner.real).flat_map(|r| r.curve.last());
    let end_s = ends.map(|(at_s, _)| *at_s).fold(1.0, f64::max);
    let best = race.runners.iter().flat_map(|r| &r.curve).map(|point| point.1).fold(0.0, f32::max);
    let mark = race.pass_mark;

    let mut svg = String::new();
    let area = SVGBackend::with_string(&mut svg, (880, 480)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(format!("{}: time to within a point of the baseline", race.name), (FONT, 22))
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(52)
        .build_cartesian_2d(0.0..end_s, 0.0..best.max(mark) + 2.0)?;
    (chart.configure_mesh().max_light_lines(0).bold_line_style(BLACK.mix(0.07)))
        .label_style((FONT, 15))
        .x_label_formatter(&|at_s| format!("{at_s:.0}"))
        .y_label_formatter(&|accuracy| format!("{accuracy:.0}"))
        .x_desc("seconds")
        .y_desc("test accuracy, %")
        .draw()?;
    chart.draw_series(DashedLineSeries::new([(0.0, mark), (end_s, mark)], 6, 5, BLACK.into()))?;
    for (name, colour) in DRAWN {
        let Some(runner) = race.runner(name) else { continue };
        let style = colour.stroke_width(if runner.real { 3 } else { 1 });
        let shown = runner.curve.iter().copied().take_while(|(at_s, _)| *at_s <= end_s);
        (chart.draw_series(LineSeries::new(shown, style))?)
            .label(label(runner))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        let passes = runner.time_to_pass_mark_s.filter(|at_s| *at_s <= end_s);
        chart.draw_series(passes.map(|at_s| Circle::new((at_s, mark), 5, colour.filled())))?;
    }
    (chart.configure_series_labels().position(SeriesLabelPosition::LowerRight))
        .label_font((FONT, 16))
        .background_style(WHITE.mix(0.85))
        .draw()?;
    area.present()?;
    drop((chart, area));
    Ok(svg)
}

fn label(runner: &Runner) -> String {
    let time = runner.time_to_pass_mark_s.map_or("never".into(), |at_s| format!("{at_s:.0} s"));
    format!("{} ({}): {time}", runner.name, if runner.real { "real" } else { "virtual" })
}
