//! Nodes that run, and cannot do their work: they are cut off, still read their logs, or have disks that hang.

use harbor_core::planted::Bug;
use harbor_core::trouble::{Trouble, Wait};
use harbor_core::views::Command;
use harbor_core::{Lane, NodeId};
use harbor_sim::{DiskModel, DiskTrouble, Outcome, Setup, Story, Ticket, ms, txn};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

const HUNG: Option<DiskTrouble> = Some(DiskTrouble::Slow(Duration::from_hours(1)));

/// Commits now and then for so many seconds. None may be refused, or take as long as the lease.
fn keep_committing(story: &mut Story, node: NodeId, seconds: u64) {
    for _ in 0..2 * seconds {
        let start = story.now();
        story.commit(node, txn().add("berth", 1));
        assert!(story.now() - start < ms(6000), "a commit took {:?}", story.now() - start);
        story.run_for(ms(500));
    }
}

/// Three nodes, with logs of 600 segments.
fn with_long_logs(sites: usize) -> Story {
    let mut story = Story::with(Setup::new(3).spread(sites, 1).with(|settings| {
        settings.timing.widest_rtt = ms(5);
        settings.limits.segment_bytes = 8 << 10;
    }));
    (0..600).for_each(|n| _ = story.commit(NodeId(0), txn().set(&format!("crate{n}"), 1).padded_to(4000)));
    story
}

#[test]
fn an_idle_node_does_not_say_that_it_serves_without_a_majority() {
    let mut story = Story::new(5);
    let nodes = story.nodes();
    story.isolate(&nodes[..2]);
    story.isolate(&nodes[2..4]);
    story.run_for(ms(4000));
    assert!(nodes.iter().all(|&node| !story.is_serving(node)), "{}", story.describe());
    story.heal();
    story.settle();
}

#[test]
fn a_node_says_that_it_serves_throughout_an_election() {
    let mut story = Story::new(9);
    let (leader, member) = (story.leader().unwrap(), story.plain_members()[0]);
    assert!(!story.view().needs(leader));
    story.cut_power(leader);
    assert!(!story.happens_within(ms(3000), |story| !story.is_serving(member)));
}

#[test]
fn no_node_says_that_it_serves_while_most_disks_hang() {
    let mut story = Story::new(5);
    let (leader, hub) = (story.leader().unwrap(), story.view().root);
    let others = story.nodes().into_iter().filter(|node| ![leader, hub].contains(node));
    others.for_each(|node| story.set_disk_trouble(node, HUNG));
    story.submit(hub, txn().add("berth", 1));
    story.run_for(ms(4000));
    assert!(story.nodes().into_iter().all(|node| !story.is_serving(node)), "{}", story.describe());
}

#[test]
fn a_node_that_still_reads_its_log_holds_nobody_up() {
    let mut story = with_long_logs(3);
    story.set_disk_trouble(NodeId(2), Some(DiskTrouble::Slow(ms(100))));
    story.restart(NodeId(2));
    keep_committing(&mut story, NodeId(0), 20);
    assert!(
        story.node(NodeId(2)).unwrap().status().log.loading && !story.view().holders.contains_key(&NodeId(2))
    );
    story.set_disk_trouble(NodeId(2), None);
    story.run_until("it has a role again", |story| story.view().needs(NodeId(2)));
}

#[test]
fn a_cold_start_assigns_no_view_while_most_nodes_read_their_logs() {
    let mut story = with_long_logs(3);
    let before = story.view().id;
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    (1..3).for_each(|node| story.set_disk_trouble(NodeId(node), Some(DiskTrouble::Slow(ms(30)))));
    story.nodes().into_iter().for_each(|node| story.start(node));
    story.run_until("it serves", |story| story.is_serving(NodeId(0)));
    assert_eq!((story.view().id.0, story.view().cells.len()), (before.0 + 1, 3));
}

