//! What can go wrong, in words that name the cause and the remedy.

use std::io;
use std::path::{Path, PathBuf};

use relaywood_proto::{CommandError, Halt};

/// The result of a station's operations.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a station could not do what it was asked.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk refused.
    #[error("cannot {action} {}: {cause}{}", path.display(), remedy(cause))]
    Disk {
        /// What was being done.
        action: &'static str,
        /// To what.
        path: PathBuf,
        /// The system's answer.
        cause: io::Error,
    },
    /// A file does not hold what it should.
    #[error("{}: {problem}", path.display())]
    BadFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// Another process holds the lock on the state folder.
    #[error("another station is using {}: stop it, or choose another folder", .0.display())]
    Locked(PathBuf),
    /// The station cannot take connections.
    #[error("cannot listen on {address}: {cause}{}", remedy(cause))]
    Listen {
        /// The address.
        address: String,
        /// The system's answer.
        cause: io::Error,
    },
    /// The system would not give the station a thread or an event queue.
    #[error("cannot start the station's threads: {0}{remedy}", remedy = remedy(.0))]
    Threads(io::Error),
    /// The station's key is not in the roster.
    #[error(
        "this station's key is not on the roster of run '{0}': have its operator add the card, and send a new invitation"
    )]
    NotOnRoster(String),
    /// The station has found bad state.
    #[error("the station has halted: {0}")]
    Halted(#[from] Halt),
    /// The station's model or settings are not the run's.
    #[error("this station differs from the run:{}", lines(.0))]
    Differs(Vec<String>),
    /// The roster cannot be as the operator wants it.
    #[error(transparent)]
    AdminCommand(#[from] CommandError),
    /// An operator's command cannot be carried out.
    #[error("{0}")]
    Refused(String),
    /// No station leads the council. With it comes what is known of each seat.
    #[error(
        "the council has no leader. Unless the run has closed, start most trusted stations or, if they are gone for good, \
         use `relaywood recover`:{}", lines(.0)
    )]
    NoLeader(Vec<String>),
    /// A slice is not as long as the model.
    #[error("the run's model has {expected} parameters, but {given} were given")]
    WrongLength {
        /// The model's size.
        expected: usize,
        /// The slice's.
        given: usize,
    },
    /// A gradient holds a NaN or an infinity.
    #[error("the gradient holds a NaN or an infinity, so this step was left out")]
    NotFinite,
    /// A gradient came before any weights had been read.
    #[error("there is no model yet: read the weights before submitting a gradient")]
    NoModel,
    /// The station's thread has ended.
    #[error("the station has stopped")]
    Stopped,
}

impl Error {
    /// For `map_err`: says what was being done to which file.
    pub(crate) fn disk(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
        move |cause| Error::Disk { action, path: path.to_owned(), cause }
    }

    pub(crate) fn bad_file(path: &Path, problem: impl ToString) -> Error {
        Error::BadFile { path: path.to_owned(), problem: problem.to_string() }
    }
}

fn lines(items: &[String]) -> String {
    items.iter().flat_map(|item| ["\n  ", item]).collect()
}

/// What an operator can do about the commonest errors, ready to follow the error's own text.
pub(crate) fn remedy(error: &io::Error) -> &'static str {
    const TOO_MANY_OPEN_FILES: i32 = 24;
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => "; make room on that disk",
        io::ErrorKind::AddrInUse => "; stop whatever uses that port, or choose another",
        io::ErrorKind::AddrNotAvailable => "; listen on one of this machine's addresses",
        _ if error.raw_os_error() == Some(TOO_MANY_OPEN_FILES) => "; raise `ulimit -n`",
        _ => "",
    }
}
