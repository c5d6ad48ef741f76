//! However a cluster grows without the operator's word, no minority can start an earlier membership. Every cluster file
//! here is the first one, and the harness fails at any view that lacks an earlier recovery point.

use super::harness::{Cluster, Disk, members, ms};
use crate::types::NodeId;
use crate::types::disk::File;
use crate::types::membership::{Command, Growth};
use crate::types::messages::ClusterState;
use crate::types::quorum::{fewest_to_start, largest_minority, most_members};
use crate::types::veterans::Veterans;
use crate::views::consensus::decode;
use std::collections::BTreeSet;

/// `size` machines, all running, of which the `first` are the members.
fn founded(first: usize, size: usize) -> Cluster {
    let mut cluster = Cluster::new(1, &members(size, 1, 1), first, |_| {});
    (first..size).for_each(|node| cluster.start(node));
    cluster.run(ms(2000));
    cluster
}

/// Returns the members after it.
fn order(cluster: &mut Cluster, command: Command) -> Vec<u16> {
    cluster.command(cluster.leader(), command);
    cluster.run(ms(4000));
    assert!(cluster.is_settled(&[]));
    cluster.view().members.iter().map(|member| member.id.0).collect()
}

/// As a command that runs to its end: it repeats its order, and confirms its word at each stage that it sees.
fn order_with_word(cluster: &mut Cluster, command: Command) -> Vec<u16> {
    for _ in 0..20 {
        cluster.command(cluster.leader(), command.clone());
        confirm(cluster);
        cluster.run(ms(200));
        cluster.settle(ms(3000));
    }
    cluster.view().members.iter().map(|member| member.id.0).collect()
}

fn confirm(cluster: &mut Cluster) {
    let stage = cluster.status(cluster.leader()).growth.stage;
    cluster.command(cluster.leader(), Command::Confirm(stage));
}

fn add(nodes: std::ops::Range<usize>) -> Command {
    Command::Add(members(nodes.end, 1, 1).split_off(nodes.start))
}

fn disks(cluster: &Cluster) -> Vec<Disk> {
    cluster.machines.iter().map(|machine| machine.disk.clone()).collect()
}

/// The `first` nodes come back by themselves after a power cut, as many on `old` disks as may fail. The next one may stay
/// `away`.
fn put_back_a_minority(cluster: &mut Cluster, old: Vec<Disk>, first: usize, away: bool) {
    let minority = largest_minority(cluster.view().members.len());
    (0..cluster.machines.len()).for_each(|node| cluster.kill(node));
    for (node, disk) in old.into_iter().enumerate().take(first).filter(|&(node, _)| !away || node != minority)
    {
        cluster.restart(node, (node < minority).then_some(disk));
    }
    cluster.run(ms(20_000));
}

#[test]
fn old_disks_with_old_files_do_not_serve_alone() {
    for (first, most) in [(1, 2), (2, 4), (3, 6), (4, 6), (5, 10), (6, 10)] {
        for (size, away) in (first + 1..=2 * first + 1).flat_map(|size| [(size, false), (size, true)]) {
            let mut cluster = founded(first, size);
            let old = disks(&cluster);
            let grown = order(&mut cluster, add(first..size)).len();
            put_back_a_minority(&mut cluster, old, first, away);
            assert_eq!(grown, if size <= most { size } else { first }, "from {first} to {size}");
        }
    }
}

#[test]
fn a_member_that_misses_an_order_to_add_does_not_help_old_disks_to_serve() {
    for (first, size, away) in [(3, 5, false), (4, 5, true)] {
        let mut cluster = founded(first, size);
        let old = disks(&cluster);
        cluster.kill(first - 1);
        cluster.run(ms(2000));
        let grown = order(&mut cluster, add(first..size)).len();
        put_back_a_minority(&mut cluster, old, first, away);
        assert_eq!(grown, first);
        (0..size).for_each(|node| cluster.restart(node, None));
        cluster.settle(ms(10_000));
        assert_eq!(order(&mut cluster, add(first..size)).len(), size);
    }
}

