//! The feed of changes: it has all that any writer does, or says that it has not.

use super::guests::{url, with_guest_ports};
use super::{Cluster, TIMEOUT, add, alone, eventually, one_node, read};
use harbor::backup::RestoreMode;
use harbor::collections::{AnyKey, Item};
use harbor::feed::{Change, Commit, Commits, Edit, End, Position};
use harbor::internal::Fault;
use harbor::{Error, Failure, Harbor, Index, Map, Object, Procedure, Queue, Result, Table};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

/// A copy, made of changes alone.
#[derive(Debug, Default, PartialEq)]
struct Mirror(BTreeMap<Vec<u8>, Mirrored>);

#[derive(Debug, Default, PartialEq)]
struct Mirrored {
    /// An object's value, or a queue's items.
    items: Vec<Item>,
    entries: BTreeMap<Vec<u8>, Item>,
    expires: Option<i64>,
}

impl Mirror {
    fn of(node: &Harbor, prefix: &str) -> (Mirror, Position) {
        loop {
            let (snapshot, mut mirror) = (node.snapshot_of(prefix).unwrap(), Mirror::default());
            let position = snapshot.position();
            match snapshot.collect::<Result<Vec<_>>>() {
                Ok(pages) => pages.into_iter().for_each(|page| mirror.apply(page)),
                Err(Error::SnapshotLost) => continue,
                Err(error) => panic!("{error}"),
            }
            return (mirror, position);
        }
    }

    fn apply(&mut self, changes: Vec<Change>) {
        for change in changes {
            match change {
                Change::Set { key, value, expires } => {
                    _ = self.0.insert(key, Mirrored { items: vec![value], expires, ..Mirrored::default() })
                }
                Change::Deleted { key, .. } => _ = self.0.remove(&key).expect("what is deleted has existed"),
                Change::Edited { key, edits, expires, .. } => {
                    let held = self.0.entry(key).or_default();
                    held.expires = expires;
                    edits.into_iter().for_each(|edit| held.edit(edit));
                }
                other => panic!("{other:?}"),
            }
        }
    }

    /// Takes the commits up to a snapshot's position, which must be ahead, and compares.
    fn must_come_to_a_snapshot(
        mut self,
        node: &Harbor,
        prefix: &str,
        after: Position,
        check: impl Fn(&Mirror),
    ) {
        let (goal, end) = Mirror::of(node, prefix);
        let mut commits = node.changes(prefix, after);
        while commits.position() < end {
            match commits.next_within(Duration::from_millis(50)).unwrap() {
                Ok(commit) if commit.position <= end => self.apply(commit.changes),
                Ok(_) | Err(Error::TimedOut) => {}
                Err(error) => panic!("{error}"),
            }
            check(&self);
        }
        assert!(self == goal, "the mirror differs from the snapshot");
    }
}

impl Mirrored {
    fn edit(&mut self, edit: Edit) {
        match edit {
            Edit::Put { key, value } => _ = self.entries.insert(key.to_stored().unwrap(), value),
            Edit::Remove { key } => _ = self.entries.remove(&key.to_stored().unwrap()).unwrap(),
            Edit::Splice { from, skipped, removed, items } => {
                let start = if from == End::Front { skipped } else { self.items.len() - skipped - removed };
                self.items.splice(start..start + removed, items);
            }
            other => panic!("{other:?}"),
        }
    }
}

fn watching(node: &Harbor, prefix: &str) -> Commits {
    node.admin().watch(prefix).unwrap();
    node.changes(prefix, node.feed_position().unwrap())
}

fn next(commits: &mut Commits) -> Commit {
    commits.next_within(TIMEOUT).unwrap().unwrap()
}

fn keys(commit: &Commit) -> Vec<&str> {
    let mut keys = Vec::from_iter(commit.changes.iter().map(|it| str::from_utf8(it.key().unwrap()).unwrap()));
    keys.sort_unstable();
    keys
}