#[test]
fn a_standby_whose_disk_hangs_does_not_keep_the_role_that_it_inherits() {
    let mut story = Story::new(5);
    let (shard, member) = (story.view().shards[0].clone(), story.plain_members()[0]);
    story.set_disk_trouble(shard.standby.unwrap(), HUNG);
    story.kill(shard.home);
    keep_committing(&mut story, member, 5);
    assert!(!story.view().holders.contains_key(&shard.standby.unwrap()));
}

#[test]
fn the_majority_goes_on_in_peace_whichever_disks_hang() {
    for nodes in [3, 7, 9, 30] {
        for first in 0..3 {
            let mut story = Story::new(nodes);
            let hung = Vec::from_iter(story.nodes().into_iter().skip(first).take((nodes - 1) / 2));
            let member = story.nodes().into_iter().rfind(|node| !hung.contains(node)).unwrap();
            hung.iter().for_each(|&node| story.set_disk_trouble(node, HUNG));
            keep_committing(&mut story, member, 10);
            let view = story.view();
            keep_committing(&mut story, member, 20);
            assert_eq!(story.view().id, view.id, "{hung:?} of {nodes}");
            assert!(hung.iter().all(|&node| !view.needs(node) && story.leader() != Some(node)));
        }
    }
}

#[test]
fn a_cold_start_goes_on_once_a_running_node_whose_disk_hangs_is_written_off() {
    for hung in [NodeId(0), NodeId(4)] {
        let mut story = Story::new(5);
        story.commit(NodeId(2), txn().set("berth", 7));
        story.nodes().into_iter().for_each(|node| story.cut_power(node));
        story.start(hung);
        story.run_for(ms(100));
        story.set_disk_trouble(hung, HUNG);
        story.nodes().into_iter().for_each(|node| story.start(node));
        assert!(!story.happens_within(ms(20_000), |story| story.is_serving(NodeId(2))));
        story.command(NodeId(2), Command::WriteOff(vec![hung]));
        story.expect("berth", 7);
    }
}

#[test]
fn a_restart_beside_a_hung_disk_ends_as_it_would_beside_a_dead_node() {
    for (nodes, leader_restarts) in (3..=6).flat_map(|nodes| [(nodes, false), (nodes, true)]) {
        let mut story = Story::with(Setup::new(nodes));
        let leader = story.leader().unwrap();
        let mut others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != leader));
        let hung = others.pop().unwrap();
        story.set_disk_trouble(hung, HUNG);
        story.submit(leader, txn().set("tide", 1));
        story.run_for(ms(15_000));
        story.commit(leader, txn().set("berth", 7));
        others.insert(if leader_restarts { 0 } else { others.len() }, leader);
        others[..(nodes - 1) / 2].iter().for_each(|&node| story.restart(node));
        story.run_for(ms(15_000));
        if nodes % 2 == 1 {
            story.command(leader, Command::WriteOff(vec![hung]));
        }
        let serves = story.happens_within(ms(20_000), |story| story.is_serving(others[0]));
        assert!(serves, "{nodes} nodes, {leader_restarts}\n{}", story.describe());
        assert_eq!(story.read_on(others[0], "berth"), 7);
    }
}

/// A sound leader, a follower whose disk is to fail, and as many others as make half with it.
fn cast(story: &Story) -> (NodeId, NodeId, Vec<NodeId>) {
    let leader = story.leader().unwrap();
    let mut others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != leader));
    let sick = others.pop().unwrap();
    others.truncate((story.nodes().len() - 1) / 2);
    (leader, sick, others)
}

#[test]
fn a_restart_beside_a_very_slow_disk_ends_by_itself() {
    for (nodes, each) in [(3, 7000), (3, 13_000), (5, 13_000), (3, 20_000)] {
        let mut story = Story::new(nodes);
        let (leader, slow, others) = cast(&story);
        story.set_disk_trouble(slow, Some(DiskTrouble::Slow(ms(each))));
        story.submit(leader, txn().set("tide", 1));
        story.run_for(ms(15_000));
        story.commit(leader, txn().set("berth", 7));
        others.iter().for_each(|&node| story.restart(node));
        let serves = story.happens_within(ms(25 * each), |story| story.is_serving(others[0]));
        assert!(serves, "{nodes} nodes, {each} ms\n{}", story.describe());
        assert_eq!(story.read_on(others[0], "berth"), 7);
    }
}