#[test]
fn the_bound_goes_by_the_smallest_membership_until_the_operator_gives_the_word() {
    let mut cluster = founded(3, 8);
    assert_eq!(order(&mut cluster, Command::Remove(vec![NodeId(1), NodeId(2)])), [0]);
    assert_eq!(order(&mut cluster, add(3..5)), [0]);
    assert_eq!(order(&mut cluster, Command::AddVouched(members(5, 1, 1).split_off(3))), [0, 3, 4]);
    (0..8).for_each(|node| cluster.restart(node, None));
    cluster.settle(ms(10_000));
    assert_eq!(order(&mut cluster, add(5..8)).len(), 6);
}

#[test]
fn a_word_for_joiners_that_are_withdrawn_lifts_no_bound() {
    let mut cluster = founded(1, 5);
    (1..3).for_each(|node| cluster.kill(node));
    order(&mut cluster, Command::AddVouched(members(3, 1, 1).split_off(1)));
    order(&mut cluster, Command::Remove(vec![NodeId(1), NodeId(2)]));
    assert_eq!(order(&mut cluster, add(3..5)), [0]);
}

#[test]
fn a_dead_member_is_replaced_in_one_change_and_counts_no_more_toward_the_bound() {
    let mut cluster = founded(3, 7);
    cluster.kill(2);
    cluster.run(ms(2000));
    assert_eq!(order(&mut cluster, add(3..4)), [0, 1, 2]);
    assert_eq!(order(&mut cluster, Command::Remove(vec![NodeId(2)])), [0, 1, 3]);
    assert_eq!(order(&mut cluster, add(4..5)).len(), 4);
    assert_eq!(order(&mut cluster, add(5..7)).len(), 4);
    assert!(cluster.views.values().all(|view| view.members.len() >= 3));
}

/// Node 3 replaces node 0. The disks of nodes 1 and 2 are put back to when they had only the order to add.
#[test]
fn a_lone_joiner_is_waited_for_if_it_may_have_replaced_a_member_whose_disk_is_gone() {
    for is_written_off in [false, true] {
        let mut cluster = founded(3, 4);
        cluster.kill(3);
        order(&mut cluster, add(3..4));
        let old = disks(&cluster);
        cluster.start(3);
        cluster.run(ms(4000));
        assert_eq!(order(&mut cluster, Command::Remove(vec![NodeId(0)])), [1, 2, 3]);
        (0..4).for_each(|node| cluster.kill(node));
        let views = cluster.views.len();
        (1..3).for_each(|node| cluster.restart(node, Some(old[node].clone())));
        match is_written_off {
            true => cluster.command(1, Command::WriteOff(vec![NodeId(0)])),
            false => cluster.restart(0, Some(Disk::new())),
        }
        cluster.run(ms(30_000));
        assert_eq!(cluster.views.len(), views);
        cluster.start(3);
        cluster.run_until(ms(30_000), |cluster| cluster.views.len() > views && cluster.is_settled(&[]));
        assert_eq!(cluster.view().members, members(4, 1, 1)[1..]);
    }
}

/// The disks are copied in the middle of a start that does without node 2. It comes back, and then the cluster grows.
#[test]
fn old_disks_do_not_start_on_a_write_off_that_they_remember() {
    let mut cluster = founded(3, 5);
    (0..3).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| cluster.start(node));
    cluster.command(0, Command::WriteOff(vec![NodeId(2)]));
    while cluster.views.len() == 1 {
        cluster.run(ms(1) / 20);
    }
    let old = disks(&cluster);
    cluster.run(ms(1000));
    cluster.start(2);
    cluster.settle(ms(3000));
    assert_eq!(order(&mut cluster, add(3..5)).len(), 5);
    let views = cluster.views.len();
    put_back_a_minority(&mut cluster, old, 2, false);
    assert_eq!((cluster.views.len(), cluster.awaited(0)), (views, vec![2]));
}

#[test]
fn a_member_that_is_removed_is_no_longer_awaited_by_joiners() {
    let mut cluster = founded(5, 6);
    (3..5).for_each(|node| cluster.kill(node));
    cluster.run(ms(2000));
    order(&mut cluster, add(5..6));
    assert_eq!(order(&mut cluster, Command::Remove(vec![NodeId(4)])), [0, 1, 2, 3]);
    assert_eq!(cluster.status(cluster.leader()).growth.unaware, [NodeId(3)].into());
}