#[test]
fn a_commit_has_what_its_transaction_left_under_the_prefix_and_nothing_that_it_took_back() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let mut commits = watching(node, "berth:");
    let mut narrow = node.changes("berth:2", commits.position());
    node.atomically(|tx| tx.set_raw("berth:0", "lost").and(Err::<(), _>(Error::abort("no")))).unwrap_err();
    node.atomically(|tx| tx.set_raw("crane", "up")).unwrap();
    node.atomically(|tx| {
        tx.set_raw("berth:1", "Aurora")
            .and(tx.set_raw("berth:2", "Borealis"))
            .and(tx.set_raw("crane", "down"))?;
        let savepoint = tx.savepoint();
        Queue::new("berth:3").push_back(tx, &7)?;
        tx.rollback_to(savepoint);
        Ok(())
    })
    .unwrap();
    node.atomically(|tx| tx.set_raw("berth:1", "Aurora")).unwrap();
    node.atomically(|tx| {
        tx.delete_raw("berth:1").and(tx.commit_retaining())?;
        tx.set_raw("berth:4", "lost").and(Err::<(), _>(Error::abort("no")))
    })
    .unwrap_err();
    node.atomically(|tx| tx.expire_after("berth:2", Duration::from_millis(1))).unwrap();

    let first = next(&mut commits);
    assert_eq!(keys(&first), ["berth:1", "berth:2"]);
    assert_eq!((keys(&next(&mut narrow)), narrow.position() >= first.position), (vec!["berth:2"], true));
    assert_eq!(next(&mut commits).changes, [Change::Deleted { key: "berth:1".into(), had_expired: false }]);
    assert!(matches!(next(&mut commits).changes[..], [Change::Set { expires: Some(_), .. }]));
    eventually(|| node.atomically(|tx| tx.get_raw("berth:2")).unwrap().is_none());
    assert_eq!(next(&mut commits).changes, [Change::Deleted { key: "berth:2".into(), had_expired: true }]);
    assert!(matches!(commits.next_within(Duration::from_millis(20)), Some(Err(Error::TimedOut))));

    let mut again = node.changes("berth:", first.position.to_string().parse().unwrap());
    assert_eq!(keys(&pollster::block_on(again.next_async()).unwrap().unwrap()), ["berth:1"]);
}

#[test]
fn one_edit_of_a_large_collection_is_told_as_that_edit() {
    let cluster = one_node();
    let (node, map, queue) = (&cluster.nodes[0], Map::<u32, String>::new("yard"), Queue::<u32>::new("jobs"));
    type Work = fn(&mut harbor::Tx, &Map<u32, String>, &Queue<u32>) -> Result<()>;
    let both = move |work: Work| {
        let (map, queue) = (map.clone(), queue.clone());
        node.atomically(move |tx| work(tx, &map, &queue)).unwrap()
    };
    both(|tx, map, queue| {
        map.extend(tx, (0..5000).map(|n| (n, format!("box {n}"))))?;
        (0..5000).try_for_each(|n| queue.push_back(tx, &n))
    });
    let mut commits = watching(node, "");
    let (mirror, position) = Mirror::of(node, "");
    assert_eq!((mirror.0[&b"yard"[..]].entries.len(), mirror.0[&b"jobs"[..]].items.len()), (5000, 5000));
    both(|tx, map, _| map.insert(tx, &77, &"reefer".into()).and(map.remove(tx, &4000)).map(drop));
    both(|tx, _, queue| queue.pop_front(tx).map(drop));
    both(|tx, map, _| map.clear(tx).and(map.insert(tx, &1, &"only".into())).map(drop));

    let edits = |commit: Commit| match commit.changes.last() {
        Some(Change::Edited { edits, .. }) => edits.clone(),
        other => panic!("{other:?}"),
    };
    let [Edit::Remove { key: AnyKey::Int(4000) }, Edit::Put { key: AnyKey::Int(77), value }] =
        &edits(next(&mut commits))[..]
    else {
        panic!("those are not its edits")
    };
    assert_eq!(value.decode::<String>().unwrap(), "reefer");
    assert_eq!(
        edits(next(&mut commits)),
        [Edit::Splice { from: End::Front, skipped: 0, removed: 1, items: vec![] }]
    );
    mirror.must_come_to_a_snapshot(node, "", position, |_| {});
}

