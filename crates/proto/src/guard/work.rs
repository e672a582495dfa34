//! The budget of work: how much descent a partly trusted station's updates may bring about.
//!
//! A gradient times the move of the weights is a change in loss. So an honest station's updates, whatever
//! its data, can draw the model along only as far as its loss has to give, and then they fade. A made-up
//! vector never fades. Its norm does not show that, since the step amplifies flat directions, where
//! nothing pushes back. `journal/work.md` has the evidence.
//!
//! A station with data that the model has never seen has much more loss to give, and its long gradients
//! show that. So such stations may overdraw, from one reserve that they all share.
//!
//! Each parent meters its leaves, and itself for comparison. The leader adds up what each leaf owes all
//! of its parents, so that a leaf cannot start afresh by moving.

use std::collections::BTreeMap;

use relaywood_optim::{Params, Scale};
use serde::{Deserialize, Serialize};

use super::sketch::{Sketcher, dot};
use crate::config::{
    DEBT_SWEEPS, MAX_DEBTS, MOST_OVERDRAFT, ORDINARY_CLIPS, SKETCH_WIDTHS, SKETCHED_VALUES,
    STATIONS_PER_OVERDRAFT, TRAIL_SWEEPS, WORK_BUDGET,
};
use crate::{Chain, FragmentId, Layout, Round, StationId};

/// A trail that has had nothing added for this many of its own lengths is as good as gone.
const FADED: u64 = 6;
/// A station's use of the clip is averaged over this many sweeps.
const SPENDING_SWEEPS: f32 = TRAIL_SWEEPS / 4.0;

/// What one parent has seen a leaf do lately, in units of the loss.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Debt {
    /// The partly trusted station.
    pub leaf: StationId,
    /// Its parent, now or earlier.
    pub parent: StationId,
    /// The work.
    pub work: f32,
    /// The most of the clip that it has used for any length of time.
    pub heaviest: f32,
}

/// What a branch tells the leader of its stations' work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkReport {
    /// The most that any trusted station has done lately.
    pub usual: f32,
    /// The greatest of the debts that are worth telling.
    pub debts: Vec<Debt>,
}

impl WorkReport {
    /// Takes in another branch's. A debt that comes by two paths counts once.
    pub(crate) fn merge(&mut self, other: &WorkReport) {
        self.usual = self.usual.max(other.usual);
        self.debts.extend(&other.debts);
        self.debts.sort_by_key(|debt| (debt.leaf, debt.parent));
        self.debts.dedup_by_key(|debt| (debt.leaf, debt.parent));
        self.keep_greatest();
    }

    fn keep_greatest(&mut self) {
        self.debts.sort_by(|a, b| b.work.total_cmp(&a.work));
        self.debts.truncate(MAX_DEBTS);
    }

    /// The leaves that are over their budget.
    ///
    /// Any may do as much as the run's first loss, since one that joins late with new data has that much
    /// to give. If stations give no loss, nobody is judged until the slow ones have had time to show what
    /// is usual.
    pub(crate) fn overworked(&self, tip: &Chain) -> Vec<StationId> {
        let (first_loss, sweeps) =
            (tip.progress().first_loss(), tip.layout().age(Round(0), tip.round()));
        if first_loss <= 0.0 && (self.usual <= 0.0 || sweeps < 2 * TRAIL_SWEEPS as u32) {
            return Vec::new();
        }
        let budget = first_loss.max(WORK_BUDGET * self.usual);
        let leaves = self.over(budget, tip.roster().size());
        leaves.filter(|leaf| !tip.roster().is_trusted(*leaf)).collect()
    }

    fn over(&self, budget: f32, stations: u32) -> impl Iterator<Item = StationId> {
        let mut totals = BTreeMap::new();
        for debt in &self.debts {
            let (work, raise) = totals.entry(debt.leaf).or_insert((0.0, 1.0_f32));
            *work += debt.work;
            *raise = raise.max(debt.heaviest / ORDINARY_CLIPS).min(MOST_OVERDRAFT);
        }
        totals.retain(|_, (work, _)| *work > budget);
        let overdrawn: f32 = totals.values().map(|(work, _)| work - budget).sum();
        let shared = (stations as f32 / STATIONS_PER_OVERDRAFT).max(MOST_OVERDRAFT - 1.0);
        if overdrawn <= shared * budget {
            totals.retain(|_, (work, raise)| *work > budget * *raise);
        }
        totals.into_keys()
    }
}

/// Sketches of a fragment's weights after `round`, and of their running mean.
struct Course {
    round: Round,
    weights: Vec<f32>,
    mean: Vec<f32>,
}

