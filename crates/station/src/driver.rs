//! The loop that feeds the node, and carries out what it asks for.

use std::collections::BTreeMap;
use std::future::ready;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use relaywood_proto::{
    Event, File, Halt, MS, Micros, Node, Output, SECOND, StationId, Ticket, Write,
};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::disk::{Disk, DiskEvent, StateFolder};
use crate::monitor::Logger;
use crate::net::{Endpoint, Input, Network, Tls};
use crate::record::Recorder;
use crate::restore::{RecentFlips, restore_node};
use crate::shared::Shared;
use crate::trainer::Work;
use crate::{Config, Error, Receipt, Result};

/// Connections stop reading when this many inputs wait for the node.
const MAX_INPUTS: usize = 64;
/// The node gets the trainer's measurements no more often than this, however fast it steps.
const SAMPLE_EVERY: Micros = 100 * MS;
/// The time over which the share that the node spends at work is measured.
const BUSY_WINDOW: Micros = 2 * SECOND;

/// Owns everything that runs on the station's thread.
pub struct Driver {
    config: Config,
    me: StationId,
    shared: Arc<Shared>,
    network: Network,
    inputs: mpsc::Receiver<Input>,
    disk: Disk,
    disk_events: mpsc::UnboundedReceiver<DiskEvent>,
    recorder: Recorder,
    logger: Logger,
    /// Why the node must be restarted, until it has been.
    restart_for: Option<Halt>,
    flips: RecentFlips,
    /// Events and writes that wait until the record has been written.
    events: Vec<Event>,
    writes: Vec<(Ticket, Write)>,
    /// How many writes the disk has yet to finish.
    unsynced: usize,
    /// What each writer that is failing has to say.
    troubles: BTreeMap<&'static str, String>,
    next_sample: Micros,
    /// When the node was last told how busy it is, and how long its turns have taken since.
    busy: (Micros, Micros),
}

impl Driver {
    /// Must be called on the station's runtime.
    pub fn new(
        mut config: Config,
        me: StationId,
        state: StateFolder,
        shared: Arc<Shared>,
    ) -> Result<Self> {
        let (input_sender, inputs) = mpsc::channel(MAX_INPUTS);
        let endpoint = Arc::new(Endpoint {
            tls: Tls::new(&config.identity, shared.traffic.clone()),
            transport: config.transport.clone(),
            run: config.genesis.digest(),
            shared: shared.clone(),
            inputs: input_sender,
        });
        let node = shared.node.lock();
        let on_roster = node.chain().roster().get(me).and_then(|station| station.address.clone());
        if let Some(address) = config.listen.clone().or(on_roster) {
            let listener = config.transport.listen(&address);
            let listener = listener.map_err(|cause| Error::Listen { address, cause })?;
            tokio::spawn(endpoint.clone().serve(listener));
        }
        let (recorder, disk, disk_events) = start_writers(&config, me, &node, state)?;
        drop(node);
        Ok(Driver {
            disk,
            network: Network::new(endpoint, me, config.tap.take()),
            logger: Logger::default(),
            restart_for: None,
            flips: RecentFlips::default(),
            config,
            me,
            events: Vec::new(),
            writes: Vec::new(),
            unsynced: 0,
            troubles: BTreeMap::new(),
            next_sample: 0,
            busy: (0, 0),
            shared,
            inputs,
            disk_events,
            recorder,
        })
    }

    /// Runs until the station is told to stop.
    pub async fn run(mut self) -> Result<()> {
        let shared = self.shared.clone();
        let (timer, stop) = (sleep_until(Instant::now()), shared.stop.notified());
        tokio::pin!(timer, stop);
        let mut batch = Vec::new();
        loop {
            let (mut from_disk, room) = (None, MAX_INPUTS - batch.len());
            tokio::select! {
                biased;
                () = &mut stop => return self.finish().await,
                received = self.disk_events.recv() => from_disk = Some(received.ok_or(Error::Stopped)?),
                _ = self.inputs.recv_many(&mut batch, room) => {}
                () = ready(()), if room < MAX_INPUTS => {}
                () = &mut timer => {}
                () = shared.wake.notified() => {}
            }
            let mut due = self.turn(from_disk, &mut batch);
            if let Some(cause) = self.restart_for.take() {
                self.restart(cause)?;
                due = shared.now();
            }
            let due = Instant::from_std(shared.started + Duration::from_micros(due as u64));
            if timer.is_elapsed() || timer.deadline() != due {
                timer.as_mut().reset(due);
            }
        }
    }

