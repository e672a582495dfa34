//! Messages, queues and files stay within bounds that do not grow with the length of the run.

use relaywood_proto::{File, Message, StationId};

use super::{Checked, Checker, require};
use crate::{Happening, Record, Scenario};

const PROMISE: &str = "bounded";
/// The most messages under way on a connection, or writes to a file.
const MAX_BACKLOG: usize = 1024;
/// The most updates or seals in a file.
const MAX_RECORDS: usize = 4096;

pub struct Bounded {
    message_bytes: usize,
    fragment_bytes: usize,
    update_bytes: usize,
    metadata_bytes: usize,
    /// What the gaps in the ledger may add while a backlog of minutes drains: one for each fragment and station.
    gap_bytes: usize,
    seal_bytes: usize,
}

impl Bounded {
    pub fn new(scenario: &Scenario) -> Bounded {
        let (layout, stations) = (&scenario.settings.layout, scenario.machines.len());
        let vector_bytes = 8 * layout.parameters;
        Bounded {
            message_bytes: Message::max_len(layout, stations),
            // Five floats a parameter: iterate, average, momentum, second moment and first weight.
            fragment_bytes: 128 + 20 * layout.parameters,
            update_bytes: 64 + vector_bytes,
            // The fixed part has room for three fragments' marks.
            metadata_bytes: 2048
                + 512 * stations
                + 96 * layout.fragments.saturating_sub(3) as usize,
            gap_bytes: 15 * layout.fragments as usize * stations,
            seal_bytes: 400 + vector_bytes + 2 * stations,
        }
    }
}

impl Checker for Bounded {
    fn see(&mut self, record: &Record, station: StationId, what: &Happening) -> Checked {
        match *what {
            Happening::Sent { link, bytes, backlog, .. } => {
                require!(
                    bytes <= self.message_bytes,
                    "station {station} sent {bytes} bytes at once"
                );
                require!(backlog <= MAX_BACKLOG, "station {station} floods {link:?}");
            }
            Happening::Wrote { file, bytes, backlog } => {
                let limit = match file {
                    File::Outbox => MAX_RECORDS * self.update_bytes,
                    File::Council | File::Seals(_) => {
                        MAX_RECORDS * self.seal_bytes + self.metadata_bytes
                    }
                    File::Promise => 16,
                    File::Metadata if record.has_waited() => self.metadata_bytes + self.gap_bytes,
                    File::Metadata => self.metadata_bytes,
                    File::Fragment(_) => self.fragment_bytes,
                };
                require!(bytes <= limit, "station {station}'s {file:?} holds {bytes} bytes");
                require!(backlog <= MAX_BACKLOG, "station {station} floods its {file:?}");
            }
            _ => {}
        }
        Ok(())
    }
}
