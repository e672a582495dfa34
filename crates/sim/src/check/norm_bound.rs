//! No round moves the weights further than the norm bound.

use std::collections::BTreeMap;
use std::sync::Arc;

use relaywood_optim::Params;
use relaywood_proto::{Digest, Event, FragmentId, Node, Round, StationId};

use super::{Checked, Checker, require};
use crate::record::Sealed;
use crate::{Happening, Record, Scenario};

const PROMISE: &str = "norm bound";

pub struct NormBound {
    bound: f64,
    /// Each station's fragments when it was last looked at, and their rounds.
    seen: BTreeMap<(StationId, FragmentId), (Round, Arc<Params>)>,
}

impl NormBound {
    pub fn new(scenario: &Scenario) -> NormBound {
        NormBound { bound: f64::from(scenario.settings.norm_bound), seen: BTreeMap::new() }
    }
}

impl Checker for NormBound {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        match what {
            Happening::Started => self.seen.retain(|(owner, _), _| *owner != station),
            // The way from an abandoned state leads back first, so the rounds do not count its steps.
            Happening::Event(Event::Restored { .. }) => {
                self.seen.retain(|(owner, _), (round, params)| {
                    let is_sealed =
                        |sealed: &Sealed| sealed.seal.state == Digest::of_params(params);
                    *owner != station
                        || *round == Round(0)
                        || record.sealed(*round).is_some_and(is_sealed)
                })
            }
            _ => {}
        }
        Ok(())
    }

    fn inspect(&mut self, record: &Record, station: StationId, node: &Node) -> Checked {
        for fragment in record.layout.fragment_ids() {
            let is_sealed = |_: &_| !record.holds_flip(station, fragment, node);
            let Some(params) = node.params(fragment).filter(is_sealed) else { continue };
            let round = node.chain().metadata().marks[fragment.index()].round;
            let seen =
                self.seen.entry((station, fragment)).or_insert_with(|| (round, params.clone()));
            if Arc::ptr_eq(&seen.1, params) {
                continue;
            }
            let (then, before) = std::mem::replace(seen, (round, params.clone()));
            let steps = round.since(then).div_ceil(record.layout.fragments.into()) as f64;
            let moved = length(params.weights().iter().zip(before.weights()).map(|(a, b)| a - b));
            // Storing a weight rounds it, by up to half its last digit.
            let rounding = length(params.weights().iter().copied()) * f64::from(f32::EPSILON);
            let within = steps == 0.0 || moved <= steps * (self.bound + rounding);
            require!(within, "rounds {then} to {round} moved station {station} by {moved}");
        }
        Ok(())
    }
}

fn length(values: impl Iterator<Item = f32>) -> f64 {
    values.map(|value| f64::from(value).powi(2)).sum::<f64>().sqrt()
}
