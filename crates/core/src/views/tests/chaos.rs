//! Random faults, within the promise: at any time, only a minority of disks is lost and not yet made good.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::NodeId;
use crate::types::membership::{Command, Member};
use std::collections::BTreeSet;

struct Chaos {
    cluster: Cluster,
    all: Vec<Member>,
    /// Nodes whose disk was wiped or put back, and that have not been admitted since.
    lost: BTreeSet<usize>,
    old_disks: Vec<Disk>,
    /// Either disks are lost or the membership changes, as each would move the other's minority.
    resizes: bool,
}

impl Chaos {
    fn strike(&mut self) {
        let Chaos { cluster, all, lost, old_disks, resizes } = self;
        let (node, count) = (cluster.rng.usize(..all.len()), cluster.rng.usize(1..=all.len()));
        let some = cluster.rng.choose_multiple(0..all.len(), count);
        let rest: Vec<usize> = (0..all.len()).filter(|node| !some.contains(node)).collect();
        let span = ms(cluster.rng.u64(..2000));
        lost.retain(|&node| !cluster.status(node).admitted);
        let may_lose = !*resizes && (lost.contains(&node) || lost.len() < (all.len() - 1) / 2);
        match cluster.rng.u32(..18) {
            0 => cluster.kill(node),
            1 | 2 => cluster.restart(node, None),
            3 => some.iter().for_each(|&node| cluster.restart(node, None)),
            4..=6 if may_lose => {
                lost.insert(node);
                let disk = if cluster.rng.bool() { old_disks[node].clone() } else { Disk::new() };
                cluster.restart(node, Some(disk));
            }
            4 | 5 if *resizes => {
                let add = if count % 2 == 0 { Command::AddVouched } else { Command::Add };
                cluster.command(node, add(some.iter().map(|&n| all[n].clone()).collect()))
            }
            6 if *resizes => {
                cluster.command(node, Command::Remove(some.iter().map(|&n| all[n].id).collect()))
            }
            7 => old_disks[node] = cluster.machines[node].disk.clone(),
            8 => cluster.pause(node, span),
            9 => cluster.sever(&some, &rest),
            10 => cluster.cut_links.extend(some.iter().map(|&to| (node, to)).filter(|(a, b)| a != b)),
            11 => cluster.loss = cluster.rng.f64() / 4.0,
            12 => cluster.command(node, Command::StepDown),
            14 if may_lose && !cluster.is_running(node) => {
                lost.insert(node);
                cluster.command(some[0], Command::WriteOff(vec![all[node].id]));
            }
            _ => self.mend(),
        }
    }

    fn mend(&mut self) {
        self.cluster.cut_links.clear();
        self.cluster.loss = 0.0;
        for node in 0..self.all.len() {
            if !self.cluster.is_running(node) {
                self.cluster.start(node);
            }
        }
    }
}

fn rage(seed: u64, garbling: f64) -> Chaos {
    let mut rng = fastrand::Rng::with_seed(seed);
    let nodes = if rng.u32(..10) == 0 { rng.usize(10..40) } else { rng.usize(1..8) };
    let (all, resizes) = (members(nodes, rng.usize(1..4), rng.usize(1..3)), rng.bool());
    let founders = if resizes { rng.usize(1..=nodes) } else { nodes };
    let cell_size = rng.bool().then(|| rng.usize(1..=nodes));
    let mut cluster = Cluster::new(seed, &all, founders, |settings| settings.cell_size = cell_size);
    cluster.garbling = garbling;
    let mut chaos =
        Chaos { cluster, all, lost: BTreeSet::new(), old_disks: vec![Disk::new(); nodes], resizes };
    let longest_gap = [10, 100, 1000, 3000][rng.usize(..4)];
    for _ in 0..60 {
        chaos.cluster.run(ms(rng.u64(..longest_gap)));
        chaos.strike();
    }
    chaos.mend();
    chaos.cluster.run(ms(2000));
    chaos
}

fn recovers(seed: u64) {
    let mut chaos = rage(seed, 0.0);
    chaos.cluster.settle(ms(15_000));
    // Commands lapse, fallbacks end and the homes spread; and then nothing more must happen.
    if seed.is_multiple_of(16) {
        chaos.cluster.run(ms(700_000));
        let views = chaos.cluster.views.len();
        chaos.cluster.run(ms(100_000));
        assert_eq!(chaos.cluster.views.len(), views, "it never comes to rest");
        chaos.cluster.settle(ms(0));
    }
}

/// `HARBOR_SEEDS=A..B` runs others.
fn for_each_seed(test: fn(u64)) {
    let seeds = std::env::var("HARBOR_SEEDS").unwrap_or("0..400".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed: Vec<u64> =
        seeds.filter(|&seed| std::panic::catch_unwind(|| test(seed)).is_err()).take(5).collect();
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}

#[test]
fn views_and_recovery_points_are_agreed_and_never_lost() {
    for_each_seed(recovers);
}

#[test]
fn a_lasting_partition_ends_in_a_view_if_any_node_reaches_a_majority() {
    for_each_seed(|seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (nodes, share) = (rng.usize(3..16), rng.f64() * 0.6);
        let mut cluster = Cluster::serving(nodes, rng.usize(1..4), rng.usize(1..3));
        let links = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        cluster.cut_links = links.filter(|(from, to)| from != to && rng.f64() < share).collect();
        let recovery_point = cluster.cut_links.clone();
        let apart = |a: usize| {
            Vec::from_iter(
                (0..nodes).filter(|&b| recovery_point.contains(&(a, b)) || recovery_point.contains(&(b, a))),
            )
        };
        let fit: Vec<(usize, Vec<usize>)> =
            (0..nodes).map(|node| (node, apart(node))).filter(|(_, apart)| 2 * apart.len() < nodes).collect();
        if !fit.is_empty() {
            cluster.run_until(ms(30_000), |cluster| {
                fit.iter().any(|(node, apart)| {
                    cluster.status(*node).leader == Some(NodeId(*node as u16)) && cluster.is_settled(apart)
                })
            });
        }
    });
}

#[test]
fn garbled_messages_cause_no_panic() {
    for_each_seed(|seed| _ = rage(seed, [0.002, 0.02, 0.1][seed as usize % 3]));
}
