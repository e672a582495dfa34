//! A station's machine, and the process on it: what `relaywood-station` is to a real node.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use relaywood_proto::{
    Event, Flush, Link, Message, Micros, Node, NodeConfig, Output, StationId, Ticket, Write,
};

use crate::agenda::Action;
use crate::check::{Checked, Violation};
use crate::clock::Clock;
use crate::disk::Disk;
use crate::keys::FakeKeys;
use crate::network::{Delivery, End, News, Presence};
use crate::trainer::{self, Trainer};
use crate::{Happening, Phase, World};

/// A node that asks to be woken at once this many times in a row would spin a real processor.
const MAX_SPINS: u32 = 1000;

/// What outlives a crash.
pub(crate) struct Host {
    pub disk: Disk,
    pub process: Option<Box<Process>>,
    pub starts: u32,
    /// Whether, while no process runs, the machine is off the network too.
    pub silent: bool,
    pub swallows_until: Micros,
}

/// What does not.
pub(crate) struct Process {
    pub node: Node,
    pub clock: Clock,
    pub links: BTreeMap<Link, End>,
    pub paused_until: Micros,
    trainer: Trainer,
    inbox: VecDeque<Input>,
    busy_until: Micros,
    /// The earliest `Wake` that is on the agenda.
    wake_at: Micros,
    spins: u32,
    /// The length of a round when the node last asked for an update.
    period: Micros,
}

pub(crate) enum Input {
    Network(Delivery),
    Synced(Ticket),
    Step,
}

impl Host {
    pub fn presence(&self, now: Micros) -> Presence {
        match &self.process {
            Some(process) if process.paused_until <= now => Presence::Listening,
            None if !self.silent => Presence::Refusing,
            _ => Presence::Silent,
        }
    }
}

impl World {
    pub(crate) fn process(&mut self, id: StationId) -> Option<&mut Process> {
        self.hosts[id.index()].process.as_deref_mut()
    }

    pub(crate) fn start(&mut self, me: StationId) -> Checked {
        let (now, host) = (self.agenda.now(), &mut self.hosts[me.index()]);
        if host.process.is_some() {
            return Ok(());
        }
        let clock = Clock::draw(&mut self.dice, now, self.scenario.drift_ppm);
        // Someone must bring the first weights. The rest may have to fetch them.
        let has_weights = self.genesis.council.contains(&me) || self.dice.random_ratio(3, 4);
        let weights = has_weights.then(|| self.scenario.weights());
        let config = NodeConfig {
            genesis: self.genesis.clone(),
            me,
            seed: self.dice.random(),
            keys: Box::new(FakeKeys(me)),
            weights: weights.as_deref(),
        };
        let node = Node::new(config, &mut |file| host.disk.read(file), clock.read(now));
        host.starts += 1;
        host.process = Some(Box::new(Process {
            node,
            clock,
            links: BTreeMap::new(),
            paused_until: 0,
            trainer: Trainer::new(self.scenario.settings.layout.clone(), self.scenario.greedy),
            inbox: VecDeque::new(),
            busy_until: 0,
            wake_at: Micros::MAX,
            spins: 0,
            period: 0,
        }));
        self.witness_disk(me)?;
        self.witness(me, Happening::Started)?;
        self.give(me, Input::Step);
        self.wake(me)
    }

    /// Ends the process, and with it whatever its node had yet to say.
    pub(crate) fn kill(&mut self, me: StationId, silent: bool) {
        let host = &mut self.hosts[me.index()];
        let Some(process) = host.process.take() else { return };
        host.silent = silent;
        host.disk.crash(&mut self.dice);
        let unread = process.inbox.iter().filter_map(|input| match input {
            Input::Network(Delivery { end, news: News::Opened, .. }) => Some(end),
            _ => None,
        });
        for end in process.links.values().chain(unread) {
            self.network.close(&mut self.agenda, *end, silent);
        }
    }

    pub(crate) fn give(&mut self, me: StationId, input: Input) {
        match (self.process(me), input) {
            (Some(process), input) => process.inbox.push_back(input),
            (None, Input::Network(late)) => self.network.close(&mut self.agenda, late.end, true),
            (None, _) => {}
        }
    }

