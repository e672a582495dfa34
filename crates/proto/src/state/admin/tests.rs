use relaywood_optim::Rate;

use super::*;
use crate::{Chain, Genesis, PackedManifest, Round, Settings};

/// Signs by naming itself, which is enough to tell whose signature is being asked for.
struct Key(u8);

impl Keys for Key {
    fn sign(&self, digest: &Digest) -> Signature {
        Signature([[self.0; 32], digest.0])
    }

    fn verify(&self, key: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
        signature.0 == [key.0, digest.0]
    }
}

const OPERATOR: Key = Key(200);

fn station(i: u8) -> Station {
    let (name, key, address) = (i.to_string(), PublicKey([i; 32]), Some(i.to_string()));
    Station { name, key, region: i.into(), address, link_mbit: 100.0, trust: Trust::Full }
}

/// Four stations, the first three of them on the council.
fn founded() -> Metadata {
    founded_as("")
}

/// Runs of different names have the same stations, keys and operator.
fn founded_as(name: &str) -> Metadata {
    let (roster, weights) = (Roster((0..4).map(station).collect()), [1.0; 8]);
    let mut settings = Settings::new(&weights, &[[8, 1]], &roster, Rate::Sgd(0.1), 60.0);
    settings.operator = Some(PublicKey([OPERATOR.0; 32]));
    let genesis = Genesis::new(name.to_owned(), settings, roster, &weights, |id| id.0 < 3);
    Chain::found(&genesis).metadata().clone()
}

fn after(mut metadata: Metadata, change: Change) -> Metadata {
    let command = AdminCommand::sign(change, &metadata, &OPERATOR).unwrap();
    command.check(&metadata, &OPERATOR).unwrap();
    metadata.obey(&command);
    metadata
}

fn remove(i: u8) -> Change {
    Change::Amend(StationId(i.into()), Station { trust: Trust::Removed, ..station(i) })
}

fn vouch(metadata: &mut Metadata, seated: u8, by: u8) {
    let certificate = Certificate::sign(
        metadata.admin.run,
        &station(seated).key,
        Some(StationId(by.into())),
        &Key(by),
    );
    metadata.certificates.insert(StationId(seated.into()), certificate);
}

fn sealed_metadata(metadata: Metadata, signer: u8) -> SealedMetadata {
    let mut seal = Seal {
        round: Round(9),
        previous: Digest::default(),
        manifest: PackedManifest::default(),
        stations: 4,
        round_params: None,
        step: None,
        sum: Digest::default(),
        checksum: 0,
        coarse: None,
        state: Digest::default(),
        metadata: Digest::of(&metadata),
        horizon: Round(9),
        stable: Round(0),
        term: 1,
        elapsed_ms: 0,
        period_us: 1,
        amendments: Vec::new(),
        signer: StationId(signer.into()),
        signature: Signature::default(),
    };
    seal.signature = Key(signer).sign(&seal.digest());
    SealedMetadata { seal: Arc::new(seal), metadata }
}

#[test]
fn only_the_operator_can_order_and_only_once() {
    let (mut metadata, finish) = (founded(), Change::Finish { at_s: 1.0 });
    assert!(
        AdminCommand::sign(finish.clone(), &metadata, &Key(0))
            .unwrap()
            .check(&metadata, &Key(1))
            .is_err()
    );

    let command = AdminCommand::sign(finish, &metadata, &OPERATOR).unwrap();
    assert!(
        AdminCommand { change: remove(3), ..command.clone() }.check(&metadata, &Key(1)).is_err()
    );
    assert_eq!(command.check(&metadata, &Key(1)), Ok(()));
    metadata.obey(&command);
    assert!(command.check(&metadata, &Key(1)).is_err());
}

#[test]
fn a_member_of_the_council_is_removed_only_once_it_has_left_its_seat() {
    let mut metadata = after(after(founded(), remove(3)), remove(2));
    assert_eq!((metadata.roster.size(), metadata.commanded_roster().size()), (3, 2));
    metadata.council.retain(|id| *id != StationId(2));
    metadata.amend_roster();
    assert_eq!((metadata.roster.size(), metadata.admin.leaving.len()), (2, 0));
}