    /// Gives the node what has come in, and says when it next needs the time.
    fn turn(&mut self, from_disk: Option<DiskEvent>, batch: &mut Vec<Input>) -> Micros {
        let shared = self.shared.clone();
        let mut node = shared.node.lock();
        let (now, (since, busy)) = (shared.now(), self.busy);
        if now - since >= BUSY_WINDOW {
            node.handle_busy_share(now, busy as f32 / (now - since) as f32);
            self.busy = (now, 0);
        }
        let began = now;
        from_disk
            .into_iter()
            .for_each(|from_disk| self.handle_disk_event(&mut node, now, from_disk));
        // Each of a large model's vectors takes long. What follows from one must not wait for the rest,
        // and neither must pings and votes. But the coarse stream's rounds are so short that sums which had
        // arrived would then miss them.
        let takes_all =
            !node.chain().layout().is_large() || self.config.genesis.settings.is_coarse();
        let mut is_first = true;
        let is_due = |input: &mut Input| takes_all || input.may_overtake() || take(&mut is_first);
        for input in batch.extract_if(.., is_due) {
            if let Input::Caller(..) = input {
                // What was meant for the caller's old connection must not reach its new one.
                self.drain(&mut node, now);
            }
            self.network.handle(&mut node, now, input);
        }
        if now >= self.next_sample
            && let Some(sample) = { shared.activity.lock().sample.take() }
        {
            self.next_sample = now + SAMPLE_EVERY;
            node.handle_sample(now, sample);
        }
        let mut activity = shared.activity.lock();
        if let Some((values, has_moved)) = activity.buffers.take() {
            node.handle_buffers(values, has_moved);
        }
        activity.scalars.drain(..).for_each(|(name, value)| node.handle_scalar(name, value));
        drop(activity);
        self.network.follow_roster(&mut node, now);
        self.drain(&mut node, now);
        let now = shared.now();
        if node.poll_timeout() <= now {
            node.handle_timeout(now);
            self.drain(&mut node, now);
        }
        let due = node.poll_timeout().clamp(now, now + SECOND);
        drop(node);
        self.commit();
        self.busy.1 += shared.now() - began;
        due
    }

    /// Replaces a node that cannot go on by a new one from the disk. To the others the station has
    /// crashed and come back, and its trainer loses only the work that was not in an update yet.
    fn restart(&mut self, cause: Halt) -> Result<()> {
        let (shared, mut state) = (self.shared.clone(), self.disk.reopen()?);
        self.recorder.stop().ok();
        let layout = self.config.genesis.settings.layout.clone();
        for (id, work) in layout.fragment_ids().zip(&shared.work) {
            *work.lock() = Work::new(&layout, id);
        }
        let mut node = restore_node(&mut self.config, self.me, &mut state, shared.now())?;
        if let Halt::Corrupt(part) = cause {
            self.flips.note(shared.now(), part).unwrap_or_else(|cause| node.halt(cause));
        }
        (self.recorder, self.disk, self.disk_events) =
            start_writers(&self.config, self.me, &node, state)?;
        (self.writes, self.unsynced, self.troubles) = Default::default();
        *shared.node.lock() = node;
        shared.activity.lock().trouble = None;
        Ok(())
    }

    fn handle_disk_event(&mut self, node: &mut Node, now: Micros, from_disk: DiskEvent) {
        match from_disk {
            DiskEvent::Synced(tickets) => {
                self.unsynced -= tickets.len();
                tickets.into_iter().for_each(|ticket| node.handle_synced(now, ticket));
            }
            DiskEvent::Trouble(writer, trouble) => self.set_trouble(writer, trouble),
        }
    }

