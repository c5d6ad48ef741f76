//! What becomes of open transactions when their node is shut down.

use crate::{Cluster, add};
use harbor::{Error, Failure, Pending, Result, Tx};
use std::sync::{Arc, RwLock};
use std::time::Duration;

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
