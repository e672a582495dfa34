//! The named tensors behind the flat list of parameters.

use std::collections::{BTreeMap, BTreeSet};

use relaywood_optim::{Group, Optimizer, Rate, Schedule};
use relaywood_proto::{Genesis, Roster, Settings};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One of the model's trained tensors.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tensor {
    /// Its name, as in a PyTorch `state_dict`.
    pub name: String,
    /// Its dimensions, outermost first.
    pub shape: Vec<usize>,
    /// Its other names, if it is tied.
    #[serde(default)]
    pub aliases: Vec<String>,
    /// Its share of the rate, and its weight decay.
    #[serde(default)]
    pub group: Group,
    /// Whether it is stepped value by value, like a vector. An embedding table should be.
    #[serde(default)]
    pub by_value: bool,
}

impl Tensor {
    /// A tensor with one name.
    pub fn new(name: &str, shape: &[usize]) -> Tensor {
        Tensor {
            name: name.to_owned(),
            shape: shape.to_vec(),
            aliases: Vec::new(),
            group: Group::default(),
            by_value: false,
        }
    }

    /// How many values it has.
    pub fn parameters(&self) -> usize {
        self.shape.iter().product()
    }
}

/// All that must be the same about the model at every station. The Python package puts it in a
/// safetensors file's metadata, as JSON under the key `relaywood`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Architecture {
    /// The trained tensors, in the order in which they make up the flat list of parameters.
    pub tensors: Vec<Tensor>,
    /// The buffers of which the final model gets the stations' mean, in the order of their flat list.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub buffers: Vec<Tensor>,
    /// The optimizer's settings, and checksums of the frozen tensors.
    pub notes: BTreeMap<String, String>,
    /// The rate, if the file gave one.
    pub rate: Option<Rate>,
    /// The optimizer's scheduler, if it has one.
    pub schedule: Option<Schedule>,
}

impl Architecture {
    /// The architecture that a run was founded with. One that gave none has a single flat tensor.
    pub fn of(genesis: &Genesis) -> Architecture {
        serde_json::from_str(&genesis.settings.model).unwrap_or_else(|_| {
            let flat = Tensor::new("parameters", &[genesis.settings.layout.parameters]);
            Architecture { tensors: vec![flat], ..Architecture::default() }
        })
    }

    /// The default settings of a run that trains this model from `weights`.
    pub fn settings(
        &self,
        weights: &[f32],
        roster: &Roster,
        rate: Rate,
        planned_s: f32,
    ) -> Settings {
        let groups = self.tensors.iter().map(|tensor| tensor.group).collect();
        let optimizer = Optimizer { rate, groups, schedule: self.schedule.clone() };
        let settings = Settings::new(weights, &self.matrices(), roster, optimizer, planned_s);
        Settings { model: self.describe(), ..settings }
    }

    /// The form that it takes in a run's settings.
    pub fn describe(&self) -> String {
        serde_json::to_string(self).expect("names and numbers are always JSON")
    }

    /// The model's size.
    pub fn parameters(&self) -> usize {
        self.tensors.iter().map(Tensor::parameters).sum()
    }

    /// Each tensor as rows and columns, which is how the optimiser sees it.
    fn matrices(&self) -> Vec<[usize; 2]> {
        let matrix = |tensor: &Tensor| match tensor.shape.split_first() {
            Some((rows, rest)) if !tensor.by_value => [*rows, rest.iter().product()],
            _ => [tensor.parameters(), 1],
        };
        self.tensors.iter().map(matrix).collect()
    }

