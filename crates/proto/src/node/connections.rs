//! Inputs from the network: connections that open and close, and which job each message goes to.

use super::Node;
use crate::guard::Request;
use crate::relay::children::Guest;
use crate::{Link, Message, Micros, MoveReason, Rejection};

impl Node {
    /// A connection is ready, and its far end has proved who it is.
    pub fn handle_connected(&mut self, now: Micros, link: Link) {
        self.stir(now);
        if self.halted().is_some() {
            return self.effects.hang_up(link);
        }
        self.effects.backlogs.insert(link, 0);
        self.announce_epoch(link);
        match link {
            Link::In(_) if !self.admit(link, Request::Edge) => {}
            Link::In(peer) => {
                let mut guest = Guest::default();
                guest.heard_at = self.now;
                self.children.guests.insert(peer, guest);
                self.correct_roster(link);
            }
            Link::Out(peer) if self.links.handle_connected(peer) => {}
            Link::Out(_) => self.effects.hang_up(link),
        }
    }

    /// A connection has closed, or a dial has failed.
    pub fn handle_disconnected(&mut self, now: Micros, link: Link) {
        self.stir(now);
        self.effects.backlogs.remove(&link);
        match link {
            Link::Out(peer) => self.links.handle_disconnected(self.now, peer),
            Link::In(peer) => {
                self.children.guests.remove(&peer);
                if let Some(council) = &mut self.council {
                    council.handle_disconnected(self.now, peer);
                }
            }
        }
    }

    /// A message has arrived.
    pub fn handle_message(&mut self, now: Micros, link: Link, message: Message) {
        self.stir(now);
        if !self.effects.is_open(link) || !self.admit(link, Request::from(&message)) {
            return;
        }
        if let Link::In(peer) = link {
            self.children.guests.entry(peer).and_modify(|guest| guest.heard_at = self.now);
        }
        if let Err(reason) = self.dispatch(link, message) {
            self.handle_malformed(now, link, reason);
        }
    }

    /// Bytes have arrived that are not a message.
    pub fn handle_malformed(&mut self, now: Micros, link: Link, reason: Rejection) {
        self.stir(now);
        if self.admit(link, Request::Message) {
            self.reject(link, reason);
        }
        if let Link::Out(peer) = link {
            self.uplink.backoffs.add_liar(self.now, peer);
            // The edge's tallies can no longer be relied on.
            if self.uplink.parent().is_some_and(|parent| parent.station == peer) {
                self.change_parent(None, MoveReason::BadMessage);
            }
        }
    }

    fn dispatch(&mut self, link: Link, message: Message) -> Result<(), Rejection> {
        if !message.is_sane() {
            return Err(Rejection::Malformed("a number out of range"));
        }
        match (link, message) {
            (_, Message::Epoch(epoch)) => self.on_epoch(link, epoch),
            (_, Message::Correction(sealed_metadata)) => {
                self.on_correction(link.peer(), *sealed_metadata)
            }
            _ if !self.shares_epoch(link) => Ok(()),
            (Link::In(peer), Message::Ping(ping)) => self.on_ping(peer, ping),
            (Link::In(peer), Message::Attach { edge, round }) => self.on_attach(peer, edge, round),
            (Link::In(peer), Message::Parcel(parcel)) => self.on_inward_parcel(peer, parcel),
            (Link::In(peer), Message::Want { edge, fragment, have }) => {
                self.on_want(peer, edge, fragment, have)
            }
            (Link::In(_), Message::WantMetadata) => {
                self.on_want_metadata(link);
                Ok(())
            }
            (Link::In(peer), Message::Delivered { edge, round }) => {
                self.on_delivered(peer, edge, round);
                Ok(())
            }
            (Link::Out(peer), Message::Heartbeat(heartbeat)) => self.on_heartbeat(peer, heartbeat),
            (Link::Out(peer), Message::Parcel(parcel)) => self.on_outward_parcel(peer, parcel),
            (
                Link::Out(peer),
                Message::Sealed { edge, .. }
                | Message::Metadata { edge, .. }
                | Message::Snapshot { edge, .. },
            ) if !self.is_parent(peer, edge) => Ok(()),
            (Link::Out(_), Message::Sealed { sent_at, seal, remainder, .. }) => {
                self.on_sealed(sent_at, seal, remainder)
            }
            (Link::Out(peer), Message::Metadata { seal, metadata, .. }) => {
                self.on_metadata(peer, seal, *metadata)
            }
            (Link::Out(_), Message::Snapshot { fragment, tensors, .. }) => {
                self.on_snapshot(fragment, &tensors)
            }
            (_, Message::Telemetry(message)) => self.on_telemetry(link, message),
            (_, Message::Council(message)) => self.on_council(link.peer(), message),
            _ => Err(Rejection::Forbidden("a message that does not go in that direction")),
        }
    }

    /// A bulk message has left the process.
    pub fn handle_sent(&mut self, now: Micros, link: Link) {
        self.stir(now);
        self.effects
            .backlogs
            .entry(link)
            .and_modify(|backlog| *backlog = backlog.saturating_sub(1));
    }
}
