//! A program changes the members, and acts on what the library tells it.

use crate::{Cluster, TIMEOUT, eventually};
use harbor::{Harbor, NodeId};

#[test]
fn removed_nodes_may_be_erased_once_any_node_leaves_them_out_of_its_members() {
    for watcher in [0, 2] {
        let cluster = Cluster::start(3, |_, _| {});
        for key in 0..40 {
            cluster.nodes[0].atomically(move |tx| tx.set_raw(key.to_string(), vec![7; 500_000])).unwrap();
        }
        let watcher = &cluster.nodes[watcher];
        eventually(|| {
            watcher.admin().remove_nodes(&[NodeId(1), NodeId(2)]);
            watcher.inspect().members() == [NodeId(0)]
        });
        cluster.nodes.iter().for_each(Harbor::halt);
        let last = Harbor::start(cluster.config.clone(), NodeId(0)).unwrap();
        last.wait_until_serving(TIMEOUT).unwrap();
        assert_eq!(last.atomically(|tx| tx.get_raw("39")).unwrap().unwrap().len(), 500_000);
    }
}
