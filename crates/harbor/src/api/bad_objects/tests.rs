use super::*;
use crate::api::own_keys::TALLY;
use crate::api::restore_check::LAST_ORDER;
use crate::encoding::keys::Key;
use crate::tree::{PartId, garbage};
use crate::{Config, Envelope, NodeConfig, NodeId, Queue, Tx};
use std::time::{Duration, Instant};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);
const RECEIPTS: Key = Key { name: &[0; 4], hidden: true };
const UNKNOWN: Key = Key { name: b"stowaway", hidden: true };
const JUNK: Key = Key { name: b"\xffharbor:junk", hidden: false };
const SCRIPT: Key = Key { name: b"\xffharbor:script:0", hidden: false };
const EXPIRED: Envelope = Envelope { kind: crate::Kind::String, expires: Some(1), mark: None };

fn eventually(holds: impl Fn() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < TIMEOUT, "it never came true");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// A lone member, on a loopback address of its own.
fn describe(dir: &TempDir) -> Config {
    let guest = Some(format!("127.{}.{}.{}:8200", fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)));
    Config::new(vec![NodeConfig { guest, ..NodeConfig::new(NodeId(0), dir.path().join("node")) }])
}

fn start(config: &Config) -> Harbor {
    let node = Harbor::start(config.clone(), NodeId(0)).unwrap();
    node.wait_until_serving(TIMEOUT).map(|()| node).unwrap()
}

fn guest_of(node: &Harbor) -> Harbor {
    Harbor::connect(&format!("harbor://{}", node.config().nodes[0].guest.as_ref().unwrap())).unwrap()
}

fn entry(key: Key, envelope: Envelope, value: &str) -> Vec<u8> {
    keys::replace(&[], key, Some((envelope, value.as_bytes()))).unwrap().to_vec()
}

fn plain(key: &str, value: &str) -> Vec<u8> {
    entry(Key::plain(key), Envelope::default(), value)
}

fn store(tx: &mut Tx, (object, bytes): &(ObjectId, Vec<u8>)) -> Result<()> {
    tx.rewrite(*object, |_| Some(Value::from(&bytes[..]))).map(drop)
}

/// Of these, "berth", "crane" and "tide" can be read.
fn bad(hasher: &Hasher) -> Vec<(ObjectId, Vec<u8>)> {
    let after = |key: &str, rest| (hasher.id(Key::plain(key)), [plain(key, "sound"), rest].concat());
    vec![
        (hasher.id(Key::plain("unknown")), vec![0xff]),
        (ObjectId(u64::MAX), plain("berth", "forged")),
        (ObjectId(u64::MAX - 1), entry(Key::plain("crane"), EXPIRED, "forged")),
        (ObjectId(u64::MAX - 2), entry(MARKER, Envelope::default(), "sixteen bytes...")),
        after("berth", plain("berth", "forged")),
        after("crane", plain("stowaway", "forged")),
        after("tide", vec![0xff]),
        (hasher.id(MARKER), entry(MARKER, Envelope::default(), "x")),
        (hasher.id(LAST_ORDER), vec![0xff]),
        (hasher.id(RECEIPTS), entry(RECEIPTS, Envelope::default(), "x")),
        (hasher.id(garbage::LIST.key()), vec![0xff]),
    ]
}

/// A node that has started on them, as after an upgrade.
fn spoiled(config: &Config) -> Harbor {
    let node = start(config);
    let hasher = node.runtime().hasher;
    let tally = (hasher.id(TALLY), entry(TALLY, Envelope::default(), "x"));
    node.atomically(move |tx| bad(&hasher).iter().chain([&tally]).try_for_each(|it| store(tx, it))).unwrap();
    node.shutdown().unwrap();
    start(config)
}

#[track_caller]
fn expect_sound_keys(entries: Vec<crate::Entry>) {
    let mut found = Vec::from_iter(entries.into_iter().map(|entry| (entry.key, entry.value)));
    found.sort();
    assert_eq!(found, ["berth", "crane", "tide"].map(|key| (key.into(), "sound".into())));
}

#[test]
fn a_hub_takes_no_bad_object_from_a_guest_and_no_write_to_its_own_keys() {
    let dir = tempfile::tempdir().unwrap();
    let node = start(&describe(&dir));
    let hasher = node.runtime().hasher;
    let own = OWN_KEYS.into_iter().flat_map(|key| {
        [Vec::new(), entry(key, Envelope::default(), "sixteen bytes...")].map(|it| (hasher.id(key), it))
    });
    let foreign = [UNKNOWN, JUNK, SCRIPT].map(|key| (hasher.id(key), entry(key, Envelope::default(), "x")));
    let expulsions = || node.internal().counters().rare.get("guest: is expelled").copied();
    for write in bad(&hasher).into_iter().chain(own).chain(foreign) {
        let (guest, before, (tell, told)) = (guest_of(&node), expulsions(), std::sync::mpsc::channel());
        let case = format!("{write:?}");
        guest.transaction().submit(move |tx| store(tx, &write), move |outcome, _| _ = tell.send(outcome));
        eventually(|| {
            assert!(!matches!(told.try_recv(), Ok(Ok(()))), "it has committed {case}");
            expulsions() > before
        });
        drop(guest);
        eventually(|| node.inspect().guests().is_empty());
    }
    assert_eq!(node.page(Scan::Live { cursor: 0 }, PAGE, Listing::Everything).unwrap().objects, []);
}