    /// Checks that a station's model has this run's tensors, in any order, and names all that differ.
    pub fn check(&self, station: &Architecture) -> Result<()> {
        let mut differences = Vec::new();
        for Tensor { name, shape, aliases, group, .. } in &self.tensors {
            match station.find(name) {
                None => differences.push(format!("{name} {shape:?} is in the run, but not here")),
                Some(Tensor { shape: here, .. }) if here != shape => {
                    differences.push(format!("{name} is {shape:?} in the run, but {here:?} here"));
                }
                Some(Tensor { aliases: here, .. }) if here != aliases => {
                    differences.push(format!(
                        "{name} is tied to {aliases:?} in the run, but to {here:?} here"
                    ));
                }
                Some(Tensor { group: here, .. }) if here != group && !self.notes.is_empty() => {
                    differences.push(format!("{name} has {group} in the run, but {here} here"));
                }
                Some(_) => {}
            }
        }
        for Tensor { name, shape, .. } in
            station.tensors.iter().filter(|t| self.find(&t.name).is_none())
        {
            differences.push(format!("{name} {shape:?} is here, but not in the run"));
        }
        // A run that was founded from a bare file of weights says nothing of the optimizer.
        let keys = self.notes.keys().chain(station.notes.keys()).filter(|_| !self.notes.is_empty());
        for key in keys.collect::<BTreeSet<_>>() {
            let [run, here] =
                [self, station].map(|a| a.notes.get(key).map_or("absent", String::as_str));
            if run != here {
                differences.push(format!("{key} is {run} in the run, but {here} here"));
            }
        }
        // A station that has no buffers, such as one of plain arrays, has no part in their mean.
        if !self.buffers.is_empty() && !station.buffers.is_empty() {
            for (one, other, place) in [(self, station, "in the run"), (station, self, "here")] {
                let odd = one.buffers.iter().filter(|buffer| !other.buffers.contains(buffer));
                differences.extend(
                    odd.map(|b| format!("buffer {} {:?} is only {place}", b.name, b.shape)),
                );
            }
        }
        differences.extend(self.schedule_difference(station));
        if differences.is_empty() { Ok(()) } else { Err(Error::Differs(differences)) }
    }

    /// [`check`](Self::check), for a script that may be about to make the run's scheduler. That can
    /// change its rates, so only the tensors are compared until then.
    pub fn check_so_far(&self, station: &Architecture) -> Result<()> {
        if self.schedule.is_none() || station.schedule.is_some() {
            return self.check(station);
        }
        Architecture { tensors: self.tensors.clone(), ..Architecture::default() }.check(station)
    }

    fn schedule_difference(&self, station: &Architecture) -> Option<String> {
        Some(match (&self.schedule, &station.schedule) {
            (None, None) => return None,
            (Some(run), None) => {
                format!(
                    "the run has a scheduler, {}: make it here too, before the first step",
                    run.name
                )
            }
            (None, Some(here)) => format!(
                "there is a scheduler here, {}, but none in the run: remove it, or make it before \
                 the run is founded",
                here.name
            ),
            (Some(run), Some(here)) => {
                let done = run.parts_from(here)?;
                let [in_run, ours] =
                    [run, here].map(|s| format!("{:.3} by {}", s.share(done), s.name));
                format!(
                    "the scheduler differs: {:.0}% through, the rate over its peak is {in_run} in \
                     the run, but {ours} here",
                    100.0 * done
                )
            }
        })
    }

    fn find(&self, name: &str) -> Option<&Tensor> {
        self.tensors.iter().find(|tensor| tensor.name == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn architecture(tensors: &[(&str, &[usize])]) -> Architecture {
        let tensors = tensors.iter().map(|(name, shape)| Tensor::new(name, shape)).collect();
        Architecture { tensors, ..Architecture::default() }
    }

    #[test]
    fn every_difference_is_named() {
        let run = architecture(&[("a", &[2, 3]), ("b", &[2]), ("c", &[1])]);
        assert!(run.check(&architecture(&[("c", &[1]), ("b", &[2]), ("a", &[2, 3])])).is_ok());
        let Err(Error::Differs(found)) =
            run.check(&architecture(&[("a", &[3, 2]), ("b", &[2]), ("d", &[4])]))
        else {
            panic!("the models differ")
        };
        let expected = [
            "a is [2, 3] in the run, but [3, 2] here",
            "c [1] is in the run, but not here",
            "d [4] is here, but not in the run",
        ];
        assert_eq!(found, expected);
    }
}
