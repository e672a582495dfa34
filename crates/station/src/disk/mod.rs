//! The state folder: the protocol's files, and the threads that write them. See `docs/disk.md`.

mod log;
mod older;
mod writer;

use std::collections::BTreeMap;
use std::fs::{self, TryLockError};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use relaywood_proto::{Digest, File, Genesis, Halt, StationId, Ticket, Write, founding_writes};
use tokio::sync::mpsc::UnboundedSender;

use self::log::Log;
#[cfg(fuzzing)]
pub(crate) use self::log::scan;
pub(crate) use self::log::{put_in_place, replace_file, sync_parent};
pub(crate) use self::older::older_in;
use self::writer::Writer;
pub(crate) use self::writer::{BeforeReplace, DiskEvent};
use crate::{Error, Result};

/// Prepares a founding station's state folder. Do it once, before the station's very first start.
///
/// Never do it again after a disk has been lost. A council member would take part in elections at once,
/// without knowing that it has forgotten its votes.
pub fn prepare_state(state: &Path, genesis: &Genesis, me: StationId) -> Result<()> {
    let mut folder = StateFolder::lock(state, genesis.digest(), me)?;
    for write in founding_writes(genesis, me) {
        if !folder.read(write.file)?.is_empty() || folder.halt.is_some() {
            return Err(Error::bad_file(state, "this folder has been prepared already"));
        }
        folder.logs.get_mut(&write.file).expect("it was just read").replace(&write.records)?;
    }
    Ok(())
}

fn owner(run: Digest, me: StationId) -> Digest {
    Digest::of(&(run, me))
}

fn path_of(state: &Path, file: File) -> PathBuf {
    state.join(file.to_string())
}

pub(crate) fn exists(state: &Path, file: File) -> bool {
    path_of(state, file).exists()
}

/// The records of a file that is only ever replaced, whether or not its station is running.
pub(crate) fn peek(state: &Path, run: Digest, me: StationId, file: File) -> Result<Vec<Bytes>> {
    let path = path_of(state, file);
    let (contents, _) = Log::peek(&path, owner(run, me))?;
    if let Some(version) = contents.other_version {
        return Err(Halt::OtherVersion { file, version }.into());
    }
    contents.damage.map_or(Ok(contents.records), |damage| Err(Error::bad_file(&path, damage)))
}

/// Creates a folder, if need be, so that it survives a power cut.
pub(crate) fn create_folder(path: &Path) -> Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(path).and_then(|()| sync_parent(path)).map_err(Error::disk("create", path))
}

/// The state folder while the station starts.
pub(crate) struct StateFolder {
    path: PathBuf,
    owner: Digest,
    lock: fs::File,
    logs: BTreeMap<File, Log>,
    /// What was found damaged, for the operator.
    pub damage: Vec<String>,
    /// What was found that the station must not go on from.
    pub halt: Option<Halt>,
}

impl StateFolder {
    pub fn lock(path: &Path, run: Digest, me: StationId) -> Result<StateFolder> {
        create_folder(path)?;
        let lock_path = path.join("lock");
        let lock = fs::File::create(&lock_path).map_err(Error::disk("create", &lock_path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(path.to_owned()),
            TryLockError::Error(cause) => Error::disk("lock", &lock_path)(cause),
        })?;
        StateFolder::open(path, owner(run, me), lock)
    }

    fn open(path: &Path, owner: Digest, lock: fs::File) -> Result<StateFolder> {
        // The last process may have died between a rename and the sync of its folder.
        sync_parent(&path.join("lock")).map_err(Error::disk("sync", path))?;
        Ok(StateFolder {
            path: path.to_owned(),
            owner,
            lock,
            logs: BTreeMap::new(),
            damage: Vec::new(),
            halt: None,
        })
    }

    /// A file's records, less any that damage has made unreliable.
    pub fn read(&mut self, file: File) -> Result<Vec<Bytes>> {
        let (mut log, mut contents) = Log::open(path_of(&self.path, file), self.owner)?;
        if let Some(version) = contents.other_version {
            self.halt.get_or_insert(Halt::OtherVersion { file, version });
        }
        if let Some(damage) = contents.damage {
            // Each update stands alone. In the other files, a part means nothing without the rest.
            if file != File::Outbox {
                contents.records.clear();
            }
            let consequence = match file {
                File::Outbox => {
                    "Its intact records are kept; an unsealed update in the rest is lost"
                }
                File::Council => "The station will rejoin the council as a new member",
                File::Promise => "The station will vouch as if it never had",
                File::Metadata | File::Fragment(_) | File::Seals(_) => {
                    "It will be fetched again from a neighbour"
                }
            };
            let aside = log.set_aside(&contents.records)?;
            self.damage.push(format!("{}: {damage}. {consequence}", aside.display()));
        }
        self.logs.insert(file, log);
        Ok(contents.records)
    }

    /// Starts the writing threads. `before_outbox_replace` runs before the outbox forgets any update,
    /// so that the record can be synced first.
    pub fn into_disk(
        mut self,
        genesis: &Genesis,
        before_outbox_replace: BeforeReplace,
        reports: UnboundedSender<DiskEvent>,
    ) -> Result<Disk> {
        let fragments = genesis.settings.layout.fragment_ids().map(File::Fragment);
        for file in [File::Outbox, File::Council, File::Promise, File::Metadata]
            .into_iter()
            .chain(File::SEALS)
            .chain(fragments)
        {
            if !self.logs.contains_key(&file) {
                self.read(file)?;
            }
        }
        let mut take =
            |files: &[File]| files.iter().filter_map(|file| self.logs.remove_entry(file)).collect();
        let (outbox, seals) = (take(&[File::Outbox]), take(&File::SEALS));
        let council = take(&[File::Council, File::Promise]);
        Ok(Disk {
            seals: Writer::spawn("seals", seals, None, reports.clone())?,
            outbox: Writer::spawn("outbox", outbox, Some(before_outbox_replace), reports.clone())?,
            council: Writer::spawn("council", council, None, reports.clone())?,
            checkpoint: Writer::spawn("checkpoint", self.logs, None, reports)?,
            path: self.path,
            owner: self.owner,
            lock: self.lock,
        })
    }
}

/// The state folder of a running station. Each kind of write has its own thread, so that a long
/// checkpoint never holds up an update or a vote.
pub(crate) struct Disk {
    outbox: Writer,
    council: Writer,
    seals: Writer,
    checkpoint: Writer,
    path: PathBuf,
    owner: Digest,
    lock: fs::File,
}

impl Disk {
    pub fn submit(&self, ticket: Ticket, write: Write) {
        let writer = match write.file {
            File::Outbox => &self.outbox,
            File::Council | File::Promise => &self.council,
            File::Seals(_) => &self.seals,
            File::Metadata | File::Fragment(_) => &self.checkpoint,
        };
        writer.submit(ticket, write);
    }

    /// The folder as a new start would find it. The lock is never let go of.
    pub fn reopen(&mut self) -> Result<StateFolder> {
        // A write that fails now is lost, as in a crash.
        self.close().ok();
        let lock = self.lock.try_clone().map_err(Error::disk("lock", &self.path))?;
        StateFolder::open(&self.path, self.owner, lock)
    }

    /// Waits for every write that has been submitted.
    pub fn close(&mut self) -> Result<()> {
        let logs = self.outbox.close().and(self.council.close()).and(self.seals.close());
        logs.and(self.checkpoint.close())
    }
}
