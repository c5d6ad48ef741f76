//! A cluster grows only so far that no minority on old disks could start a second one.

use crate::support::{Bank, Cluster, eventually, expect, signal};
use harbor::{Error, Harbor, NodeId};
use harbor_admin::cluster::addresses::on_free_ports;
use rustix::process::Signal;
use std::process::Stdio;
use std::time::Duration;

const WORD: &str = "--old-copies-destroyed";

#[test]
fn growth_past_twice_the_smallest_size_takes_the_operators_word() {
    let cluster = Cluster::up("--nodes 1");
    let mut bank = Bank::open(&cluster, [0]);
    cluster.refuses("cluster add --nodes 2", WORD);
    assert_eq!(cluster.config().nodes.len(), 1);
    cluster.run("cluster add --nodes 1");
    cluster.refuses("cluster add --nodes 1", "may grow to 2 nodes, and not to 3");
    cluster.run(&format!("cluster add --nodes 1 {WORD}"));
    cluster.run("cluster add --nodes 3");
    cluster.refuses("cluster add --nodes 1", "may grow to 6 nodes, and not to 7");

    // A cluster that is as large as it may be can still replace a member. For one of the earlier three, that takes the word.
    cluster.run("cluster replace --node 4");
    cluster.refuses("cluster remove --node 1", WORD);
    cluster.refuses("cluster replace --node 1", WORD);
    cluster.run(&format!("cluster replace --node 1 {WORD}"));
    cluster.wait_for_states("up up up up up up");
    bank.close_and_audit(&cluster, 6);
}

#[test]
fn the_library_refuses_to_grow_past_the_bound_too() {
    let cluster = Cluster::only_a_file(1);
    let member = Harbor::start(cluster.config(), NodeId(0)).unwrap();
    cluster.wait_until_healthy();
    let mut file = cluster.config();
    file.nodes.extend(on_free_ports(&cluster.dir(), &[NodeId(1), NodeId(2)]).unwrap());
    for node in &mut file.nodes[1..] {
        (node.joiner, node.data_dir) = (true, cluster.dir().join(&node.data_dir));
    }
    let _joiners = [1, 2].map(|id| Harbor::start(file.clone(), NodeId(id)).unwrap());
    assert!(matches!(member.admin().add_nodes(&file.nodes[1..]), Err(Error::Config(_))));
    member.admin().add_nodes_with_old_copies_destroyed(&file.nodes[1..]).unwrap();
    eventually(|| (member.inspect().members().len() == 3).then_some(()).ok_or("they have not joined"));
}

#[test]
fn nobody_is_added_beside_a_dead_member_but_it_can_be_replaced() {
    let cluster = Cluster::up("--nodes 3");
    cluster.run("cluster fault kill nodes:2-3");
    cluster.refuses("cluster add --nodes 2", "First bring back or remove node 2");
    assert_eq!(cluster.config().nodes.len(), 3);
    cluster.run("cluster replace --node 2");
    // Node 2 could still boot, and nodes 0 and 1 would be a minority.
    cluster.refuses("cluster add --nodes 3", "may grow to 4 nodes");
    cluster.run(&format!("cluster add --nodes 3 {WORD}"));
    cluster.wait_for_states("up up up up up up");
}

#[test]
fn a_minority_on_old_disks_with_old_files_does_not_serve() {
    let cluster = Cluster::up("--nodes 3");
    let old = cluster.config();
    cluster.run("cluster add --nodes 3");
    cluster.redis::<()>(3, "SET berth:1 Aurora").unwrap();
    cluster.run("cluster fault rewind nodes:0-2");
    cluster.run("cluster down");
    // Another test's child may hold the last node's ports, between its fork and its exec.
    let first = [0, 1, 2].map(|id| eventually(|| Harbor::start(old.clone(), NodeId(id))));
    first[0].wait_until_serving(Duration::from_secs(10)).expect_err("there are two clusters");
    (3..6).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    assert_eq!(eventually(|| cluster.redis::<String>(3, "GET berth:1")), "Aurora");
}

/// The operator may have made copies meanwhile.
#[test]
fn a_command_that_was_suspended_does_not_give_its_word_again() {
    let cluster = Cluster::up("--nodes 1");
    let lock = harbor_admin::cluster::lock(&cluster.dir()).unwrap();
    let adding =
        cluster.command(&format!("cluster add --nodes 2 {WORD}")).stderr(Stdio::piped()).spawn().unwrap();
    eventually(|| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", adding.id())).unwrap();
        let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:\t")).unwrap();
        let has_begun = u64::from_str_radix(caught, 16).unwrap() >> (Signal::CONT.as_raw() - 1) & 1 == 1;
        expect(has_begun, || "it would not notice".to_owned())
    });
    [Signal::STOP, Signal::CONT].into_iter().for_each(|which| signal(adding.id().into(), which));
    drop(lock);
    let said = String::from_utf8(adding.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("was suspended"), "{said}");
    cluster.refuses("cluster add", WORD);
    cluster.run(&format!("cluster add {WORD}"));
    cluster.wait_for_states("up up up");
}

#[test]
fn a_removal_that_waits_can_be_cancelled() {
    let cluster = Cluster::only_a_file(4);
    let mut members = Vec::from_iter((0..4).map(|id| Harbor::start(cluster.config(), NodeId(id)).unwrap()));
    cluster.wait_until_healthy();
    // It is needed as a witness.
    drop(members.remove(2));
    let leaving = |member: &Harbor| member.inspect().membership().leaving;
    eventually(|| {
        members[0].admin().remove_nodes(&[NodeId(3)]).unwrap();
        expect(members.iter().all(|member| leaving(member) == [NodeId(3)]), || "it is not stored".to_owned())
    });
    cluster.run("cluster remove --node 3 --cancel");
    let _back = eventually(|| Harbor::start(cluster.config(), NodeId(2)));
    cluster.wait_for_states("up up up up");
    assert_eq!(leaving(&members[0]), []);
}

#[test]
fn a_removed_node_is_not_written_off() {
    let cluster = Cluster::up("--nodes 4");
    cluster.run("cluster remove --node 3");
    cluster.refuses("cluster write-off --node 3", "their disks are older copies");
}
