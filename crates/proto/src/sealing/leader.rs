//! One term as the leader: whether to seal, and what goes in each seal besides the sum.

use crate::config::{MAX_WINDOW, PAYOUT_SWEEPS};
use crate::council::Council;
use crate::guard::Judge;
use crate::io::context::{Context, Place};
use crate::relay::Relay;
use crate::sealing::keeper::Keeper;
use crate::sealing::sealer::{Desk, Sealer};
use crate::sealing::table::{Summary, Table};
use crate::sealing::widths::Widths;
use crate::state::certificates;
use crate::state::follower::Follower;
use crate::state::quorum::Quorum;
use crate::timers::{DRAIN_WAIT, MEMBER_TIMEOUT};
use crate::{
    AdminCommand, Amendment, Chain, Change, Micros, Report, Roster, Round, Row, SECOND, Station,
    StationId, Trust,
};

/// What the leader asks of whoever shapes the tree. Any answers are safe.
pub(crate) trait TreePolicy {
    /// The time for which vectors of these widths fill the busiest link.
    fn planned_need(&self, roster: &Roster, widths: Widths) -> Micros;
    /// The speed that the leader's link is taken to have.
    fn leader_mbit(&self) -> f32;
    /// The processor time that a round has lately taken here.
    fn worked(&self) -> Micros;
    /// The demotions and changes of sponsor for the seal after `tip`.
    fn amendments(
        &mut self,
        now: Micros,
        tip: &Chain,
        report: &Report,
        is_alive: &dyn Fn(StationId) -> bool,
    ) -> Vec<Amendment>;
}

/// What the leader knows of the whole run when it seals.
pub(crate) struct Briefing<'a> {
    pub report: &'a Report,
    pub table: &'a Table,
    pub summary: &'a Summary,
    pub tree: &'a mut dyn TreePolicy,
    pub place: Place,
}

pub(crate) struct Leader {
    term: u64,
    since: Micros,
    /// There is none until the chain has every seal of the earlier terms.
    sealer: Option<Sealer>,
    /// After a pause, someone else may lead. That is ruled out once this round has committed.
    in_doubt_until: Round,
    /// The operator's command, until the next seal.
    command: Option<AdminCommand>,
    judge: Judge,
    /// Whether the operator has told the run to finish while most stations were out of reach.
    must_finish: bool,
    /// The round at which the run could first have been closed.
    closable_at: Option<Round>,
    /// The last round that trained or moved the model, or may have under another leader.
    moved_at: Round,
}

