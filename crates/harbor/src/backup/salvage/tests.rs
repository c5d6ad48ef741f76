use super::*;
use crate::Kind;
use crate::encoding::keys::Key;
use crate::tree::{End, RawMap, RawQueue, Root};
use harbor_core::client::MAX_OBJECT_BYTES;

/// As if the log showed nothing but these.
fn mend(entries: &mut Vec<DatedEntry>, last_gap: Option<u64>) -> Mended {
    let mut lives = LoggedLives::default();
    entries.iter().for_each(|(it, at)| lives.note(it.as_key(), it.envelope.kind, &it.value, *at));
    mend_collections(entries, last_gap, &lives.rootless(), |_| false)
}

#[test]
fn a_collection_that_cannot_be_rebuilt_is_named_and_costs_no_other_key() {
    let entry = |key: &[u8], kind, value: &[u8], hidden| Entry {
        key: key.into(),
        value: value.into(),
        envelope: Envelope::of(kind),
        hidden,
    };
    let (mut parts, long_key, lawful) = (MemoryParts::default(), [7; 5000], vec![1; MAX_OBJECT_BYTES - 400]);
    let mut entries = vec![
        entry(b"forged", Kind::Map, &parts.forge_map(&vec![1; MAX_OBJECT_BYTES - 100]), false),
        entry(&long_key, Kind::Map, &parts.forge_map(&lawful), false),
    ];
    entries.extend(parts.parts.iter().map(|(id, part)| entry(id.as_ref(), Kind::String, part, true)));
    let mut entries = Vec::from_iter(entries.into_iter().map(|entry| (entry, Moment::default())));
    assert_eq!(mend(&mut entries, None).damaged, [b"forged"]);

    let ((root, _), rest) = entries.split_first().unwrap();
    parts.parts =
        rest.iter().map(|(it, _)| (PartId::of(it.as_key()).unwrap(), it.value[..].into())).collect();
    let map = RawMap::new(Root::open(&root.key, Kind::Map, Some(root.value[..].into()), None).unwrap());
    assert!(root.key == long_key && !map.is_small() && map.len(&mut parts).unwrap() == 1);
    assert!(map.get(&mut parts, b"ship").unwrap().as_deref() == Some(&lawful[..]));
}

#[test]
fn a_restore_that_has_only_shut_clients_out_leaves_a_whole_state() {
    for phase in [Phase::Closing, Phase::Replacing, Phase::Loading, Phase::Aborting] {
        let dir = tempfile::tempdir().unwrap();
        let node = crate::Harbor::open(dir.path()).unwrap();
        node.atomically(move |tx| Marker { backup: 1, salt: 1, phase, time: 0, wall: None }.write(tx))
            .unwrap();
        let config = node.config().clone();
        node.shutdown().unwrap();
        assert_eq!(salvage(&config, [dir.path()]).unwrap().is_complete(), phase == Phase::Closing);
    }
}

/// The marker of a flush, as of epoch 5, and these entries, each as of its own.
fn left_by_a_flush(entries: &[(Key, Kind, &[u8], u64)], has_gaps: bool) -> Vec<Vec<u8>> {
    let hasher = Hasher::new(&Config::new(Vec::new()).secret);
    let marker = Marker { backup: 0, salt: 1, phase: Phase::Flushing, time: 0, wall: None }.encode();
    let all = entries.iter().copied().chain([(MARKER, Kind::String, &marker[..], 5)]);
    let objects = all.map(|(key, kind, value, epoch)| {
        let bucket = hasher.replace(&[], key, Some((Envelope::of(kind), value))).unwrap();
        ((hasher.id(key), bucket), Moment { log: 1, epoch })
    });
    entries_of(&hasher, objects, has_gaps).unwrap().0.into_iter().map(|(entry, _)| entry.key).collect()
}

#[test]
fn a_flush_whose_end_is_lost_costs_no_key_from_beyond_the_gap() {
    let keys =
        [(Key::plain(&"before"), Kind::String, &b"1"[..], 5), (Key::plain(&"after"), Kind::String, b"2", 9)];
    assert_eq!(left_by_a_flush(&keys, true), [b"after"]);
    assert!(left_by_a_flush(&keys, false).is_empty());
}

#[test]
fn a_flush_costs_no_key_that_was_written_while_it_was_at_work() {
    let hasher = Hasher::new(&Config::new(Vec::new()).secret);
    let marker = Marker { backup: 0, salt: 1, phase: Phase::Flushing, time: 8, wall: None }.encode();
    let all = [
        (Key::plain(&"before"), None),
        (Key::plain(&"during the last"), Some(7)),
        (Key::plain(&"during"), Some(8)),
        (MARKER, None),
    ];
    let objects = all.into_iter().map(|(key, flush)| {
        let stored = (Envelope::default(), &marker[..]);
        let bucket = match flush {
            Some(flush) => hasher.replace_in_flush(&[], key, stored, flush),
            None => hasher.replace(&[], key, Some(stored)),
        };
        ((hasher.id(key), bucket.unwrap()), Moment::default())
    });
    let left = entries_of(&hasher, objects, false).unwrap().0;
    assert_eq!(Vec::from_iter(left.into_iter().map(|(entry, _)| entry.key)), [b"during"]);
}

