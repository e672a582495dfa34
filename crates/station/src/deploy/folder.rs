//! A station's folder: its key, its run, its state and its record.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use relaywood_proto::{File, Genesis, Round, StationId, saved_chain, saved_params};
use serde::{Deserialize, Serialize};

use super::invitation::{self, Invitation};
use super::{Architecture, Card, read_toml, write_toml};
use crate::disk::{self, create_folder};
use crate::monitor::Monitoring;
use crate::{Config, Error, Identity, Result, Station, prepare_state};

/// A station stays at least this long after the close, so that one that was between parents can attach.
const SHORTEST_LINGER: Duration = Duration::from_secs(3);
/// It stays at most this long, so that a child on a slow link can finish fetching a large model.
const LONGEST_LINGER: Duration = Duration::from_secs(3600);

/// `station.toml`: the settings that concern this station alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Local {
    /// Where to listen. The default is the port on the roster, on all of the machine's addresses.
    pub listen: Option<String>,
    /// Where to serve the monitor, or `off`. The default is on loopback.
    pub monitor: Option<String>,
    /// More names by which viewers know this machine. The monitor refuses any that it does not know.
    pub monitor_hosts: Option<Vec<String>>,
    /// The most megabytes that the record keeps.
    pub record_mb: Option<NonZeroU64>,
}

impl Local {
    fn or(self, earlier: Local) -> Local {
        Local {
            listen: self.listen.or(earlier.listen),
            monitor: self.monitor.or(earlier.monitor),
            monitor_hosts: self.monitor_hosts.or(earlier.monitor_hosts),
            record_mb: self.record_mb.or(earlier.record_mb),
        }
    }
}

/// What [`Folder::export`] wrote.
#[derive(Clone, Copy, Debug)]
pub struct Exported {
    /// The newest round in it.
    pub round: Round,
    /// The round up to which it has every step. Fragments are saved one at a time, so on a slow disk
    /// this is well before `round`.
    pub whole_until: Round,
    /// Whether it is the run's final model. If not, it is the station's latest checkpoint.
    pub is_final: bool,
}

/// The folder of a station that has joined a run.
pub struct Folder {
    path: PathBuf,
    identity: Identity,
    invitation: Invitation,
    id: StationId,
}

impl Folder {
    /// Makes the folder and its key, unless they exist, and writes `card.toml` for the operator. The
    /// card's `key` is filled in here. Settings that `local` leaves out keep any value that they have.
    pub fn enrol(path: &Path, mut card: Card, local: &Local) -> Result<PathBuf> {
        card.check().map_err(|problem| Error::Refused(problem.to_owned()))?;
        create_folder(path)?;
        let key_path = path.join("key");
        if !key_path.exists() {
            Identity::generate().save(&key_path)?;
        }
        card.key = Identity::load(&key_path)?.public_key().0;
        let local_path = path.join("station.toml");
        let earlier = if local_path.exists() { read_toml(&local_path)? } else { Local::default() };
        write_toml(&local_path, &local.clone().or(earlier))?;
        let card_path = path.join("card.toml");
        write_toml(&card_path, &card).map(|()| card_path)
    }

    /// Joins the run of an invitation. To do so again changes nothing.
    pub fn join(path: &Path, invitation_path: &Path) -> Result<Folder> {
        let invitation = Invitation::load(invitation_path)?;
        if Invitation::is_in(path) {
            let folder = Folder::open(path)?;
            return check_same_run(folder.genesis(), &invitation.genesis).map(|()| folder);
        }
        let folder = Folder::with(path, invitation)?;
        let weights = Invitation::weights_in(invitation_path);
        if weights.exists() || folder.genesis().council.contains(&folder.id) {
            invitation::copy(&weights, &Invitation::weights_in(path))?;
        }
        if !disk::exists(&folder.state(), File::Outbox) {
            prepare_state(&folder.state(), folder.genesis(), folder.id)?;
        }
        // This comes last, because it marks the folder as joined. From then on the state is never
        // prepared again, and an empty state folder is taken for a lost disk.
        folder.invitation.save(path)?;
        Ok(folder)
    }

    /// Opens the folder of a station that has joined.
    pub fn open(path: &Path) -> Result<Folder> {
        if !Invitation::is_in(path) {
            let problem = "no station here has joined a run: it needs the operator's invitation";
            return Err(Error::bad_file(path, problem));
        }
        Folder::with(path, Invitation::load(path)?)
    }

