//! Starting when no Raft group is left: whom it waits for, and when it refuses.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::NodeId;
use crate::types::membership::Command;
use crate::types::trouble::{Halt, Trouble};

fn says_three_of_five_are_lost(cluster: &Cluster, node: usize) -> bool {
    matches!(cluster.status(node).trouble, Some(Trouble::DisksLost { lost, members: 5 }) if lost.len() == 3)
}

#[test]
fn clusters_of_any_size_found_themselves_in_one_view() {
    for (nodes, sites, racks, k) in
        [(1, 1, 1, 1), (2, 1, 1, 1), (3, 3, 1, 1), (9, 3, 1, 2), (60, 3, 2, 15), (600, 3, 8, 200)]
    {
        let mut cluster = Cluster::new(1, &members(nodes, sites, racks), nodes, |_| {});
        cluster.settle(ms(if nodes == 1 { 30 } else { 300 }));
        cluster.run(ms(10_000));
        assert_eq!(cluster.views.len(), 1);
        assert_eq!(cluster.view().k, k);
        assert!(
            cluster.links.len() <= 5 * (nodes - 1),
            "only the leader and its successors talk to everybody"
        );
    }
}

#[test]
fn a_crash_at_any_moment_of_the_founding_is_no_lost_cluster() {
    for moment in 0..60 {
        let mut cluster = Cluster::new(moment, &members(3, 1, 1), 3, |_| {});
        cluster.run(ms(moment));
        (0..3).for_each(|node| cluster.restart(node, None));
        cluster.settle(ms(6000));
    }
}

#[test]
fn after_a_power_cut_a_majority_waits_for_the_rest() {
    let mut cluster = Cluster::serving(5, 1, 1);
    (0..5).for_each(|node| cluster.kill(node));
    (0..4).for_each(|node| cluster.start(node));
    cluster.run(ms(20_000));
    assert_eq!(cluster.views.len(), 1);
    assert_eq!(cluster.awaited(2), [4]);
    cluster.start(4);
    cluster.settle(ms(500));
}

#[test]
fn a_cold_start_finds_the_one_disk_that_has_the_last_view() {
    let mut cluster = Cluster::serving(3, 1, 1);
    let hub = cluster.view().cells[0].hub.0 as usize;
    let old = cluster.machines[0].disk.clone();
    cluster.kill(hub);
    cluster.settle(ms(1000));
    let last = cluster.view().id;
    cluster.restart(0, Some(old));
    (1..3).for_each(|node| cluster.restart(node, None));
    cluster.settle(ms(1000));
    assert_eq!(cluster.view().previous.as_ref().unwrap().first_epoch.0, last.0);
}

#[test]
fn with_most_disks_gone_it_refuses_and_names_salvage() {
    let mut cluster = Cluster::serving(5, 1, 1);
    (0..5).for_each(|node| cluster.restart(node, (node < 3).then(Disk::new)));
    cluster.run(ms(20_000));
    assert_eq!(cluster.views.len(), 1);
    (0..5).for_each(|node| assert!(says_three_of_five_are_lost(&cluster, node)));
}

#[test]
fn a_write_off_lapses_while_its_node_is_paused() {
    let mut cluster = after_a_power_cut(5, &[0, 1]);
    cluster.run(ms(3000));
    cluster.command(4, Command::WriteOff(vec![NodeId(0), NodeId(1)]));
    cluster.pause(4, ms(60_000));
    cluster.run(ms(80_000));
    assert_eq!(cluster.views.len(), 1);
}

#[test]
fn members_that_are_written_off_keep_their_places() {
    let mut cluster = after_a_power_cut(5, &[0]);
    cluster.command(2, Command::WriteOff(vec![NodeId(0)]));
    cluster.settle(ms(3000));
    cluster.start(0);
    cluster.settle(ms(1000));
    assert_eq!((cluster.view().members.len(), cluster.views.len()), (5, 2));
}

#[test]
fn a_minority_does_not_start_by_writing_off_the_rest() {
    let mut cluster = after_a_power_cut(5, &[0, 1, 2]);
    cluster.command(4, Command::WriteOff([0, 1, 2].map(NodeId).into()));
    cluster.run(ms(30_000));
    assert_eq!(cluster.views.len(), 1);
}

