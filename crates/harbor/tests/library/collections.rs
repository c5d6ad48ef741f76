//! Queues and maps, on real nodes.

use crate::{Cluster, TIMEOUT, eventually, one_node};
use harbor::backup::Reader;
use harbor::config::{Network, RoundTrips};
use harbor::{Error, Harbor, Map, Queue, Tx};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

type Berths = Map<u64, String>;

/// So that a few thousand entries make a tree of three levels.
fn bulky(number: u64) -> String {
    format!("{number:0300}")
}

fn fill(node: &Harbor, map: &Berths, keys: Range<u64>) {
    for start in keys.clone().step_by(500) {
        let (map, end) = (map.clone(), keys.end.min(start + 500));
        node.atomically(move |tx| {
            (start..end).try_for_each(|key| map.insert(tx, &key, &bulky(key)).map(drop))
        })
        .unwrap();
    }
}

fn queue_of(node: &Harbor, key: &str, items: u64) -> Queue<String> {
    let queue = Queue::new(key);
    for start in (0..items).step_by(500) {
        let queue = queue.clone();
        node.atomically(move |tx| {
            (start..start + 500).try_for_each(|item| queue.push_back(tx, &bulky(item)))
        })
        .unwrap();
    }
    queue
}

/// Only a backup shows them.
fn parts(node: &Harbor) -> usize {
    let dir = tempfile::tempdir().unwrap();
    node.admin().save_backup(dir.path().join("backup")).unwrap();
    let entries = Reader::open(dir.path().join("backup")).unwrap().flat_map(Result::unwrap);
    entries.filter(|entry| entry.hidden).count()
}

/// How often `first` runs, if `second` commits after its first run has done its work.
fn runs_of(
    cluster: &Cluster,
    first: impl Fn(&mut Tx) -> harbor::Result<()> + Send + Sync + 'static,
    second: impl Fn(&mut Tx) -> harbor::Result<()> + Send + Sync + 'static,
) -> usize {
    let (runs, go_on) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let (counted, told) = (runs.clone(), go_on.clone());
    let pending = cluster.nodes[0].transaction().run_async(move |tx| {
        first(tx)?;
        counted.fetch_add(1, SeqCst);
        // Each discovery gives the turn back, and lets the other in.
        for number in (0..).take_while(|_| !told.load(SeqCst)) {
            tx.get_raw(format!("elsewhere/{number}"))?;
            thread::sleep(std::time::Duration::from_millis(1));
        }
        tx.set_raw("done", "")
    });
    eventually(|| runs.load(SeqCst) > 0);
    cluster.nodes[1].atomically(second).unwrap();
    go_on.store(true, SeqCst);
    pending.wait().unwrap();
    runs.load(SeqCst)
}

#[test]
fn ends_and_distant_keys_do_not_conflict_but_a_range_sees_a_new_key() {
    let cluster = Cluster::start(3, |_, _| {});
    let (queue, map) = (queue_of(&cluster.nodes[2], "work", 500), Map::<u64, u64>::new("slots"));
    let filled = map.clone();
    cluster.nodes[2]
        .atomically(move |tx| (0..3000).try_for_each(|key| filled.insert(tx, &(2 * key), &0).map(drop)))
        .unwrap();

    let other = queue.clone();
    let push = move |tx: &mut Tx| other.push_back(tx, &"last".into());
    assert_eq!(runs_of(&cluster, move |tx| queue.pop_front(tx).map(drop), push), 1);

    let insert = |key: u64| {
        let map = map.clone();
        move |tx: &mut Tx| map.insert(tx, &key, &1).map(drop)
    };
    assert_eq!(runs_of(&cluster, insert(11), insert(4001)), 1);
    let gap = || {
        let map = map.clone();
        move |tx: &mut Tx| map.range(tx, 1001..1002, 10).map(drop)
    };
    assert_eq!(runs_of(&cluster, gap(), insert(3001)), 1);
    assert_eq!(runs_of(&cluster, gap(), insert(1001)), 2);
}

