//! The follower's files: checkpoints of the metadata and the fragments, and the log of the seals since.

use bytes::Bytes;
use rand::Rng;

use crate::config::SAVED_PER_US;
use crate::io::context::Context;
use crate::state::checkpoint::{self, Checkpoints};
use crate::state::replay::Proposal;
use crate::state::replica::{Fragment, Replica};
use crate::state::seal_log::SealLog;
use crate::{Chain, Event, File, Halt, Layout, Micros, Round, StationId, Ticket};

/// The checkpoints that a start finds.
pub(crate) struct Saved {
    pub chain: Chain,
    pub(super) fragments: Vec<Option<Fragment>>,
    pub(super) seal_log: SealLog,
}

impl Saved {
    /// Reads the files, and also gives the seals in the log. A file that makes no sense halts the station.
    pub fn read(
        cx: &mut Context,
        read: &mut dyn FnMut(File) -> Vec<Bytes>,
    ) -> (Saved, Vec<Proposal>) {
        let (effects, layout) = (&mut cx.effects, &cx.genesis.settings.layout);
        let chain = checkpoint::saved_chain(&cx.genesis, &read(File::Metadata));
        let chain = chain.inspect_err(|cause| effects.halt(*cause));
        let chain = chain.unwrap_or_else(|_| Chain::found(&cx.genesis));
        effects.event(Event::Restored { round: chain.round(), from: None });
        let load = |id| {
            let fragment = checkpoint::load_fragment(layout, id, &read(File::Fragment(id)));
            fragment.inspect_err(|cause| effects.halt(*cause)).unwrap_or_default()
        };
        let fragments = layout.fragment_ids().map(load).collect();
        let logged = SealLog::open(read).inspect_err(|file| effects.halt(Halt::Undecodable(*file)));
        let (seal_log, seals) = logged.unwrap_or_default();
        (Saved { chain, fragments, seal_log }, seals)
    }
}

pub(super) struct Storage {
    checkpoints: Checkpoints,
    seal_log: SealLog,
    /// The writes that erase an old history's logs. The new metadata must not reach the disk first.
    erasing: Vec<Ticket>,
    /// Whether the log lacks seals that no checkpoints have been hurried for yet.
    has_gap: bool,
}

impl Storage {
    pub fn new(
        cx: &mut Context,
        chain: &Chain,
        fragments: &[Option<Fragment>],
        seal_log: SealLog,
    ) -> Storage {
        let saved: Vec<_> =
            fragments.iter().map(|fragment| Some(fragment.as_ref()?.round)).collect();
        let checkpoints = Checkpoints::new(cx.now, chain, &saved, cx.rng.random());
        Storage { checkpoints, seal_log, erasing: Vec::new(), has_gap: false }
    }

    /// The newest round that the checkpoints cover.
    pub fn checkpointed(&self, layout: &Layout) -> Option<Round> {
        self.checkpoints.durable_round(layout)
    }

    /// The newest round as of which the disk holds the metadata and the whole model.
    pub fn durable_round(&self, layout: &Layout) -> Option<Round> {
        // After a gap in the log, some files are ahead of what the others can be brought to.
        let is_whole = |round: &Round| Some(*round) >= self.checkpoints.newest_round();
        self.seal_log.durable_round(self.checkpointed(layout)).filter(is_whole)
    }

    /// Whether a relay's disk holds a whole model that is as new as any stable one, and its memory holds
    /// none. The newer seals may yet be lost with their only model, so the disk is left as it is.
    pub fn holds_fallback(&self, me: StationId, chain: &Chain, replica: &Replica) -> bool {
        !replica.is_whole(chain)
            && chain.roster().may_relay(me)
            && self.durable_round(chain.layout()) >= Some(chain.stable())
    }

    /// Has the checkpoints cover `round` as soon as they can.
    pub fn hurry(&mut self, now: Micros, round: Round, layout: &Layout) {
        self.checkpoints.hurry(now, round, layout);
    }

    /// Starts to log, once the seals in the log have been replayed.
    pub fn resume(&mut self, whole_at: Option<Round>) {
        self.seal_log.resume(whole_at);
    }

    /// Notes that seals go by without being logged. Only a relay with a whole model logs them.
    pub fn note_gap(&mut self) {
        self.has_gap = true;
    }

    pub fn log(&mut self, sealed: &Proposal) {
        self.seal_log.add(sealed);
    }

    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        self.checkpoints.handle_synced(now, ticket);
        self.seal_log.handle_synced(ticket);
        self.erasing.retain(|erasing| *erasing != ticket);
    }

    /// Erases every log of a history that has been given up, the council's too.
    pub fn erase(&mut self, cx: &mut Context) {
        self.erasing = self.seal_log.erase(&mut cx.effects).to_vec();
        self.erasing.push(cx.effects.replace(File::Council, Vec::new()));
        self.checkpoints.forget(cx.now);
    }

    /// Writes what is due. If `prompt`, seals are written as they come.
    pub fn advance(&mut self, cx: &mut Context, chain: &Chain, replica: &Replica, prompt: bool) {
        let checkpointed = self.checkpointed(chain.layout());
        // The log is of no use until every fragment has a checkpoint to start from.
        if checkpointed.is_none() && chain.roster().may_relay(cx.me) {
            self.hurry(cx.now, Round(0), chain.layout());
        }
        // After a gap in the log, the disk holds no whole model from its first new checkpoint until its last.
        if !chain.roster().may_relay(cx.me) || !replica.is_whole(chain) {
            self.note_gap();
        } else if self.has_gap {
            self.has_gap = false;
            self.hurry(cx.now, chain.round(), chain.layout());
        }
        // Changes are short to log, and to fetch again.
        let is_logged = checkpointed.is_some_and(|round| self.seal_log.joins(round));
        let may_rest = cx.settings().is_coarse() && (is_logged || !chain.roster().may_relay(cx.me));
        let layout = chain.layout();
        let rest = (layout.parameters / layout.fragments as usize / SAVED_PER_US) as Micros;
        self.checkpoints.rest = if may_rest { rest } else { 0 };
        if self.erasing.is_empty() {
            if !self.holds_fallback(cx.me, chain, replica) {
                self.checkpoints.copy_due(cx.now, chain, replica, &mut cx.effects);
            }
            self.checkpoints.write_logged(&self.seal_log, &mut cx.effects);
        }
        let prompt = prompt || self.checkpoints.awaits_log();
        self.seal_log.advance(cx.now, prompt, checkpointed, &mut cx.effects);
    }
}
