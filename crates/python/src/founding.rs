//! A run on one machine, founded in one call.

use std::path::{Path, PathBuf};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use relaywood_proto::{Settings, Stream, Trust};
use relaywood_station::Result;
use relaywood_station::deploy::{Card, Folder, Founding, Local, Operator};

/// Enrols a station for each address and link speed, founds their run, and has them join it.
#[pyfunction]
#[pyo3(signature = (folder, start, stations, planned_s, quant_step, stream, planned_steps=None))]
#[expect(clippy::too_many_arguments, reason = "they are Python's arguments")]
pub fn found_locally(
    py: Python,
    folder: PathBuf,
    start: PathBuf,
    stations: Vec<(Option<String>, f32)>,
    planned_s: Option<f32>,
    quant_step: Option<f32>,
    stream: Option<&str>,
    planned_steps: Option<u32>,
) -> PyResult<Vec<PathBuf>> {
    let stream = stream.map(str::parse::<Stream>).transpose().map_err(PyValueError::new_err)?;
    let adjust = |settings: &mut Settings| {
        (settings.quant_step, settings.planned_steps) = (quant_step, planned_steps);
        settings.stream = stream.unwrap_or(settings.stream);
    };
    let planned_s = planned_s.unwrap_or(Settings::NO_DEADLINE_S);
    py.detach(|| found(&folder, start, stations, planned_s, adjust)).map_err(crate::raise)
}

fn found(
    folder: &Path,
    weights: PathBuf,
    places: Vec<(Option<String>, f32)>,
    planned_s: f32,
    adjust: impl FnOnce(&mut Settings),
) -> Result<Vec<PathBuf>> {
    // Enrolling would give the stations of an earlier run new addresses.
    Operator::check_unused(&folder.join("operator"))?;
    let (mut homes, mut stations) = (Vec::new(), Vec::new());
    for (region, (address, link_mbit)) in (0..).zip(places) {
        let name = format!("station-{region}");
        let home = folder.join(&name);
        let card = Card { name, key: [0; 32], region, address, link_mbit };
        stations
            .push(Card::load(&Folder::enrol(&home, card, &Local::default())?)?.entry(Trust::Full));
        homes.push(home);
    }
    let founding = Founding { name: "local".to_owned(), stations, weights, rate: None, planned_s };
    let operator = Operator::found(&folder.join("operator"), founding, adjust)?;
    homes.iter().try_for_each(|home| Folder::join(home, &operator.invitation()).map(drop))?;
    Ok(homes)
}