/// After a power cut these nodes start, on these disks or their own. They must wait until the rest have come.
fn starts_only_with_the_rest(cluster: &mut Cluster, first: Vec<(usize, Option<Disk>)>) {
    let (views, members) = (cluster.views.len(), cluster.view().members.clone());
    (0..cluster.machines.len()).for_each(|node| cluster.kill(node));
    first.into_iter().for_each(|(node, disk)| cluster.restart(node, disk));
    cluster.run(ms(30_000));
    assert_eq!(cluster.views.len(), views);
    members.iter().for_each(|member| cluster.restart(member.id.0.into(), None));
    cluster.run_until(ms(30_000), |cluster| cluster.views.len() > views && cluster.is_settled(&[]));
    assert_eq!(cluster.view().members, members);
}

#[test]
fn a_removed_node_does_not_help_a_member_that_missed_its_removal_to_start() {
    for is_emptied in [true, false] {
        let mut cluster = founded(4, 4);
        let old = disks(&cluster);
        cluster.kill(1);
        cluster.run(ms(2000));
        if order(&mut cluster, Command::Remove(vec![NodeId(3)])).len() == 4 {
            cluster.start(1);
            cluster.run(ms(4000));
        }
        assert_eq!(cluster.view().members.len(), 3);
        let removed = if is_emptied { Disk::new() } else { old[3].clone() };
        starts_only_with_the_rest(
            &mut cluster,
            vec![(0, Some(old[0].clone())), (1, None), (3, Some(removed))],
        );
    }
}

#[test]
fn an_evicted_node_that_boots_does_not_help_old_disks_to_start() {
    let mut cluster = Cluster::new(1, &members(6, 1, 1), 4, |settings| settings.evict_after = Some(ms(3000)));
    cluster.run(ms(2000));
    let old = disks(&cluster);
    cluster.kill(3);
    cluster.run(ms(8000));
    let sizes = [4, 5].map(|joiner| {
        cluster.start(joiner);
        order(&mut cluster, add(joiner..joiner + 1)).len()
    });
    let put_back = |node: usize| (node, (node < largest_minority(sizes[1])).then(|| old[node].clone()));
    starts_only_with_the_rest(&mut cluster, vec![put_back(0), put_back(1), (3, None)]);
    assert_eq!(sizes, [4, 4]);
}

#[test]
fn removed_nodes_on_old_copies_do_not_start_without_the_last_member() {
    let mut cluster = founded(4, 4);
    let old = disks(&cluster);
    let left = [3, 2, 1].map(|leaver| order(&mut cluster, Command::Remove(vec![NodeId(leaver)])).len());
    let removed = (left[2]..4).map(|node| (node, Some(old[node].clone())));
    starts_only_with_the_rest(&mut cluster, removed.collect());
    assert_eq!(left, [3, 2, 2]);
    assert_eq!(order(&mut cluster, Command::RemoveVouched(vec![NodeId(1)])), [0]);
    starts_only_with_the_rest(&mut cluster, vec![(1, None), (2, Some(Disk::new())), (3, None)]);
}

/// The disks are copied after the command that gave the word was interrupted, while its joiner is down.
#[test]
fn an_order_without_the_word_does_not_inherit_that_of_an_interrupted_one() {
    let mut cluster = founded(2, 6);
    cluster.kill(2);
    assert_eq!(order(&mut cluster, Command::AddVouched(members(3, 1, 1).split_off(2))), [0, 1]);
    let old = disks(&cluster);
    order(&mut cluster, add(2..3));
    cluster.start(2);
    cluster.run_until(ms(10_000), |cluster| cluster.is_settled(&[]) && cluster.view().members.len() == 3);
    order(&mut cluster, add(3..6));
    put_back_a_minority(&mut cluster, old, 2, false);
}