/// The follower's disk hangs so long after the others have restarted. Its writes took 50 ms until then.
fn hung_during_a_restart(nodes: usize, after: Duration) -> (Story, NodeId, NodeId) {
    let mut story = Story::new(nodes);
    let (leader, hung, others) = cast(&story);
    story.commit(leader, txn().set("berth", 7));
    others.iter().for_each(|&node| story.kill(node));
    story.set_disk_trouble(hung, Some(DiskTrouble::Slow(ms(50))));
    story.run_for(ms(3000));
    others.iter().for_each(|&node| story.start(node));
    story.run_for(after);
    story.set_disk_trouble(hung, HUNG);
    story.submit(leader, txn().set("tide", 1));
    story.run_for(ms(20_000));
    (story, hung, others[0])
}

#[test]
fn a_disk_may_hang_at_any_step_of_an_admission() {
    for (nodes, step) in (3..=4).flat_map(|nodes| (0..16).map(move |step| (nodes, step))) {
        let (mut story, hung, restarted) = hung_during_a_restart(nodes, ms(25 * step));
        if nodes == 3 {
            story.command(restarted, Command::WriteOff(vec![hung]));
        }
        let serves = story.happens_within(ms(20_000), |story| story.is_serving(restarted));
        assert!(serves, "{nodes} nodes, step {step}\n{}", story.describe());
        assert_eq!(story.read_on(restarted, "berth"), 7);
    }
}

#[test]
fn a_majority_beside_a_hung_disk_advises_a_write_off_and_no_salvage() {
    let (story, _, restarted) = hung_during_a_restart(3, ms(0));
    let advice = story.node(restarted).unwrap().status().views.trouble.unwrap();
    assert!(matches!(advice, Trouble::Waits { can_spare: true, .. }), "{advice:?}");
}

#[test]
fn a_removal_is_put_off_if_a_disk_that_its_view_needs_hangs_in_the_recovery() {
    for (removed, hung, sound) in [(0, 1, 2), (0, 2, 1), (1, 0, 2), (1, 2, 0), (2, 0, 1), (2, 1, 0)] {
        let [removed, hung, sound] = [removed, hung, sound].map(NodeId);
        let mut story = Story::new(3);
        story.commit(sound, txn().set("berth", 7));
        story.command(sound, Command::Remove(vec![removed]));
        let has_entered = |story: &Story| story.node(hung).unwrap().view().unwrap().members.len() == 2;
        story.run_until("it has entered the smaller view", has_entered);
        story.set_disk_trouble(hung, HUNG);
        story.run_for(ms(10_000));
        assert!(story.is_serving(sound), "{}", story.describe());
        assert_eq!(story.read_on(sound, "berth"), 7);
    }
}

/// Cuts the power and starts all nodes. Each operation on the `slow` disks then takes so long.
fn restarted_with_slow_disks(nodes: usize, slow: Range<u16>, each: Duration) -> Story {
    let mut story = Story::new(nodes);
    story.commit(NodeId(1), txn().set("berth", 7));
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    story.nodes().into_iter().for_each(|node| story.start(node));
    slow.for_each(|node| story.set_disk_trouble(NodeId(node), Some(DiskTrouble::Slow(each))));
    story
}

#[test]
fn a_cold_start_waits_for_disks_that_are_slow_and_do_not_hang() {
    for (nodes, slow) in [(3, 0..1), (4, 3..4), (9, 8..9), (3, 0..3), (30, 0..30)] {
        let mut story = restarted_with_slow_disks(nodes, slow.clone(), ms(2300));
        assert!(story.happens_within(ms(40_000), |story| story.is_serving(NodeId(1))), "{slow:?} of {nodes}");
        assert_eq!(story.read_on(NodeId(1), "berth"), 7);
    }
}