impl Leader {
    pub fn new(term: u64, now: Micros) -> Leader {
        Leader {
            term,
            since: now,
            sealer: None,
            in_doubt_until: Round(0),
            command: None,
            judge: Judge::default(),
            must_finish: false,
            closable_at: None,
            moved_at: Round(0),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn sealer(&self) -> Option<&Sealer> {
        self.sealer.as_ref()
    }

    pub fn sealer_mut(&mut self) -> Option<&mut Sealer> {
        self.sealer.as_mut()
    }

    pub fn start(&mut self, sealer: Sealer) {
        (self.moved_at, self.sealer) = (sealer.first_round, Some(sealer));
    }

    pub fn take_command(&mut self, command: AdminCommand) {
        self.command = Some(command);
    }

    /// Stops vouching for the horizon, since a later leader may have moved it.
    pub fn on_pause(&mut self, chain: &Chain) {
        let Some(sealer) = &self.sealer else { return };
        // A leader that stalls in every round must still be believed now and then. And before the
        // first round parameters nobody has offered anything.
        if chain.round() >= self.in_doubt_until && sealer.tip().latest_round_params().is_some() {
            self.in_doubt_until = sealer.tip().round() + 1;
        }
    }

    pub fn confirm_horizon(&mut self, chain: &Chain) -> Option<Round> {
        let sealer = self.sealer.as_mut()?;
        sealer.note_committed(chain.round());
        (chain.round() >= self.in_doubt_until).then(|| sealer.tip().horizon())
    }

    fn is_missing(&self, now: Micros, table: &Table, id: StationId) -> bool {
        now - table.heard_at(id).unwrap_or(self.since).max(self.since) > table.lifetime()
    }

    /// Whether the stations that are out of reach could found a council of their own, so that whatever we
    /// sealed would be abandoned. A run or an epoch may begin without them.
    fn may_be_replaced(&self, now: Micros, chain: &Chain, table: &Table) -> bool {
        let (metadata, is_missing) = (chain.metadata(), |id| self.is_missing(now, table, id));
        chain.stable() > metadata.admin.founded_at
            && chain.roster().relays().any(is_missing)
            && Quorum::new(metadata, &metadata.council).is_vouched(is_missing)
    }

    /// Whether so many stations have promised a later term that the run should move on to one. They count
    /// towards nothing of ours, so even a few are dealt with while there are enough others to vouch.
    fn is_deserted(&self, now: Micros, chain: &Chain, table: &Table, quorum: &Quorum) -> bool {
        let is_later =
            |row: &Row| row.epoch == chain.metadata().admin.epoch() && row.promised > self.term;
        let (has_left, is_here) =
            (|id| table.get(id).is_some_and(is_later), |id| !self.is_missing(now, table, id));
        let left = chain.roster().relays().filter(|id| has_left(*id) && is_here(*id)).count();
        let is_felt = || {
            8 * left >= chain.roster().relays().count()
                || !quorum.is_stable(|id| is_here(id) && !has_left(id))
        };
        !quorum.is_stable(|id| !has_left(id)) || left > 0 && is_felt() && quorum.is_vouched(is_here)
    }

    /// A council that can reach under a third of the roster would train on those stations' data alone,
    /// and make everyone else's updates stale. Once training is over, what is left drains regardless.
    pub fn may_seal(&self, cx: &Context, chain: &Chain, table: &Table, summary: &Summary) -> bool {
        let Some(sealer) = &self.sealer else { return false };
        let in_reach =
            3 * summary.reach >= chain.roster().size() || sealer.is_overtime(cx.now, cx.settings());
        let may_go_on =
            in_reach && (self.must_finish || !self.may_be_replaced(cx.now, chain, table));
        // A command goes through in any case: it may be the one that removes the missing stations.
        sealer.tip().round().since(chain.round()) < MAX_WINDOW / 4
            && (may_go_on || self.command.is_some())
    }

    /// Whether a station may lose its trust now. Two majorities overlap only while the stations that count
    /// differ by one, so the last such change must be stable, as must a seal of our own term. To remove one
    /// is the operator's word that it is gone.
    fn may_distrust(&self, entry: &Station) -> bool {
        let is_settled = |sealer: &Sealer| {
            let tip = sealer.tip();
            tip.stable() >= sealer.first_round.max(tip.metadata().absent.changed_in.1)
        };
        entry.trust == Trust::Removed || self.sealer.as_ref().is_some_and(is_settled)
    }

    /// Proposes the next round. A leader that cannot do so resigns.
    pub fn seal(
        &mut self,
        cx: &mut Context,
        council: &mut Council,
        (follower, keeper): (&Follower, &Keeper),
        relay: &Relay,
        briefing: &mut Briefing,
    ) {
        let (chain, &mut Briefing { report, summary, table, .. }) =
            (follower.chain(), &mut *briefing);
        let quorum = Quorum::new(chain.metadata(), &chain.metadata().council);
        if self.is_deserted(cx.now, chain, table, &quorum) {
            return council.give_way(cx.now, &mut cx.effects);
        }
        let mut amendments = self.amendments(cx, council, chain, relay, briefing);
        amendments.extend(self.absences(cx.now, table, &quorum));
        // This comes after the others, which were worked out for the roster as it was.
        let recounts = |one: &_| matches!(one, Amendment::Council(_) | Amendment::Absent(_));
        let is_only_change = !amendments.iter().any(recounts);
        amendments.extend(self.commanded_amendment(cx, chain, table, relay, is_only_change));
        if let Some(Amendment::Close { .. }) = amendments.last() {
            amendments.extend(relay.buffer_mean(cx).map(|mean| Amendment::Buffers(mean.values)));
        }
        // One that has to wait must not keep a council sealing that would otherwise pause.
        self.command.take_if(|_| {
            !quorum
                .is_stable(|id| table.heard_at(id).is_some_and(|at| cx.now - at < table.lifetime()))
        });
        let Some(sealer) = &mut self.sealer else { return };
        let (tree, widths) = (&*briefing.tree, sealer.widths(cx.settings()));
        // Orphans end up at the leader, so it may have far more to carry than the plan says.
        let children = Vec::from_iter(relay.present_children(cx));
        let seals = children.iter().filter(|child| !child.by_raft).count();
        let our_bits = widths.at_leader(children.len(), seals, council.fed_directly());
        let our_need = council.measured_need().max((our_bits / tree.leader_mbit()) as Micros);
        let desk = Desk {
            me: cx.me,
            settings: &cx.genesis.settings,
            keys: &*cx.keys,
            replica: follower.replica(),
            keeper,
            report,
            summary,
            planned_need: tree.planned_need(chain.roster(), widths),
            measured_need: summary.need.max(our_need),
            worked: tree.worked(),
            term: self.term,
            stable: stable_round(chain, table, &quorum, self.term, sealer.first_round),
        };
        let held = relay.sums().get(sealer.schedule().round);
        let proposal = sealer.propose(cx.now, &desk, held, amendments);
        let Some(proposal) = cx.effects.require(proposal) else { return };
        if !proposal.is_some_and(|(seal, bytes)| council.propose(&seal, bytes)) {
            council.resign();
        }
    }

    /// The changes to the tree, the quarantines and the seats that the branches' reports call for.
    fn amendments(
        &mut self,
        cx: &Context,
        council: &mut Council,
        chain: &Chain,
        relay: &Relay,
        briefing: &mut Briefing,
    ) -> Vec<Amendment> {
        let Briefing { report, summary, tree, place, .. } = briefing;
        let Some(sealer) = &self.sealer else { return Vec::new() };
        let (tip, recent_rounds) = (sealer.tip(), (10 * SECOND / place.period()).max(2) as u64);
        let is_alive = |id| {
            let account = tip.metadata().ledger.account(id);
            relay.has_guest(id)
                || account
                    .is_some_and(|account| tip.round().since(account.last_round) < recent_rounds)
        };
        let mut amendments = tree.amendments(cx.now, tip, report, &is_alive);
        let stopped = !sealer.is_coasting(cx.now, cx.settings(), &summary.survey);
        amendments.extend(self.judge.review(cx.now, tip, report, stopped));
        // Seats change one at a time, each in the metadata before the next is thought of.
        if !council.founding(tip).is_empty() {
            amendments.extend_from_slice(council.founding(tip));
        } else if tip.metadata().council == chain.metadata().council
            && tip.metadata().admin == chain.metadata().admin
        {
            let is_fit = |id| is_alive(id) && !tip.metadata().demoted.contains(&id);
            let change = council.review_seats(cx.now, (tip, cx.settings()), &is_fit);
            let change = change.filter(|change| {
                let Amendment::Council(seats) = change else { return true };
                let mut leaving = tip.metadata().admin.leaving.iter();
                leaving.all(|(id, entry)| seats.contains(id) || self.may_distrust(entry))
            });
            if let Some(Amendment::Council(seats)) = &change {
                amendments.extend(certificates::for_newcomers(
                    seats,
                    tip.metadata(),
                    cx.me,
                    &*cx.keys,
                ));
            }
            amendments.extend(change);
        }
        amendments
    }

    /// Stops counting the stations that have long been silent, and counts them again once they have the
    /// stable round on disk.
    fn absences(&self, now: Micros, table: &Table, quorum: &Quorum) -> Option<Amendment> {
        let tip = self.sealer.as_ref()?.tip();
        let absent = Some(&tip.metadata().absent).filter(|absent| absent.next.is_none())?;
        let patience = MEMBER_TIMEOUT.max(2 * table.lifetime());
        let is_away = |id| {
            let heard_at = table.heard_at(id);
            let is_back = heard_at.is_some_and(|at| now - at < table.lifetime())
                && table.get(id).is_some_and(|row| row.durable >= tip.stable());
            match absent.stations.contains(&id) {
                true => !is_back,
                false => now - heard_at.unwrap_or(self.since).max(self.since) > patience,
            }
        };
        let away = quorum.absent(is_away).filter(|away| *away != absent.stations)?;
        // A change cannot be taken back, so none is begun that those present could not complete.
        quorum.is_stable(|id| !is_away(id)).then_some(Amendment::Absent(away))
    }

    /// The operator's command, or else the close of the run if that has come.
    fn commanded_amendment(
        &mut self,
        cx: &Context,
        chain: &Chain,
        table: &Table,
        relay: &Relay,
        is_only_change: bool,
    ) -> Option<Amendment> {
        let sealer = self.sealer.as_ref()?;
        let metadata = sealer.tip().metadata();
        // A council that may have been replaced could demote the very founder of the new one, and never join it.
        let is_in_doubt = |entry: &Station| {
            entry.trust != Trust::Removed && self.may_be_replaced(cx.now, chain, table)
        };
        let must_wait = |command: &AdminCommand| match &command.change {
            Change::Amend(id, entry) if entry.trust != Trust::Full || entry.address.is_none() => {
                metadata.roster.may_relay(*id)
                    && !metadata.council.contains(id)
                    && (is_in_doubt(entry) || !(self.may_distrust(entry) && is_only_change))
            }
            _ => false,
        };
        let command = match self.command.as_ref().is_some_and(must_wait) {
            true => None,
            false => self.command.take(),
        };
        if let Some(command) = command.filter(|command| command.check(metadata, &*cx.keys).is_ok())
        {
            self.must_finish |= matches!(command.change, Change::Finish { .. })
                && self.may_be_replaced(cx.now, chain, table);
            return Some(Amendment::AdminCommand(Box::new(command)));
        }
        // A command to train for longer may have been proposed, and not have committed yet.
        let is_over = chain.is_over(cx.settings()) && sealer.is_overtime(cx.now, cx.settings());
        let tip = sealer.tip();
        if !is_over || !metadata.marks[chain.layout().fragment_of(tip.round()).index()].at_rest {
            self.moved_at = self.moved_at.max(tip.round());
        }
        // Halfway back to a checkpoint, the model is of no use.
        if !is_over || metadata.admin.closed || metadata.admin.pending_rollback().is_some() {
            self.closable_at = None;
            return None;
        }
        // Whoever has not drained may hold accepted updates, and only the operator may give up on those.
        let undrained = table.undrained(metadata, self.term);
        let is_draining =
            table.present(cx.now).any(|row| undrained.binary_search(&row.station).is_ok());
        let patience = match is_draining {
            true => DRAIN_WAIT + 4 * sealer.sweep(),
            false => table.lifetime(),
        };
        let gives_up = metadata.admin.finish_at_s.is_some() && sealer.idle_for(cx.now) > patience;
        (undrained.is_empty() || gives_up).then_some(())?;
        // Rounded weights are owed their remainder, which they get once the optimiser has stopped.
        let (round, layout) = (sealer.tip().round(), chain.layout());
        let since = *self.closable_at.get_or_insert(round);
        let waited = layout.age(since, round);
        let senders = table.present(cx.now).filter(|row| row.has_buffers).count() as u32;
        let waited_for = round.since(since) as Micros * sealer.schedule().period;
        (relay.buffer_count(cx) >= senders || waited_for > DRAIN_WAIT).then_some(())?;
        let is_owed = cx.settings().is_coarse() && !metadata.marks.iter().all(|mark| mark.at_rest);
        // The closing seal may yet be abandoned, when stations have already left with the model. So that must
        // be stable first, and a new council can then close on no other.
        let is_final = is_owed || gives_up || tip.stable() >= self.moved_at;
        (is_final && (!is_owed || waited >= PAYOUT_SWEEPS))
            .then_some(Amendment::Close { undrained })
    }

    pub fn assert_invariants(&self, chain: &Chain) {
        let Some(sealer) = &self.sealer else { return };
        let tip = sealer.tip();
        assert!(
            tip.round().since(chain.round()) <= MAX_WINDOW / 4,
            "too many proposals are in flight"
        );
        assert_eq!(
            sealer.schedule().round,
            tip.round() + 1,
            "the schedule has lost count of the rounds"
        );
        assert!(tip.stable() <= chain.round(), "a round is called stable before it has committed");
        assert!(tip.horizon() >= tip.round(), "a round was sealed beyond the horizon");
    }
}

/// The newest round that most of the stations that may relay have on disk.
///
/// Only a station whose newest seal is of our own term is known to hold the same history as we do.
/// As in Raft, a round of an earlier term is not counted by itself, since a history of some term in
/// between could still outrank it. It becomes stable with the `first_round` of ours.
fn stable_round(
    chain: &Chain,
    table: &Table,
    quorum: &Quorum,
    term: u64,
    first_round: Round,
) -> Round {
    let epoch = chain.metadata().admin.epoch();
    let durable = |id| {
        let row = table.get(id).filter(|row| (row.epoch, row.term) == (epoch, term));
        row.filter(|row| row.promised <= term).map_or(Round(0), |row| row.durable)
    };
    let most = quorum.stable_round(durable);
    let is_ours = |round: &Round| *round >= first_round;
    Some(most.min(chain.round())).filter(is_ours).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::state::fixtures::open_chain;

    #[test]
    fn a_disk_counts_only_towards_its_own_term_and_none_before_its_promise() {
        let chain = open_chain();
        let stable = |term, promised| {
            let mut table = Table::new(chain.metadata(), 0);
            let row = Row {
                station: StationId(0),
                incarnation: Incarnation(1),
                sequence: 0,
                epoch: 0,
                round: Round(10),
                term,
                durable: Round(9),
                promised,
                drained: false,
                has_buffers: false,
                sample: Default::default(),
                need: 0,
                newest: Default::default(),
            };
            table.keep(0, row);
            let quorum = Quorum::new(chain.metadata(), &chain.metadata().council);
            stable_round(&chain, &table, &quorum, 5, Round(1)).0
        };
        assert_eq!([stable(5, 0), stable(5, 5), stable(5, 6), stable(4, 0)], [9, 9, 0, 0]);
    }
}