    /// Takes the node's outputs. None of them shows outside the process before the events that led to
    /// it are in the record.
    fn drain(&mut self, node: &mut Node, now: Micros) {
        // A small model's connections run on this thread, so its messages wait for `commit`. A large
        // model's turns are long, and nothing waits for their end.
        let is_large = node.chain().layout().is_large();
        while let Some(output) = node.poll_output() {
            if is_large && !matches!(output, Output::Event(_)) {
                self.start_writes();
            }
            match output {
                Output::Dial(peer) => self.network.dial(node.chain(), peer),
                Output::HangUp(link) => self.network.hang_up(link),
                Output::Send(link, message) => self.network.send(node, now, link, message),
                Output::Write(ticket, write) => self.writes.push((ticket, write)),
                Output::Flush(flush) => {
                    let update = self.shared.work[flush.fragment.index()].lock().flush(flush);
                    if let Some((base, values)) = update {
                        node.handle_update(now, flush, base, values);
                    }
                }
                Output::Event(event) => {
                    if let Event::Halted(cause) = event
                        && cause.restarts()
                    {
                        self.restart_for = Some(cause);
                    }
                    self.recorder.add(&event);
                    self.events.push(event);
                }
            }
        }
    }

    /// Writes the record, and then starts the writes that had to wait for it.
    fn start_writes(&mut self) {
        let recorded = self.recorder.flush();
        // While the record cannot be written, the outbox takes nothing on and forgets nothing.
        let may_start =
            |(_, write): &mut (Ticket, Write)| recorded.is_ok() || write.file != File::Outbox;
        for (ticket, write) in self.writes.extract_if(.., may_start) {
            self.unsynced += 1;
            self.disk.submit(ticket, write);
        }
        self.set_trouble("record", recorded.err().map(|error| error.to_string()));
    }

    /// Ends a turn.
    fn commit(&mut self) {
        self.start_writes();
        for event in self.events.drain(..) {
            publish(&self.shared, &event);
            self.logger.note(&self.shared, &event);
            if let Some(observer) = &mut self.config.observer {
                observer(&event);
            }
        }
    }

    fn set_trouble(&mut self, writer: &'static str, trouble: Option<String>) {
        match trouble {
            Some(trouble) if !self.troubles.contains_key(writer) => {
                let trouble =
                    format!("{trouble}. Nothing accepted is lost, and it will be retried");
                tracing::error!("{trouble}");
                self.recorder.add_trouble(trouble.clone());
                self.troubles.insert(writer, trouble);
            }
            None if self.troubles.remove(writer).is_some() => {
                tracing::info!("the {writer} can be written again");
            }
            _ => return,
        }
        self.shared.activity.lock().trouble = self.troubles.values().next().cloned();
    }

    /// Checkpoints, and waits for the disk unless it is failing. The node's clock is held still, so
    /// that it starts nothing new.
    async fn finish(mut self) -> Result<()> {
        let shared = self.shared.clone();
        let now = shared.now();
        shared.node.lock().checkpoint(now);
        loop {
            self.drain(&mut shared.node.lock(), now);
            self.commit();
            if self.unsynced == 0 || !self.troubles.is_empty() {
                return self.disk.close().and(self.recorder.stop());
            }
            let from_disk = self.disk_events.recv().await.ok_or(Error::Stopped)?;
            self.handle_disk_event(&mut shared.node.lock(), now, from_disk);
        }
    }
}

fn start_writers(
    config: &Config,
    me: StationId,
    node: &Node,
    mut state: StateFolder,
) -> Result<(Recorder, Disk, mpsc::UnboundedReceiver<DiskEvent>)> {
    let mut recorder = Recorder::start(config, me, node.incarnation())?;
    for damage in state.damage.drain(..) {
        tracing::error!("{damage}");
        recorder.add_trouble(damage);
    }
    let (sender, events) = mpsc::unbounded_channel();
    let disk = state.into_disk(&config.genesis, recorder.syncer(), sender)?;
    Ok((recorder, disk, events))
}

/// Counts an event, and sends its receipt if it has one.
fn publish(shared: &Shared, event: &Event) {
    let mut activity = shared.activity.lock();
    let receipt = match *event {
        Event::Accepted(ref update) => {
            activity.accepted += 1;
            Receipt::Accepted(update.id)
        }
        Event::Settled { id, outcome } => Receipt::Settled { id, outcome },
        Event::Halted(Halt::Corrupt(_)) => return activity.corruptions += 1,
        Event::Halted(cause) if !cause.restarts() => return shared.halted.set(cause).unwrap_or(()),
        Event::Rejected { .. } => return activity.rejected += 1,
        Event::Applied { .. } => {
            return (activity.turned_away, activity.unreachable) = (None, None);
        }
        _ => return,
    };
    activity.subscribers.retain(|subscriber| subscriber.try_send(receipt).is_ok());
}