#[test]
fn a_removed_key_cannot_return_and_the_last_relay_cannot_go() {
    let metadata = (1..4).map(remove).fold(founded(), after);
    let refusal = |change| AdminCommand::sign(change, &metadata, &OPERATOR).unwrap_err();
    assert_eq!(refusal(Change::Add(vec![station(3)])), CommandError::Duplicate("3".to_owned()));
    assert_eq!(refusal(Change::Amend(StationId(3), station(3))), CommandError::Unknown);
    assert_eq!(refusal(remove(0)), CommandError::NoRelay);
}

#[test]
fn a_station_that_missed_commands_believes_a_new_signer_but_not_an_invented_one() {
    let mut later = after(after(founded(), Change::Add(vec![station(4)])), remove(3));
    vouch(&mut later, 3, 0);
    vouch(&mut later, 4, 0);
    assert_eq!(sealed_metadata(later.clone(), 4).check(&founded(), &Key(0)), Ok(()));
    assert!(sealed_metadata(later.clone(), 3).check(&founded(), &Key(0)).is_err());
    assert!(sealed_metadata(founded(), 1).check(&later, &Key(0)).is_err());

    for mut invented in [founded(), later] {
        Arc::make_mut(&mut invented.roster).0[1].key = PublicKey([99; 32]);
        assert!(sealed_metadata(invented, 0).check(&founded(), &Key(0)).is_err());
    }
}

#[test]
fn metadata_is_believed_only_from_a_signer_whose_certificates_lead_back_to_a_member() {
    let mut metadata = after(founded(), Change::Add(vec![station(4)]));
    metadata.council = vec![StationId(4)];
    let is_believed = |metadata: &Metadata| {
        sealed_metadata(metadata.clone(), 4).check(&founded(), &Key(0)).is_ok()
    };
    assert!(!is_believed(&metadata));
    vouch(&mut metadata, 4, 3);
    vouch(&mut metadata, 3, 4);
    assert!(!is_believed(&metadata), "two strangers vouch for each other");
    let forged =
        Certificate::sign(metadata.admin.run, &station(3).key, Some(StationId(1)), &Key(4));
    metadata.certificates.insert(StationId(3), forged);
    assert!(!is_believed(&metadata));
    vouch(&mut metadata, 3, 1);
    assert!(is_believed(&metadata));
}

#[test]
fn a_founder_that_has_never_had_a_seat_is_believed_if_another_trusted_station_seconds_it() {
    let mut metadata = after(founded(), Change::Add(vec![station(4)]));
    let seal = sealed_metadata(metadata.clone(), 0).seal;
    let chain = Chain::resume(crate::Layout::new(&[[8, 1]], 1), seal, metadata.clone()).unwrap();
    let mut is_believed = |by: u8, key| {
        let word = Certificate::second(&chain, StationId(4), StationId(by.into()), &Key(key));
        metadata.certificates.insert(StationId(4), word.unwrap());
        sealed_metadata(metadata.clone(), 4).check(&founded(), &Key(0)).is_ok()
    };
    assert_eq!([is_believed(3, 3), is_believed(3, 4), is_believed(4, 4)], [true, false, false]);
}

#[test]
fn only_the_operator_can_start_an_epoch() {
    let survivor = sealed_metadata(founded(), 0);
    let refounded = survivor.refound(StationId(3), false, &OPERATOR).unwrap();
    assert_eq!(
        (refounded.metadata.admin.epoch(), &refounded.metadata.council[..]),
        (1, &[StationId(3)][..])
    );
    assert_eq!(refounded.check(&founded(), &Key(0)), Ok(()));
    assert_eq!(sealed_metadata(refounded.metadata, 3).check(&founded(), &Key(0)), Ok(()));
    assert!(
        survivor.refound(StationId(3), false, &Key(3)).unwrap().check(&founded(), &Key(0)).is_err()
    );
}

#[test]
fn a_signature_or_a_certificate_from_another_run_is_not_believed() {
    let command = AdminCommand::sign(remove(3), &founded_as("other"), &OPERATOR).unwrap();
    assert!(command.check(&founded(), &OPERATOR).is_err());
    let mut metadata = founded();
    metadata.obey(&command);
    assert!(sealed_metadata(metadata, 0).check(&founded(), &Key(0)).is_err());

    let (mut other, mut metadata) = (founded_as("other"), founded());
    vouch(&mut other, 3, 1);
    metadata.certificates = other.certificates;
    assert!(sealed_metadata(metadata, 3).check(&founded(), &Key(0)).is_err());
    assert!(sealed_metadata(founded_as("other"), 0).check(&founded(), &Key(0)).is_err());
}