#[test]
fn a_flush_takes_the_parts_of_its_collections_too() {
    let mut parts = MemoryParts::default();
    let root = parts.forge_map(b"cargo");
    let parts = parts.parts.iter().map(|(id, part)| (id.key(), Kind::String, &part[..], 5));
    let entries = Vec::from_iter(parts.chain([(Key::plain(&"ships"), Kind::Map, &root[..], 5)]));
    assert!(entries.len() > 1 && left_by_a_flush(&entries, false).is_empty());
}

/// The write that made it large is lost, and a later pop is not.
#[test]
fn a_small_list_is_set_aside_if_its_key_has_since_held_a_large_one() {
    let (mut parts, envelope) = (MemoryParts::default(), Envelope::of(Kind::List));
    let mut queue = RawQueue::new(Root::open(b"jobs", Kind::List, None, None).unwrap());
    queue.push(&mut parts, End::Back, &["first", "second"]).unwrap();
    let small = queue.root().bytes().unwrap().to_vec();
    queue.push(&mut parts, End::Back, &[[7; 1000]; 10]).unwrap();
    parts.begin();
    queue.pop(&mut parts, End::Front, 1).unwrap();

    let mut entries = Vec::from_iter(["jobs", "others"].map(|key| {
        (
            Entry { key: key.into(), value: small.clone(), envelope, hidden: false },
            Moment { log: 1, epoch: 2 },
        )
    }));
    entries.extend(parts.written.iter().map(|id| {
        let (key, value) = (id.as_ref().into(), parts.parts[id].to_vec());
        (Entry { key, value, envelope: Envelope::default(), hidden: true }, Moment { log: 1, epoch: 4 })
    }));
    let Mended { damaged, doubtful, unplaced, .. } = mend(&mut entries, Some(2));
    assert!(doubtful.is_empty(), "its parts name their key");
    assert_eq!(damaged, [b"jobs"]);
    assert_eq!(unplaced, [Unplaced { list: "jobs".into(), key: "lost+found/1".into(), items: 2 }]);
    let left = Vec::from_iter(entries.iter().map(|(entry, _)| (&entry.key[..], &entry.value)));
    assert_eq!(left, [(&b"lost+found/1"[..], &small), (b"others", &small)]);
}

/// The parts of the empty key do not name it, just as those of an older format do not.
#[test]
fn the_keys_that_nameless_parts_may_have_outlived_are_set_aside() {
    let mut parts = MemoryParts::default();
    let mut queue = RawQueue::new(Root::open(b"", Kind::List, None, None).unwrap());
    queue.push(&mut parts, End::Back, &[[7; 1000]; 10]).unwrap();
    let mut small = RawQueue::new(Root::open(b"", Kind::List, None, None).unwrap());
    small.push(&mut parts, End::Back, &["first"]).unwrap();
    let small = small.root().bytes().unwrap();
    let dated = |key: &[u8], kind, value: &[u8], hidden, epoch| {
        let entry = Entry { key: key.into(), value: value.into(), envelope: Envelope::of(kind), hidden };
        (entry, Moment { log: 1, epoch })
    };
    let (third, aside) = (b"\xffharbor:db:03:jobs", b"\xffharbor:db:03:lost+found/doubtful/jobs");
    let keys: [(&[u8], _, _); 5] = [
        (b"jobs", Kind::List, 2),
        (third, Kind::List, 2),
        (b"newer", Kind::List, 4),
        (b"ships", Kind::Map, 2),
        // From an earlier salvage.
        (b"lost+found/doubtful/jobs", Kind::String, 2),
    ];
    let mut entries = Vec::from(keys.map(|(key, kind, at)| dated(key, kind, &small, false, at)));
    entries.extend(parts.parts.iter().map(|(id, part)| dated(id.as_ref(), Kind::String, part, true, 4)));
    assert_eq!(mend(&mut entries, Some(2)).doubtful, [&b"jobs"[..], third]);
    assert!(entries.iter().all(|(entry, _)| entry.value == small[..]));
    let left = Vec::from_iter(entries.iter().map(|(entry, _)| &entry.key[..]));
    assert_eq!(left, [&b"lost+found/1"[..], aside, b"newer", b"ships", b"lost+found/doubtful/jobs"]);
}

#[test]
fn a_collection_of_which_only_parts_are_left_is_reported() {
    let (mut parts, envelope) = (MemoryParts::default(), Envelope::default());
    parts.forge_map(b"cargo");
    let entries = parts.parts.iter().map(|(id, part)| Entry {
        key: id.as_ref().into(),
        value: part.to_vec(),
        envelope,
        hidden: true,
    });
    let Mended { damaged, keyless, .. } =
        mend(&mut entries.map(|part| (part, Moment::default())).collect(), None);
    assert_eq!((damaged, keyless), (vec![], vec![1]), "it is dropped in silence");
}