#[test]
fn a_cold_start_goes_on_in_the_end_though_every_disk_hangs_at_every_write() {
    for (nodes, each) in [(2, 3000), (3, 2500), (4, 3000), (5, 3500), (9, 3000), (30, 3000)] {
        let mut story = restarted_with_slow_disks(nodes.into(), 0..nodes, ms(each));
        let serves = story.happens_within(ms(240_000), |story| story.is_serving(NodeId(1)));
        assert!(serves, "{nodes} nodes, {each} ms\n{}", story.describe());
        story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, None));
        story.expect("berth", 7);
    }
}

#[test]
fn an_even_cluster_starts_without_a_node_whose_disk_hangs_at_every_write() {
    for (nodes, slow) in [(4, 0..1), (4, 3..4), (30, 7..8)] {
        let mut story = restarted_with_slow_disks(nodes, slow.clone(), ms(3000));
        assert!(story.happens_within(ms(20_000), |story| story.is_serving(NodeId(1))), "{slow:?} of {nodes}");
        assert_eq!(story.read_on(NodeId(1), "berth"), 7);
    }
}

/// After a power cut, that node stops at its first write. It is started again every `period`, for 30 s.
fn serves_beside_a_crash_loop(nodes: usize, failing: NodeId, period: u64, order: Option<Command>) -> bool {
    let mut story = restarted_with_slow_disks(nodes, 0..0, ms(0));
    let sound = NodeId(2);
    let serves = (0..30_000 / period).any(|round| {
        if !story.is_up(failing) {
            story.start(failing);
        }
        story.set_disk_trouble(failing, Some(DiskTrouble::FailedSyncs));
        order.iter().filter(|_| round == 5).for_each(|order| story.command(sound, order.clone()));
        story.happens_within(ms(period), |story| story.is_serving(sound))
    });
    serves && story.read_on(sound, "berth") == 7
}

#[test]
fn an_even_cluster_starts_without_a_node_that_stops_at_its_first_write_and_is_always_restarted() {
    for (nodes, failing) in [(4, 3), (4, 0), (4, 1), (30, 7), (30, 0)] {
        for period in [200, 1000, 2500] {
            let serves = serves_beside_a_crash_loop(nodes, NodeId(failing), period, None);
            assert!(serves, "node {failing} of {nodes}, every {period} ms");
        }
    }
}

#[test]
fn an_odd_cluster_starts_without_a_node_in_a_crash_loop_only_once_it_is_written_off() {
    for failing in [NodeId(0), NodeId(4)] {
        assert!(!serves_beside_a_crash_loop(5, failing, 1000, None));
        assert!(serves_beside_a_crash_loop(5, failing, 1000, Some(Command::WriteOff(vec![failing]))));
    }
}

#[test]
fn a_stall_of_all_disks_ends_no_view() {
    let mut story = Story::new(5);
    let (view, member) = (story.view().id, story.plain_members()[0]);
    let nodes = story.nodes();
    nodes.iter().for_each(|&node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(3000)))));
    let booking = story.submit(member, txn().add("berth", 1));
    story.run_for(ms(100));
    nodes.iter().for_each(|&node| story.set_disk_trouble(node, None));
    story.expect_commit(booking);
    story.run_for(ms(2000));
    assert_eq!(story.view().id, view);
}

#[test]
fn a_member_that_is_cut_from_its_hub_alone_gets_another() {
    for nodes in [5, 100] {
        let mut story = Story::new(nodes);
        let member = *story.plain_members().iter().nth_back(1).unwrap();
        let hub = story.hub_of(member);
        story.partition(&[member], &[hub]);
        keep_committing(&mut story, member, 10);
    }
}

/// It would never hear of the next view.
#[test]
fn a_member_that_is_cut_from_the_leader_alone_gets_another() {
    for (nodes, restarts) in [(3, false), (5, false), (5, true), (100, false), (100, true)] {
        let mut story = Story::new(nodes);
        let (leader, hub) = (story.leader().unwrap(), story.view().root);
        let member = story.nodes().into_iter().rfind(|node| ![leader, hub].contains(node)).unwrap();
        story.partition(&[member], &[leader]);
        if restarts {
            story.restart(member);
        }
        // Of three, the hub is its only way to a majority.
        if nodes > 3 {
            story.command(hub, Command::StepDown);
        }
        keep_committing(&mut story, member, 10);
        assert!(story.serves_newest(member));
        let leader = story.leader();
        assert!(!story.happens_within(ms(20_000), |story| story.leader() != leader), "the lead keeps moving");
    }
}

