//! A run on one machine, founded in one call.

use std::path::{Path, PathBuf};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use relaywood_proto::{Stream, Trust};
use relaywood_station::Result;
use relaywood_station::deploy::{Card, Folder, Founding, Local, Operator};

/// Enrols a station for each address and link speed, founds their run, and has them join it.
#[pyfunction]
pub fn found_locally(
    py: Python,
    folder: PathBuf,
    start: PathBuf,
    stations: Vec<(Option<String>, f32)>,
    planned_s: f32,
    quant_step: Option<f32>,
    stream: Option<&str>,
) -> PyResult<Vec<PathBuf>> {
    let stream = stream.map(str::parse::<Stream>).transpose().map_err(PyValueError::new_err)?;
    py.detach(|| found(&folder, start, stations, planned_s, quant_step, stream))
        .map_err(crate::raise)
}

fn found(
    folder: &Path,
    weights: PathBuf,
    places: Vec<(Option<String>, f32)>,
    planned_s: f32,
    quant_step: Option<f32>,
    stream: Option<Stream>,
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
    let operator = Operator::found(&folder.join("operator"), founding, |settings| {
        settings.quant_step = quant_step;
        settings.stream = stream.unwrap_or(settings.stream);
    })?;
    homes.iter().try_for_each(|home| Folder::join(home, &operator.invitation()).map(drop))?;
    Ok(homes)
}
