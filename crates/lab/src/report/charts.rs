//! The report's charts, as SVG.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::types::RangedCoordf64;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use relaywood_task::baseline::Tuned;

use super::Report;
use super::timeline::Slice;
use crate::audit::Effect;
use crate::baselines::MARGIN;

pub const BLUE: RGBColor = RGBColor(0x0a, 0x66, 0xb2);
pub const GREEN: RGBColor = RGBColor(0x2f, 0x8f, 0x6b);
pub const ORANGE: RGBColor = RGBColor(0xe6, 0x9f, 0x00);
pub const RED: RGBColor = RGBColor(0xd1, 0x34, 0x1c);
pub const GREY: RGBColor = RGBColor(0x8a, 0x93, 0x9b);
const INK: RGBColor = RGBColor(0x1c, 0x21, 0x26);
const RULE: RGBColor = RGBColor(0xe8, 0xe8, 0xe4);

const WIDTH: u32 = 1040;
const LANE_HEIGHT: u32 = 24;
const FONT: (&str, u32) = ("sans-serif", 16);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Chart<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

fn svg(height: u32, draw: impl FnOnce(&Area) -> Result<()>) -> Result<String> {
    let mut text = String::new();
    let area = SVGBackend::with_string(&mut text, (WIDTH, height)).into_drawing_area();
    draw(&area)?;
    area.present()?;
    drop(area);
    Ok(text)
}

/// A chart over time. With no `unit`, it has no vertical axis.
fn frame<'a, 'b>(
    area: &'a Area<'b>,
    (x, y): (Range<f64>, Range<f64>),
    unit: Option<&str>,
) -> Result<Chart<'a, 'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(8).margin_right(20).x_label_area_size(26).y_label_area_size(56);
    let mut chart = builder.build_cartesian_2d(x, y)?;
    let short = |value: &f64| (value * 100.0).round() / 100.0;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(RULE)
        .axis_style(RULE)
        .label_style(FONT)
        .y_labels(if unit.is_some() { 6 } else { 0 })
        .x_label_formatter(&|at_s| format!("{} s", short(at_s)))
        .y_label_formatter(&|value| format!("{}{}", short(value), unit.unwrap_or_default()))
        .draw()?;
    Ok(chart)
}

impl Report {
    fn span_s(&self) -> Range<f64> {
        0.0..self.curve.last().map_or(0.0, |(at_s, _)| *at_s).max(self.scenario.duration_s)
    }

    /// The whole climb, and beside it the last few points, where the pass mark can be told apart.
    pub(super) fn accuracy_chart(&self) -> Result<String> {
        let over_time = |outcome: &Option<Tuned>| -> Vec<(f64, f64)> {
            let points = outcome.iter().flat_map(|outcome| &outcome.curve);
            points
                .map(|&(share, y)| (f64::from(share) * self.scenario.duration_s, y.into()))
                .collect()
        };
        let ours = self.curve.iter().map(|&(at_s, y)| (at_s, y.into())).collect();
        let lines =
            [(over_time(&self.gossip), GREY), (over_time(&self.baseline), ORANGE), (ours, BLUE)];
        let best = lines.iter().flat_map(|(points, _)| points).map(|(_, y)| *y).fold(0.0, f64::max);
        let ends = self.baseline_accuracy.into_iter().chain([self.accuracy]);
        let floor = f64::from(ends.fold(100.0, f32::min)) - 5.0;
        svg(320, |area| {
            let heights = [0.0..(best + 5.0).min(101.0), floor..best + 1.0];
            for (panel, height) in area.split_evenly((1, 2)).iter().zip(heights) {
                let mut chart = frame(panel, (self.span_s(), height.clone()), Some("%"))?;
                if let Some(baseline) = self.baseline_accuracy {
                    let mark = [0.0, self.span_s().end].map(|x| (x, f64::from(baseline - MARGIN)));
                    chart.draw_series(DashedLineSeries::new(mark, 6, 4, RED.stroke_width(1)))?;
                }
                for (points, colour) in &lines {
                    // The library would draw what is below the axis along it.
                    let shown = points.iter().copied().skip_while(|(_, y)| *y < height.start);
                    chart.draw_series(LineSeries::new(shown, colour.stroke_width(2)))?;
                }
            }
            Ok(())
        })
    }

