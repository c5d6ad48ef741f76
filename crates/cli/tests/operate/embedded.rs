//! A node in a user's program is seen and operated like any other.

use crate::support::{Cluster, TIMEOUT, eventually, expect};
use harbor::inspect::Second;
use harbor::{Harbor, NodeId};
use std::net::TcpListener;

#[test]
fn a_cluster_of_embedded_nodes_answers_the_command_and_remembers_what_nobody_watched() {
    let cluster = Cluster::only_a_file(3);
    let start = |id| Harbor::start(cluster.config(), NodeId(id));
    let taken = TcpListener::bind(cluster.http_address(0)).unwrap();
    assert!(start(0).unwrap_err().to_string().contains("cannot listen on"));
    drop(taken);

    let mut nodes = Vec::from_iter((0..3).map(|id| start(id).unwrap()));
    cluster.wait_until_healthy();
    assert!(cluster.run("status").contains(" embedded on nodes 0 to 2."));
    for _ in 0..500 {
        nodes[2].atomically(|tx| tx.set_raw("berth:7", "Aurora")).unwrap();
    }
    // Nobody has looked so far, and all those commits are in the past.
    eventually(|| {
        let past = nodes[2].inspect().last_seconds(Second::KEPT);
        let commits: u32 = past.iter().flat_map(|second| second.counts).sum();
        expect(commits >= 500 && past[0].counts == [0; 19], || format!("{commits} are in the past"))
    });
    let top = cluster.json("top");
    let rates = top["history"].as_array().unwrap().iter().map(|sample| sample["commits_per_s"].as_f64());
    assert!(rates.map(Option::unwrap).sum::<f64>() >= 500.0, "{top}");
    assert!(cluster.http(1, "GET /", None).1.contains("<title>Harbor"));
    assert!(cluster.run(&format!("backup {}", cluster.scratch("backup"))).contains("1 key"));

    // The port keeps no node alive, and is free as soon as the node is gone.
    nodes.pop();
    drop(TcpListener::bind(cluster.http_address(2)).unwrap());
    cluster.wait_for_states("up up down");
    start(2).unwrap().wait_until_serving(TIMEOUT).unwrap();
}
