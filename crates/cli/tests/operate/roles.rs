//! Saying which nodes should hold the roles.

use crate::support::{Bank, Cluster, eventually, expect};
use std::process::{Child, Command, Stdio};

/// The leadership is no role that a view assigns.
#[track_caller]
fn wait_for_holders(cluster: &Cluster, are_right: impl Fn(&[u64]) -> bool) {
    eventually(|| {
        let mut holders = cluster.nodes();
        holders.retain(|node| node["roles"].as_array().unwrap().iter().any(|role| role != "leader"));
        let ids = Vec::from_iter(holders.iter().map(|node| node["id"].as_u64().unwrap()));
        expect(are_right(&ids), || cluster.run("status"))
    });
}

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn preferred_nodes_hold_the_roles_whenever_they_are_up() {
    Cluster::not_yet().refuses("cluster up --nodes 5 --prefer-roles 5", "--prefer-roles");
    let cluster = Cluster::up("--nodes 5 --prefer-roles 3,4");
    let mut bank = Bank::open(&cluster, [0, 1]);
    wait_for_holders(&cluster, |ids| ids == [3, 4]);
    let status = cluster.run("status");
    assert!(
        status.contains("Preferred for roles (*): 2 nodes. No other") && status.contains("*3"),
        "{status}"
    );

    cluster.run("cluster fault kill nodes:3-5");
    wait_for_holders(&cluster, |ids| ids.len() == 2 && ids.iter().all(|&id| id < 3));
    assert!(cluster.run("status").contains("Roles are also on 2 others"));
    bank.wait_for_progress();

    // One returns, and another comes to be preferred by its command line.
    cluster.run("cluster start --node 3");
    cluster.wait_for_states("up up up up down");
    cluster.run("cluster fault stop nodes:2-3");
    let mut node = Command::new(env!("CARGO_BIN_EXE_harbor"));
    node.args(["node", "--id", "2", "--prefer-roles", "--config"]).arg(cluster.dir().join("cluster.toml"));
    let _node = Node(node.stderr(Stdio::null()).spawn().unwrap());
    wait_for_holders(&cluster, |ids| ids == [2, 3]);
    assert_eq!(cluster.nodes()[2]["prefer_roles"], true);
    bank.wait_for_progress();
    bank.close_and_audit(&cluster, 0);
}