    /// A lane for each fault and one for all churn, above the rate at which updates were sealed.
    pub(super) fn timeline_chart(&self) -> Result<String> {
        let (churn, faults): (Vec<_>, Vec<_>) = self.audit.faults.iter().partition(|f| f.is_churn);
        let mut lanes: Vec<_> =
            faults.into_iter().map(|fault| (fault.title(), vec![fault])).collect();
        lanes
            .extend((!churn.is_empty()).then(|| (format!("churn, {} killed", churn.len()), churn)));
        let lanes_height = if lanes.is_empty() { 0 } else { LANE_HEIGHT * lanes.len() as u32 + 42 };
        svg(lanes_height + 220, |area| {
            let (above, below) = area.split_vertically(lanes_height);
            if !lanes.is_empty() {
                let mut chart = frame(&above, (self.span_s(), 0.0..lanes.len() as f64), None)?;
                for (place, (title, faults)) in lanes.iter().rev().enumerate() {
                    draw_lane(&mut chart, place as f64, title, faults)?;
                }
            }
            self.draw_sealing(&below)
        })
    }

    fn draw_sealing(&self, area: &Area) -> Result<()> {
        let line = |rate: fn(&Slice) -> f64| -> Vec<_> {
            self.sealing.iter().flat_map(|s| [(s.start_s, rate(s)), (s.end_s, rate(s))]).collect()
        };
        let lines = [
            (line(|s| s.full), GREEN),
            (line(|s| s.down_weighted), ORANGE),
            (line(|s| s.refused), RED),
        ];
        let peak = |points: &[(f64, f64)]| points.iter().map(|(_, y)| *y).fold(0.0, f64::max);
        let top = lines.iter().map(|(points, _)| peak(points)).fold(1.0, f64::max);
        let mut chart = frame(area, (self.span_s(), 0.0..1.05 * top), Some(""))?;
        for (points, colour) in lines.into_iter().filter(|(points, _)| peak(points) > 0.0) {
            chart.draw_series(LineSeries::new(points, colour.stroke_width(2)))?;
        }
        Ok(())
    }
}

/// A bar for as long as each fault lasted, and a darker one until the tree was repaired.
fn draw_lane(chart: &mut Chart, y: f64, title: &str, faults: &[&Effect]) -> Result<()> {
    let whole = chart.x_range();
    let bar = |start_s: f64, end_s: f64, colour: RGBAColor| {
        let end_s = end_s.max(start_s + whole.end / 400.0);
        Rectangle::new([(start_s, y + 0.12), (end_s, y + 0.88)], colour.filled())
    };
    chart.draw_series(faults.iter().map(|fault| bar(fault.start_s, fault.end_s, GREY.mix(0.3))))?;
    let repairs = faults.iter().filter_map(|fault| Some((fault.start_s, fault.repair_ms? / 1e3)));
    chart.draw_series(repairs.map(|(at_s, took_s)| bar(at_s, at_s + took_s, BLUE.mix(1.0))))?;

    let Some(first) = faults.first() else { return Ok(()) };
    let (gap_s, repair_s) = (whole.end / 150.0, first.repair_ms.unwrap_or(0.0) / 1e3);
    let (x, side) = if first.start_s > whole.end / 4.0 {
        (first.start_s - gap_s, HPos::Right)
    } else {
        (first.start_s + repair_s + gap_s, HPos::Left)
    };
    let style = FONT.into_font().color(&INK).pos(Pos::new(side, VPos::Center));
    chart.draw_series([Text::new(title.to_owned(), (x, y + 0.5), style)])?;
    Ok(())
}

impl Effect {
    pub(super) fn title(&self) -> String {
        let attack = self.attack.map_or(String::new(), |attack| format!(" ({attack:?})"));
        format!("{}{}: {}", self.kind, attack.to_lowercase(), self.target)
    }
}
