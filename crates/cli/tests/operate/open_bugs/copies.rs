//! A copy of a cluster, made to rehearse on, beside the original.

use super::{attempt, edit_file, happens_within};
use crate::support::{Cluster, eventually};
use harbor::Config;
use std::path::Path;
use std::process::Command;

fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[test]
fn copied_disks_whose_file_has_other_addresses_leave_the_original_alone() {
    start_a_copy(3);
}

#[test]
fn copied_disks_whose_file_lacks_a_member_leave_the_original_alone() {
    start_a_copy(2);
}

/// Of three disks, with a file that names so many of their nodes.
fn start_a_copy(named: usize) {
    let (original, copy) = (Cluster::up("--nodes 3"), Cluster::unfounded(3));
    original.run("cluster down");
    for disk in ["node-0", "node-1", "node-2"] {
        copy_folder(&original.dir().join(disk), &copy.dir().join(disk));
    }
    edit_file(&copy, |config| {
        let nodes = std::mem::replace::<Config>(config, original.config()).nodes;
        config.nodes = nodes[..named].to_vec();
    });
    original.run("cluster up");
    let pids = Vec::from_iter(original.nodes().iter().filter_map(|node| node["pid"].as_u64()));
    let one_has_ended = || pids.iter().any(|pid| std::fs::read_link(format!("/proc/{pid}/exe")).is_err());

    let has_stopped_one = (0..named).any(|node| {
        // To refuse the start would be right too.
        attempt(&copy, &format!("cluster start --node {node}"));
        happens_within(5, one_has_ended)
    });
    assert!(!has_stopped_one, "a node of the original has stopped");
}

#[test]
fn a_copied_folder_does_not_take_the_originals_nodes_for_its_own() {
    let (original, copy) = (Cluster::up("--nodes 1"), Cluster::not_yet());
    original.run("cluster down");
    copy_folder(&original.dir(), &copy.dir());
    original.run("cluster up");
    let (is_up, said) = attempt(&copy, "cluster up");
    assert!(!is_up, "its ports are taken, yet: {said}");
}

#[test]
fn a_copy_of_the_pid_files_stops_no_node() {
    let (original, copy) = (Cluster::up("--nodes 1"), Cluster::not_yet());
    std::fs::create_dir_all(copy.dir()).unwrap();
    for name in ["cluster.toml", "run"] {
        copy_folder(&original.dir().join(name), &copy.dir().join(name));
    }
    copy.run("cluster down");
    original.redis::<()>(0, "SET berth 1").unwrap();
}

#[test]
fn a_copy_that_an_older_release_has_started_overrules_no_upgraded_disks() {
    let (cluster, manifest) = Cluster::old("29-rehearsed");
    cluster.run("cluster up");
    manifest.check(&cluster.resp_address(0));
    cluster.run("cluster down");
    swap(&cluster, "node-2", "apart-started");
    assert!(refuses_to_start(&cluster), "the copy is served");
    std::fs::remove_dir_all(cluster.dir().join("node-2")).unwrap();
    cluster.run("cluster up");
    manifest.check(&cluster.resp_address(0));
}

#[test]
fn a_copy_that_has_rehearsed_the_upgrade_overrules_no_older_disks() {
    let (cluster, manifest) = Cluster::old("29-rehearsed");
    let swap_with_copy = |node| swap(&cluster, &format!("node-{node}"), &format!("apart-copy-{node}"));
    (0..3).for_each(swap_with_copy);
    for _start in 0..3 {
        cluster.run("cluster up");
        cluster.run("cluster down");
    }
    (0..2).for_each(swap_with_copy);
    assert!(refuses_to_start(&cluster), "the copy is served");
    swap_with_copy(2);
    cluster.run("cluster up");
    manifest.check(&cluster.resp_address(0));
}

fn swap(cluster: &Cluster, one: &str, other: &str) {
    for (from, to) in [(one, "aside"), (other, one), ("aside", other)] {
        std::fs::rename(cluster.dir().join(from), cluster.dir().join(to)).unwrap();
    }
}

/// Starts three nodes, and stops them once they serve or refuse to.
fn refuses_to_start(cluster: &Cluster) -> bool {
    (0..3).for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
    let refuses =
        eventually(|| match String::from_utf8(cluster.command("status").output().unwrap().stdout).unwrap() {
            status if status.contains("two histories") => Ok(true),
            status if status.contains("Healthy") => Ok(false),
            status => Err(status),
        });
    cluster.run("cluster down");
    refuses
}