/// The map has some ten leaves for each tally.
#[test]
fn writers_that_share_only_a_tally_do_not_conflict_and_the_length_is_right() {
    let (cluster, map) = (Cluster::start(3, |_, _| {}), Map::<u64, u64>::new("slots"));
    let filled = map.clone();
    cluster.nodes[2].atomically(move |tx| filled.extend(tx, (0..60_000).map(|key| (2 * key, 0)))).unwrap();
    let insert = |key: u64| {
        let map = map.clone();
        move |tx: &mut Tx| map.insert(tx, &key, &1).map(drop)
    };
    assert_eq!(runs_of(&cluster, insert(11), insert(801)), 1);

    let changed = map.clone();
    let lengths = cluster.nodes[0].atomically(move |tx| {
        changed.insert(tx, &13, &1)?;
        let undone = |tx: &mut Tx| changed.insert(tx, &15, &1).and(changed.len(tx)).and(tx.retry());
        let before = tx.or_else(undone, |tx| changed.len(tx))?;
        changed.remove(tx, &100_000)?;
        tx.commit_retaining()?;
        changed.remove(tx, &200).map(|_| before)
    });
    assert_eq!(
        (lengths.unwrap(), cluster.nodes[1].atomically(move |tx| map.len(tx)).unwrap()),
        (60_003, 60_001)
    );
}

#[test]
fn items_pass_from_a_queue_to_a_map_once_each_and_in_order() {
    const EACH: u64 = 300;
    let cluster = Cluster::start(3, |_, _| {});
    let has_failed = &AtomicBool::new(false);
    let popped: Vec<Vec<(u64, u64)>> = thread::scope(|scope| {
        for (producer, node) in (0..6).zip(cluster.nodes.iter().cycle()) {
            let queue = Queue::<(u64, u64, String)>::new("work");
            scope.spawn(move || {
                scopeguard::defer!(has_failed.fetch_or(thread::panicking(), SeqCst););
                for serial in 0..EACH {
                    let queue = queue.clone();
                    node.atomically(move |tx| queue.push_back(tx, &(producer, serial, bulky(serial))))
                        .unwrap();
                }
            });
        }
        let consume = |node: &Harbor| {
            let (queue, done) =
                (Queue::<(u64, u64, String)>::new("work"), Map::<(u64, u64), String>::new("done"));
            let take = move |tx: &mut Tx| {
                let Some((producer, serial, load)) = queue.pop_front(tx)? else { return Ok(None) };
                // What came before it is there already, and it is not.
                let before = done
                    .range_rev(tx, (producer, 0)..(producer + 1, 0), 1)?
                    .pop()
                    .map(|((_, serial), _)| serial);
                assert_eq!(before, serial.checked_sub(1));
                done.insert(tx, &(producer, serial), &load).map(|_| Some((producer, serial)))
            };
            std::iter::repeat_with(|| node.atomically(take.clone()).unwrap())
                .inspect(|_| assert!(!has_failed.load(SeqCst), "a producer has failed"))
                .flatten()
                .take(2 * EACH as usize)
                .collect()
        };
        let consumers = Vec::from_iter(cluster.nodes.iter().map(|node| scope.spawn(move || consume(node))));
        consumers.into_iter().map(|consumer| consumer.join().unwrap()).collect()
    });
    assert_eq!(BTreeSet::from_iter(popped.concat()).len(), 6 * EACH as usize);
    let done = Map::<(u64, u64), String>::new("done");
    let lengths =
        cluster.nodes[0].atomically(move |tx| Ok((done.len(tx)?, done.range(tx, .., usize::MAX)?.len())));
    assert_eq!(lengths.unwrap(), (6 * EACH as usize, 6 * EACH as usize));
    assert_eq!(
        Vec::from_iter(cluster.nodes[0].snapshot().flat_map(Result::unwrap).map(|entry| entry.key)),
        [b"done"]
    );
}