#[test]
fn a_file_that_is_whole_and_unreadable_stops_the_node_and_is_not_written_over() {
    for file in 0..2 {
        let mut cluster = Cluster::serving(3, 1, 1);
        let bytes = cluster.machines[2].disk.values_mut().nth(file).unwrap();
        let end = 20 + u32::from_le_bytes(bytes[16..20].try_into().unwrap()) as usize;
        bytes[end - 1] = 99;
        let checksum = crc32fast::hash(&bytes[12..end]);
        bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
        let disk = cluster.machines[2].disk.clone();
        cluster.stops = Some(Vec::new());
        cluster.restart(2, None);
        cluster.run(ms(5000));
        assert!(
            matches!(cluster.stops.as_deref(), Some([Halt::Unusable(why)]) if why.contains("good checksum"))
        );
        assert!(cluster.machines[2].disk == disk && !cluster.status(2).admitted);
    }
}

#[test]
fn damage_to_either_file_loses_nothing() {
    for file in 0..2 {
        let mut cluster = Cluster::serving(1, 1, 1);
        cluster.machines[0].disk.values_mut().nth(file).unwrap()[30] ^= 1;
        cluster.restart(0, None);
        cluster.settle(ms(100));
        assert!(cluster.view().previous.is_some());
    }
}

#[test]
fn a_disk_from_another_cluster_is_neither_used_nor_overwritten() {
    let mut other = Cluster::new(2, &members(3, 1, 1), 3, |_| {});
    other.run(ms(1000));
    let foreign = other.machines[2].disk.clone();
    let mut cluster = Cluster::serving(3, 1, 1);
    cluster.restart(2, Some(foreign.clone()));
    cluster.run(ms(5000));
    assert_eq!(cluster.status(2).trouble, Some(Trouble::ForeignDisk));
    (0..3).for_each(|node| cluster.restart(node, None));
    cluster.run(ms(5000));
    assert!(matches!(cluster.status(0).trouble, Some(Trouble::TwoClusters(_))));
    assert_eq!(cluster.machines[2].disk, foreign);
}

fn after_a_power_cut(nodes: usize, absent: &[usize]) -> Cluster {
    let mut cluster = Cluster::serving(nodes, 1, 1);
    (0..nodes).for_each(|node| cluster.kill(node));
    (0..nodes).filter(|node| !absent.contains(node)).for_each(|node| cluster.start(node));
    cluster
}

#[test]
fn an_even_cluster_starts_without_any_one_member_but_not_two() {
    for (nodes, absent) in [(4, 0), (4, 1), (6, 5), (600, 0)] {
        let mut cluster = after_a_power_cut(nodes, &[absent]);
        cluster.settle(ms(12_000));
        assert!(cluster.view().previous.is_some());
        cluster.start(absent);
        cluster.settle(ms(3000));
    }
    let mut cluster = after_a_power_cut(6, &[0, 3]);
    cluster.run(ms(30_000));
    assert_eq!(cluster.views.len(), 1);
    assert_eq!(cluster.awaited(1), [0, 3]);
}

#[test]
fn members_that_are_written_off_count_as_empty_disks() {
    let mut cluster = after_a_power_cut(5, &[0, 1]);
    cluster.restart(2, Some(Disk::new()));
    cluster.command(4, Command::WriteOff(vec![NodeId(0), NodeId(1)]));
    cluster.run(ms(10_000));
    assert_eq!(cluster.views.len(), 1);
    assert!(says_three_of_five_are_lost(&cluster, 4));
    cluster.start(1);
    cluster.settle(ms(3000));
    assert!(cluster.view().previous.is_some());
}

