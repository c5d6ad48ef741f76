//! A full node makes its callers wait, and refuses only those who set a deadline.

use crate::{Cluster, TIMEOUT, add, eventually, one_node, read};
use harbor::{Error, Failure, Harbor, Pending};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// What a node holds before it is full.
const CAPACITY: usize = 1 << 16;

/// Three nodes, of which only the first runs: nothing commits until `Cluster::start_others`.
fn stalled() -> Cluster {
    let cluster = Cluster::start(3, |config, _| config.settings.give_up_after_ms = Some(600_000.0));
    assert_eq!(read(&cluster.nodes[0], "berth"), None);
    cluster.nodes[1..].iter().for_each(Harbor::halt);
    eventually(|| cluster.nodes[0].internal().status().views.leader.is_none());
    cluster
}

impl Cluster {
    fn start_others(&mut self) {
        for node in &mut self.nodes[1..] {
            *node = Harbor::start(self.config.clone(), node.id()).unwrap();
        }
    }
}

fn book(node: &Harbor) -> Pending<i64> {
    node.transaction().writes(["berth"]).run_async(|tx| add(tx, "berth", 1))
}

#[test]
fn a_burst_far_beyond_what_a_node_holds_all_commits() {
    let cluster = one_node();
    let all = Vec::from_iter((0..2 * CAPACITY).map(|_| book(&cluster.nodes[0])));
    all.into_iter().for_each(|pending| _ = pending.wait().unwrap());
    assert_eq!(read(&cluster.nodes[0], "berth"), Some(2 * CAPACITY as i64));
}

#[test]
fn a_caller_that_only_leaves_callbacks_is_held_back() {
    let mut cluster = stalled();
    let (node, [submitted, committed]) =
        (cluster.nodes[0].clone(), [(); 2].map(|()| Arc::new(AtomicUsize::new(0))));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in 0..CAPACITY + 1000 {
                let committed = committed.clone();
                let done = move |result: harbor::Result<_>, _| {
                    _ = committed.fetch_add(result.is_ok().into(), SeqCst)
                };
                node.transaction().writes(["berth"]).submit(|tx| add(tx, "berth", 1), done);
                submitted.fetch_add(1, SeqCst);
            }
        });
        scopeguard::defer!(cluster.start_others());
        eventually(|| node.internal().status().open_txns >= CAPACITY);
        assert!(submitted.load(SeqCst) <= CAPACITY);
    });
    // On a busy machine they take over a minute in all, so only a stall fails.
    (0..CAPACITY).step_by(10_000).for_each(|count| eventually(|| committed.load(SeqCst) >= count));
    eventually(|| committed.load(SeqCst) == CAPACITY + 1000);
}

#[test]
fn a_full_node_keeps_nothing_that_nobody_waits_for() {
    let mut cluster = stalled();
    let node = cluster.nodes[0].clone();
    (0..CAPACITY + 1000).for_each(|_| drop(book(&node)));
    let awaited = book(&node);
    eventually(|| node.internal().status().open_txns == CAPACITY + 1);
    cluster.start_others();
    awaited.wait().unwrap();
    eventually(|| node.internal().status().open_txns == 0);
    assert_eq!(read(&node, "berth"), Some(CAPACITY as i64 + 1));
}

#[test]
fn a_future_that_is_dropped_while_all_places_are_taken_is_not_applied() {
    const PLACES: usize = 8192;
    let mut cluster = stalled();
    let node = cluster.nodes[0].clone();
    let moor = |ship: usize| node.transaction().writes([ship.to_string()]).run_async(|_| Ok(()));
    let earlier = Vec::from_iter((1..PLACES).map(moor));
    (0..10).for_each(|_| drop(book(&node)));
    cluster.start_others();
    earlier.into_iter().for_each(|pending| pending.wait().unwrap());
    eventually(|| node.internal().status().open_txns == 0);
    assert_eq!(read(&node, "berth"), Some(1), "only the first had a place");
}

#[test]
fn a_transaction_that_misses_its_deadline_is_not_applied() {
    let mut cluster = stalled();
    let (node, has_run) = (cluster.nodes[0].clone(), Arc::new(AtomicBool::new(false)));
    let patient = node.transaction().deadline(Instant::now() + TIMEOUT).run_async(|tx| add(tx, "crane", 1));
    let (deadline, running) = (Instant::now() + Duration::from_millis(50), has_run.clone());
    let hasty = node.transaction().writes(["crane"]).deadline(deadline).run(move |tx| {
        running.store(true, SeqCst);
        add(tx, "crane", 10)
    });
    assert!(matches!(hasty, Err(Error::Failed(Failure::DeadlineMissed))) && Instant::now() >= deadline);
    cluster.start_others();
    assert_eq!(patient.wait().unwrap(), 1);
    assert_eq!((read(&node, "crane"), has_run.load(SeqCst)), (Some(1), false));
}

/// Any user's look at the hottest keys leads here.
#[test]
fn a_node_commits_while_it_searches_many_transactions_for_the_name_of_an_object() {
    let (cluster, long) =
        (Cluster::start(1, |config, _| config.settings.slow_ms = Some(0.001)), vec![0; 1_000_000]);
    let node = &cluster.nodes[0];
    let wait = |_| node.transaction().reads([&long]).run_async(|tx| tx.get_raw("tide").and(tx.retry::<()>()));
    let _waiters = Vec::from_iter((0..200).map(wait));
    eventually(|| node.internal().status().waiting_txns == 200);
    // The slow log is searched last, so it can have a transaction that came after the search had begun.
    let finds_later_key = |key: String| {
        let object = node.internal().object_id(&key);
        std::thread::scope(|scope| {
            let search = scope.spawn(|| node.internal().key_of(object));
            std::thread::sleep(Duration::from_millis(20));
            node.transaction().writes([&key]).run(|_| Ok(())).unwrap();
            search.join().unwrap().is_some()
        })
    };
    assert!(
        (0..50).map(|key| format!("berth {key}")).filter(|key| finds_later_key(key.clone())).nth(4).is_some()
    );
}