#[test]
fn a_table_s_changes_are_its_rows_and_not_its_indexes() {
    type Row = BTreeMap<String, u32>;
    let cluster = one_node();
    let (node, table) = (&cluster.nodes[0], Table::<u32, Row>::new("yard"));
    let table = table.with_index(Index::new("by block", ["block"]));
    let mut commits = watching(node, "yard");
    let start = commits.position();
    let store = |keys: std::ops::Range<u32>, block: u32, clears: bool| {
        let (table, row) = (table.clone(), Row::from([("block".into(), block), ("tier".into(), 1)]));
        node.atomically(move |tx| {
            clears.then(|| table.clear(tx)).transpose()?;
            keys.clone().try_for_each(|key| table.insert(tx, &key, &row).map(drop))
        })
        .unwrap()
    };
    store(0..1000, 1, false);
    node.build_indexes(&table.clone().with_index(Index::new("by tier", ["tier"]))).unwrap();
    store(7..8, 2, false);
    assert_eq!(Mirror::of(node, "yard").0.0[&b"yard"[..]].entries.len(), 1000);
    store(5..8, 3, true);

    let mut rows = || match next(&mut commits).changes.pop() {
        Some(Change::Edited { edits, .. }) => edits,
        other => panic!("{other:?}"),
    };
    assert_eq!(rows().len(), 1000);
    let [Edit::Put { key: AnyKey::Int(7), value }] = &rows()[..] else { panic!("that is not its row") };
    assert_eq!((value.decode::<Row>().unwrap()["block"], rows().len()), (2, 3));
    Mirror::default().must_come_to_a_snapshot(node, "yard", start, |_| {});
}

/// Each moves a box, so in every state of a mirror the boxes add up.
fn move_a_box(node: &Harbor, rng: &mut fastrand::Rng) -> Result<()> {
    let (from, to, pops) = (rng.u32(..6), rng.u32(..6), rng.u8(..3) == 0);
    let (log, stacks) = (Queue::<String>::new("yard:log"), Map::<u32, String>::new("yard:stacks"));
    node.atomically(move |tx| {
        let left = add(tx, &format!("yard:{from}"), -1).and(add(tx, &format!("yard:{to}"), 1))?;
        log.push_back(tx, &format!("{left:>200}"))?;
        stacks.insert(tx, &(left as u32 % 97 * 6 + to), &format!("{from:>200}"))?;
        if pops { log.pop_front(tx).and(stacks.pop_first(tx)).map(drop) } else { Ok(()) }
    })
}

#[test]
fn a_mirror_is_whole_after_each_commit_through_a_hub_s_death_and_a_power_cut() {
    let mut cluster = Cluster::start(3, |config, dir| {
        with_guest_ports(config, dir);
        config.settings.cell_size = Some(1);
    });
    cluster.nodes[1].admin().watch("yard:").unwrap();
    let guest = Harbor::connect(&url(&cluster.config)).unwrap();
    let (mirror, position) = Mirror::of(&guest, "yard:");
    let (is_over, mut live) = (AtomicBool::new(false), guest.changes("yard:", position));
    let mut seen = Vec::new();
    std::thread::scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, SeqCst));
        for node in cluster.nodes.iter().chain([&guest]) {
            let (is_over, mut rng) = (&is_over, fastrand::Rng::new());
            scope.spawn(move || while !is_over.load(SeqCst) && move_a_box(node, &mut rng).is_ok() {});
        }
        seen.extend((0..100).map(|_| next(&mut live)));
        cluster.nodes[0].halt();
        seen.extend((0..100).map(|_| next(&mut live)));
    });
    cluster.restart_all();
    assert!(cluster.nodes[0].changes("yard:", position).take(200).map(Result::unwrap).eq(seen));
    mirror.must_come_to_a_snapshot(&cluster.nodes[2], "yard:", position, |mirror| {
        let blocks = mirror.0.iter().filter(|(key, _)| key.len() == "yard:0".len());
        assert_eq!(blocks.map(|(_, it)| it.items[0].decode::<i64>().unwrap()).sum::<i64>(), 0);
    });
}