    fn with(path: &Path, invitation: Invitation) -> Result<Folder> {
        if !path.join("key").exists() {
            return Err(Error::bad_file(
                path,
                "no station is enrolled here: `relaywood enrol` one",
            ));
        }
        let identity = Identity::load(&path.join("key"))?;
        let id = invitation.metadata().roster.find(&identity.public_key());
        let id = id.ok_or_else(|| Error::NotOnRoster(invitation.genesis.name.clone()))?;
        Ok(Folder { path: path.to_owned(), identity, invitation, id })
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The run.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.invitation.genesis
    }

    /// The run's model.
    pub fn architecture(&self) -> Architecture {
        Architecture::of(self.genesis())
    }

    fn state(&self) -> PathBuf {
        self.path.join("state")
    }

    /// What it takes to start the station, or to start it again.
    pub fn config(&self) -> Result<Config> {
        let local: Local = read_toml(&self.path.join("station.toml"))?;
        let (genesis, identity) = (self.genesis().clone(), self.identity.clone());
        let mut config = Config::new(genesis, identity, self.state(), self.path.join("record"));
        config.sealed_metadata.clone_from(&self.invitation.sealed_metadata);
        let card = Card::load(&self.path.join("card.toml"))?;
        config.listen = local.listen.or(card.address.as_deref().map(on_all_addresses));
        if let Some(megabytes) = local.record_mb {
            config.record_limit = megabytes.get().saturating_mul(1_000_000);
        }
        config.monitor_hosts = local.monitor_hosts.unwrap_or_default();
        config.monitor = match local.monitor {
            None => Monitoring::Loopback,
            Some(word) if word == "off" => Monitoring::Off,
            Some(address) => Monitoring::At(address),
        };

        let weights = Invitation::weights_in(&self.path);
        if !self.has_checkpoint() && weights.exists() {
            config.weights = Some(self.architecture().read(&weights)?);
        }
        Ok(config)
    }

    /// Whether the station has saved every fragment, and so has no more use for the first weights.
    pub fn has_checkpoint(&self) -> bool {
        let mut fragments = self.genesis().settings.layout.fragment_ids();
        fragments.all(|id| disk::exists(&self.state(), File::Fragment(id)))
    }

    /// Writes `weights` as safetensors. Beside them go the run's `buffers` once it has closed, or else those
    /// that this station's trainer has saved, and the first weights' other tensors.
    fn write_model(&self, weights: &[f32], buffers: &[f32], to: &Path) -> Result<()> {
        let mut rest =
            vec![self.path.join("buffers.safetensors"), Invitation::weights_in(&self.path)];
        rest.retain(|path| path.exists());
        self.architecture().write(weights, buffers, &rest, to)
    }

