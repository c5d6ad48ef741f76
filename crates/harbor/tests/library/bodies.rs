//! Bodies and callbacks that block, overrun, or pull the node from under themselves.

use crate::{Cluster, PATIENCE, add, eventually, one_node, read};
use harbor::{Error, Failure, Harbor};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock, mpsc};
use std::time::{Duration, Instant};

#[test]
fn a_body_that_does_not_return_fails_alone_and_is_logged() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(400.0));
    let harbor = &cluster.nodes[0];
    let gate = Arc::new(RwLock::new(()));
    let (closed, in_body) = (gate.write().unwrap(), gate.clone());
    let stuck = harbor.transaction().writes(["berth"]).run_async(move |tx| {
        add(tx, "berth", 100)?;
        drop(in_body.read());
        Ok(())
    });
    assert_eq!(harbor.transaction().writes(["berth"]).run(|tx| add(tx, "berth", 1)).unwrap(), 1);
    assert!(matches!(stuck.wait(), Err(Error::Failed(Failure::TimeLimit))));
    drop(closed);
    assert_eq!(read(harbor, "berth"), Some(1));
    let slow = harbor.slow_transactions();
    assert!(slow.iter().any(|slow| slow.failure == Some(Failure::TimeLimit) && slow.keys == [b"berth"]));
}

#[test]
fn hundreds_of_bodies_may_block_and_their_threads_go_away() {
    let cluster = Cluster::start(1, |config, _| config.settings.turn_deadline_ms = Some(60_000.0));
    let harbor = &cluster.nodes[0];
    let (gate, blocked) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let closed = gate.write().unwrap();
    let block = |number: usize| {
        let (gate, blocked) = (gate.clone(), blocked.clone());
        harbor.transaction().writes([number.to_string()]).run_async(move |tx| {
            blocked.fetch_add(1, SeqCst);
            drop(gate.read());
            add(tx, &number.to_string(), 1)
        })
    };
    let mut pending: Vec<_> = (0..300).map(block).collect();
    eventually(|| blocked.load(SeqCst) >= 300);
    assert_eq!(harbor.atomically(|tx| add(tx, "other", 1)).unwrap(), 1);

    // Beyond the limit, bodies wait, and the loop goes on.
    pending.extend((300..700).map(block));
    eventually(|| blocked.load(SeqCst) >= 511);
    let (fired, timer) = mpsc::channel();
    harbor.at(Instant::now(), Duration::ZERO, move || fired.send(()).unwrap());
    timer.recv_timeout(PATIENCE).unwrap();
    assert_eq!(harbor.usage().threads, 512);

    drop(closed);
    pending.into_iter().for_each(|pending| assert_eq!(pending.wait().unwrap(), 1));
    eventually(|| harbor.usage().threads == 2);
}

#[test]
fn a_callback_may_block_on_another_transaction() {
    let cluster = one_node();
    let (harbor, (answer, answered)) = (cluster.nodes[0].clone(), mpsc::channel());
    cluster.nodes[0].transaction().submit(
        |tx| add(tx, "n", 1),
        move |_, _| answer.send(harbor.atomically(|tx| add(tx, "n", 1)).unwrap()).unwrap(),
    );
    assert_eq!(answered.recv_timeout(PATIENCE), Ok(2));
}

#[test]
fn a_callback_may_hold_the_last_handle() {
    let dir = tempfile::tempdir().unwrap();
    let (harbor, (let_go, dropped)) = (Harbor::open(dir.path()).unwrap(), mpsc::channel());
    let (last, (go, ready)) = (harbor.clone(), mpsc::channel());
    harbor.at(Instant::now(), Duration::ZERO, move || {
        ready.recv().map(|()| drop(last)).unwrap();
        let_go.send(()).unwrap();
    });
    drop(harbor);
    go.send(()).unwrap();
    dropped.recv_timeout(PATIENCE).unwrap();
    Harbor::open(dir.path()).unwrap();
}

#[test]
fn halting_answers_every_transaction_and_never_denies_a_commit() {
    let mut cluster = one_node();
    let harbor = cluster.nodes[0].clone();
    let submit = |key: usize| harbor.transaction().run_async(move |tx| add(tx, &key.to_string(), 1));
    let mut pending: Vec<_> = (0..2000).map(submit).collect();
    eventually(|| harbor.counters().committed > 0);
    pending.extend((2000..3000).map(submit));
    harbor.halt();
    pending.push(submit(3000));
    cluster.restart_all();
    let stored = cluster.nodes[0].snapshot().flat_map(Result::unwrap).map(|entry| entry.key);
    let stored: std::collections::BTreeSet<_> = stored.collect();
    for (key, result) in pending.into_iter().map(|pending| pending.wait()).enumerate() {
        if !result.as_ref().is_err_and(Error::is_unknown) {
            assert_eq!(stored.contains(key.to_string().as_bytes()), result.is_ok(), "{key}: {result:?}");
        }
    }
}

#[test]
fn an_idle_node_falls_asleep_for_good() {
    let cluster = one_node();
    let harbor = &cluster.nodes[0];
    harbor.atomically(|tx| add(tx, "n", 1)).unwrap();
    eventually(|| {
        let before = harbor.usage().wakeups;
        std::thread::sleep(Duration::from_secs(1));
        harbor.usage().wakeups == before
    });
}

#[test]
fn a_flood_with_slow_callbacks_is_pushed_back_on_its_sender() {
    let cluster = one_node();
    let (sender, waiting) = (std::thread::current().id(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..150_000 {
        let waiting = waiting.clone();
        assert!(waiting.fetch_add(1, SeqCst) < 100_000);
        let done = move |_, _| {
            if std::thread::current().id() != sender {
                std::thread::sleep(Duration::from_micros(20));
            }
            waiting.fetch_sub(1, SeqCst);
        };
        cluster.nodes[0].transaction().submit(|_| Ok(()), done);
    }
}
