//! The quantisation follows the honest trainers' norms, whatever a liar reports.

use relaywood_proto::{Amendment, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Record};

const PROMISE: &str = "settings";
/// The clip is four times a norm, and the trainers' norms stay between a quarter and four.
const HONEST_CLIPS: std::ops::RangeInclusive<f32> = 1.0 / 1.1..=16.0 * 1.1;

pub struct Settings;

impl Checker for Settings {
    fn see(&mut self, record: &Record, _: StationId, _: &Happening) -> Checked {
        for amendment in record.fresh_seal().iter().flat_map(|sealed| &sealed.seal.amendments) {
            if let Amendment::RoundParams(round_params) = amendment {
                let clip = round_params.scale.clip;
                require!(HONEST_CLIPS.contains(&clip), "a clip of {clip} fits no honest norm");
            }
        }
        Ok(())
    }
}