    /// For a station whose run has closed, and whose model is whole: writes `model.safetensors`,
    /// stays until its children have what they need, and stops.
    pub fn conclude(
        &self,
        station: &Station,
        is_interrupted: impl Fn() -> bool,
    ) -> Result<PathBuf> {
        let path = self.path.join("model.safetensors");
        let buffers = station.inspect(|node| node.chain().metadata().admin.buffers.clone())?;
        self.write_model(&station.sealed_model()?.ok_or(Error::NoModel)?.1, &buffers, &path)?;
        let began = Instant::now();
        while !is_interrupted() && began.elapsed() < LONGEST_LINGER {
            if began.elapsed() > SHORTEST_LINGER && station.status()?.node.children == 0 {
                break;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        station.stop().map(|()| path)
    }

    /// Writes the model in the station's checkpoint. The station may be running.
    pub fn export(&self, to: &Path) -> Result<Exported> {
        self.export_from(&self.state(), to)
    }

    /// The same for the older checkpoint of up to so many hours ago.
    pub fn export_older(&self, hours: u8, to: &Path) -> Result<Exported> {
        let kept = disk::older_in(&self.state(), hours);
        let mut fragments = self.genesis().settings.layout.fragment_ids();
        if !fragments.all(|id| disk::exists(&kept, File::Fragment(id))) {
            let problem = format!("there is none until the station has run for {hours} h on end");
            return Err(Error::bad_file(&kept, problem));
        }
        self.export_from(&kept, to)
    }

    /// Writes the first weights of a new run that trains as this one did: those in the file `weights`,
    /// or else those of the station's checkpoint.
    pub fn export_start(&self, weights: Option<&Path>, to: &Path) -> Result<()> {
        let source = weights.map_or_else(|| self.export(to).map(|_| to), Ok)?;
        let rate = Some(self.genesis().settings.optimizer.rate);
        let architecture = Architecture { rate, ..self.architecture() };
        architecture.write_start(&architecture.read(source)?, &[source.to_owned()], to)
    }

    fn export_from(&self, state: &Path, to: &Path) -> Result<Exported> {
        let genesis = self.genesis();
        let read = |file| disk::peek(state, genesis.digest(), self.id, file);
        let chain = saved_chain(genesis, &read(File::Metadata)?)?;
        let layout = chain.layout();
        let is_final = chain.metadata().admin.closed;
        let mut exported = Exported { round: Round(0), whole_until: Round(u64::MAX), is_final };
        let mut weights = vec![0.0; layout.parameters];
        for (id, mark) in layout.fragment_ids().zip(&chain.metadata().marks) {
            let saved = saved_params(layout, id, &read(File::Fragment(id))?)?;
            let problem = "there is no checkpoint of the whole model yet: try again shortly";
            let (round, params) = saved.ok_or_else(|| Error::bad_file(state, problem))?;
            layout.scatter(id, params.weights(), &mut weights);
            exported.round = exported.round.max(round);
            let current_until = Round(layout.next_round(id, round).0 - 1);
            exported.whole_until = exported.whole_until.min(current_until);
            exported.is_final &= relaywood_proto::Digest::of_params(&params) == mark.state;
        }
        self.write_model(&weights, &chain.metadata().admin.buffers, to).map(|()| exported)
    }
}

/// A roster's address may be that of a router in front of the machine, so only its port is taken.
/// A loopback address is kept, because whoever chose it meant the port to stay private.
fn on_all_addresses(address: &str) -> String {
    let (host, port) = address.rsplit_once(':').unwrap_or_default();
    match host {
        _ if matches!(host, "localhost" | "[::1]") || host.starts_with("127.") => {
            address.to_owned()
        }
        _ if host.starts_with('[') => format!("[::]:{port}"),
        _ => format!("0.0.0.0:{port}"),
    }
}

/// Names every way in which an invitation's run is not the one that has been joined.
fn check_same_run(joined: &Genesis, invited: &Genesis) -> Result<()> {
    if joined.digest() == invited.digest() {
        return Ok(());
    }
    let (ours, theirs) = (serde_json::json!(joined.settings), serde_json::json!(invited.settings));
    let mut differences = vec![format!(
        "this folder has joined run '{}' ({:?}), and the invitation is to '{}' ({:?}): use another",
        joined.name,
        joined.digest(),
        invited.name,
        invited.digest(),
    )];
    let rates = [invited, joined].map(|run| run.settings.optimizer.rate);
    if let [run, here] = rates
        && run != here
    {
        differences.push(format!("the rate is {run} in the run, but {here} here"));
    }
    let told_apart = ["model", "layout", "operator", "optimizer"];
    for (key, here) in ours.as_object().into_iter().flatten() {
        if *here != theirs[key] && !told_apart.contains(&key.as_str()) {
            differences.push(format!("{key} is {} in the run, but {here} here", theirs[key]));
        }
    }
    if let Err(Error::Differs(tensors)) = Architecture::of(invited).check(&Architecture::of(joined))
    {
        differences.extend(tensors);
    }
    Err(Error::Differs(differences))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enrolling_again_keeps_the_settings_that_were_edited() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("station.toml");
        std::fs::write(&path, "monitor = 'off'").unwrap();
        let card =
            Card { name: "ash".into(), key: [0; 32], region: 0, address: None, link_mbit: 1.0 };
        Folder::enrol(folder.path(), card, &Local::default()).unwrap();
        assert_eq!(read_toml::<Local>(&path).unwrap().monitor.as_deref(), Some("off"));
    }

    #[test]
    fn only_a_loopback_address_is_listened_on_as_it_is() {
        let cases = [
            ("ash.example.org:7420", "0.0.0.0:7420"),
            ("[2001:db8::1]:7420", "[::]:7420"),
            ("127.0.0.1:7420", "127.0.0.1:7420"),
            ("localhost:7420", "localhost:7420"),
            ("[::1]:7420", "[::1]:7420"),
        ];
        for (on_roster, listened_on) in cases {
            assert_eq!(on_all_addresses(on_roster), listened_on);
        }
    }
}