#[test]
fn a_call_that_the_hub_runs_is_in_the_feed() {
    const BOOK: Procedure<(), u16> = Procedure::new("book");
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        let mut commits = watching(&cluster.nodes[0], "berth");
        for (node, id) in cluster.nodes.iter().zip(0..) {
            node.register(BOOK, move |tx, ()| add(tx, "berth", 1).map(|_| id)).unwrap();
        }
        eventually(|| {
            let book =
                |node: &Harbor| (node.id().0, node.transaction().writes(["berth"]).call_async(BOOK, &()));
            let calls = Vec::from_iter(cluster.nodes.iter().cycle().take(20).map(book));
            calls
                .into_iter()
                .map(|(id, call)| call.wait().unwrap() != id)
                .filter(|&has_moved| has_moved)
                .count()
                > 0
        });
        for sum in 1..=read(&cluster.nodes[0], "berth").unwrap() {
            let [Change::Set { value, .. }] = &next(&mut commits).changes[..] else { panic!() };
            assert_eq!(value.decode::<i64>().unwrap(), sum);
        }
    });
}

#[test]
fn the_largest_transaction_comes_whole() {
    let cluster = Cluster::start(1, with_guest_ports);
    let (mut commits, guest) =
        (watching(&cluster.nodes[0], ""), Harbor::connect(&url(&cluster.config)).unwrap());
    guest.atomically(|tx| (0..16).try_for_each(|key| tx.set_raw([key], vec![key; 1_048_000]))).unwrap();
    let is_whole = |change: &&Change| matches!(change, Change::Set { key, value, .. } if value.bytes == vec![key[0]; 1_048_000]);
    assert_eq!(next(&mut commits).changes.iter().filter(is_whole).count(), 16);
    assert!(matches!(guest.admin().watch("x"), Err(Error::Config(_))));
}

fn has_gap(commits: &mut Commits) -> bool {
    matches!(commits.next_within(TIMEOUT), Some(Err(Error::FeedGap(_))))
}

#[test]
fn a_reader_gets_an_error_for_what_is_not_or_no_longer_kept() {
    let (cluster, other) = (one_node(), one_node());
    let node = &cluster.nodes[0];
    let early = node.feed_position().unwrap();
    assert!(matches!(node.changes("berth", early).next(), Some(Err(Error::NotWatched(_)))));
    node.atomically(|tx| tx.set_raw("berth", "unseen")).unwrap();
    let start = watching(node, "berth").position();
    assert!(has_gap(&mut node.changes("berth", early)));
    assert!(matches!(node.changes("bert", start).next(), Some(Err(Error::NotWatched(_)))));
    assert!(has_gap(&mut node.changes("berth", other.nodes[0].feed_position().unwrap())));
    assert!(matches!(node.admin().watch([0; 257]), Err(Error::Config(_))));
    assert!(matches!(node.admin().keep_changes(Duration::ZERO, 1 << 30), Err(Error::Config(_))));

    node.admin().keep_changes(Duration::from_hours(1), 1 << 20).unwrap();
    let kept = || node.internal().status().log.feed.kept_bytes;
    (0..20).for_each(|fill| node.atomically(move |tx| tx.set_raw("berth", vec![fill; 100_000])).unwrap());
    eventually(|| (1..=1 << 20).contains(&kept()));
    let mut late = node.changes("berth", start);
    assert!(has_gap(&mut late) && has_gap(&mut late) && late.position() == start);

    // A reader that has had all needs nothing of what is dropped by its age.
    let mut commits = node.changes("berth", node.feed_position().unwrap());
    node.atomically(|tx| tx.set_raw("berth", "last")).unwrap();
    let last = next(&mut commits).position;
    node.admin().keep_changes(Duration::from_secs(1), 1 << 20).unwrap();
    eventually(|| kept() == 0);
    assert!(matches!(
        node.changes("berth", last).next_within(Duration::from_millis(300)),
        Some(Err(Error::TimedOut))
    ));

    node.admin().unwatch("berth").and(node.admin().watch("berth")).unwrap();
    assert!(has_gap(&mut node.changes("berth", last)));
}

