//! One cluster never becomes two, and changes of membership may be interrupted or given up.

use crate::support::{Cluster, eventually, expect};
use harbor::{Config, Harbor, NodeId};
use harbor_admin::cluster::addresses::on_free_ports;
use std::fs;
use std::time::Duration;

fn edit_file(cluster: &Cluster, edit: impl FnOnce(&mut Config)) {
    let mut config = cluster.config();
    edit(&mut config);
    config.save(cluster.dir().join("cluster.toml")).unwrap();
}

/// As `harbor cluster add` does first.
fn list_joiner(cluster: &Cluster, id: u16) {
    let mut node = on_free_ports(&cluster.dir(), &[NodeId(id)]).unwrap().remove(0);
    node.joiner = true;
    edit_file(cluster, |config| config.nodes.push(node));
}

fn operator(cluster: &Cluster) -> harbor_admin::cluster::Cluster {
    harbor_admin::cluster::Cluster::open(&cluster.dir()).unwrap()
}

#[test]
fn an_emptied_founder_founds_nothing_with_an_old_file_or_an_unfinished_one() {
    let cluster = Cluster::up("--nodes 1");
    let old = cluster.config();
    cluster.run("cluster add --nodes 2 --old-copies-destroyed");
    cluster.redis::<()>(1, "SET berth:1 Aurora").unwrap();
    let mut unfinished = cluster.config();
    unfinished.nodes[1..].iter_mut().for_each(|node| node.joiner = true);
    cluster.run("cluster down");

    let disk = cluster.config().nodes.remove(0).data_dir;
    assert!(!disk.join("founder").exists(), "a copy of this disk could found a cluster");
    assert!(Harbor::found(&old, NodeId(0)).unwrap_err().to_string().contains("data already"));
    // Another test's child may hold the last node's ports, between its fork and its exec.
    let start = |file: &Config| eventually(|| Harbor::start(file.clone(), NodeId(0)));
    for file in [old.clone(), unfinished] {
        fs::remove_dir_all(&disk).unwrap();
        let node = start(&file);
        eventually(|| {
            let refusal = node.wait_until_serving(Duration::from_millis(500)).expect_err("it serves alone");
            let words = ["no disk here has the cluster's log", "may have grown"];
            expect(words.iter().any(|words| refusal.to_string().contains(words)), || refusal.to_string())
        });
    }

    // With no further step, it rejoins the others.
    let node = start(&old);
    (1..3).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    assert_eq!(eventually(|| cluster.redis::<String>(1, "GET berth:1")), "Aurora");
    eventually(|| node.wait_until_serving(Duration::from_secs(1)));
}

#[test]
fn a_new_configuration_founds_its_cluster_only_once() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::new(vec![harbor::NodeConfig::new(NodeId(0), dir.path().join("node"))]);
    let node = Harbor::start(config.clone(), NodeId(0)).unwrap();
    eventually(|| node.wait_until_serving(Duration::from_secs(1)));
    drop(node);
    fs::remove_dir_all(dir.path().join("node")).unwrap();
    let node = Harbor::start(config, NodeId(0)).unwrap();
    node.wait_until_serving(Duration::from_secs(1)).expect_err("it has founded another");
}

#[test]
fn the_id_of_a_removed_node_is_not_given_out_again() {
    let cluster = Cluster::up("--nodes 3");
    cluster.run("cluster remove --node 1,2");
    assert_eq!(operator(&cluster).unused_ids(|_| false).unwrap().next(), Some(NodeId(3)));
    list_joiner(&cluster, 2);
    cluster.refuses("cluster add", "never uses an id again");
}

#[test]
fn a_joiner_that_is_removed_does_not_join_later() {
    let cluster = Cluster::only_a_file(1);
    let member = Harbor::start(cluster.config(), NodeId(0)).unwrap();
    cluster.wait_until_healthy();
    list_joiner(&cluster, 1);
    let file = cluster.config();
    member.admin().add_nodes(&file.nodes[1..]).unwrap();
    cluster.run("cluster remove --node 1");

    let joiner = Harbor::start(file, NodeId(1)).unwrap();
    joiner.wait_until_serving(Duration::from_secs(3)).expect_err("the removed node has joined");
    assert_eq!(member.internal().status().views.membership.removed, [NodeId(1)]);
}

#[test]
fn an_add_leaves_the_joiner_of_another_alone_and_a_cold_start_does_not_wait_for_it() {
    let cluster = Cluster::up("--nodes 3");
    list_joiner(&cluster, 3);
    cluster.run("cluster start --node 3");
    let mut first = operator(&cluster);
    list_joiner(&cluster, 4);
    first.admit_joiners(&[NodeId(3)], Default::default()).unwrap();
    let joiners = cluster.config().nodes.into_iter().filter(|node| node.joiner).map(|node| node.id);
    assert_eq!(Vec::from_iter(joiners), [NodeId(4)]);

    cluster.run("cluster down");
    (0..4).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    eventually(|| cluster.redis::<()>(0, "SET berth:1 Aurora"));
}

#[test]
fn a_member_that_the_file_still_calls_a_joiner_can_be_written_off() {
    let cluster = Cluster::up("--nodes 3");
    cluster.run("cluster add --nodes 2");
    cluster.redis::<()>(0, "SET berth:1 Aurora").unwrap();
    edit_file(&cluster, |config| config.nodes[3..].iter_mut().for_each(|node| node.joiner = true));
    assert!(cluster.run("status").contains("still calls joiners"));
    cluster.run("cluster down");
    (0..4).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    cluster.run("cluster write-off --node 4");
    assert_eq!(eventually(|| cluster.redis::<String>(0, "GET berth:1")), "Aurora");
}

#[test]
fn an_embedded_joiner_is_added_with_or_without_an_http_port() {
    let cluster = Cluster::up("--nodes 3");
    let _joiners = [(3, false), (4, true)].map(|(id, has_port)| {
        list_joiner(&cluster, id);
        edit_file(&cluster, |config| _ = config.nodes[usize::from(id)].metrics.take_if(|_| !has_port));
        let joiner = Harbor::start(cluster.config(), NodeId(id)).unwrap();
        assert!(cluster.run("cluster add").contains(&format!("Added node {id}")));
        joiner
    });
    assert!(cluster.config().nodes.iter().all(|node| !node.joiner));
    cluster.wait_until_healthy();
}