    /// Lets a station take its input and act, unless it is paused or busy.
    pub(crate) fn wake(&mut self, me: StationId) -> Checked {
        let now = self.agenda.now();
        let Some(process) = self.process(me) else { return Ok(()) };
        let free_at = process.paused_until.max(process.busy_until);
        if now < free_at {
            self.wake_by(me, free_at);
            return Ok(());
        }
        while let Some(input) = self.process(me).and_then(|process| process.inbox.pop_front()) {
            self.take_input(me, input)?;
        }
        self.drain(me)?;
        let Some(process) = self.process(me).filter(|p| p.paused_until <= now) else {
            self.wake_by(me, now + 1);
            return Ok(());
        };
        let reading = process.clock.read(now);
        if process.node.poll_timeout() <= reading {
            process.node.handle_timeout(reading);
            self.drain(me)?;
        }
        self.rest(me)
    }

    fn rest(&mut self, me: StationId) -> Checked {
        let (now, busy) = (self.agenda.now(), self.dice.random_range(0..=self.scenario.busy));
        let Some(process) = self.process(me) else { return Ok(()) };
        let timeout = process.node.poll_timeout();
        process.spins = if timeout <= process.clock.read(now) { process.spins + 1 } else { 0 };
        if process.spins > MAX_SPINS {
            return Err(Violation::new("bounded", format!("station {me} never sleeps")));
        }
        process.busy_until = now + busy;
        let at = process.clock.when(now, timeout);
        self.wake_by(me, at);
        Ok(())
    }

    pub(crate) fn wake_by(&mut self, me: StationId, at: Micros) {
        let now = self.agenda.now();
        if let Some(process) = self.process(me).filter(|p| at < p.wake_at || p.wake_at <= now) {
            process.wake_at = at;
            self.agenda.add(at, Action::Wake(me));
        }
    }

    /// Whether a `Wake` that is due now is still the one that the station waits for.
    pub(crate) fn awaits_wake(&mut self, me: StationId) -> bool {
        let now = self.agenda.now();
        self.process(me).is_some_and(|process| process.wake_at == now)
    }

    fn take_input(&mut self, me: StationId, input: Input) -> Checked {
        let (now, host) = (self.agenda.now(), &mut self.hosts[me.index()]);
        let Some(process) = &mut host.process else { return Ok(()) };
        let reading = process.clock.read(now);
        match input {
            Input::Network(delivery) => return self.take_news(reading, delivery),
            Input::Synced(ticket) => process.node.handle_synced(reading, ticket),
            Input::Step if self.record.phase == Phase::Drain => {}
            Input::Step => {
                let step = self.scenario.machines[me.index()].step;
                let sample =
                    trainer::sample(if self.scenario.steady_norms { 0 } else { now }, step);
                process.trainer.step(&mut process.node, reading, sample);
                self.agenda.add(now + step, Action::Step(me, host.starts));
            }
        }
        Ok(())
    }

    fn take_news(&mut self, reading: Micros, delivery: Delivery) -> Checked {
        let Delivery { to: me, link, end, news } = delivery;
        let accepted = matches!((&news, link), (News::Opened, Link::In(_)));
        if accepted {
            // What the node has said so far was meant for the connection that this one replaces.
            self.drain(me)?;
            self.hang_up(me, link);
            self.process(me).map(|process| process.links.insert(link, end));
        }
        if self.process(me).is_none_or(|process| process.links.get(&link) != Some(&end)) {
            return Ok(());
        }
        match &news {
            News::Opened => self.witness(me, Happening::Linked(link, true))?,
            News::Message(message) => self.witness(me, Happening::Received(link, message))?,
            News::Sent => {}
            News::Closed => {
                self.hang_up(me, link);
                self.witness(me, Happening::Linked(link, false))?;
            }
        }
        let Some(Process { node, .. }) = self.process(me) else { return Ok(()) };
        match news {
            News::Opened => node.handle_connected(reading, link),
            News::Message(message) => node.handle_message(reading, link, message),
            News::Sent => node.handle_sent(reading, link),
            News::Closed => node.handle_disconnected(reading, link),
        }
        Ok(())
    }

