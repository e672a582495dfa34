//! How coarsely this origin rounds, on the coarse stream: as finely as its link has room for.
//!
//! Real gradients have heavy tails, and take far fewer bits than the plan assumes. So it goes by the sizes
//! of its own updates.

/// The share of the way that one update moves the wanted multiple.
const GAIN: f32 = 0.1;
/// A new multiple disturbs the rounding errors that are being carried, so the old one stays until it is this far off.
const SLACK: f32 = 0.75;

/// This origin's quantisation step, as a multiple of the round's.
pub(super) struct Grain {
    multiple: f32,
    wanted: f32,
    most: f32,
}

impl Grain {
    /// It starts at the `most`.
    pub fn new(most: u32) -> Grain {
        let most = most.max(1) as f32;
        Grain { multiple: most, wanted: most, most }
    }

    pub fn multiple(&self) -> f32 {
        self.multiple
    }

    /// An update has taken this `share` of the bits that there is room for.
    pub fn note(&mut self, share: f32) {
        self.wanted = (self.wanted * (1.0 + GAIN * (share.min(2.0) - 1.0))).clamp(1.0, self.most);
        if (self.wanted - self.multiple).abs() > SLACK {
            self.multiple = self.wanted.round();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_multiple_settles_where_updates_fill_their_room() {
        for (fitting, settled) in [(0.1, 1.0), (3.0, 3.0), (5.0, 5.0), (50.0, 8.0)] {
            let mut grain = Grain::new(8);
            (0..200).for_each(|_| grain.note(fitting / grain.multiple()));
            assert_eq!(grain.multiple(), settled);
        }
    }
}
