//! Role holders and leaders that crash, pause or are cut off, and what each costs in views.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::membership::Command;
use crate::types::messages::ControlMessage;
use crate::types::{NodeId, Rare};
use std::time::Duration;

fn full_size() -> Cluster {
    Cluster::serving(600, 3, 8)
}

fn index(node: NodeId) -> usize {
    node.0 as usize
}

#[test]
fn a_killed_hub_is_replaced_by_its_standby_before_any_timeout() {
    let mut cluster = full_size();
    let shard = cluster.view().shards[5].clone();
    cluster.kill(index(shard.home));
    cluster.settle(ms(200));
    assert_eq!((cluster.views.len(), Some(cluster.view().shards[5].home)), (2, shard.standby));
}

#[test]
fn a_paused_root_is_replaced_once_and_accuses_nobody_when_it_wakes() {
    let mut cluster = full_size();
    cluster.pause(index(cluster.view().root), ms(5000));
    cluster.settle(ms(550));
    cluster.run(ms(20_000));
    assert_eq!((cluster.views.len(), cluster.reached(Rare::Elected)), (2, 1));
}

#[test]
fn a_new_leader_needs_no_new_view() {
    let mut cluster = full_size();
    cluster.kill(cluster.leader());
    cluster.run(ms(200));
    cluster.pause(cluster.leader(), ms(5000));
    cluster.run(ms(20_000));
    cluster.settle(ms(0));
    assert_eq!((cluster.views.len(), cluster.reached(Rare::Campaign)), (1, 2));
}

#[test]
fn on_one_machine_the_write_quorum_leaves_out_one_cell_and_a_few_deaths_cost_no_view() {
    let all = super::harness::members(600, 3, 8);
    let mut cluster = Cluster::new(1, &all, 600, |settings| settings.ample_slack = Some(50));
    cluster.settle(ms(1000));
    assert_eq!((cluster.view().k, cluster.view().write_quorum()), (250, 550));
    (310..320).for_each(|node| cluster.kill(node));
    cluster.run(ms(5000));
    (310..320).for_each(|node| cluster.start(node));
    cluster.run(ms(5000));
    assert_eq!(cluster.views.len(), 1);

    let (site, rest): (Vec<usize>, Vec<usize>) = (0..600).partition(|&node| node < 200);
    cluster.sever(&site, &rest);
    cluster.run(ms(10_000));
    assert_eq!(cluster.view().k, 50);
    cluster.cut_links.clear();
    cluster.run(ms(10_000));
    assert_eq!(cluster.view().k, 250);
}

#[test]
fn a_leader_whose_port_refuses_is_replaced_without_waiting_for_its_answer() {
    for (nodes, sites, racks) in [(3, 1, 1), (9, 3, 1), (600, 3, 8)] {
        let mut cluster = Cluster::serving(nodes, sites, racks);
        cluster.run(ms(2000));
        cluster.kill(cluster.leader());
        let took = cluster.run_until(ms(1000), |cluster| {
            (0..nodes)
                .any(|node| cluster.is_running(node) && cluster.status(node).leader.map(index) == Some(node))
        });
        assert!(took <= ms(50), "{nodes} nodes took {took:?}");
    }
}

#[test]
fn a_minority_that_is_refused_deposes_no_leader() {
    for nodes in [3, 9, 60] {
        let mut cluster = Cluster::serving(nodes, 1, 1);
        let (leader, views) = (cluster.leader(), cluster.views.len());
        let followers = Vec::from_iter((0..nodes).filter(|&node| node != leader));
        for minority in followers.chunks((nodes - 1) / 2) {
            minority.iter().chain(minority).for_each(|&node| cluster.break_link(node, leader));
            cluster.run(ms(2000));
        }
        assert_eq!(
            (cluster.leader(), cluster.views.len(), cluster.reached(Rare::Elected)),
            (leader, views, 1)
        );
    }
}