#[test]
fn an_item_wakes_one_of_many_who_wait_and_a_burst_wakes_them_all() {
    let cluster = Cluster::start(3, |_, _| {});
    let (queue, runs) = (Queue::<String>::new("work"), Arc::new(AtomicUsize::new(0)));
    let waiters = Vec::from_iter(cluster.nodes.iter().cycle().take(501).map(|node| {
        let (queue, runs) = (queue.clone(), runs.clone());
        node.transaction().run_async(move |tx| {
            let item = queue.take_front(tx);
            runs.fetch_add(1, SeqCst);
            item
        })
    }));
    let waiting = || cluster.nodes.iter().map(|node| node.internal().status().waiting_txns).sum::<usize>();
    eventually(|| waiting() == 501);
    let before = runs.load(SeqCst);
    cluster.nodes[0].atomically(move |tx| queue.push_back(tx, &bulky(500))).unwrap();
    eventually(|| waiting() == 500 && runs.load(SeqCst) > before);
    assert!(runs.load(SeqCst) - before < 20);
    queue_of(&cluster.nodes[1], "work", 500);
    let taken = BTreeSet::from_iter(waiters.into_iter().map(|waiter| waiter.wait().unwrap()));
    assert!(taken.into_iter().eq((0..=500).map(bulky)));
}

#[test]
fn a_branch_that_is_taken_back_drops_nothing() {
    let cluster = one_node();
    let (node, queue) = (&cluster.nodes[0], queue_of(&cluster.nodes[0], "work", 500));
    let before = parts(node);
    let first =
        node.atomically(move |tx| tx.or_else(|tx| queue.clear(tx).and(tx.retry()), |tx| queue.front(tx)));
    assert_eq!((first.unwrap(), parts(node)), (Some(bulky(0)), before));
}

#[test]
fn a_dropped_collection_leaves_no_part_even_if_all_nodes_crash() {
    let mut cluster = Cluster::start(3, |_, _| {});
    let (node, map) = (&cluster.nodes[1], Berths::new("cleared"));
    queue_of(node, "overwritten", 1000);
    let spared = queue_of(node, "spared", 500);
    let (before, doomed) = (parts(node), spared.clone());
    let gives_up = node.atomically(move |tx| doomed.clear(tx).and(Err::<(), _>(Error::abort("no"))));
    assert!(gives_up.is_err() && before > 0 && parts(node) == before);
    // Its last splits may be made after this returns.
    fill(node, &map, 0..5000);
    assert!(parts(node) > 1000);
    node.atomically(move |tx| {
        let brief = Queue::new("brief");
        (0..100).try_for_each(|item| brief.push_front(tx, &bulky(item)))?;
        brief.clear(tx).and(map.clear(tx)).and(tx.set_raw("overwritten", "plain"))
    })
    .unwrap();

    cluster.restart_all();
    let node = &cluster.nodes[2];
    eventually(|| parts(node) < 100);
    let all = node.atomically(move |tx| std::iter::from_fn(|| spared.pop_front(tx).transpose()).collect());
    assert!(Vec::<String>::into_iter(all.unwrap()).eq((0..500).map(bulky)));
    eventually(|| parts(node) == 0);
}

#[test]
fn a_backup_brings_back_a_collection_that_has_been_changed_or_dropped_since() {
    let cluster = one_node();
    let (node, file) = (&cluster.nodes[0], cluster.dir.path().join("backup"));
    let maps = ["changed", "dropped", "dropped before"].map(Berths::new);
    let clear = |map: &Berths| {
        let map = map.clone();
        node.atomically(move |tx| map.clear(tx)).unwrap()
    };
    maps.iter().for_each(|map| fill(node, map, 0..500));
    clear(&maps[2]);
    node.admin().save_backup(&file).unwrap();
    fill(node, &maps[0], 500..1000);
    clear(&maps[1]);

    node.admin().restore_backup(&file, true).unwrap();
    let with_garbage = parts(node);
    eventually(|| parts(node) < with_garbage / 2);
    for map in &maps[..2] {
        let reader = map.clone();
        let (len, all) =
            node.atomically(move |tx| Ok((reader.len(tx)?, reader.range(tx, .., 9999)?))).unwrap();
        assert!(len == 500 && all.into_iter().eq((0..500).map(|key| (key, bulky(key)))));
        clear(map);
    }
    eventually(|| parts(node) == 0);
}

#[test]
fn the_wrong_type_is_an_error_that_changes_nothing() {
    let cluster = one_node();
    let checked = cluster.nodes[0].atomically(|tx| {
        let (words, numbers) = (Queue::<String>::new("queue"), Queue::<u8>::new("queue"));
        words.push_back(tx, &"Aurora".into())?;
        assert!(matches!(numbers.pop_back(tx), Err(Error::Encoding { .. })));
        assert!(matches!(Berths::new("queue").clear(tx), Err(Error::Encoding { .. })));
        assert!(matches!(tx.get_raw("queue"), Err(Error::Encoding { .. })));
        assert!(words.push_back(tx, &"x".repeat(1 << 20)).is_err());
        words.range(tx, ..)
    });
    assert_eq!(checked.unwrap(), ["Aurora"]);
}