/// The order of succession is that of `views/leader/detector/mod.rs`.
#[test]
fn a_leader_is_chosen_within_the_lease_though_the_first_in_line_have_crashed() {
    const NODES: usize = 300;
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(NODES).spread(3, 4) });
    story.run_for(ms(2000));
    let view = story.view();
    let mut victims = BTreeSet::from_iter(view.holders.keys().copied().chain(story.leader()));
    let first_plain =
        view.cells.iter().filter_map(|cell| cell.members.iter().find(|id| !victims.contains(id)));
    victims.extend(Vec::from_iter(first_plain.copied()));
    let mut line = story.nodes();
    line.sort_by_key(|node| {
        ((usize::from(node.0) * NODES.next_power_of_two()).div_ceil(NODES) as u32)
            .reverse_bits()
            .wrapping_sub(1)
    });
    line.retain(|node| !victims.contains(node));
    victims.extend(&line[..(NODES - 1) / 2 - victims.len()]);
    victims.iter().for_each(|&node| story.kill(node));
    story.commit(*line.last().unwrap(), txn().add("berth", 1));
}

#[test]
fn a_majority_that_waits_after_one_death_and_one_restart_names_the_cure() {
    let mut story = Story::new(3);
    story.commit(NodeId(0), txn().set("berth", 7));
    story.kill(NodeId(2));
    story.run_for(ms(2000));
    story.restart(NodeId(1));
    story.run_for(ms(10_000));
    for node in [NodeId(0), NodeId(1)] {
        let trouble = story.node(node).unwrap().status().views.trouble.unwrap();
        assert!(
            matches!(trouble, Trouble::Waits { why: Wait::Restarted, can_spare: true, .. }),
            "{trouble:?}"
        );
    }
    story.command(NodeId(0), Command::WriteOff(vec![NodeId(2)]));
    story.expect("berth", 7);
}

/// No safe rule can pass this. `journal/bugs/` has the argument, under 88.
#[test]
fn a_majority_serves_with_no_operator_after_one_death_and_one_restart() {
    harbor_known_bugs::expect_failure(88, "the majority waits", || {
        let mut story = Story::new(3);
        story.commit(NodeId(0), txn().set("berth", 7));
        story.kill(NodeId(2));
        story.run_for(ms(2000));
        story.restart(NodeId(1));
        assert!(
            story.happens_within(ms(30_000), |story| story.serves_newest(NodeId(1))),
            "the majority waits"
        );
    });
}

#[test]
fn an_emptied_node_catches_up_before_it_answers() {
    let mut story = with_long_logs(1);
    story.wipe(NodeId(2));
    story.start(NodeId(2));
    assert_eq!(story.read_on(NodeId(2), "crate7"), 1);
    assert!(story.is_caught_up(NodeId(2)), "it answered before it had caught up");
}

/// The hub dies with an epoch that it has sent to only k members, so that no other could stand in for one of them.
#[test]
fn a_recovery_goes_on_without_an_uncertain_epoch_whose_holder_cannot_read_it() {
    for (nodes, first) in
        [5, 7, 9].into_iter().flat_map(|nodes| (0..nodes - 1).map(move |first| (nodes, first)))
    {
        let mut story = Story::new(nodes);
        let (hub, k) = (story.view().cells[0].hub, story.view().k);
        story.commit(hub, txn().set("berth", 7));
        story.run_for(ms(50));
        let mut others = Vec::from_iter(story.nodes().into_iter().filter(|&node| node != hub));
        others.rotate_left(first);
        let (holders, rest) = others.split_at(k);
        rest.iter().for_each(|&node| story.hold(hub, node, Lane::Data));
        story.submit(hub, txn().set("crane", 1).padded_to(20_000));
        story.run_for(ms(50));
        let hour = Duration::from_hours(1);
        let hung = DiskTrouble::SlowReadsUntil(story.now() + hour, hour);
        story.set_disk_trouble(holders[0], Some(hung));
        story.kill(hub);
        keep_committing(&mut story, rest[0], 5);
        assert_eq!(story.read_on(rest[0], "berth"), 17);
    }
}