/// No other order follows. The disks are copied once the command is gone, while the cluster runs or is stopped.
#[test]
fn joiners_that_come_late_do_not_join_on_the_word_of_an_interrupted_command() {
    for is_stopped in [false, true] {
        let mut cluster = founded(1, 3);
        let command = Command::AddVouchedBriefly(members(3, 1, 1).split_off(1));
        (1..3).for_each(|node| cluster.kill(node));
        order(&mut cluster, command.clone());
        match is_stopped {
            true => cluster.restart(0, None),
            false => cluster.run(ms(7000)),
        }
        (1..3).for_each(|node| cluster.start(node));
        cluster.run(ms(20_000));
        let growth = cluster.status(cluster.leader()).growth;
        assert!(cluster.view().members.len() < 3 && growth.vouched_for.is_empty());
        assert_eq!(order_with_word(&mut cluster, command), [0, 1, 2]);
    }
}

#[test]
fn copies_made_just_after_a_command_was_killed_do_not_serve_alone() {
    let mut cluster = founded(2, 6);
    cluster.kill(2);
    assert_eq!(order(&mut cluster, Command::AddVouchedBriefly(members(3, 1, 1).split_off(2))), [0, 1]);
    let old = disks(&cluster);
    cluster.start(2);
    cluster.run(ms(20_000));
    order(&mut cluster, add(3..6));
    put_back_a_minority(&mut cluster, old, 2, false);
}

/// Its last words are still on their way when the disks are copied.
#[test]
fn a_word_that_comes_late_covers_no_copy_that_was_made_after_it() {
    for has_seen_its_order in [false, true] {
        let mut cluster = founded(1, 6);
        let command = Command::AddVouchedBriefly(members(3, 1, 1).split_off(1));
        if has_seen_its_order {
            order(&mut cluster, command.clone());
        }
        let (stage, old) = (cluster.status(0).growth.stage, disks(&cluster));
        order(&mut cluster, command);
        let grown = order(&mut cluster, Command::Confirm(stage)).len();
        assert_eq!(grown, if has_seen_its_order { 3 } else { 1 });
        assert_eq!(order(&mut cluster, add(3..6)).len(), grown);
        put_back_a_minority(&mut cluster, old, 1, false);
    }
}

#[test]
fn a_word_that_is_confirmed_after_its_change_lifts_the_bound() {
    let mut cluster = founded(1, 6);
    order_with_word(&mut cluster, Command::AddVouchedBriefly(members(3, 1, 1).split_off(1)));
    assert_eq!(order(&mut cluster, add(3..6)).len(), 6);
}

#[test]
fn a_removal_that_needs_the_word_ends_with_it() {
    for is_taken_back in [false, true] {
        let mut cluster = founded(2, 4);
        assert_eq!(order(&mut cluster, add(2..4)).len(), 4);
        let founders = vec![NodeId(1)];
        cluster.kill(3);
        cluster.run(ms(2000));
        cluster.command(cluster.leader(), Command::RemoveVouchedBriefly(founders.clone()));
        cluster.run(ms(2000));
        assert_eq!(cluster.status(0).membership.leaving, founders);
        if is_taken_back {
            cluster.command(cluster.leader(), Command::Remove(founders.clone()));
        }
        cluster.run(ms(if is_taken_back { 1000 } else { 12_000 }));
        assert_eq!(cluster.status(0).membership.leaving, []);
        cluster.start(3);
        cluster.settle(ms(10_000));
        assert_eq!(cluster.view().members.len(), 4);
        order(&mut cluster, Command::RemoveVouchedBriefly(founders.clone()));
        assert_eq!(order_with_word(&mut cluster, Command::RemoveVouchedBriefly(founders)), [0, 2, 3]);
    }
}

#[test]
fn a_word_that_is_repeated_outlasts_the_leader_that_it_removes() {
    let mut cluster = founded(3, 3);
    let command = Command::RemoveVouchedBriefly(vec![NodeId(cluster.leader() as u16)]);
    order(&mut cluster, command.clone());
    assert_eq!(order_with_word(&mut cluster, command).len(), 2);
    let growth = cluster.status(cluster.leader()).growth;
    assert_eq!(growth, Growth { stage: growth.stage, is_confirmed: true, ..Growth::default() });
}

