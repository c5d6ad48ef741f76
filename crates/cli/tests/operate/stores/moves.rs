//! Nodes that enter and leave stores while the cluster serves.

use super::{PACKS, await_keepers, counted, harm};
use crate::support::{Bank, Cluster};
use harbor::NodeId;
use std::fs;

/// One node at a time, as the runbook says.
pub fn move_all(cluster: &Cluster, has_stores: bool) {
    let (mut config, mut wanted) = (cluster.config(), cluster.config());
    wanted.use_stores(has_stores);
    for (place, node) in wanted.nodes.iter().enumerate() {
        if std::mem::replace(&mut config.nodes[place].store, node.store.clone()) != node.store {
            harm(cluster, "stop", node.id.0);
            config.save(cluster.dir().join("cluster.toml")).unwrap();
            cluster.run(&format!("cluster start --node {}", node.id));
            cluster.wait_until_healthy();
        }
    }
}

#[test]
fn a_running_cluster_moves_to_stores_and_back_node_by_node() {
    for flags in ["--nodes 3", "--nodes 7 --sites 3"] {
        let cluster = Cluster::up(flags);
        let nodes = 0..cluster.config().nodes.len() as u16;
        let mut bank = Bank::open(&cluster, nodes.clone());
        move_all(&cluster, true);
        await_keepers(&cluster);
        bank.wait_for_progress();
        let stores = Vec::from_iter(cluster.config().nodes.into_iter().flat_map(|node| node.store));

        move_all(&cluster, false);
        assert!(nodes.clone().all(|node| counted(&cluster, node, PACKS) == 0.0));
        assert!(!cluster.run("status").contains("store"), "{}", cluster.run("status"));
        stores.iter().for_each(|store| _ = fs::remove_dir_all(store));
        bank.wait_for_progress();
        cluster.run("cluster down");
        cluster.run("cluster up");
        bank.close_and_audit(&cluster, 0);
    }
}

#[test]
fn a_stopped_cluster_may_be_given_stores_all_at_once() {
    let cluster = Cluster::up("--nodes 5");
    let mut bank = Bank::open(&cluster, 0..5);
    cluster.run("cluster down");
    cluster.refuses("cluster up --stores", "for a new cluster");
    let mut config = cluster.config();
    config.use_stores(true);
    config.save(cluster.dir().join("cluster.toml")).unwrap();
    cluster.run("cluster up");
    await_keepers(&cluster);
    bank.close_and_audit(&cluster, 0);
}

#[test]
fn members_join_and_leave_their_racks_stores() {
    let cluster = Cluster::up("--nodes 6 --sites 3 --stores");
    await_keepers(&cluster);
    let mut bank = Bank::open(&cluster, [2, 4]);
    let store_of = |node| cluster.config().node(NodeId(node)).unwrap().store.clone();
    cluster.run("cluster add --nodes 1 --site 1");
    assert!(store_of(6).is_some() && store_of(6) == store_of(2));
    cluster.run("cluster add --nodes 1 --site 3");
    assert!(store_of(7).unwrap().ends_with("store-3-0"));
    await_keepers(&cluster);
    cluster.run("cluster replace --node 0");
    assert_eq!(store_of(8), store_of(1));
    await_keepers(&cluster);
    // So many at once that all data is written again.
    cluster.run("cluster remove --node 1,3,7 --old-copies-destroyed");
    await_keepers(&cluster);
    bank.wait_for_progress();

    cluster.run("cluster down");
    cluster.run("cluster fault wipe-store site:1");
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 2);
}

/// One or two nodes write to no store, but their log may still be in it.
#[test]
fn a_cluster_in_a_store_may_shrink_to_one_node_and_grow_again() {
    let cluster = Cluster::up("--nodes 3 --stores");
    await_keepers(&cluster);
    let mut bank = Bank::open(&cluster, [0]);
    for node in [2, 1] {
        cluster.run(&format!("cluster remove --node {node} --old-copies-destroyed"));
        bank.wait_for_progress();
        cluster.run("cluster down");
        cluster.run("cluster up");
    }
    cluster.run("cluster add --nodes 2 --old-copies-destroyed");
    await_keepers(&cluster);
    cluster.run("cluster down");
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 0);
}