#[derive(Default)]
struct Account {
    /// For each fragment, a sketch of the running mean of the station's sealed updates.
    trails: BTreeMap<FragmentId, Vec<f32>>,
    last_round: Round,
    /// The trails times the moves that followed. Later updates cannot take that back.
    drawn: f32,
    /// Each update times the moves that came before it: the work of holding the model back.
    resisted: f32,
    /// The running mean of the clips that it uses in a sweep, and the most that this has lately been.
    spending: f32,
    heaviest: f32,
}

impl Account {
    fn work(&self) -> f32 {
        self.drawn.max(self.resisted)
    }
}

/// One seal, as far as the meter needs it.
pub(super) struct Sealed<'a> {
    pub round: Round,
    /// The fragment after it.
    pub params: &'a Params,
    pub scale: Scale,
    /// The offers in it that came here straight from their origins.
    pub offers: Vec<(StationId, &'a [i32])>,
}

/// The accounts of this station, and of the leaves that are or have been its children.
pub(super) struct WorkMeter {
    layout: Layout,
    sketcher: Sketcher,
    courses: BTreeMap<FragmentId, Course>,
    accounts: BTreeMap<StationId, Account>,
}

impl WorkMeter {
    pub fn new(layout: &Layout, secret: [u8; 32]) -> WorkMeter {
        let [least, most] = SKETCH_WIDTHS;
        let width = (SKETCHED_VALUES / layout.fragments as usize).clamp(least, most);
        let sketcher = Sketcher::new(secret, width.min(layout.longest()), layout.longest());
        let (courses, accounts) = Default::default();
        WorkMeter { layout: layout.clone(), sketcher, courses, accounts }
    }

    pub fn on_seal(&mut self, Sealed { round, params, scale, offers }: Sealed) {
        let (fragment, sweep) = (self.layout.fragment_of(round), u64::from(self.layout.fragments));
        let (weights, share) = (self.sketcher.sketch(params.iterate()), TRAIL_SWEEPS.recip());
        // Over a gap in the seals, nobody can say who made the move.
        let course = self.courses.remove(&fragment).filter(|old| old.round + sweep == round);
        let Course { weights: before, mut mean, .. } = course.unwrap_or_else(|| Course {
            round,
            weights: weights.clone(),
            mean: weights.clone(),
        });
        let (moved, lately) = (difference(&weights, &before), difference(&before, &mean));
        mean.iter_mut().zip(&lately).for_each(|(mean, lately)| *mean += share * lately);
        self.courses.insert(fragment, Course { round, weights, mean });

        let recent = 1.0 / SPENDING_SWEEPS / sweep as f32;
        for (origin, values) in offers {
            let update = self.sketcher.sketch(&as_gradient(values, scale.quant_step, params));
            let steps = values.iter().map(|value| (*value as f32).powi(2)).sum::<f32>().sqrt();
            let account = self.accounts.entry(origin).or_default();
            let trail = account.trails.entry(fragment).or_insert_with(|| vec![0.0; update.len()]);
            trail.iter_mut().zip(&update).for_each(|(trail, value)| *trail += share * value);
            account.resisted += share * dot(&update, &lately);
            account.spending += recent * steps * scale.quant_step / scale.clip;
            account.last_round = round;
        }
        let kept = 1.0 - 1.0 / DEBT_SWEEPS / sweep as f32;
        self.accounts.retain(|_, account| {
            if let Some(trail) = account.trails.get_mut(&fragment) {
                account.drawn -= dot(trail, &moved);
                trail.iter_mut().for_each(|value| *value *= 1.0 - share);
            }
            // No credit is saved, or an attacker would first let itself be overruled for a while.
            for debt in [&mut account.drawn, &mut account.resisted] {
                *debt = if *debt > 0.0 { kept * debt.min(f32::MAX) } else { 0.0 };
            }
            account.heaviest = account.spending.max(kept * account.heaviest);
            account.spending *= 1.0 - recent;
            let idle_sweeps = round.since(account.last_round) / sweep;
            if idle_sweeps > FADED * TRAIL_SWEEPS as u64 {
                account.trails.clear();
            }
            idle_sweeps < FADED * DEBT_SWEEPS as u64
        });
    }

