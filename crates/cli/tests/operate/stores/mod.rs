//! Faults among real processes for which a keeper writes.

mod losses;
mod moves;
mod power;

use crate::support::{Bank, Cluster, eventually, expect, signal};
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};

pub const PACKS: &str =
    r#"harbor_rare_events_total{event="log: a keeper writes for the members of its store"}"#;

/// A cluster of five in one store, its keeper, which is also its hub, and the others.
fn five_in_a_store() -> (Cluster, u16, Vec<u16>) {
    let cluster = Cluster::up("--nodes 5 --stores");
    let keeper = await_keepers(&cluster)[0];
    assert!(cluster.nodes()[usize::from(keeper)]["roles"].as_array().unwrap().contains(&"hub".into()));
    (cluster, keeper, all_but(keeper))
}

fn all_but(keeper: u16) -> Vec<u16> {
    (0..5).filter(|&node| node != keeper).collect()
}

/// Commits until no node that has a store writes for itself. Returns those that write for them.
pub fn await_keepers(cluster: &Cluster) -> Vec<u16> {
    const COMMITS: u32 = 12;
    cluster.wait_until_healthy();
    let nodes = cluster.config().nodes;
    let members = Vec::from_iter(nodes.iter().filter(|node| node.store.is_some()).map(|node| node.id.0));
    let count = |node| [PACKS, "harbor_disk_syncs_total"].map(|series| counted(cluster, node, series));
    eventually(|| {
        let before = Vec::from_iter(members.iter().copied().map(count));
        (0..COMMITS)
            .try_for_each(|_| cluster.redis::<()>(members[0], "INCR tide"))
            .map_err(|it| it.to_string())?;
        let (mut keepers, states) = (Vec::new(), cluster.nodes());
        // To write for itself takes two syncs for a commit. A hub takes one to note what is durable.
        let is_hub = |node| {
            states
                .iter()
                .any(|it| it["id"] == node && it["roles"].as_array().unwrap().contains(&"hub".into()))
        };
        for (&node, before) in members.iter().zip(before) {
            let [packs, syncs] = count(node);
            if packs > before[0] {
                keepers.push(node);
            } else if syncs - before[1] >= f64::from(if is_hub(node) { COMMITS * 3 / 2 } else { COMMITS }) {
                return Err(format!("node {node} writes for itself"));
            }
        }
        expect(!keepers.is_empty(), || "no pack is written".into()).map(|()| keepers)
    })
}

/// A rare event has no series until it has happened.
pub fn counted(cluster: &Cluster, node: u16, series: &str) -> f64 {
    let page = cluster.http(node, "GET /metrics", None).1;
    page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok()).unwrap_or(0.0)
}

pub fn harm(cluster: &Cluster, fault: &str, node: u16) {
    cluster.run(&format!("cluster fault {fault} nodes:{node}-{}", node + 1));
}

/// At any depth, in order.
pub fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    let mut files = Vec::from_iter(entries.flat_map(|entry| files_under(&entry.unwrap().path())));
    files.sort();
    files
}

/// In the place of whatever is there. It syncs nothing.
fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::write(copy, fs::read(file).unwrap()).unwrap();
    }
}

/// At a moment when it has a segment of the store open.
fn freeze_the_keeper(cluster: &Cluster) -> u16 {
    let keeper = eventually(|| {
        let keeper = await_keepers(cluster)[0];
        let pid = cluster.nodes()[usize::from(keeper)]["pid"].as_u64().ok_or("it does not answer")?;
        signal(pid, Signal::STOP);
        let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
        let mut files = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
        let is_writing = files.any(|file| file.starts_with(cluster.dir().join("store-0-0/segments")));
        expect(is_writing, || "it has no segment".into())
            .map(|()| keeper)
            .inspect_err(|_| signal(pid, Signal::CONT))
    });
    harm(cluster, "pause", keeper);
    keeper
}

#[test]
fn members_replace_a_frozen_keeper_and_lose_nothing_when_it_thaws() {
    let (cluster, ..) = five_in_a_store();
    let mut bank = Bank::open(&cluster, 0..5);
    bank.wait_for_progress();
    let keeper = freeze_the_keeper(&cluster);
    let others = all_but(keeper);
    let packs = || others.iter().map(|&node| counted(&cluster, node, PACKS)).sum::<f64>();
    let before = packs();
    eventually(|| expect(packs() > before, || cluster.states()));
    cluster.redis::<()>(others[0], "SET berth:1 Aurora").unwrap();
    cluster.run("cluster fault heal");
    bank.wait_for_progress();
    cluster.run("cluster down");
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 0);
    assert_eq!(cluster.redis::<String>(keeper, "GET berth:1").unwrap(), "Aurora");
    assert!((0..5).all(|node| cluster.metric(node, "harbor_log_damaged_total") == 0.0));
}

#[test]
fn a_hub_that_is_cut_off_acknowledges_nothing_though_it_writes_for_all() {
    let (cluster, keeper, _) = five_in_a_store();
    harm(&cluster, "isolate", keeper);
    assert!(cluster.redis::<()>(keeper, "INCR tide").is_err());
}

#[test]
fn members_of_a_store_may_be_killed_and_paused() {
    let (cluster, keeper, others) = five_in_a_store();
    let mut bank = Bank::open(&cluster, [keeper]);
    harm(&cluster, "kill", others[0]);
    harm(&cluster, "pause", others[1]);
    bank.wait_for_progress();
    cluster.run("cluster fault heal");
    cluster.run(&format!("cluster start --node {}", others[0]));
    cluster.wait_until_healthy();
    [keeper, others[2]].into_iter().for_each(|node| harm(&cluster, "kill", node));
    bank.close_and_audit(&cluster, others[0]);
}

#[test]
fn bookmarks_that_are_deleted_or_moved_stop_their_member_and_not_the_keeper() {
    let (cluster, keeper, others) = five_in_a_store();
    let marks = |node: u16| cluster.dir().join(format!("node-{node}/marks"));
    fs::remove_file(marks(others[0])).unwrap();
    fs::rename(marks(others[1]), cluster.scratch("moved")).unwrap();
    let mut bank = Bank::open(&cluster, [keeper]);
    for &node in &others[..2] {
        eventually(|| expect(cluster.log(node).contains("deleted or replaced"), || cluster.log(node)));
    }
    bank.wait_for_progress();
    bank.close_and_audit(&cluster, keeper);
}

#[test]
fn a_keeper_whose_segment_is_deleted_or_moved_resigns_and_no_node_stops() {
    const RESIGNS: &str = r#"harbor_rare_events_total{event="log: a keeper meets a seal, or loses a file"}"#;
    let cluster = Cluster::up("--nodes 5 --sites 3 --stores");
    let mut bank = Bank::open(&cluster, 0..5);
    for is_moved in [false, true] {
        await_keepers(&cluster);
        let resignations = || (0..5).map(|node| counted(&cluster, node, RESIGNS)).sum::<f64>();
        let before = resignations();
        for segment in fs::read_dir(cluster.dir().join("store-0-0/segments")).unwrap() {
            let path = segment.unwrap().path();
            _ = if is_moved { fs::rename(path, cluster.scratch("moved")) } else { fs::remove_file(path) };
        }
        eventually(|| expect(resignations() > before, || cluster.run("status")));
        bank.wait_for_progress();
    }
    cluster.wait_until_healthy();
    cluster.run("cluster down");
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 0);
}
