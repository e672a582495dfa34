//! A scenario's `[[fault]]` entries.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Something that happens to some stations at a set time.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it starts, from the start of training.
    pub at_s: f64,
    /// How long it lasts. Without this, for the rest of the run.
    pub for_s: Option<f64>,
    /// What happens.
    pub kind: Kind,
    /// To whom.
    pub target: Target,
    /// For a rollback: the age of the disk that the station returns with.
    pub age_s: Option<f64>,
    /// For a slow link: its new cap.
    pub mbit: Option<f64>,
    /// For a hostile station: what it does.
    pub attack: Option<Attack>,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// SIGKILL, and a restart on the same disk.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// The targets reach each other and nobody else.
    Partition,
    /// A kill, and a restart on an empty disk.
    Wipe,
    /// A kill, and a restart on an old copy of the disk.
    Rollback,
    /// A lower cap on the link.
    SlowLink,
    /// The station is first started when the fault is due.
    LateJoin,
    /// The station attacks.
    Hostile,
    /// A bit flips in one of the station's weights. It has `for_s` to repair itself.
    BitFlip,
}

/// What a hostile station does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Attack {
    /// Sends its updates a thousand times as large.
    Scale,
    /// Sends values that are not numbers.
    Nan,
    /// Sends its updates reversed, and just inside the bound.
    Flip,
    /// Sends old updates again.
    Replay,
    /// Claims other stations' updates.
    Forge,
    /// Sends malformed frames.
    Garbage,
    /// Stays connected, and relays nothing.
    Drop,
    /// Trains honestly, and reports a step time, commit latency, norm and delays that are far too large.
    Misreport,
    /// Hands in one fixed vector in place of each gradient.
    Push,
    /// The same, with as much added as cancels the work that it has lately done on the model.
    Cancel,
    /// Pulls the model back towards where it has lately been.
    Brake,
    /// Reverses its gradients, and keeps them too short for the poisoning detector to look at.
    Reverse,
    /// Hands in one fixed vector, so faint that it stays within the budget of work.
    Nudge,
}

/// Whom a fault strikes. It is resolved when the fault starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub enum Target {
    /// These stations.
    Stations(Vec<u32>),
    /// Every station.
    All,
    /// Every station of a region.
    Region(usize),
    /// This many stations.
    Random(usize),
    /// This many of the partly trusted stations.
    PartlyTrusted(usize),
    /// The relay, other than the leader, whose loss splits the tree most evenly.
    MidTree,
    /// `MidTree` and relays next to it, this many in a row.
    Path(usize),
    /// The branch that is nearest to this share of the stations.
    Subtree(f64),
    /// The council's leader.
    Leader,
    /// The council that the run was founded with.
    Founders,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "a target: a list of station numbers, or a string like \"random:5\"")]
enum Written {
    List(Vec<u32>),
    Text(String),
}

impl TryFrom<Written> for Target {
    type Error = String;

    fn try_from(written: Written) -> Result<Target, String> {
        let text = match written {
            Written::List(stations) => return Ok(Target::Stations(stations)),
            Written::Text(text) => text,
        };
        let target = match text.split_once(':') {
            None if text == "all" => Some(Target::All),
            None if text == "mid-tree" => Some(Target::MidTree),
            None if text == "founders" => Some(Target::Founders),
            None if text == "leader" => Some(Target::Leader),
            Some(("region", number)) => number.parse().ok().map(Target::Region),
            Some(("random", count)) => count.parse().ok().map(Target::Random),
            Some(("partly-trusted", count)) => count.parse().ok().map(Target::PartlyTrusted),
            Some(("path", count)) => count.parse().ok().map(Target::Path),
            Some(("subtree", share)) => share.parse().ok().map(Target::Subtree),
            _ => None,
        };
        target.ok_or_else(|| {
            format!(
                "unknown target \"{text}\"; write a list of stations, \"all\", \"leader\", \
                 \"mid-tree\", \"region:2\", \"random:5\", \"partly-trusted:5\", \"path:3\" or \
                 \"subtree:0.25\""
            )
        })
    }
}

impl From<Target> for Written {
    fn from(target: Target) -> Written {
        match target {
            Target::Stations(stations) => Written::List(stations),
            named => Written::Text(named.to_string()),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Target::Stations(stations) => write!(f, "{stations:?}"),
            Target::All => write!(f, "all"),
            Target::Region(region) => write!(f, "region:{region}"),
            Target::Random(count) => write!(f, "random:{count}"),
            Target::PartlyTrusted(count) => write!(f, "partly-trusted:{count}"),
            Target::MidTree => write!(f, "mid-tree"),
            Target::Path(count) => write!(f, "path:{count}"),
            Target::Subtree(share) => write!(f, "subtree:{share}"),
            Target::Founders => write!(f, "founders"),
            Target::Leader => write!(f, "leader"),
        }
    }
}

impl Kind {
    /// Whether the target's process is killed.
    pub fn kills(self) -> bool {
        matches!(self, Kind::Kill | Kind::Wipe | Kind::Rollback)
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}