#[test]
fn scans_backups_and_salvages_have_just_the_keys_that_can_be_read() {
    let dir = tempfile::tempdir().unwrap();
    let (config, path) = (describe(&dir), |name: &str| dir.path().join(name));
    let node = spoiled(&config);
    expect_sound_keys(node.scan(0, 100).unwrap().entries);
    node.admin().save_backup(path("backup")).unwrap();
    node.shutdown().unwrap();
    let salvage = crate::salvage(&config, [path("node")]).unwrap();
    assert_eq!(salvage.bad_objects, 11);
    salvage.save(path("salvaged"), false).unwrap();
    for file in ["backup", "salvaged"] {
        expect_sound_keys(
            crate::backup::Reader::open(path(file)).unwrap().flat_map(Result::unwrap).collect(),
        );
    }
    expect_sound_keys(start(&config).snapshot().flat_map(Result::unwrap).collect());
}

#[test]
fn bad_objects_keep_no_expired_key_from_being_swept() {
    let dir = tempfile::tempdir().unwrap();
    let config = describe(&dir);
    let node = spoiled(&config);
    let fill = |tx: &mut Tx| {
        (0..5000).try_for_each(|ship| Queue::<u32>::new("ships").push_back(tx, &ship))?;
        let (envelope, root) = tx.get_stored("ships")?.unwrap();
        tx.set_stored("ships", Some((Envelope { expires: Some(1), ..envelope }, &root)))
    };
    node.atomically(fill).and_then(|()| node.shutdown()).unwrap();
    let node = start(&config);
    eventually(|| node.live_page(0, 100, Listing::Stored).unwrap().entries.len() == 3);
}

#[test]
fn a_sound_guest_and_a_restore_can_write_to_bad_objects() {
    let dir = tempfile::tempdir().unwrap();
    let node = spoiled(&describe(&dir));
    let guest = guest_of(&node);
    for key in ["berth", "crane", "tide"] {
        guest.atomically(move |tx| tx.set_raw(key, "new")).unwrap();
    }
    let (restore, envelope) = (node.admin().restore(1), Envelope::default());
    let saved = crate::Entry { key: "unknown".into(), value: "new".into(), envelope, hidden: false };
    restore.begin().and_then(|()| restore.write(vec![saved])).and_then(|()| restore.finish()).unwrap();
    for key in ["berth", "crane", "tide", "unknown"] {
        assert_eq!(guest.atomically(move |tx| tx.get_raw(key)).unwrap().as_deref(), Some(&b"new"[..]));
    }
}

#[test]
fn bad_objects_are_reported_until_they_are_mended() {
    let dir = tempfile::tempdir().unwrap();
    let node = spoiled(&describe(&dir));
    eventually(|| node.knows_of_bad_objects());
    assert_eq!([(); 2].map(|()| node.admin().mend().unwrap()), [11, 0]);
    expect_sound_keys(node.scan(0, 100).unwrap().entries);
    assert_eq!(node.count_keys().unwrap(), 3);
    eventually(|| !node.knows_of_bad_objects());
}

#[test]
fn bad_objects_are_not_counted_as_keys() {
    let dir = tempfile::tempdir().unwrap();
    let count = spoiled(&describe(&dir)).count_keys().unwrap();
    assert_eq!(count, 3);
}

#[test]
fn mending_deletes_the_keys_that_nothing_leads_to_and_no_others() {
    let dir = tempfile::tempdir().unwrap();
    let (node, ships) = (start(&describe(&dir)), Queue::<u32>::new("ships"));
    let value = Some((Envelope::default(), &b"x"[..]));
    node.atomically(move |tx| {
        (0..5000).try_for_each(|ship| ships.push_back(tx, &ship))?;
        [SCRIPT, Key::plain("berth")].into_iter().try_for_each(|key| tx.write(key, value))
    })
    .unwrap();
    let keys = || {
        let entries = crate::Snapshot::new(&node, Listing::Everything).flat_map(Result::unwrap);
        let others = entries.filter(|entry| !OWN_KEYS.contains(&entry.as_key()));
        std::collections::BTreeSet::from_iter(others.map(|entry| entry.key))
    };
    let sound = keys();
    let orphans = [PartId::new(7, 0), PartId::new(0, 7)];
    guest_of(&node)
        .atomically(move |tx| orphans.iter().try_for_each(|it| tx.write(it.key(), value)))
        .unwrap();
    node.atomically(move |tx| [UNKNOWN, JUNK].into_iter().try_for_each(|key| tx.write(key, value))).unwrap();

    // A restore writes parts before their roots.
    let restore = node.admin().restore(1);
    restore.begin().unwrap();
    assert_eq!(node.admin().mend().unwrap(), 0);
    restore.finish().unwrap();
    assert_eq!([(); 2].map(|()| node.admin().mend().unwrap()), [4, 0]);
    assert_eq!(keys(), sound);
}