/// What node 0 knows, and the same after an upgrade. Of the history of three founders, format 29 kept only that number.
fn before_and_after_an_upgrade(cluster: &Cluster) -> [ClusterState; 2] {
    let mut log = decode(NodeId(0), &cluster.machines[0].disk[&File::Views(0)]).unwrap().unwrap().log;
    while log.apply_next() {}
    let before = log.state.clone();
    log.state.reckon_veterans(3);
    [before, log.state]
}

#[test]
fn an_upgraded_cluster_of_five_may_remove_its_newcomers() {
    let mut cluster = founded(3, 5);
    assert_eq!(order(&mut cluster, add(3..5)).len(), 5);
    for state in before_and_after_an_upgrade(&cluster) {
        assert!(state.may_remove(&[NodeId(3), NodeId(4)]) && state.may_remove(&[NodeId(0)]));
        assert!(!state.may_remove(&[NodeId(0), NodeId(1)]));
    }
}

/// If it came first, it and two founders could start the four, and two of five are a minority.
#[test]
fn an_upgraded_cluster_of_six_keeps_a_newcomer_that_may_have_come_first() {
    let [together, first] = [false, true].map(|comes_first| {
        let mut cluster = founded(3, 6);
        let late = if comes_first { 3..5 } else { 0..0 };
        late.clone().for_each(|node| cluster.kill(node));
        assert_eq!(order(&mut cluster, add(if comes_first { 5..6 } else { 3..6 })).len(), 6 - late.len());
        late.for_each(|node| cluster.start(node));
        assert_eq!(order(&mut cluster, add(3..6)).len(), 6);
        before_and_after_an_upgrade(&cluster).map(|state| state.may_remove(&[NodeId(5)]))
    });
    assert_eq!([together, first], [[true, false], [false, false]]);
}

/// Once it has restarted, only its count of views differs, which any failure raises too.
#[test]
fn format_29_stores_the_same_whichever_joiner_came_first() {
    let [together, first] = [0..0, 3..5].map(|late| {
        let mut cluster = founded(3, 6);
        late.clone().for_each(|node| cluster.kill(node));
        assert_eq!(order(&mut cluster, add(3..6)).len(), 6 - late.len());
        late.for_each(|node| cluster.start(node));
        cluster.run(ms(4000));
        (0..6).for_each(|node| cluster.kill(node));
        (0..6).for_each(|node| cluster.start(node));
        cluster.settle(ms(10_000));
        let [state, _] = before_and_after_an_upgrade(&cluster);
        assert!(state.newest.as_ref().is_some_and(|newest| newest.members.is_none()));
        let generations = Vec::from_iter((0..6).map(|node| state.generations.newest(NodeId(node))));
        let orders = (state.orders, state.joining, state.leaving, state.written_off);
        (
            state.members_before,
            state.former,
            generations,
            orders,
            state.growth.unaware,
            state.growth.vouched_for,
        )
    });
    assert_eq!(together, first);
}

#[test]
fn an_upgraded_cluster_refuses_just_the_removals_that_some_order_of_its_joiners_forbids() {
    let set = |bits: u32| BTreeSet::from_iter((0..16).filter(|node| bits >> node & 1 == 1).map(NodeId));
    for founders in 1..=6 {
        for size in founders + 1..=most_members(fewest_to_start(founders)) {
            let (first, all) = ((1 << founders) - 1, (1 << size) - 1);
            let mut upgraded = ClusterState::genesis(&members(size, 1, 1));
            upgraded.orders.extend(set(all - first).into_iter().map(|joiner| (joiner, 1)));
            upgraded.reckon_veterans(fewest_to_start(founders));
            let histories = Vec::from_iter((0..1 << (size - founders)).map(|early: u32| {
                let between = set(first | early << founders);
                let veterans = Veterans::default().after(&set(first), &between).after(&between, &set(all));
                Growth { veterans, ..Growth::default() }
            }));
            for next in (1..all).map(set) {
                let is_safe = histories.iter().all(|growth| growth.allows(&set(all), &next));
                assert_eq!(upgraded.growth.allows(&set(all), &next), is_safe, "{founders}, {size}, {next:?}");
            }
        }
    }
}