/// The cluster shrinks from six to three while node 5 is down. Nodes 0 and 2 are put back, the two that saw their
/// removal are erased, and node 1, which alone knows of the change, is missing.
#[test]
fn a_cold_start_waits_for_all_if_a_cluster_file_lists_other_members_than_the_log() {
    let mut cluster = Cluster::serving(6, 1, 1);
    let [old, unaware] = [0, 2].map(|node| cluster.machines[node].disk.clone());
    cluster.kill(5);
    cluster.settle(ms(3000));
    cluster.command(0, Command::Remove([3, 4, 5].map(NodeId).into()));
    cluster.run_until(ms(5000), |cluster| cluster.view().members.len() == 3 && cluster.is_settled(&[]));
    let views = cluster.views.len();
    (0..6).for_each(|node| cluster.kill(node));
    cluster.machines[2].settings.members.truncate(3);
    cluster.machines[2].disk = unaware;
    cluster.restart(0, Some(old));
    [3, 4].into_iter().for_each(|node| cluster.restart(node, Some(Disk::new())));
    [2, 5].into_iter().for_each(|node| cluster.start(node));
    cluster.run(ms(30_000));
    assert_eq!(cluster.views.len(), views);
    assert_eq!(cluster.awaited(0), [1]);
}

#[test]
fn trap_53_a_group_that_only_a_missing_member_joined_is_outranked() {
    let mut cluster = Cluster::serving(4, 1, 1);
    for _ in 0..2 {
        (0..4).for_each(|node| cluster.restart(node, None));
        let before = Vec::from_iter(cluster.machines.iter().map(|machine| machine.disk.clone()));
        // Once the others confirm, they hear no more of the coordinator, which goes on to found the group.
        while (1..4).all(|node| cluster.machines[node].disk == before[node]) {
            cluster.run(ms(1) / 20);
        }
        cluster.cut_links.extend((1..4).map(|node| (0, node)));
        cluster.run(ms(100));
        (0..4).for_each(|node| cluster.kill(node));
        cluster.cut_links.clear();
    }
    assert_eq!(cluster.views.len(), 1);
    (1..4).for_each(|node| cluster.start(node));
    cluster.settle(ms(12_000));
    let last = cluster.view().id;
    (0..4).for_each(|node| cluster.restart(node, None));
    cluster.settle(ms(3000));
    assert_eq!(cluster.view().previous.as_ref().unwrap().first_epoch.0, last.0);
}

#[test]
fn the_second_member_coordinates_though_its_disk_is_from_when_it_was_third() {
    let mut cluster = Cluster::serving(5, 1, 1);
    let old = cluster.machines[2].disk.clone();
    cluster.command(0, Command::Remove(vec![NodeId(1)]));
    cluster.run_until(ms(5000), |cluster| cluster.view().members.len() == 4 && cluster.is_settled(&[]));
    cluster.run(ms(1000));
    (0..5).for_each(|node| cluster.kill(node));
    cluster.machines.iter_mut().for_each(|machine| _ = machine.settings.members.remove(1));
    cluster.restart(2, Some(old));
    (3..5).for_each(|node| cluster.start(node));
    cluster.settle(ms(12_000));
}

#[test]
fn an_even_cluster_spares_one_though_a_running_member_has_read_its_file_before_it_grew() {
    let all = members(4, 1, 1);
    let mut cluster = Cluster::new(1, &all, 3, |_| {});
    cluster.start(3);
    cluster.command(0, Command::Add(all[3..].to_vec()));
    cluster.run_until(ms(5000), |cluster| cluster.is_settled(&[]) && cluster.view().members.len() == 4);
    cluster.machines.iter_mut().for_each(|machine| machine.settings.members = all.clone());
    (1..4).for_each(|node| cluster.kill(node));
    (1..3).for_each(|node| cluster.start(node));
    cluster.settle(ms(12_000));
}

#[test]
fn any_member_that_reaches_all_others_may_lead_a_cold_start() {
    for dead_links in [&[(0, 4)][..], &[(0, 4), (1, 3), (0, 1)]] {
        let mut cluster = after_a_power_cut(5, &[]);
        dead_links.iter().for_each(|&(a, b)| cluster.sever(&[a], &[b]));
        cluster.run_until(ms(60_000), |cluster| cluster.recovery_points.len() > 1);
        assert!(cluster.view().previous.is_some());
    }
}