#[test]
fn a_site_cut_off_with_the_leader_costs_one_view_and_its_return_another() {
    let mut cluster = full_size();
    let (site, rest): (Vec<usize>, Vec<usize>) = (0..600).partition(|&node| node < 200);
    cluster.sever(&site, &rest);
    cluster.run_until(ms(1200), |cluster| cluster.is_settled(&site));
    cluster.run(ms(10_000));
    assert_eq!((cluster.views.len(), cluster.view().k), (2, 50));
    assert!(cluster.reached(Rare::Campaign) < 100 && cluster.links.len() < 20_000);
    cluster.cut_links.clear();
    cluster.run(ms(10_000));
    assert_eq!((cluster.views.len(), cluster.view().k), (3, 200));
    cluster.run(ms(100_000));
    let view = cluster.view();
    let load = |hub| view.shards.iter().filter(|shard| shard.home == hub).count();
    assert!(view.cells.iter().all(|cell| load(cell.hub) <= 1), "the homes are spread again");
    assert!(cluster.views.len() <= 5 && view.cells.len() == 24);
}

#[test]
fn the_largest_minority_may_be_wiped_and_come_back_at_once() {
    for seed in 0..4 {
        let mut cluster = full_size();
        let lost = match seed {
            0 => (0..299).collect(),
            _ => fastrand::Rng::with_seed(seed).choose_multiple(0..600, 299),
        };
        lost.iter().for_each(|&node| cluster.kill(node));
        cluster.settle(ms(2000));
        assert_eq!(cluster.view().k, 1);
        lost.iter().for_each(|&node| cluster.restart(node, Some(Disk::new())));
        cluster.settle(ms(1000));
        assert!(cluster.reached(Rare::ChangedVoterIds) <= 3);
    }
}

#[test]
fn plain_members_come_and_go_within_one_view() {
    let mut cluster = Cluster::serving(60, 3, 2);
    let plain = (0..60).filter(|&node| !cluster.view().holders.contains_key(&NodeId(node as u16)));
    for node in plain.collect::<Vec<_>>() {
        cluster.kill(node);
        cluster.run(ms(600));
        cluster.restart(node, (node % 2 == 0).then(Disk::new));
        cluster.settle(ms(1000));
    }
    assert_eq!(cluster.views.len(), 1);
}

#[test]
fn stalls_of_the_scheduler_end_no_view() {
    let mut cluster = Cluster::serving(60, 3, 2);
    for _ in 0..3000 {
        let (node, stall) = (cluster.rng.usize(..60), cluster.rng.u64(..180));
        if cluster.machines[node].paused_until + ms(10) < cluster.now {
            cluster.pause(node, ms(stall));
        }
        cluster.run(ms(5));
    }
    // The whole machine freezes.
    (0..60).for_each(|node| cluster.pause(node, ms(3000 + node as u64)));
    cluster.run(ms(5000));
    assert_eq!((cluster.views.len(), cluster.reached(Rare::Elected)), (1, 1));
}

#[test]
fn one_node_that_cannot_hear_the_leader_does_not_depose_it() {
    // The leader hands over, once, to a node that reaches it.
    // Node 3 holds a role, so its log falls behind as the view changes. That of node 8 could win an election.
    for deaf in [3, 8] {
        let mut cluster = Cluster::serving(9, 1, 1);
        cluster.cut_links.insert((0, deaf));
        cluster.run(ms(20_000));
        assert!(cluster.reached(Rare::Campaign) > 1);
        assert_eq!(cluster.reached(Rare::HandedOverLeadership), 1);
        assert_eq!(cluster.reached(Rare::Elected), 2);
        assert!(cluster.leader() != deaf);
    }
}

#[test]
fn a_leader_that_hears_nobody_gives_way() {
    let mut cluster = Cluster::serving(9, 1, 1);
    cluster.cut_links.extend((1..9).map(|node| (node, 0)));
    cluster.kill(index(cluster.view().root));
    cluster.run_until(ms(3000), |cluster| cluster.is_settled(&[0]));
}

#[test]
fn a_bare_majority_soon_mends_a_split_vote() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, &members(29, 1, 1), 29, |_| {});
        cluster.settle(ms(1000));
        cluster.run(ms(1000));
        let leader = cluster.leader();
        let mut rest = Vec::from_iter((0..29).filter(|&node| node != leader));
        cluster.rng.shuffle(&mut rest);
        // Two are told to stand at once, as their ranks may.
        rest[15..].iter().chain([&leader]).for_each(|&node| cluster.kill(node));
        cluster.run(ms(5));
        rest[..2].iter().for_each(|&node| {
            cluster.deliver(leader, node, &ControlMessage::TakeOver { absentees_in: None })
        });
        let leads = |cluster: &Cluster, node: usize| cluster.status(node).leader == Some(NodeId(node as u16));
        cluster.run_until(ms(1000), |cluster| rest.iter().any(|&node| leads(cluster, node)));
    }
}

