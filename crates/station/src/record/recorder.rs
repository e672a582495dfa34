//! Writing the record.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use relaywood_proto::{
    Entry, Event, Incarnation, Layout, PackedManifest, Seal, StationId, Update, Verdict,
};

use super::segments::{Segments, Unsynced};
use super::{Applied, Fact, Logged, REFUSALS};
use crate::disk::BeforeReplace;
use crate::{Config, Result};

const REJECTION_LINE_EVERY: Duration = Duration::from_millis(100);
/// While the disk refuses writes, this much waits in memory. Beyond it, only lines about the station's
/// own updates are kept. Those are few, because the station accepts no more updates meanwhile.
const MAX_UNWRITTEN_LEN: usize = 16 << 20;

/// The writer of one start's lines.
pub struct Recorder {
    all: Segments,
    /// The seals that refuse something, cut down to those entries, and this station's own refusals.
    refusals: Segments,
    pub(super) unsynced: Unsynced,
    /// Whether one of this station's own updates was refused since the last sync for that began.
    has_new_refusal: bool,
    pub(super) refusal_sync: Option<JoinHandle<()>>,
    layout: Layout,
    keeps_vectors: bool,
    keeps_heard: bool,
    /// Lines dropped while the disk refused writes.
    left_out: u64,
    /// The rejections since the last line about them.
    rejections: Option<Fact<PackedManifest>>,
    next_rejection_line: Instant,
}

impl Recorder {
    pub fn start(config: &Config, station: StationId, incarnation: Incarnation) -> Result<Self> {
        let (run, unsynced) = (config.genesis.digest(), Unsynced::default());
        let segments = |folder, limit| {
            Segments::new(
                folder,
                limit,
                Fact::Continued { station, incarnation, run },
                unsynced.clone(),
            )
        };
        let refusals_limit = config.record_limit / 4;
        let mut all = segments(config.record.clone(), config.record_limit - refusals_limit);
        all.begin_segment()?;
        all.push(&Fact::Start { station, incarnation, run });
        Ok(Recorder {
            all,
            refusals: segments(config.record.join(REFUSALS), refusals_limit),
            unsynced,
            has_new_refusal: false,
            refusal_sync: None,
            layout: config.genesis.settings.layout.clone(),
            keeps_vectors: config.record_vectors,
            keeps_heard: config.record_heard,
            left_out: 0,
            rejections: None,
            next_rejection_line: Instant::now(),
        })
    }

    /// A function that makes all that has been flushed durable. Any thread may call it.
    pub fn syncer(&self) -> BeforeReplace {
        let unsynced = self.unsynced.clone();
        Box::new(move || unsynced.sync())
    }

    pub fn add_trouble(&mut self, trouble: String) {
        self.all.push(&Fact::Trouble(trouble));
    }

    pub fn add(&mut self, event: &Event) {
        let own = matches!(event, Event::Accepted(_) | Event::Recovered(_) | Event::Settled { .. });
        if self.unwritten_len() > MAX_UNWRITTEN_LEN && !own {
            self.left_out += 1;
            return;
        }
        self.copy_refusals(event);
        let fact = match *event {
            Event::Accepted(ref update) => Fact::Accepted(self.logged(update)),
            Event::Recovered(ref update) => Fact::Recovered(self.logged(update)),
            Event::Offered { round, ref manifest, checksum } => {
                Fact::Offered { round, manifest: self.all.latest.pack(manifest), checksum }
            }
            // The seal's own line says as much.
            Event::Sealed { .. } => return,
            Event::Settled { id, outcome } => Fact::Settled { id, outcome },
            Event::Heard { .. } if !self.keeps_heard => return,
            Event::Heard { from, round, ref manifest } => {
                Fact::Heard { from, round, manifest: self.all.latest.pack(manifest) }
            }
            Event::Applied { ref seal, ref manifest, sum_bytes } => {
                return push_applied(&mut self.all, &self.layout, seal, manifest, sum_bytes);
            }
            Event::Stepped { round, moved } => Fact::Stepped { round, moved },
            Event::Restored { round, from } => Fact::Restored { round, from },
            Event::Abandoned { stable } => Fact::Abandoned { stable },
            Event::Parent { parent, reason } => Fact::Parent { parent, reason: reason.to_string() },
            Event::Leading(leading) => Fact::Leading(leading),
            Event::Halted(cause) => Fact::Trouble(format!("halted: {cause}")),
            Event::Rejected { peer, reason } => {
                match &mut self.rejections {
                    Some(Fact::Rejected { count, .. }) => *count = count.saturating_add(1),
                    none => {
                        *none = Some(Fact::Rejected { peer, reason: reason.to_string(), count: 1 })
                    }
                }
                return;
            }
        };
        self.all.push(&fact);
    }

