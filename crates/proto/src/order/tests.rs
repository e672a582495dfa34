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
fn founded() -> Books {
    founded_as("")
}

/// Runs of different names have the same stations, keys and operator.
fn founded_as(name: &str) -> Books {
    let (roster, weights) = (Roster((0..4).map(station).collect()), [1.0; 8]);
    let mut settings = Settings::new(&weights, &[[8, 1]], &roster, 0.1, 60.0);
    settings.operator = Some(PublicKey([OPERATOR.0; 32]));
    let genesis = Genesis::new(name.to_owned(), settings, roster, &weights, |id| id.0 < 3);
    Chain::found(&genesis).books().clone()
}

fn after(mut books: Books, change: Change) -> Books {
    let order = Order::sign(change, &books, &OPERATOR).unwrap();
    order.check(&books, &OPERATOR).unwrap();
    books.obey(&order);
    books
}

fn remove(i: u8) -> Change {
    Change::Amend(StationId(i.into()), Station { trust: Trust::Removed, ..station(i) })
}

fn vouch(books: &mut Books, seated: u8, by: u8) {
    let voucher = Voucher::sign(
        books.mandate.run,
        &station(seated).key,
        Some(StationId(by.into())),
        &Key(by),
    );
    books.vouchers.insert(StationId(seated.into()), voucher);
}

fn excerpt(books: Books, signer: u8) -> Excerpt {
    let mut seal = Seal {
        round: Round(9),
        previous: Digest::default(),
        manifest: PackedManifest::default(),
        stations: 4,
        terms: None,
        step: None,
        sum: Digest::default(),
        checksum: 0,
        state: Digest::default(),
        books: Digest::of(&books),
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
    Excerpt { seal: Arc::new(seal), books }
}

#[test]
fn only_the_operator_can_order_and_only_once() {
    let (mut books, finish) = (founded(), Change::Finish { at_s: 1.0 });
    assert!(Order::sign(finish.clone(), &books, &Key(0)).unwrap().check(&books, &Key(1)).is_err());

    let order = Order::sign(finish, &books, &OPERATOR).unwrap();
    assert!(Order { change: remove(3), ..order.clone() }.check(&books, &Key(1)).is_err());
    assert_eq!(order.check(&books, &Key(1)), Ok(()));
    books.obey(&order);
    assert!(order.check(&books, &Key(1)).is_err());
}

#[test]
fn a_member_of_the_council_is_removed_only_once_it_has_left_its_seat() {
    let mut books = after(after(founded(), remove(3)), remove(2));
    assert_eq!((books.roster.size(), books.ordered_roster().size()), (3, 2));
    books.council.retain(|id| *id != StationId(2));
    books.amend_roster();
    assert_eq!((books.roster.size(), books.mandate.leaving.len()), (2, 0));
}

#[test]
fn a_removed_key_cannot_return_and_the_last_relay_cannot_go() {
    let books = (1..4).map(remove).fold(founded(), after);
    let refusal = |change| Order::sign(change, &books, &OPERATOR).unwrap_err();
    assert_eq!(refusal(Change::Add(vec![station(3)])), OrderError::Duplicate("3".to_owned()));
    assert_eq!(refusal(Change::Amend(StationId(3), station(3))), OrderError::Unknown);
    assert_eq!(refusal(remove(0)), OrderError::NoRelay);
}

#[test]
fn a_station_that_missed_orders_believes_a_new_signer_but_not_an_invented_one() {
    let mut later = after(after(founded(), Change::Add(vec![station(4)])), remove(3));
    vouch(&mut later, 3, 0);
    vouch(&mut later, 4, 0);
    assert_eq!(excerpt(later.clone(), 4).check(&founded(), &Key(0)), Ok(()));
    assert!(excerpt(later.clone(), 3).check(&founded(), &Key(0)).is_err());
    assert!(excerpt(founded(), 1).check(&later, &Key(0)).is_err());

    for mut invented in [founded(), later] {
        Arc::make_mut(&mut invented.roster).0[1].key = PublicKey([99; 32]);
        assert!(excerpt(invented, 0).check(&founded(), &Key(0)).is_err());
    }
}

#[test]
fn books_are_believed_only_from_a_signer_whose_vouchers_lead_back_to_a_member() {
    let mut books = after(founded(), Change::Add(vec![station(4)]));
    books.council = vec![StationId(4)];
    let is_believed = |books: &Books| excerpt(books.clone(), 4).check(&founded(), &Key(0)).is_ok();
    assert!(!is_believed(&books));
    vouch(&mut books, 4, 3);
    vouch(&mut books, 3, 4);
    assert!(!is_believed(&books), "two strangers vouch for each other");
    let forged = Voucher::sign(books.mandate.run, &station(3).key, Some(StationId(1)), &Key(4));
    books.vouchers.insert(StationId(3), forged);
    assert!(!is_believed(&books));
    vouch(&mut books, 3, 1);
    assert!(is_believed(&books));
}

#[test]
fn only_the_operator_can_start_an_epoch() {
    let survivor = excerpt(founded(), 0);
    let refounded = survivor.refound(StationId(3), &OPERATOR).unwrap();
    assert_eq!(
        (refounded.books.mandate.epoch(), &refounded.books.council[..]),
        (1, &[StationId(3)][..])
    );
    assert_eq!(refounded.check(&founded(), &Key(0)), Ok(()));
    assert_eq!(excerpt(refounded.books, 3).check(&founded(), &Key(0)), Ok(()));
    assert!(survivor.refound(StationId(3), &Key(3)).unwrap().check(&founded(), &Key(0)).is_err());
}

#[test]
fn a_warrant_or_a_voucher_from_another_run_is_not_believed() {
    let order = Order::sign(remove(3), &founded_as("other"), &OPERATOR).unwrap();
    assert!(order.check(&founded(), &OPERATOR).is_err());
    let mut books = founded();
    books.obey(&order);
    assert!(excerpt(books, 0).check(&founded(), &Key(0)).is_err());

    let (mut other, mut books) = (founded_as("other"), founded());
    vouch(&mut other, 3, 1);
    books.vouchers = other.vouchers;
    assert!(excerpt(books, 3).check(&founded(), &Key(0)).is_err());
    assert!(excerpt(founded_as("other"), 0).check(&founded(), &Key(0)).is_err());
}
