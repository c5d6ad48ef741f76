//! What becomes of open transactions when their node is shut down.

use crate::{Cluster, TIMEOUT, add};
use harbor::{Error, Failure, MAX_BUSY_BODIES, Pending, Result, Tx};
use std::sync::{Arc, RwLock, mpsc};
use std::time::{Duration, Instant};

/// Its shutdown has patience for four seconds.
fn impatient_node() -> Cluster {
    Cluster::start(1, |config, _| {
        (config.settings.body_limit_ms, config.settings.give_up_after_ms) = (Some(2000.0), Some(2000.0));
    })
}

#[test]
fn a_shutdown_finishes_a_backlog_however_long_it_takes() {
    let cluster = impatient_node();
    let book = |tx: &mut Tx| {
        std::thread::sleep(Duration::from_millis(10));
        add(tx, "berth", 1)
    };
    let open =
        Vec::from_iter((0..600).map(|_| cluster.nodes[0].transaction().writes(["berth"]).run_async(book)));
    cluster.nodes[0].shutdown().unwrap();
    assert_eq!(open.into_iter().map(Pending::wait).filter(Result::is_ok).count(), 600);
}

/// The rivals take 18 s in all, and the shutdown has patience for 13.
#[test]
fn a_shutdown_waits_for_a_transaction_that_is_queued_behind_other_nodes() {
    let cluster = Cluster::start(5, |_, _| {});
    let view = cluster.nodes[0].internal().view().unwrap();
    let node = cluster.nodes.iter().rfind(|node| !view.holders.contains_key(&node.id())).unwrap();
    let book = |tx: &mut Tx| {
        std::thread::sleep(Duration::from_millis(4500));
        add(tx, "berth", 1)
    };
    let others = cluster.nodes.iter().filter(|other| other.id() != node.id());
    let rivals = Vec::from_iter(others.map(|other| other.transaction().writes(["berth"]).run_async(book)));
    std::thread::sleep(Duration::from_secs(1));
    let open = node.transaction().writes(["berth"]).run_async(|tx| add(tx, "berth", 1));
    node.shutdown().unwrap();
    open.wait().unwrap();
    rivals.into_iter().for_each(|rival| _ = rival.wait());
}

#[test]
fn a_shutdown_that_leaves_a_transaction_open_says_so() {
    let cluster = impatient_node();
    let (node, gate) = (&cluster.nodes[0], Arc::new(RwLock::new(())));
    let closed = gate.write().unwrap();
    // More than it has threads.
    let stuck = Vec::from_iter((0..300).map(|_| {
        let gate = gate.clone();
        node.transaction().run_async(move |_| Ok(gate.read().is_ok()))
    }));
    let verdict = node.shutdown();
    drop(closed);
    let is_cut_off = |result: &Result<bool>| !matches!(result, Err(Error::Failed(Failure::TimeLimit)));
    let cut_off = stuck.into_iter().map(Pending::wait).filter(is_cut_off).count();
    assert_eq!(verdict.is_err(), cut_off > 0, "{verdict:?}, with {cut_off} cut off");
}

/// The last callback blocks the thread that polls. A body then ends, and queues a write that nobody is left to make.
#[test]
fn a_node_halts_though_callbacks_block_all_its_threads() {
    for _ in 0..3 {
        let cluster = Cluster::start(5, |config, _| config.settings.body_limit_ms = Some(600_000.0));
        let view = cluster.nodes[0].internal().view().unwrap();
        let node = cluster.nodes.iter().rfind(|node| !view.holders.contains_key(&node.id())).unwrap().clone();
        let writer = cluster.nodes[usize::from(view.root.0)].clone();
        let [for_body, for_callbacks] = [(); 2].map(|()| Arc::new(RwLock::new(())));
        let (body_waits, callbacks_wait) = (for_body.write().unwrap(), for_callbacks.write().unwrap());
        let ((tell, told), gate) = (mpsc::channel(), for_body.clone());
        let (has_begun, long_name) = (tell.clone(), vec![0; 100 << 20]);
        let body = move |_: &mut Tx| Ok((has_begun.send(()).is_ok(), gate.read().is_ok()));
        let _pending = node.transaction().reads([long_name]).run_async(body);
        told.recv_timeout(TIMEOUT).unwrap();
        let block = || {
            let (gate, has_begun) = (for_callbacks.clone(), tell.clone());
            let late = node.transaction().deadline(Instant::now());
            late.submit(|_| Ok(()), move |_, _| drop((has_begun.send(()), gate.read())));
            told.recv_timeout(TIMEOUT).unwrap();
        };
        (1..MAX_BUSY_BODIES).for_each(|_| block());
        let _write = std::thread::scope(|scope| {
            // This holds the node up, so that it meets a piece of the log and the last callback together.
            scope.spawn(|| node.internal().key_of(node.internal().object_id("none")));
            std::thread::sleep(Duration::from_millis(5));
            let write = writer.transaction().run_async(|tx| add(tx, "berth", 1));
            std::thread::sleep(Duration::from_millis(15));
            block();
            write
        });
        drop(body_waits);
        std::thread::sleep(Duration::from_millis(50));
        std::thread::spawn(move || (node.halt(), tell.send(())));
        let halted = told.recv_timeout(TIMEOUT);
        drop(callbacks_wait);
        halted.expect("it does not halt");
    }
}
