//! Founding a run.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use relaywood_optim::Rate;
use relaywood_proto::{Genesis, Roster, Settings, Station};

use super::Operator;
use crate::deploy::Architecture;
use crate::deploy::invitation::{self, Invitation};
use crate::disk::create_folder;
use crate::{Error, Identity, Result};

/// What an operator decides at the start.
pub struct Founding {
    /// A name for people.
    pub name: String,
    /// The first stations.
    pub stations: Vec<Station>,
    /// A safetensors file of the model's first weights.
    pub weights: PathBuf,
    /// A rate in place of the file's, for the file's optimiser. SGD's, which a file that names no
    /// optimiser gets, is for a momentum of 0.9.
    pub rate: Option<f32>,
    /// How long training is meant to take.
    pub planned_s: f32,
}

impl Operator {
    /// Fails if a run has been founded in this folder.
    pub fn check_unused(path: &Path) -> Result<()> {
        if Invitation::is_in(&path.join("invitation")) {
            let problem = "a run has been founded here: start its stations to resume it, or use another folder";
            return Err(Error::bad_file(path, problem));
        }
        Ok(())
    }

    /// Founds a run. `adjust` may change the settings that were derived for it.
    pub fn found(
        path: &Path,
        founding: Founding,
        adjust: impl FnOnce(&mut Settings),
    ) -> Result<Operator> {
        Operator::check_unused(path)?;
        let folder = path.join("invitation");
        let Founding { name, stations, weights: start, rate, planned_s } = founding;
        let (architecture, weights) = Architecture::load(&start)?;
        let no_rate = || Error::bad_file(&start, "it names no learning rate: give one");
        let kind = match architecture.rate {
            Some(Rate::Adam(_)) => Rate::Adam,
            Some(Rate::Sgd(_)) | None => Rate::Sgd,
        };
        let rate = rate.map(kind).or(architecture.rate).ok_or_else(no_rate)?;
        if ![rate.value(), planned_s].iter().all(|value| *value > 0.0 && value.is_finite()) {
            return Err(Error::Refused("the rate and the duration must be above zero".to_owned()));
        }
        if let Some(tensor) = architecture.tensors.iter().find(|tensor| !tensor.group.is_sane()) {
            return Err(Error::bad_file(&start, format!("{} has {}", tensor.name, tensor.group)));
        }
        if architecture.schedule.as_ref().is_some_and(|schedule| !schedule.is_sane()) {
            return Err(Error::bad_file(&start, "its schedule is not a table of shares in order"));
        }
        let mut roster = Roster::default();
        stations.into_iter().try_for_each(|station| roster.add(station))?;
        roster.check_relays()?;

        create_folder(&folder)?;
        let key_path = path.join("operator.key");
        // A key that served another run would make that run's commands good in this one.
        let identity = Identity::generate();
        identity.save(&key_path)?;
        let mut settings = architecture.settings(&weights, &roster, rate, planned_s);
        settings.operator = Some(identity.public_key());
        settings.version = crate::newest_version();
        adjust(&mut settings);
        let genesis = Arc::new(Genesis::new(name, settings, roster, &weights, |_| true));
        invitation::copy(&start, &Invitation::weights_in(&folder))?;
        let invitation = Invitation { genesis, sealed_metadata: None };
        invitation.save(&folder)?;
        Ok(Operator { path: path.to_owned(), identity, invitation })
    }
}
