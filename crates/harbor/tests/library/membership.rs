//! A program changes the members, and acts on what the library tells it.

use crate::{Cluster, TIMEOUT, describe, eventually};
use harbor::{Error, Harbor, NodeId};

#[test]
fn removed_nodes_may_be_erased_once_any_node_leaves_them_out_of_its_members() {
    for watcher in [0, 2] {
        let cluster = Cluster::start(3, |_, _| {});
        for key in 0..40 {
            cluster.nodes[0].atomically(move |tx| tx.set_raw(key.to_string(), vec![7; 500_000])).unwrap();
        }
        let watcher = &cluster.nodes[watcher];
        eventually(|| {
            watcher.admin().remove_nodes(&[NodeId(1), NodeId(2)]).unwrap();
            watcher.inspect().members() == [NodeId(0)]
        });
        cluster.nodes.iter().for_each(Harbor::halt);
        let last = Harbor::start(cluster.config.clone(), NodeId(0)).unwrap();
        last.wait_until_serving(TIMEOUT).unwrap();
        assert_eq!(last.atomically(|tx| tx.get_raw("39")).unwrap().unwrap().len(), 500_000);
    }
}

#[test]
fn a_node_with_no_address_takes_no_joiners_and_opens_again() {
    let dir = tempfile::tempdir().unwrap();
    let (joiners, harbor) = (describe(3, &dir).nodes.split_off(1), Harbor::open(dir.path()).unwrap());
    for joiner in joiners.chunks(1) {
        let refusal = harbor.admin().add_nodes(joiner).unwrap_err();
        assert!(refusal.to_string().contains("`peer`"), "{refusal}");
    }
    harbor.admin().add_nodes_with_old_copies_destroyed(&joiners).unwrap_err();
    harbor.shutdown().unwrap();
    assert_eq!(Harbor::open(dir.path()).unwrap().inspect().membership().joining, []);
}

#[test]
fn an_order_that_is_still_on_its_way_counts_toward_the_bound_on_growth() {
    let cluster = Cluster::start(3, |_, _| {});
    let (nodes, admin) = (describe(7, &cluster.dir).nodes, cluster.nodes[0].admin());
    cluster.nodes[1..].iter().for_each(Harbor::halt);
    admin.add_nodes(&nodes[3..5]).unwrap();
    assert!(matches!(admin.add_nodes(&nodes[5..]), Err(Error::Config(_))));
    admin.add_nodes(&nodes[3..6]).unwrap();
}