/// Each handle remembers a large map, and so guesses at the 32 parts that would hold its length.
#[test]
fn what_handles_remember_puts_no_transaction_over_a_limit() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let maps = Vec::from_iter((0..350).map(|number| Berths::new(format!("berths/{number}"))));
    for some in maps.chunks(50) {
        let (these, same, value) = (some.to_vec(), some.to_vec(), "x".repeat(12_000));
        let grow = move |map: &Berths, tx: &mut Tx| {
            (0..3).try_for_each(|key| map.insert(tx, &key, &value).map(drop))?;
            map.len(tx).map(drop)
        };
        node.atomically(move |tx| these.iter().try_for_each(|map| grow(map, tx))).unwrap();
        // Through other handles, so that these do not learn of it.
        let empty = |map: &Berths, tx: &mut Tx| {
            (0..3).try_for_each(|key| Berths::new(map).remove(tx, &key).map(drop))
        };
        node.atomically(move |tx| same.iter().try_for_each(|map| empty(map, tx))).unwrap();
    }
    let lengths = node.atomically(move |tx| maps.iter().map(|map| map.len(tx)).sum::<Result<usize, _>>());
    assert_eq!(lengths.unwrap(), 0);
}

/// With a round trip between sites for each, they would take longer than their deadline.
#[test]
fn writers_that_declare_a_large_map_share_their_trips_between_sites() {
    let cluster = Cluster::start(6, |config, _| {
        config.nodes.iter_mut().for_each(|node| node.site = node.id.0 / 2);
        config.network =
            Some(Network { rtt_ms: RoundTrips { rack: 0.2, site: 0.5, wide: 40.0 }, jitter: 0.0 });
    });
    let map = Berths::new("berths");
    fill(&cluster.nodes[0], &map, 0..1000);
    let deadline = Instant::now() + TIMEOUT;
    let writers = (0..2000).zip(cluster.nodes.iter().cycle()).map(|(number, node)| {
        let map = map.clone();
        let writer = node.transaction().writes(["berths"]).deadline(deadline);
        writer.run_async(move |tx| map.insert(tx, &(number * 77 % 1000), &bulky(number)))
    });
    Vec::from_iter(writers).into_iter().for_each(|writer| _ = writer.wait().unwrap());
    assert!(Instant::now() < deadline, "they have fallen behind");
}

/// Has a body push so many items while a rival is queued for its counter. Returns how often it was run.
fn runs_beside_a_rival(node: &Harbor, queue: Queue<String>, items: u64) -> usize {
    let count = harbor::Object::<u32>::new("count");
    let (runs, has_rival) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let body = node.transaction().writes(["queue", "count"]).run_async({
        let (count, runs, has_rival) = (count.clone(), runs.clone(), has_rival.clone());
        move |tx| {
            runs.fetch_add(1, SeqCst);
            let number = tx.get(&count)?.unwrap_or(0);
            while !has_rival.load(SeqCst) {
                thread::sleep(std::time::Duration::from_millis(1));
            }
            (0..items).try_for_each(|_| queue.push_back(tx, &bulky(number.into())))
        }
    });
    eventually(|| runs.load(SeqCst) > 0);
    let rival = node.transaction().writes(["count"]).run_async(move |tx| tx.set(&count, &7));
    // To submit is only to post. The node takes this one after the rival, and so has queued that by the time it ends.
    node.transaction().writes(["later"]).run(|_| Ok(())).unwrap();
    has_rival.store(true, SeqCst);
    rival.wait().unwrap();
    body.wait().unwrap();
    runs.load(SeqCst)
}

#[test]
fn a_body_that_declares_a_large_queue_is_not_run_again() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let runs = runs_beside_a_rival(node, queue_of(node, "queue", 1000), 1);
    harbor_known_bugs::expect_failure(72, "run again", || assert_eq!(runs, 1, "it was run again"));
}