/// Each write takes 2.2 to 2.5 s, and a disk counts as hung at 2.4.
#[test]
fn disks_that_are_all_about_as_slow_as_a_hung_one_fail_no_transaction() {
    commit_on_slow_disks(Setup::new(9));
}

#[test]
fn very_slow_disks_would_fail_no_transaction_if_none_counted_as_hung() {
    commit_on_slow_disks(Setup::new(9).with(|settings| settings.planted = Some(Bug::HideHungDisk)));
}

#[test]
fn very_slow_disks_end_no_view_whether_they_take_turns_at_hanging_or_hang_together() {
    for nodes in [2, 3, 5, 9] {
        for millis in [100..=3000, 2000..=3000, 2350..=2600] {
            let mut story = Story::new(nodes);
            let view = story.view().id;
            let tickets = load_slow_disks(&mut story, millis.clone(), None, 160);
            story.run_for(ms(10_000));
            assert_eq!(
                (failures(&story, &tickets), story.view().id),
                (0, view),
                "{nodes} nodes, {millis:?} ms"
            );
        }
    }
}

/// A commit takes two writes, so some outlast their clients' patience. A new view would take longer still.
#[test]
fn disks_that_all_take_four_seconds_end_no_view() {
    let mut story = Story::new(9);
    let view = story.view().id;
    load_slow_disks(&mut story, 3500..=4500, None, 240);
    story.run_for(ms(10_000));
    assert_eq!(story.view().id, view);
}

#[test]
fn a_failover_on_very_slow_disks_takes_one_view() {
    for nodes in [3, 5, 9] {
        let mut story = Story::new(nodes);
        let view = story.view();
        story.kill(view.root);
        load_slow_disks(&mut story, 2350..=2600, None, 160);
        assert_eq!(story.view().id.0, view.id.0 + 1, "{nodes} nodes");
    }
}

#[test]
fn a_disk_that_really_hangs_among_them_still_loses_its_role() {
    let mut story = Story::new(9);
    let hub = story.view().root;
    story.set_disk_trouble(hub, HUNG);
    load_slow_disks(&mut story, 1300..=1500, Some(hub), 60);
    assert!(story.roles(hub).is_empty(), "{}", story.describe());
}

/// Submits so many transactions, four a second. Each operation on any disk but the `spared` one takes so many ms.
fn load_slow_disks(
    story: &mut Story,
    millis: RangeInclusive<u64>,
    spared: Option<NodeId>,
    count: usize,
) -> Vec<Ticket> {
    let (mut nodes, mut dice) = (story.nodes(), fastrand::Rng::with_seed(1));
    nodes.retain(|&node| story.is_up(node) && Some(node) != spared);
    let mut tickets = Vec::new();
    for &client in nodes.iter().cycle().take(count) {
        for &node in &nodes {
            story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(dice.u64(millis.clone())))));
        }
        tickets.push(story.submit(client, txn().add("berth", 1)));
        story.run_for(ms(250));
    }
    nodes.iter().for_each(|&node| story.set_disk_trouble(node, None));
    tickets
}

fn failures(story: &Story, tickets: &[Ticket]) -> usize {
    tickets.iter().filter(|&&ticket| story.outcome(ticket) != Some(Outcome::Committed)).count()
}

fn commit_on_slow_disks(setup: Setup) {
    let mut story = Story::with(setup);
    let tickets = load_slow_disks(&mut story, 2200..=2500, None, 240);
    story.run_for(ms(20_000));
    let failed = failures(&story, &tickets);
    assert!(failed == 0, "{failed} transactions failed, in {:?}", story.view().id);
}

