//! This build on the data directories of released ones.

use crate::support::{Cluster, Manifest, Samples, eventually};
use harbor::Harbor;

#[test]
fn a_lone_node_of_each_format_opens_whole() {
    ["26-one", "27-one", "28-one"].into_iter().for_each(opens_whole);
}

#[test]
fn an_erasure_coded_cluster_of_each_format_opens_whole() {
    ["26-seven", "27-seven", "28-seven"].into_iter().for_each(opens_whole);
}

#[test]
fn a_cluster_that_was_once_forced_to_start_opens_whole() {
    ["27-forced", "28-forced"].into_iter().for_each(opens_whole);
}

#[test]
fn a_cluster_whose_members_had_changed_opens_whole() {
    opens_whole("28-changed");
}

#[test]
fn a_cluster_that_has_used_every_format_opens_whole() {
    opens_whole("28-upgraded");
}

fn opens_whole(name: &str) {
    println!("opening {name}");
    let (cluster, manifest) = Cluster::old(name);
    cluster.run("cluster up");
    is_whole(&cluster, &manifest);
}

/// It also takes new writes, and has both after another cold start, in which the library plays the first node.
fn is_whole(cluster: &Cluster, manifest: &Manifest) {
    cluster.wait_until_healthy();
    let config = cluster.config();
    let address = cluster.resp_address(config.nodes.last().unwrap().id.0);
    manifest.check(&address);
    let samples = Samples::write(&address, "new");

    cluster.run("cluster down");
    for node in &config.nodes[1..] {
        cluster.run(&format!("cluster start --node {}", node.id));
    }
    let harbor = Harbor::start(config.clone(), config.nodes[0].id).unwrap();
    let listener = harbor::listen(config.nodes[0].resp.as_ref().unwrap()).unwrap();
    let _server = harbor_redis::serve_on(&harbor, listener).unwrap();
    eventually(|| harbor.atomically(|_| Ok(())));
    cluster.wait_until_healthy();
    manifest.check(&address);
    manifest.check_typed(&harbor);
    samples.check(&address);
}