    fn logged(&self, update: &Update) -> Logged {
        let Update { id, fragment, base, weighting, quant_step, checksum, .. } = *update;
        let values = self.keeps_vectors.then(|| update.values.clone());
        let len = self.layout.len(fragment) as u32;
        Logged { id, fragment, base, weighting, quant_step, checksum, values, len }
    }

    /// Gives the refusals in an event their second copy.
    fn copy_refusals(&mut self, event: &Event) {
        match *event {
            Event::Settled { id, outcome: outcome @ Some((_, Verdict::Refused { .. })) } => {
                self.refusals.push(&Fact::Settled { id, outcome });
                self.has_new_refusal = true;
            }
            Event::Abandoned { stable } => self.refusals.push(&Fact::Abandoned { stable }),
            Event::Applied { ref seal, ref manifest, .. } => {
                let is_refused = |entry: &&Entry| matches!(entry.verdict, Verdict::Refused { .. });
                let refused: Vec<_> = manifest.iter().filter(is_refused).copied().collect();
                if !refused.is_empty() {
                    push_applied(&mut self.refusals, &self.layout, seal, &refused, None);
                }
            }
            _ => {}
        }
    }

    /// Hands everything to the kernel, where it survives the process. After an error, the next call
    /// goes on from the same byte.
    pub fn flush(&mut self) -> Result<()> {
        if self.unwritten_len() == 0 {
            self.push_summaries();
        }
        self.refusals.flush().and(self.all.flush())?;
        self.sync_own_refusals();
        Ok(())
    }

    /// The outbox keeps no verdicts, so a power cut would leave the origin unable to list these.
    /// If the sync fails, the next compaction of the outbox tries again, and reports it.
    fn sync_own_refusals(&mut self) {
        if self.has_new_refusal && self.refusal_sync.as_ref().is_none_or(JoinHandle::is_finished) {
            let unsynced = self.unsynced.clone();
            self.refusal_sync = thread::Builder::new().spawn(move || drop(unsynced.sync())).ok();
            self.has_new_refusal = self.refusal_sync.is_none();
        }
    }

    fn unwritten_len(&self) -> usize {
        self.all.unwritten_len() + self.refusals.unwritten_len()
    }

    /// Adds the lines that stand for many events.
    fn push_summaries(&mut self) {
        let due = self.next_rejection_line;
        if let Some(rejections) = self.rejections.take_if(|_| Instant::now() >= due) {
            self.next_rejection_line = Instant::now() + REJECTION_LINE_EVERY;
            self.all.push(&rejections);
        }
        if let left_out @ 1.. = std::mem::take(&mut self.left_out) {
            self.add_trouble(format!("{left_out} lines were left out while the disk refused them"));
        }
    }

    pub fn stop(&mut self) -> Result<()> {
        self.next_rejection_line = Instant::now();
        self.push_summaries();
        self.all.push(&Fact::Stop);
        self.flush()?;
        self.unsynced.sync()
    }
}

fn push_applied(
    segments: &mut Segments,
    layout: &Layout,
    seal: &Seal,
    manifest: &[Entry],
    sum_bytes: Option<usize>,
) {
    let packed = segments.latest.pack(manifest);
    segments.latest.follow(manifest);
    segments.push(&Fact::Applied(Box::new(Applied {
        round: seal.round,
        fragment: layout.fragment_of(seal.round),
        manifest: packed,
        stations: seal.stations,
        round_params: seal.round_params,
        step: seal.step,
        sum: seal.sum,
        checksum: seal.checksum,
        coarse: seal.coarse,
        state: seal.state,
        seal: seal.digest(),
        term: seal.term,
        stable: seal.stable,
        elapsed_ms: seal.elapsed_ms,
        period_us: seal.period_us,
        signer: seal.signer,
        amendments: seal.amendments.clone(),
        sum_bytes: sum_bytes.map(|len| len as u32),
    })));
}