#[test]
fn a_hub_whose_flush_for_its_members_hangs_loses_its_role() {
    for nodes in [3, 5, 9] {
        let mut story = Story::with(Setup { stores: true, ..Setup::new(nodes) });
        let hub = story.view().cells[0].hub;
        let member = story.nodes().into_iter().rfind(|&node| node != hub).unwrap();
        story.commit(member, txn().add("berth", 1));
        story.run_for(ms(500));
        let booking = story.submit(member, txn().add("berth", 1));
        story.set_disk_trouble(hub, Some(DiskTrouble::SlowPacks(ms(3_600_000))));
        story.expect_commit(booking);
        keep_committing(&mut story, member, 5);
        assert!(story.roles(hub).is_empty(), "{nodes} nodes");
    }
}

#[test]
fn a_hub_keeps_its_role_if_all_flushes_are_about_as_slow_as_a_hung_one() {
    for millis in [700, 1300, 1950] {
        let disk = DiskModel { sync: ms(millis), jitter: 0.2, ..DiskModel::default() };
        let setup = Setup { stores: true, disk, ..Setup::new(9).spread(3, 1) };
        let mut story = Story::with(setup.with(|settings| settings.cell_size = Some(3)));
        let view = story.view().id;
        for node in story.nodes().into_iter().cycle().take(160) {
            story.submit(node, txn().add("berth", 1));
            story.run_for(ms(250));
        }
        assert_eq!(story.view().id, view, "{millis} ms");
    }
}

/// Restarts a member, whose reads hang from some point on.
fn restart_until_reads_hang(has_loaded: bool) {
    let mut story = with_long_logs(1);
    let node = story.plain_members()[0];
    let status = |story: &Story| story.node(node).unwrap().status();
    story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(2))));
    story.restart(node);
    story.run_until("it is admitted", |story| status(story).views.admitted);
    if has_loaded {
        story.run_until("it has loaded its log", |story| !status(story).log.loading);
        story.run_for(ms(100));
    }
    assert!(status(&story).log.loading != has_loaded && !story.is_caught_up(node));
    let hour = Duration::from_hours(1);
    let hung = DiskTrouble::SlowReadsUntil(story.now() + hour, hour);
    story.set_disk_trouble(node, Some(hung));
    let ticket = story.submit(node, txn().add("berth", 1));
    assert!(story.happens_within(ms(3000), |story| status(story).views.disk_hangs), "it hides its disk");
    assert!(story.happens_within(ms(17_000), |story| story.outcome(ticket).is_some()), "its client waits");
}

#[test]
fn a_node_whose_reads_hang_during_the_audit_says_so_and_lets_its_clients_go() {
    restart_until_reads_hang(true);
}

#[test]
fn a_node_whose_reads_hang_during_the_load_says_so_and_lets_its_clients_go() {
    restart_until_reads_hang(false);
}

#[test]
fn a_hub_that_commits_with_a_node_whose_reads_hang_says_that_it_serves() {
    let mut story = Story::new(3);
    (0..40).for_each(|n| _ = story.commit(NodeId(0), txn().set(&format!("crate{n}"), 1).padded_to(900_000)));
    let (hub, node) = (story.hub_of(NodeId(0)), story.plain_members()[0]);
    let third = (0..3).map(NodeId).find(|&id| id != hub && id != node).unwrap();
    let status = |story: &Story, id| story.node(id).unwrap().status();
    story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(2))));
    story.restart(node);
    story.run_until("it is admitted", |story| status(story, node).views.admitted);
    story.run_until("it has loaded its log", |story| !status(story, node).log.loading);
    story.run_for(ms(100));
    let hour = Duration::from_hours(1);
    let hung = DiskTrouble::SlowReadsUntil(story.now() + hour, hour);
    story.set_disk_trouble(node, Some(hung));
    story.kill(third);
    keep_committing(&mut story, hub, 15);
    assert!(status(&story, hub).serving, "it commits, and denies it");
}