    /// A leaf that does no more than this station needs no telling, unless it may have another parent too.
    pub fn report(
        &self,
        me: StationId,
        is_sponsor: impl Fn(StationId) -> bool,
        few_are_trusted: bool,
    ) -> WorkReport {
        let leaves = self.accounts.iter().filter(|(station, _)| **station != me);
        let mut debts: Vec<_> = leaves
            .map(|(&leaf, one)| Debt { leaf, parent: me, work: one.work(), heaviest: one.heaviest })
            .collect();
        debts.sort_by(|a, b| b.work.total_cmp(&a.work));
        // Where the trusted stations cannot show what is usual, the middle leaf does. It is never the first.
        let middle = debts.get((debts.len() / 2).max(1)).map_or(0.0, |debt| debt.work);
        let usual = match self.accounts.get(&me) {
            Some(own) if few_are_trusted => own.work().max(middle),
            Some(own) => own.work(),
            None => middle,
        };
        debts.retain(|debt| debt.work > usual || !is_sponsor(debt.leaf));
        let mut report = WorkReport { usual, debts };
        report.keep_greatest();
        report
    }
}

fn difference(a: &[f32], b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a - b).collect()
}

/// An update in the units of a gradient, without the boosts that origins give to faint strips.
fn as_gradient(values: &[i32], quant_step: f32, params: &Params) -> Vec<f32> {
    let mut gradient = Vec::with_capacity(values.len());
    for (strip, boost) in params.boosts() {
        let unit = quant_step / boost;
        gradient.extend(values[strip].iter().map(|value| *value as f32 * unit));
    }
    gradient
}

#[cfg(test)]
mod tests {
    use relaywood_optim::Rate;

    use super::*;

    const LEN: usize = 40_000;
    const PARENT: StationId = StationId(0);
    const LEAF: StationId = StationId(1);

    /// The leaf's work over 200 sweeps of four fragments, in which every weight falls by a thousandth a
    /// sweep. Its update in each sweep is this number, in each of its first `used` values.
    fn work(update: impl Fn(u64) -> i32, used: usize) -> f32 {
        let layout = Layout::new(&[[LEN, 1]; 4], 4);
        let mut meter = WorkMeter::new(&layout, [7; 32]);
        for round in (1..=800).map(Round) {
            let (strips, sweep) = (layout.strips(layout.fragment_of(round)), round.0 / 4);
            let weights = vec![sweep as f32 * -1e-3; 4 * LEN];
            let params = &Params::new(&weights, strips, &Rate::Sgd(0.1).into());
            let mut values = vec![0; LEN];
            values[..used].fill(update(sweep));
            let offers = vec![(LEAF, &values[..])];
            let scale = Scale { quant_step: 1.0 / used as f32 / 4.0, clip: 1.0 };
            meter.on_seal(Sealed { round, params, scale, offers });
        }
        meter.report(PARENT, |_| true, false).debts.first().map_or(0.0, |debt| debt.work)
    }

    #[test]
    fn work_is_the_descent_that_a_steady_gradient_brings_about_or_holds_up() {
        // The loss changes by 0.2. The trail's first 64 sweeps count in part, and a little is forgotten.
        for (sign, used) in [(1, LEN), (-1, LEN), (1, LEN / 10)] {
            let work = work(|_| sign, used);
            assert!((0.11..0.15).contains(&work), "{work} for {sign} in {used}");
        }
    }

    #[test]
    fn updates_that_lead_nowhere_do_no_work() {
        assert!(work(|sweep| if sweep % 2 == 0 { 1 } else { -1 }, LEN) < 0.005);
    }

    #[test]
    fn a_leaf_owes_the_sum_of_its_debts_to_all_of_its_parents_and_each_counts_once() {
        let told_by = |parent| WorkReport {
            usual: 1.0,
            debts: vec![Debt { leaf: LEAF, parent: StationId(parent), work: 2.0, heaviest: 0.2 }],
        };
        let mut report = told_by(5);
        report.merge(&told_by(5));
        assert_eq!(report.over(3.0, 64).next(), None);
        report.merge(&told_by(6));
        assert_eq!(Vec::from_iter(report.over(3.0, 64)), [LEAF]);
    }

    #[test]
    fn heavy_leaves_may_overdraw_from_a_reserve_that_they_share() {
        let accused = |leaves: u32, work, heaviest| {
            let debt = |leaf| Debt { leaf: StationId(leaf as _), parent: PARENT, work, heaviest };
            WorkReport { usual: 1.0, debts: (1..=leaves).map(debt).collect() }.over(3.0, 64).count()
        };
        assert_eq!([accused(1, 8.0, 1.0), accused(5, 4.0, 1.0)], [0, 0]);
        assert_eq!([accused(2, 8.0, 1.0), accused(7, 4.0, 1.0)], [2, 7]);
        assert_eq!(accused(1, 10.0, 1.0), 1);
        assert_eq!(accused(1, 4.0, 0.25), 1);
    }
}
