//! Faults among real processes whose hub writes their segments.

use crate::support::{Bank, Cluster, eventually, expect, say_skipped, signal};
use rustix::process::Signal;
use std::fs;

const ROUNDS: &str = r#"harbor_rare_events_total{event="log: a hub writes for its members"}"#;
const GIVEN_UP: &str = "a segment is given up";

/// A cluster of five, its hub, and the others.
fn lending() -> Option<(Cluster, u16, Vec<u16>)> {
    let cluster = Cluster::up_with("--nodes 5", |settings| settings.shared_flushes = Some(true));
    if rustix::fs::statfs(cluster.dir()).unwrap().f_type != libc::EXT4_SUPER_MAGIC
        || !crate::disks::says_how_it_writes()
    {
        say_skipped("ext4, and Linux 6.1");
        return None;
    }
    cluster.wait_until_healthy();
    let hub = eventually(|| {
        let (hub, pid) = find_hub(&cluster)?;
        cluster.redis::<()>(hub, "INCR tide").unwrap();
        let has_written = has_counted(&cluster, hub, ROUNDS) && cluster.metric(hub, ROUNDS) > 5.0;
        expect(has_written && borrows_from_all(pid), || "not all lend".into()).map(|()| hub)
    });
    Some((cluster, hub, all_but(hub)))
}

fn all_but(hub: u16) -> Vec<u16> {
    (0..5).filter(|&node| node != hub).collect()
}

/// Also returns its process.
fn find_hub(cluster: &Cluster) -> Result<(u16, u64), String> {
    let is_hub = |node: &serde_json::Value| node["roles"].as_array().unwrap().contains(&"hub".into());
    let nodes = cluster.nodes();
    let hub = nodes.iter().position(is_hub).ok_or("there is no hub")?;
    Ok((hub as u16, nodes[hub]["pid"].as_u64().ok_or("the hub does not answer")?))
}

fn borrows_from_all(pid: u64) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    let files = Vec::from_iter(descriptors.filter_map(|entry| fs::read_link(entry.path()).ok()));
    (0..5).all(|node| {
        files.iter().any(|file| file.to_string_lossy().contains(&format!("node-{node}/segment-")))
    })
}

/// A hub gives a loan back now and then. This freezes it at a moment when it has one from every member.
fn freeze_hub_with_all_loans(cluster: &Cluster) -> u16 {
    let hub = eventually(|| {
        let (hub, pid) = find_hub(cluster)?;
        signal(pid, Signal::STOP);
        let verdict = expect(borrows_from_all(pid), || "not all lend".into());
        verdict.map(|()| hub).inspect_err(|_| signal(pid, Signal::CONT))
    });
    harm(cluster, "pause", hub);
    hub
}

fn has_counted(cluster: &Cluster, node: u16, event: &str) -> bool {
    cluster.http(node, "GET /metrics", None).1.contains(event)
}

fn harm(cluster: &Cluster, fault: &str, node: u16) {
    cluster.run(&format!("cluster fault {fault} nodes:{node}-{}", node + 1));
}

#[test]
fn members_give_up_the_segments_of_a_frozen_hub_and_lose_nothing_when_it_thaws() {
    let Some((cluster, ..)) = lending() else { return };
    let mut bank = Bank::open(&cluster, 0..5);
    bank.wait_for_progress();
    let hub = freeze_hub_with_all_loans(&cluster);
    let others = all_but(hub);
    eventually(|| {
        expect(others.iter().all(|&node| has_counted(&cluster, node, GIVEN_UP)), || cluster.states())
    });
    cluster.redis::<()>(others[0], "SET berth:1 Aurora").unwrap();
    cluster.run("cluster fault heal");
    bank.wait_for_progress();
    cluster.run("cluster down");
    cluster.run("cluster up");
    bank.close_and_audit(&cluster, 0);
    assert_eq!(cluster.redis::<String>(hub, "GET berth:1").unwrap(), "Aurora");
    assert!((0..5).all(|node| cluster.metric(node, "harbor_log_damaged_total") == 0.0));
}

#[test]
fn a_hub_that_is_cut_off_acknowledges_nothing_though_it_has_every_file() {
    let Some((cluster, hub, _)) = lending() else { return };
    harm(&cluster, "isolate", hub);
    assert!(cluster.redis::<()>(hub, "INCR tide").is_err());
}

#[test]
fn lenders_may_be_killed_and_paused() {
    let Some((cluster, hub, others)) = lending() else { return };
    let mut bank = Bank::open(&cluster, [hub]);
    harm(&cluster, "kill", others[0]);
    harm(&cluster, "pause", others[1]);
    bank.wait_for_progress();
    cluster.run("cluster fault heal");
    cluster.run(&format!("cluster start --node {}", others[0]));
    cluster.wait_until_healthy();
    [hub, others[2]].into_iter().for_each(|node| harm(&cluster, "kill", node));
    bank.close_and_audit(&cluster, others[0]);
}

#[test]
fn a_lent_segment_that_is_deleted_or_moved_stops_its_lender_and_not_the_hub() {
    let Some((cluster, hub, others)) = lending() else { return };
    let segment = |node: u16| cluster.dir().join(format!("node-{node}/segment-0"));
    fs::remove_file(segment(others[0])).unwrap();
    fs::rename(segment(others[1]), cluster.scratch("moved")).unwrap();
    let mut bank = Bank::open(&cluster, [hub]);
    for &node in &others[..2] {
        eventually(|| expect(cluster.log(node).contains("deleted or replaced"), || cluster.log(node)));
    }
    bank.wait_for_progress();
    bank.close_and_audit(&cluster, hub);
}