/// A whole segment takes longer to read than a disk may take for one operation.
#[test]
fn a_disk_that_reads_slowly_does_not_count_as_hung_at_a_start() {
    let mut setup = Setup::new(3);
    setup.disk.read_megabyte = ms(2000);
    let mut story = Story::with(setup);
    (0..6).for_each(|n| _ = story.commit(NodeId(0), txn().set(&format!("crate{n}"), 1).padded_to(900_000)));
    let node = story.plain_members()[0];
    story.restart(node);
    assert!(!story.happens_within(ms(40_000), |story| story.node(node).unwrap().status().views.disk_hangs));
    assert!(story.is_caught_up(node));
}

#[test]
fn a_cold_start_goes_on_though_every_write_takes_over_four_seconds() {
    let mut story = restarted_with_slow_disks(3, 0..3, ms(4200));
    let serves = story.happens_within(ms(900_000), |story| story.is_serving(NodeId(1)));
    assert!(serves, "it never serves");
}

#[test]
fn a_cold_start_on_disks_that_take_over_four_seconds_ends_if_the_timeouts_are_raised() {
    let mut story = Story::with(Setup::new(3).with(|settings| {
        (settings.timing.suspect_after, settings.timing.give_up_after) = (ms(2000), ms(40_000));
    }));
    story.commit(NodeId(1), txn().set("berth", 7));
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    for node in story.nodes() {
        story.start(node);
        story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(4200))));
    }
    assert!(story.happens_within(ms(240_000), |story| story.is_serving(NodeId(1))));
    story.commit(NodeId(1), txn().add("berth", 1));
}

#[test]
fn a_hub_that_throttles_writes_names_the_setting_that_may_be_why() {
    let mut story = Story::with(Setup::new(16).with(|settings| settings.max_k = Some(1)));
    story.commit(NodeId(0), txn().set("berth", 7));
    let trouble = story.node(story.view().root).unwrap().status().log.trouble.unwrap();
    assert_eq!(trouble, Trouble::Throttled);
}

#[test]
fn an_odd_cluster_starts_beside_one_disk_that_hangs_at_every_write() {
    let mut story = restarted_with_slow_disks(3, 1..2, ms(3000));
    let serves = story.happens_within(ms(900_000), |story| story.is_serving(NodeId(0)));
    story.command(NodeId(0), Command::WriteOff(vec![NodeId(1)]));
    story.run_until("a write-off has ended the wait", |story| story.is_serving(NodeId(0)));
    assert_eq!(story.read_on(NodeId(0), "berth"), 7);
    assert!(serves, "it never serves");
}

#[test]
fn no_node_says_that_it_serves_while_large_writes_cannot_reach_a_majority() {
    let (mut story, [client, other]) = (Story::new(2), [0, 1].map(NodeId));
    story.lose_large_packets_however_cut(client, other);
    story.lose_large_packets_however_cut(other, client);
    let (mut tickets, mut claims) = (Vec::new(), 0);
    for second in 0..50 {
        tickets.push(story.submit(client, txn().add("berth", 1).padded_to(3000)));
        story.run_for(ms(1000));
        claims += usize::from(second >= 10 && (story.is_serving(client) || story.is_serving(other)));
    }
    assert!(tickets.iter().all(|&ticket| story.outcome(ticket) != Some(harbor_sim::Outcome::Committed)));
    assert!(claims == 0, "a node said that it serves in {claims} of 40 seconds")
}

/// A balancer sends no work to a node that is not ready, so readiness must come back without any.
#[test]
fn nodes_that_have_waited_in_vain_serve_again_with_no_new_transaction() {
    let (mut story, [client, other]) = (Story::new(2), [0, 1].map(NodeId));
    story.lose_large_packets_however_cut(client, other);
    story.lose_large_packets_however_cut(other, client);
    for _ in 0..15 {
        story.submit(client, txn().add("berth", 1).padded_to(3000));
        story.run_for(ms(1000));
    }
    assert!(!story.happens_within(ms(3000), |story| story.is_serving(client) || story.is_serving(other)));
    story.carry_large_packets();
    assert!(story.happens_within(ms(20_000), |story| story.is_serving(client) && story.is_serving(other)));
}
