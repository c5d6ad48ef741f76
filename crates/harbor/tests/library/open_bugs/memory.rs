//! What excuses a transaction that adds to a full cluster.

use crate::Cluster;
use harbor::{Envelope, Error, Failure, Queue, Tx};

fn jobs() -> Queue<i64> {
    Queue::new("jobs")
}

fn full_cluster() -> Cluster {
    let cluster = Cluster::start(1, |config, _| config.settings.memory_limit_mb = Some(1));
    let node = &cluster.nodes[0];
    node.atomically(|tx| (0..100).try_for_each(|job| jobs().push_back(tx, &job))).unwrap();
    assert!((0..30).any(|key| node.atomically(move |tx| tx.set_raw([key], vec![0; 500_000])).is_err()));
    cluster
}

#[test]
fn a_pop_that_was_undone_excuses_nothing() {
    let cluster = full_cluster();
    let outcome = cluster.nodes[0].atomically(|tx| {
        let savepoint = tx.savepoint();
        jobs().pop_front(tx)?;
        tx.rollback_to(savepoint);
        tx.set_raw("chart", vec![0; 1000])
    });
    assert!(matches!(outcome, Err(Error::Failed(Failure::OutOfMemory))), "it was let in: {outcome:?}");
}

#[test]
fn a_pop_still_excuses_a_worker_that_has_confirmed() {
    let cluster = full_cluster();
    let abandon = |tx: &mut Tx| {
        jobs().pop_front(tx)?;
        tx.set_stored("old lease", Some((Envelope { expires: Some(1), ..Envelope::default() }, b"gone")))
    };
    // The sweeper may come to the old lease first.
    for round in 0..10 {
        let take_over = move |tx: &mut Tx| {
            jobs().pop_front(tx)?;
            tx.get_raw("old lease")?;
            tx.confirm()?;
            tx.set_raw(format!("lease {round}"), vec![0; 1000])
        };
        cluster.nodes[0].atomically(abandon).unwrap();
        cluster.nodes[0].atomically(take_over).unwrap();
    }
}
