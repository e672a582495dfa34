//! The figures that a training script logs under names of its own, such as an accuracy.

use std::collections::BTreeMap;

use super::notes::trimmed_mean;

/// A run shows this many names.
pub const MAX_SCALARS: usize = 8;
/// The most bytes in a name.
pub const MAX_SCALAR_NAME: usize = 40;

/// A value for each name.
pub type Scalars = BTreeMap<String, f32>;

pub(super) fn are_sane(scalars: &Scalars) -> bool {
    let is_sane =
        |(name, value): (&String, &f32)| name.len() <= MAX_SCALAR_NAME && value.is_finite();
    scalars.len() <= MAX_SCALARS && scalars.iter().all(is_sane)
}

/// The mean over the stations, for each name that a trusted one uses.
pub(super) fn mean(stations: &[(bool, &Scalars)]) -> Scalars {
    let trusted = stations.iter().filter(|(is_trusted, _)| *is_trusted);
    let mut means = Scalars::new();
    for name in trusted.flat_map(|(_, scalars)| scalars.keys()) {
        if means.len() < MAX_SCALARS && !means.contains_key(name) {
            let values = stations.iter().filter_map(|(_, scalars)| scalars.get(name));
            let mean = trimmed_mean(values.copied().map(f64::from).collect());
            means.extend(mean.map(|mean| (name.clone(), mean)));
        }
    }
    means
}

/// What this station's trainer has logged.
#[derive(Default)]
pub(crate) struct Logged {
    /// Each name's mean, and over how many values since the last note.
    means: BTreeMap<String, (f64, u32)>,
    /// How many turns to let pass, since these notes are longer than the usual ones.
    resting: usize,
}

impl Logged {
    pub fn add(&mut self, name: String, value: f32) {
        let has_room = self.means.len() < MAX_SCALARS || self.means.contains_key(&name);
        if has_room && name.len() <= MAX_SCALAR_NAME && value.is_finite() {
            let (mean, count) = self.means.entry(name).or_default();
            *count = count.saturating_add(1);
            *mean += (f64::from(value) - *mean) / f64::from(*count);
        }
    }

    /// The next note, if there is news and its turn has come. One turn has room for `turn_bytes`.
    pub(super) fn take(&mut self, turn_bytes: usize) -> Option<Scalars> {
        self.resting = self.resting.saturating_sub(1);
        if self.resting > 0 || self.means.values().all(|(_, count)| *count == 0) {
            return None;
        }
        self.resting = self.means.keys().map(|name| name.len() + 5).sum::<usize>() / turn_bytes;
        self.means.values_mut().for_each(|(_, count)| *count = 0);
        Some(self.means.iter().map(|(name, (mean, _))| (name.clone(), *mean as f32)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partly_trusted_station_adds_its_values_and_no_names() {
        let of = |names: &[&str], value| names.iter().map(|n| (n.to_string(), value)).collect();
        let (ours, theirs): (Scalars, Scalars) = (of(&["b"], 1.0), of(&["a", "b"], 3.0));
        assert_eq!(mean(&[(false, &theirs), (true, &ours)]), of(&["b"], 2.0));
    }
}