#[test]
fn a_body_that_makes_its_declared_queue_large_is_not_run_again() {
    let cluster = one_node();
    let runs = runs_beside_a_rival(&cluster.nodes[0], Queue::new("queue"), 1000);
    harbor_known_bugs::expect_failure(72, "run again", || assert_eq!(runs, 1, "it was run again"));
}

#[test]
fn keys_of_a_map_may_differ_only_at_their_ends() {
    let (cluster, map) = (one_node(), Map::<String, u8>::new("manifests"));
    let (node, key) = (&cluster.nodes[0], |end: u8| format!("{}{end}", "p".repeat(140_000)));
    for end in [3, 1, 4, 0, 5, 9, 2, 6] {
        let map = map.clone();
        assert!(node.atomically(move |tx| map.insert(tx, &key(end), &end)).unwrap());
    }
    let found = node.atomically(move |tx| map.range(tx, key(2)..key(7), 9)).unwrap();
    assert!(found == Vec::from_iter((2..7).map(|end| (key(end), end))));
}

#[test]
fn a_queue_can_be_emptied_under_a_key_too_long_to_hold_its_last_item() {
    let (cluster, long) = (one_node(), "k".repeat(700_000));
    let (node, queue) = (&cluster.nodes[0], Queue::<String>::new(&long));
    let fill = |tx: &mut Tx| (0..3).try_for_each(|_| Queue::new("short").push_back(tx, &"x".repeat(500_000)));
    let rename = move |tx: &mut Tx| {
        let (envelope, root) = tx.get_stored("short")?.unwrap();
        tx.set_stored(&long, Some((envelope, &root))).and_then(|()| tx.delete_raw("short"))
    };
    node.atomically(fill).and_then(|()| node.atomically(rename)).unwrap();
    for bytes in [Some(500_000), Some(500_000), Some(500_000), None] {
        let queue = queue.clone();
        assert_eq!(node.atomically(move |tx| queue.pop_front(tx)).unwrap().map(|item| item.len()), bytes);
    }
}

/// A trip after it has read its leaf would cost a writer of a rising key its run.
#[test]
fn a_writer_whose_leaf_has_split_keeps_its_tally_at_hand() {
    let cluster = Cluster::start(3, |_, _| {});
    let trips = || cluster.nodes[1].internal().counters().times(harbor_core::Rare::BodyAsksForMoreObjects);
    let counts = (0..11).map(|round| {
        let (map, other) = (Berths::new(format!("log {round}")), Berths::new(format!("log {round}")));
        let entries = |keys: Range<u64>| Vec::from_iter(keys.map(|key| (2 * key, bulky(key))));
        let (first, reader) = (map.clone(), map.clone());
        cluster.nodes[0].atomically(move |tx| first.extend(tx, entries(0..100))).unwrap();
        cluster.nodes[0].atomically(move |tx| reader.last(tx)).unwrap();
        cluster.nodes[0].atomically(move |tx| other.extend(tx, entries(100..200))).unwrap();
        let before = trips();
        assert!(cluster.nodes[1].atomically(move |tx| map.insert(tx, &301, &bulky(0))).unwrap());
        trips() - before
    });
    // The old leaf, the top, and the new leaf. The node's own bodies count too, so some rounds have more.
    let mut counts = Vec::from_iter(counts);
    counts.sort_unstable();
    assert_eq!(counts[counts.len() / 2], 3, "{counts:?}");
}

#[test]
fn bug_4102_a_body_that_is_too_large_leaks_no_collection_that_it_found_expired() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let (map, before) = (Berths::new("berths"), parts(node));
    fill(node, &map, 0..2000);
    node.atomically(|tx| tx.expire_after("berths", std::time::Duration::from_millis(5))).unwrap();
    // Any transaction that waited for this would delete it.
    thread::sleep(std::time::Duration::from_millis(20));
    let result = node.atomically(move |tx| {
        assert!(!map.contains_key(tx, &0)?);
        let keys = Vec::from_iter((0..10_100).map(|number| format!("slot:{number}")));
        tx.prefetch(&keys, harbor::Mode::Write)?;
        keys.iter().try_for_each(|key| tx.set_raw(key, "1"))
    });
    assert!(matches!(result, Err(Error::Failed(harbor::Failure::TooLarge))), "{result:?}");
    eventually(|| parts(node) <= before + 1);
}
