//! An operator who does the worst that `harbor status` allows loses nothing.

use crate::support::{Cluster, eventually, expect};
use std::fs;
use std::time::{Duration, Instant};

const KEYS: usize = 50;

/// Of the nodes that are down, those that `status` lets one start on empty disks. Its words and its JSON must agree.
fn may_empty(cluster: &Cluster, down: &[u16]) -> Vec<u16> {
    let status = cluster.json("status");
    let allowed: Vec<u16> = serde_json::from_value(status["can_empty"].clone()).unwrap_or_default();
    if status["problems"].to_string().contains("empty disk") { down.to_vec() } else { allowed }
}

/// Starts the nodes one by one, each on an empty disk if that is allowed. Returns how many were.
fn bring_back(cluster: &Cluster, mut down: Vec<u16>) -> usize {
    let mut emptied = 0;
    while let Some(&next) = down.last() {
        let allowed = may_empty(cluster, &down);
        for &node in &allowed {
            fs::remove_dir_all(&cluster.config().nodes[usize::from(node)].data_dir).unwrap();
        }
        emptied += allowed.len();
        let starting = if allowed.is_empty() { vec![next] } else { allowed };
        starting.iter().for_each(|node| _ = cluster.run(&format!("cluster start --node {node}")));
        down.retain(|node| !starting.contains(node));
    }
    emptied
}

fn write(cluster: &Cluster, round: usize) {
    (0..KEYS)
        .for_each(|key| eventually(|| cluster.redis::<()>(0, &format!("SET berth:{round}:{key} {key}"))));
}

fn audit(cluster: &Cluster, rounds: usize) {
    cluster.wait_until_healthy();
    for (round, key) in (0..rounds).flat_map(|round| (0..KEYS).map(move |key| (round, key))) {
        let stored: Option<usize> = eventually(|| cluster.redis(0, &format!("GET berth:{round}:{key}")));
        assert_eq!(stored, Some(key), "round {round}");
    }
}

#[test]
fn following_the_advice_loses_nothing_however_many_nodes_have_stopped() {
    for (size, stopped) in [(1, 1), (2, 1), (3, 1), (3, 2), (4, 2), (7, 3), (7, 4)] {
        let cluster = Cluster::up(&format!("--nodes {size}"));
        let down = Vec::from_iter(size - stopped..size);
        for (round, node) in down.iter().enumerate() {
            write(&cluster, round);
            cluster.run(&format!("cluster fault stop nodes:{node}-{}", node + 1));
        }
        let is_minority = 2 * stopped < size;
        eventually(|| {
            let health = cluster.json("status")["health"].clone();
            expect(health == if is_minority { "degraded" } else { "unavailable" }, || health.to_string())
        });
        if is_minority {
            eventually(|| expect(may_empty(&cluster, &down) == down, || cluster.run("status")));
        }
        let emptied = bring_back(&cluster, down);
        assert!(2 * emptied < size.into(), "{emptied} of {size} disks were emptied");
        audit(&cluster, stopped.into());
    }
}

#[test]
fn a_removal_without_a_majority_is_refused_at_once_and_says_what_to_do() {
    let cluster = Cluster::up("--nodes 7");
    cluster.run("cluster fault stop nodes:3-7");
    let start = Instant::now();
    cluster.refuses("cluster remove --node 3,4,5,6", "each must come back on its own disk");
    assert!(start.elapsed() < Duration::from_secs(30));
}
