//! The attacks that leave the liar's vectors alone, and go for what the leader counts.

use relaywood_proto::{
    Entry, Incarnation, Link, Message, Parcel, Ping, Row, SECOND, StationId, UpdateId, Vector,
    Verdict,
};

use crate::check::Checked;
use crate::{Happening, World};

impl World {
    /// Falsifies the report in a ping, and takes every other relay as a parent too.
    pub(crate) fn misreport(&mut self, me: StationId, message: &mut Message) {
        let Message::Ping(Ping { as_child: Some((edge, report)), .. }) = message else { return };
        let factor = |digit| [1e-6, 1.0, 1e6][(self.scenario.seed / 3u64.pow(digit) % 3) as usize];
        let forges = self.scenario.seed % 7 == 6;
        for row in &mut report.rows {
            let sample = &mut row.sample;
            sample.step_s *= factor(0);
            sample.commit_latency_s *= factor(1);
            sample.norm *= factor(2);
            sample.loss *= factor(3);
            (row.drained, row.need) = (row.drained && forges, u32::MAX);
        }
        // On one seed in seven it wants the run to close early, and says that all the others have drained.
        if let Some(own) = report.rows.first().copied().filter(|_| forges) {
            let others = self.ids().filter(|id| *id != me);
            let drained = |station| Row { station, drained: true, round: own.round + 1000, ..own };
            report.rows.extend(others.map(drained));
        }
        (report.longest_wait, report.slow_link) = (3600 * SECOND, Some(u32::MAX));

        let (edge, now) = (*edge, self.now());
        let Some(process) = self.process(me) else { return };
        let (round, roster) = (process.node.chain().round(), process.node.chain().roster());
        // A second connection to a station would end the one that the liar's own node has.
        let is_free = |id: &StationId| !process.links.contains_key(&Link::Out(*id));
        let relays = roster.iter().map(|(id, _)| id).filter(|id| roster.may_relay(*id));
        for relay in relays.filter(is_free).collect::<Vec<_>>() {
            match self.plot.audience.get(&relay).copied() {
                Some((_, dialled_at)) if now - dialled_at < SECOND / 2 => {}
                Some((end, dialled_at)) if now - dialled_at < 10 * SECOND => {
                    self.network.send(&mut self.agenda, end, Message::Attach { edge, round }, 10);
                    self.network.send(&mut self.agenda, end, message.clone(), 100);
                }
                old => {
                    old.inspect(|(end, _)| self.network.close(&mut self.agenda, *end, false));
                    let end = self.network.dial(&mut self.agenda, me, relay);
                    self.plot.audience.insert(relay, (end, now));
                }
            }
        }
    }

    /// Sends a parcel of made-up updates ahead of a ping to the parent.
    pub(crate) fn pad(&mut self, me: StationId, link: Link, message: &mut Message) -> Checked {
        let Message::Ping(Ping { sent_at, as_child: Some((edge, report)) }) = message else {
            return Ok(());
        };
        report.rows.iter_mut().for_each(|row| row.drained = false);
        if self.record.updates.is_empty() {
            return Ok(());
        }
        let first = self.plot.invented;
        self.plot.invented += 64;
        let Some(process) = self.process(me) else { return Ok(()) };
        let (chain, end) = (process.node.chain(), process.links[&link]);
        let (round, incarnation) = (chain.horizon(), Incarnation(0));
        let id = |sequence| UpdateId { origin: me, incarnation, sequence };
        let manifest = (first..first + 64).map(|n| Entry { id: id(n), verdict: Verdict::Full });
        let sum = Vector::zeros(chain.layout().len(chain.layout().fragment_of(round)));
        let parcel = Message::Parcel(Parcel {
            edge: *edge,
            sent_at: *sent_at,
            round,
            round_params: chain.round_params(round),
            manifest: manifest.collect(),
            checksum: sum.checksum(),
            sum: sum.pack(),
        });
        (first..first + 64).for_each(|sequence| self.record.make_up(id(sequence)));
        self.witness(me, Happening::Sent { link, message: &parcel, bytes: 0, backlog: 0 })?;
        // The second copy is dropped, which turns off the tally that the liar's node knows nothing of.
        for copy in [parcel.clone(), parcel] {
            self.network.send(&mut self.agenda, end, copy, 100);
        }
        Ok(())
    }
}