    fn drain(&mut self, me: StationId) -> Checked {
        // Going through hundreds of fragments is dear, so it is done only when the node's metadata moves.
        let mut inspects = self.record.layout.fragments <= 3;
        while let Some(output) = self.process(me).and_then(|process| process.node.poll_output()) {
            inspects |=
                matches!(output, Output::Event(Event::Applied { .. } | Event::Restored { .. }));
            let due = self.take_ambush(&output);
            self.carry_out(me, output)?;
            due.map_or(Ok(()), |fault| self.strike(&fault, &[me]))?;
        }
        self.process(me).inspect(|process| process.node.assert_invariants());
        if inspects { self.inspect(me) } else { Ok(()) }
    }

    fn carry_out(&mut self, me: StationId, output: Output) -> Checked {
        if let Some(transcript) = &mut self.transcript {
            transcript.add_output(self.agenda.now(), me, &output);
        }
        match output {
            Output::Dial(peer) => self.dial(me, peer),
            Output::HangUp(link) => {
                self.hang_up(me, link);
                self.witness(me, Happening::Linked(link, false))
            }
            Output::Send(link, message) => self.send(me, link, message),
            Output::Write(ticket, write) => self.write(me, ticket, write),
            Output::Flush(flush) => self.flush(me, flush),
            Output::Event(event) => {
                if matches!(event, Event::Halted(cause) if cause.restarts()) {
                    self.restart(me);
                }
                self.witness(me, Happening::Event(&event))
            }
        }
    }

    fn flush(&mut self, me: StationId, flush: Flush) -> Checked {
        let now = self.agenda.now();
        let Some(process) = &mut self.hosts[me.index()].process else { return Ok(()) };
        let period = process.node.status().period;
        let round = period.max(std::mem::replace(&mut process.period, period));
        let Some((steps, base, values)) = process.trainer.flush(flush, &mut self.dice) else {
            return Ok(());
        };
        process.node.handle_update(process.clock.read(now), flush, base, values.clone());
        self.witness(me, Happening::Worked { flush, steps, round })?;
        self.witness(me, Happening::Flush(flush.fragment, base, &values))
    }

    fn dial(&mut self, me: StationId, peer: StationId) -> Checked {
        if peer == me || !self.scenario.machines[peer.index()].listens {
            return Err(Violation::new("dial", format!("station {me} cannot dial {peer}")));
        }
        self.hang_up(me, Link::Out(peer));
        let end = self.network.dial(&mut self.agenda, me, peer);
        self.process(me).map(|process| process.links.insert(Link::Out(peer), end));
        Ok(())
    }

    fn hang_up(&mut self, me: StationId, link: Link) {
        if let Some(end) = self.process(me).and_then(|process| process.links.remove(&link)) {
            self.network.close(&mut self.agenda, end, false);
        }
    }

    fn send(&mut self, me: StationId, link: Link, mut message: Message) -> Checked {
        let Some(&end) = self.process(me).and_then(|process| process.links.get(&link)) else {
            return Ok(());
        };
        let has_sum = matches!(message, Message::Parcel(_) | Message::Sealed { .. });
        if has_sum && self.now() < self.hosts[me.index()].swallows_until {
            let now = self.now();
            if let Some(process) = self.process(me) {
                process.node.handle_sent(process.clock.read(now), link);
            }
            return Ok(());
        }
        self.tamper(me, link, &mut message)?;
        let encoded = message.encode();
        if self.scenario.as_bytes {
            message = Message::decode(&encoded)
                .map_err(|error| Violation::new("honest", format!("{message:?}: {error}")))?;
        }
        let (bytes, backlog) = (encoded.len(), self.network.backlog(end));
        self.witness(me, Happening::Sent { link, message: &message, bytes, backlog })?;
        self.network.send(&mut self.agenda, end, message, bytes);
        Ok(())
    }

    fn write(&mut self, me: StationId, ticket: Ticket, write: Write) -> Checked {
        if self.is_corrupt(&write) {
            self.witness(me, Happening::SavedCorrupt(write.file))?;
        }
        let (host, file) = (&mut self.hosts[me.index()], write.file);
        let earliest = self.agenda.now() + self.dice.random_range(0..=self.scenario.sync);
        let at = host.disk.begin(earliest, ticket, write);
        self.agenda.add(at, Action::Sync(me, host.starts, file));
        let (bytes, backlog) = host.disk.usage(file);
        self.witness(me, Happening::Wrote { file, bytes, backlog })
    }
}