#[test]
fn two_hubs_that_cannot_talk_cost_one_view() {
    let mut cluster = Cluster::serving(60, 3, 2);
    let view = cluster.view();
    cluster.cut_links.insert((index(view.cells[1].hub), index(view.cells[4].hub)));
    cluster.settle(ms(1000));
    assert_eq!(cluster.views.len(), 2);
    assert!(cluster.view().cells.len() >= view.cells.len());
}

#[test]
fn two_sites_that_cannot_talk_end_with_the_roles_near_the_leader() {
    let mut cluster = Cluster::serving(60, 3, 2);
    cluster.sever(&Vec::from_iter(20..40), &Vec::from_iter(40..60));
    cluster.settle(ms(2000));
    assert!(cluster.view().holders.keys().all(|node| node.0 < 20));
    cluster.cut_links.clear();
    cluster.run_until(ms(20_000), |cluster| cluster.view().site_count() == 3);
}

#[test]
fn a_follower_that_missed_more_than_the_log_keeps_its_voter_id() {
    let mut cluster = Cluster::serving(5, 1, 1);
    cluster.sever(&[4], &[0, 1, 2, 3]);
    for _ in 0..6 {
        cluster.restart(3, None);
        cluster.run(ms(500));
    }
    cluster.kill(3);
    cluster.cut_links.clear();
    cluster.kill(index(cluster.view().root));
    cluster.settle(ms(3000));
    assert!(cluster.reached(Rare::FollowerFellBehindLog) > 0);
}

#[test]
fn a_rolling_restart_hands_everything_over_first() {
    let mut cluster = Cluster::serving(9, 3, 1);
    for node in 0..9 {
        let id = NodeId(node as u16);
        cluster.command(node, Command::StepDown);
        cluster.run_until(ms(400), |cluster| {
            let leader = cluster.status(node).leader;
            leader.is_some_and(|leader| leader != id) && !cluster.view().holders.contains_key(&id)
        });
        let views = cluster.views.len();
        cluster.restart(node, None);
        cluster.settle(ms(500));
        assert_eq!(cluster.views.len(), views);
    }
}

/// The figures in `journal/raft.md`.
#[test]
#[ignore = "a measurement: run it with --release --nocapture"]
fn measure_the_cost_of_many_voters() {
    println!("| voters | event | messages | kB | leader ms | median node ms |");
    for (nodes, sites, racks) in [(25, 1, 1), (100, 1, 4), (600, 3, 8), (1000, 4, 10)] {
        let mut cluster = Cluster::new(1, &members(nodes, sites, racks), nodes, |_| {});
        let mut measure = |event: &str, act: &dyn Fn(&mut Cluster)| {
            act(&mut cluster);
            let mut busy: Vec<Duration> =
                cluster.machines.iter_mut().map(|m| std::mem::take(&mut m.busy)).collect();
            let leader = busy[cluster.leader()].as_secs_f64() * 1e3;
            busy.sort_unstable();
            let median = busy[nodes / 2].as_secs_f64() * 1e3;
            let (messages, kb) =
                (std::mem::take(&mut cluster.messages), std::mem::take(&mut cluster.bytes) / 1000);
            println!("| {nodes} | {event} | {messages} | {kb} | {leader:.1} | {median:.3} |");
        };
        measure("founding", &|cluster| _ = cluster.settle(ms(1000)));
        measure("(the next 4 s)", &|cluster| cluster.run(ms(4000)));
        measure("4 s idle", &|cluster| cluster.run(ms(4000)));
        measure("hub killed", &|cluster| {
            cluster.kill(index(cluster.view().cells[0].hub));
            cluster.settle(ms(1000));
        });
        measure("leader killed", &|cluster| {
            cluster.kill(0);
            cluster.run(ms(10));
            cluster.run_until(ms(1000), |cluster| cluster.status(nodes - 1).leader.is_some_and(|l| l.0 != 0));
            cluster.run(ms(20));
        });
        measure("a third restarted", &|cluster| {
            (0..nodes).filter(|node| node % 25 > 16).for_each(|node| cluster.restart(node, None));
            cluster.settle(ms(2000));
        });
    }
}
