//! Adding, removing and evicting members, with faults in between.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::NodeId;
use crate::types::membership::Command;
use crate::types::trouble::Trouble;

fn has_members(count: usize) -> impl Fn(&Cluster) -> bool {
    move |cluster| cluster.is_settled(&[]) && cluster.view().members.len() == count
}

#[test]
fn a_cluster_grows_from_one_to_three_to_fifty_and_shrinks_to_the_last() {
    let all = members(50, 1, 2);
    let mut cluster = Cluster::new(1, &all, 1, |_| {});
    cluster.settle(ms(100));
    for joiners in [1..3, 3..50] {
        joiners.clone().for_each(|node| cluster.start(node));
        cluster.command(0, Command::AddVouched(all[joiners.clone()].to_vec()));
        cluster.run_until(ms(500), has_members(joiners.end));
    }
    assert_eq!(cluster.views.len(), 3);
    cluster.command(7, Command::RemoveVouched((0..49).map(NodeId).collect()));
    cluster.run_until(ms(1000), has_members(1));
    cluster.run(ms(10_000));
    (0..49).for_each(|node| assert!(!cluster.status(node).admitted, "node {node}"));
    assert_eq!(cluster.status(0).trouble, Some(Trouble::Removed));
    (0..50).for_each(|node| cluster.restart(node, None));
    cluster.settle(ms(100));
}

#[test]
fn once_a_grown_cluster_is_live_it_can_lose_all_that_it_was() {
    for seed in 0..20 {
        let all = members(3, 1, 1);
        let mut cluster = Cluster::new(seed, &all, 1, |_| {});
        (1..3).for_each(|node| cluster.start(node));
        cluster.command(0, Command::AddVouched(all[1..].to_vec()));
        cluster.run_until(ms(1000), |cluster| {
            cluster.recovery_points.values().any(|recovery_point| recovery_point.members.len() == 3)
        });
        cluster.kill(0);
        cluster.run_until(ms(3000), has_members(3));
    }
}

#[test]
fn a_founder_put_back_to_when_it_was_alone_does_not_start_alone() {
    let all = members(3, 1, 1);
    let mut cluster = Cluster::new(1, &all, 1, |_| {});
    cluster.run(ms(100));
    let alone = cluster.machines[0].disk.clone();
    (1..3).for_each(|node| cluster.start(node));
    cluster.command(0, Command::AddVouched(all[1..].to_vec()));
    cluster.run_until(ms(500), has_members(3));
    cluster.machines[0].settings.members = all;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.restart(0, Some(alone));
    cluster.run(ms(10_000));
    assert_eq!(cluster.awaited(0), [1, 2]);
    (1..3).for_each(|node| cluster.start(node));
    cluster.run_until(ms(1000), has_members(3));
}

#[test]
fn the_last_member_may_restart_at_any_moment_of_a_removal() {
    for moment in 0..60 {
        let mut cluster = Cluster::serving(5, 1, 1);
        cluster.command(4, Command::Remove((0..4).map(NodeId).collect()));
        cluster.run(ms(moment));
        cluster.restart(4, None);
        cluster.run_until(ms(8000), has_members(1));
    }
}

#[test]
fn a_joiner_that_never_comes_holds_nobody_up() {
    let all = members(5, 1, 1);
    let mut cluster = Cluster::new(1, &all, 3, |_| {});
    cluster.start(3);
    cluster.command(1, Command::Add(all[3..].to_vec()));
    cluster.run_until(ms(2000), has_members(4));
    (0..4).for_each(|node| cluster.restart(node, None));
    cluster.settle(ms(1000));
    cluster.start(4);
    cluster.run_until(ms(2000), has_members(5));
}

#[test]
fn the_dead_are_evicted_only_if_the_operator_wishes_and_come_back_only_under_new_ids() {
    for (evict_after, left) in [(None, 9), (Some(ms(2000)), 5)] {
        let all = members(13, 3, 1);
        let mut cluster = Cluster::new(1, &all, 9, |settings| settings.evict_after = evict_after);
        cluster.settle(ms(300));
        (0..4).for_each(|node| cluster.kill(node));
        cluster.run(ms(6000));
        assert!(has_members(left)(&cluster));
        cluster.restart(0, Some(Disk::new()));
        (1..4).for_each(|node| cluster.start(node));
        cluster.run(ms(3000));
        cluster.command(8, Command::Add(all[..4].to_vec()));
        cluster.run(ms(1000));
        assert!(has_members(left)(&cluster));
        (9..13).for_each(|node| cluster.start(node));
        cluster.command(8, Command::Add(all.clone()));
        cluster.run_until(ms(1000), has_members(left + 4));
    }
}

#[test]
fn a_removal_that_would_leave_no_majority_waits() {
    let mut cluster = Cluster::serving(3, 1, 1);
    cluster.kill(2);
    cluster.command(0, Command::Remove(vec![NodeId(1)]));
    cluster.run(ms(5000));
    assert!(has_members(3)(&cluster));
    cluster.start(2);
    cluster.run_until(ms(1000), has_members(2));
}

#[test]
fn a_founder_put_back_to_when_the_others_were_joining_does_not_start_alone() {
    let all = members(3, 1, 1);
    let mut cluster = Cluster::new(1, &all, 1, |_| {});
    cluster.run(ms(100));
    cluster.command(0, Command::AddVouched(all[1..].to_vec()));
    cluster.run(ms(100));
    let expecting = cluster.machines[0].disk.clone();
    (1..3).for_each(|node| cluster.start(node));
    cluster.run_until(ms(2000), has_members(3));
    cluster.machines[0].settings.members = all;
    (0..3).for_each(|node| cluster.kill(node));
    cluster.restart(0, Some(expecting));
    cluster.run(ms(10_000));
    assert_eq!(cluster.awaited(0), [1, 2]);
    (1..3).for_each(|node| cluster.start(node));
    cluster.run_until(ms(1000), has_members(3));
}

#[test]
fn a_node_that_is_removed_before_it_joins_never_does() {
    for was_added in [true, false] {
        let all = members(2, 1, 1);
        let mut cluster = Cluster::new(1, &all, 1, |_| {});
        cluster.settle(ms(100));
        if was_added {
            cluster.command(0, Command::Add(all[1..].to_vec()));
        }
        cluster.run(ms(100));
        cluster.command(0, Command::Remove(vec![NodeId(1)]));
        cluster.run(ms(100));
        cluster.start(1);
        cluster.command(0, Command::Add(all[1..].to_vec()));
        cluster.run(ms(5000));
        assert!(has_members(1)(&cluster), "a removed id was used again");
    }
}
