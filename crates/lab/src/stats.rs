//! Percentiles.

use serde::Serialize;

/// Percentiles by nearest rank. With no samples they are all zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub count: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl FromIterator<f64> for Spread {
    fn from_iter<I: IntoIterator<Item = f64>>(samples: I) -> Spread {
        let mut samples: Vec<f64> = samples.into_iter().collect();
        samples.sort_unstable_by(f64::total_cmp);
        let count = samples.len();
        let percentile = |p: usize| samples.get((count * p).div_ceil(100).max(1) - 1).copied();
        let [p50, p99, max] = [50, 99, 100].map(|p| percentile(p).unwrap_or(0.0));
        Spread { count, p50, p99, max }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let spread: Spread = (1..=200).rev().map(f64::from).collect();
        assert_eq!(spread, Spread { count: 200, p50: 100.0, p99: 198.0, max: 200.0 });
        assert_eq!(Spread::from_iter([]), Spread::default());
    }
}