#[test]
fn a_restore_is_a_gap_and_a_new_snapshot_is_past_it() {
    let cluster = one_node();
    let (node, file, berth) =
        (&cluster.nodes[0], cluster.dir.path().join("backup"), Object::<i64>::new("berth"));
    node.atomically(|tx| add(tx, "berth", 1)).and_then(|_| node.admin().save_backup(&file)).unwrap();
    let mut commits = watching(node, "berth");
    for mode in [RestoreMode::Overwrite, RestoreMode::Exact] {
        node.atomically(|tx| add(tx, "berth", 1)).unwrap();
        node.admin().restore_backup_as(&file, mode).unwrap();
        assert_eq!(keys(&next(&mut commits)), ["berth"]);
        assert!(has_gap(&mut commits) && has_gap(&mut commits));
        commits = node.changes("berth", node.feed_position().unwrap());
    }
    let (mirror, position) = Mirror::of(node, "berth");
    node.atomically(move |tx| tx.set(&berth, &9)).unwrap();
    mirror.must_come_to_a_snapshot(node, "berth", position, |_| {});
}

#[test]
fn many_readers_are_served_and_end_with_their_node() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let start = watching(node, "berth").position();
    let mut readers = Vec::from_iter((0..1000).map(|_| node.changes("berth", start)));
    readers.iter_mut().for_each(|reader| assert!(reader.next_within(Duration::ZERO).unwrap().is_err()));
    node.atomically(|tx| add(tx, "berth", 1)).unwrap();
    readers.iter_mut().for_each(|reader| assert_eq!(keys(&next(reader)), ["berth"]));
    node.halt();
    assert!(readers.iter_mut().all(|reader| reader.next().unwrap().is_err() && reader.next().is_none()));
}

#[test]
fn bug_3173_an_entry_of_strings_is_read_by_the_reader_s_type() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Move {
        container: String,
        tier: u8,
    }
    let entry = |tier| {
        let stored = harbor::collections::fields::to_stored(&["container", "007", "tier", tier]);
        Item::parse(&stored).map(|(kind, bytes)| Item { kind, bytes: bytes.into() }).unwrap()
    };
    assert_eq!(entry("3").decode::<Move>().unwrap(), Move { container: "007".into(), tier: 3 });
    entry("high").decode::<Move>().unwrap_err();
}

#[test]
fn bug_3114_a_guest_s_prefix_may_be_longer_than_any_key() {
    alone(|| {
        let cluster = Cluster::start(1, with_guest_ports);
        let (guest, prefix) = (Harbor::connect(&url(&cluster.config)).unwrap(), vec![b'a'; 60 << 20]);
        cluster.nodes[0].admin().watch("a").unwrap();
        let mut commits = guest.changes(&prefix, guest.feed_position().unwrap());
        guest.atomically(|tx| tx.set_raw("a".repeat(1000), "long")).unwrap();
        assert_eq!(guest.scan_by_prefix(&prefix, 0, 1000).unwrap().entries, []);
        assert_eq!(pollster::block_on(commits.next_batch(1)).unwrap(), []);
    });
}

#[test]
fn bug_3162_a_guest_s_reader_outlasts_a_hub_that_is_cut_off_and_fails_only_with_the_cluster() {
    alone(|| {
        let cluster = Cluster::start(3, |config, dir| {
            with_guest_ports(config, dir);
            config.test_cluster = true;
        });
        let guest = Harbor::connect(&url(&cluster.config)).unwrap();
        scopeguard::defer!(cluster.nodes.iter().chain([&guest]).for_each(Harbor::halt));
        cluster.nodes[0].admin().watch("berth:").unwrap();
        let mut commits = guest.changes("berth:", guest.feed_position().unwrap());
        let isolate =
            |node: &Harbor| node.internal().inject(Fault::Isolate { nodes: vec![node.id()] }).unwrap();
        let hub = cluster.nodes[0].internal().view().unwrap().cells[0].hub;
        let other = cluster.nodes.iter().find(|node| node.id() != hub).unwrap();
        isolate(&cluster.nodes[usize::from(hub.0)]);
        std::thread::scope(|scope| {
            scope.spawn(|| eventually(|| other.atomically(|tx| tx.set_raw("berth:1", "Aurora")).is_ok()));
            assert_eq!(keys(&next(&mut commits)), ["berth:1"]);
        });
        isolate(other);
        assert!(matches!(commits.next_within(TIMEOUT), Some(Err(Error::Failed(Failure::Unavailable)))));
    });
}
