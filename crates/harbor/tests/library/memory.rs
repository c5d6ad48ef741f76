//! The memory limit, as the library meets it.

use crate::Cluster;
use harbor::{Error, Failure, Map, Queue, Tx};

#[test]
fn in_a_full_cluster_only_a_body_that_removes_something_may_add() {
    let cluster = Cluster::start(1, |config, _| config.settings.memory_limit_mb = Some(1));
    let node = &cluster.nodes[0];
    fn jobs() -> Queue<i64> {
        Queue::new("jobs")
    }
    fn plan() -> Map<i64, i64> {
        Map::new("plan")
    }
    let load = |tx: &mut Tx| {
        jobs().push_back(tx, &1)?;
        plan().insert(tx, &1, &1)?;
        plan().insert(tx, &2, &2)?;
        tx.set_raw("job", "1")
    };
    node.atomically(load).unwrap();
    assert!((0..30).any(|key| node.atomically(move |tx| tx.set_raw([key], vec![0; 500_000])).is_err()));
    let removals: [fn(&mut Tx) -> harbor::Result<()>; 4] = [
        |tx| jobs().pop_front(tx).map(drop),
        |tx| plan().remove(tx, &1).map(drop),
        |tx| plan().pop_first(tx).map(drop),
        |tx| tx.delete_raw("job").map(drop),
    ];
    for (number, remove) in removals.into_iter().enumerate() {
        let take = |bytes| {
            node.atomically(move |tx| {
                remove(tx).and_then(|()| tx.set_raw(format!("lease {number}"), vec![0; bytes]))
            })
        };
        take(100).unwrap();
        assert!(matches!(take(200), Err(Error::Failed(Failure::OutOfMemory))), "nothing is left to remove");
    }
}
