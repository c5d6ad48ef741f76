//! A node that comes back with an old or empty disk catches up before it votes or answers.

use harbor_core::client::Failure;
use harbor_core::scan::Scan;
use harbor_core::views::Command;
use harbor_core::{Lane, MessageKind, NodeId};
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, reader, txn};
use std::time::Duration;

/// A node with no role is back, and lacks a write. Its hub's fragments are held, so it cannot catch up.
fn with_one_behind(setup: Setup, is_empty: bool) -> (Story, NodeId) {
    let mut story = Story::with(setup);
    let node = *idlers(&story).last().unwrap();
    put_behind(&mut story, node, is_empty);
    (story, node)
}

/// The nodes that are neither the hub nor the leader.
fn idlers(story: &Story) -> Vec<NodeId> {
    let busy = [story.view().root, story.leader().unwrap()];
    story.nodes().into_iter().filter(|node| !busy.contains(node)).collect()
}

fn put_behind(story: &mut Story, node: NodeId, is_empty: bool) {
    let hub = story.view().root;
    let disk = if is_empty { Default::default() } else { story.save_disk(node) };
    story.commit(hub, txn().set("berth", 7));
    story.rewind(node, disk);
    story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(100))));
    story.start(node);
    story.run_until("it is admitted", |story| story.node(node).unwrap().status().views.live);
    story.hold_from(hub, node, MessageKind::Store);
    story.set_disk_trouble(node, None);
    story.run_for(ms(500));
    assert!(!story.is_caught_up(node));
}

fn in_each_case(nodes: usize, test: impl Fn(Story, NodeId)) {
    for is_empty in [true, false] {
        let setup = Setup::new(nodes);
        let (story, node) = with_one_behind(setup, is_empty);
        test(story, node);
    }
}

/// It stays with the majority, and catching up takes far longer than the lease.
#[test]
fn a_node_that_is_behind_neither_answers_nor_refuses_until_it_has_caught_up() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.segment_bytes = 8 << 10));
    let (hub, node) = story.hub_and_member();
    let old = story.save_disk(node);
    (0..600).for_each(|n| _ = story.commit(hub, txn().set(&format!("crate{n}"), 1).padded_to(4000)));
    story.rewind(node, old);
    story.nodes().into_iter().for_each(|id| story.set_disk_trouble(id, Some(DiskTrouble::Slow(ms(40)))));
    story.start(node);
    let start = story.now();
    let tickets = [txn().add("berth", 1), reader().read("crate7")].map(|txn| story.submit(node, txn));
    let scan = story.scan(node, Scan::Snapshot, 10);
    story.run_until("it has caught up", |story| {
        let has_answered = tickets.iter().any(|&ticket| story.outcome(ticket).is_some());
        assert!(story.is_caught_up(node) || !has_answered && !story.is_serving(node), "it has answered");
        story.is_caught_up(node)
    });
    assert!(story.now() - start > ms(10_000), "it took only {:?}", story.now() - start);
    assert!(story.take_page(node, scan).is_none());
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.run_for(ms(1000));
    assert!(story.take_page(node, scan).unwrap().is_ok());
}

#[test]
fn a_node_that_is_behind_gives_up_if_it_is_cut_off_or_its_disk_hangs() {
    for is_cut_off in [true, false] {
        let (mut story, node) = with_one_behind(Setup::new(3), true);
        match is_cut_off {
            true => _ = story.isolate(&[node]),
            false => story.set_disk_trouble(node, Some(DiskTrouble::Slow(Duration::from_hours(1)))),
        }
        let hub = story.view().root;
        story.release(hub, node);
        let booking = story.submit(node, txn().add("berth", 1));
        assert_eq!(story.wait_for(booking).outcome, Outcome::Failed(Failure::Unavailable));
    }
}

/// What it stores must count meanwhile. Otherwise no checkpoint could become durable, and it would never catch up.
#[test]
fn a_node_has_no_vote_until_it_has_caught_up_from_a_bare_majority() {
    in_each_case(3, |mut story, node| {
        let leader = story.leader().unwrap();
        story.kill(leader);
        assert!(!story.happens_within(ms(1200), |story| story.leader().is_some()), "it has voted");
        story.heal();
        story.run_until("there is a leader", |story| story.leader().is_some());
        assert!(story.is_caught_up(node));
        story.expect("berth", 7);
    });
}

#[test]
fn a_sound_majority_elects_a_leader_without_it() {
    in_each_case(5, |mut story, node| {
        let leader = story.leader().unwrap();
        story.kill(leader);
        assert!(story.happens_within(ms(1200), |story| story.leader().is_some()));
        assert!(story.leader() != Some(node) && !story.is_caught_up(node));
    });
}

#[test]
fn a_leader_that_stops_hands_over_to_a_node_that_may_stand() {
    let (mut story, node) = with_one_behind(Setup::new(3), true);
    let leader = story.leader();
    story.command(leader.unwrap(), Command::StepDown);
    story.run_until("another leads", |story| story.leader().is_some() && story.leader() != leader);
    assert!(story.leader() != Some(node) && !story.is_caught_up(node));
}

/// Whoever is behind, it may be the first in line.
#[test]
fn a_leader_that_stops_passes_over_any_node_that_is_behind() {
    for nodes in [3, 5] {
        let start = || Story::new(nodes);
        for node in idlers(&start()) {
            let mut story = start();
            put_behind(&mut story, node, true);
            let leader = story.leader();
            story.command(leader.unwrap(), Command::StepDown);
            let moved =
                story.happens_within(ms(3000), |story| story.leader().is_some() && story.leader() != leader);
            assert!(moved, "the leader waits for node {node} of {nodes}");
            assert!(story.leader() != Some(node));
        }
    }
}

/// It has never been a member, so it has forgotten nothing. And it could not catch up before the change has ended.
#[test]
fn a_newcomer_that_has_restarted_votes_if_the_leader_dies_while_it_joins() {
    for delay in (0..16_000).step_by(500) {
        let mut story = Story::new(3);
        let leader = story.leader().unwrap();
        story.commit(leader, txn().set("berth", 7));
        let newcomer = story.start_newcomer(0, 0);
        let id = newcomer.id;
        story.command(leader, Command::Add(vec![newcomer]));
        story.run_until("it hears the leader", |story| {
            story.node(id).unwrap().status().views.leader.is_some()
        });
        story.run_for(ms(4));
        story.restart(id);
        story.run_until("the change begins", |story| story.view().members.len() == 4);
        story.run_for(Duration::from_micros(delay));
        story.kill(leader);
        assert!(
            story.happens_within(ms(3000), |story| story.leader().is_some()),
            "nobody leads ({delay} µs)"
        );
        let node = story.nodes().into_iter().find(|&node| node != leader).unwrap();
        assert_eq!(story.read_on(node, "berth"), 7);
    }
}

fn after_a_power_cut(nodes: usize, wiped: u16, started: u16) -> Story {
    let mut story = Story::new(nodes);
    story.commit(NodeId(0), txn().set("berth", 7));
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    (0..wiped).for_each(|node| story.wipe(NodeId(node)));
    (0..started).for_each(|node| story.start(NodeId(node)));
    story
}

/// Of six, four sound members are a majority without it.
#[test]
fn an_empty_disk_has_no_vote_in_a_cold_start_that_can_do_without_it() {
    let mut story = after_a_power_cut(6, 1, 5);
    story.run_until("there is a leader", |story| story.leader().is_some());
    assert!(story.leader() != Some(NodeId(0)), "the empty disk leads");
    story.expect("berth", 7);
}

#[test]
fn a_cold_start_takes_the_votes_of_as_many_empty_disks_as_it_needs() {
    for (nodes, wiped) in [(6, 2), (8, 3)] {
        after_a_power_cut(nodes, wiped, nodes as u16 - 1).expect("berth", 7);
    }
}

/// By then it has Raft's log, and looks like any other disk.
#[test]
fn a_node_that_was_behind_at_a_power_cut_has_no_vote_in_the_cold_start() {
    for is_empty in [true, false] {
        let mut story = Story::new(3);
        story.command(NodeId(0), Command::StepDown);
        story.run_until("another leads", |story| story.leader().is_some_and(|leader| leader != NodeId(0)));
        put_behind(&mut story, NodeId(0), is_empty);
        story.nodes().into_iter().for_each(|node| story.cut_power(node));
        story.heal();
        story.nodes().into_iter().for_each(|node| story.start(node));
        story.run_until("there is a leader", |story| story.leader().is_some());
        assert!(story.leader() != Some(NodeId(0)), "it leads");
        story.expect("berth", 7);
    }
}

#[test]
fn an_empty_disk_votes_once_the_others_have_failed_to_elect_a_leader() {
    let mut story = after_a_power_cut(3, 1, 3);
    story.partition(&[NodeId(1)], &[NodeId(2)]);
    story.run_until("it serves", |story| story.is_serving(NodeId(0)));
    story.expect("berth", 7);
}

/// The leader dies as the change ends. The hub stalls meanwhile, so the next leader is one of those who leave.
#[test]
fn a_removed_leader_hands_over_to_a_node_that_has_caught_up() {
    let mut removed_leaders = 0;
    for delay in (0..6000).step_by(250) {
        let mut story = Story::with(Setup::new(7));
        let (leader, hub, idlers) = (story.leader().unwrap(), story.view().root, idlers(&story));
        let (leaving, node) = (&idlers[..4], idlers[4]);
        story.commit(hub, txn().set("berth", 7));
        story.command(leader, Command::Remove(leaving.to_vec()));
        story.run_until("the change begins", |story| story.view().members.len() == 3);
        story.run_for(Duration::from_micros(delay));
        story.kill(leader);
        story.pause(hub);
        story.wipe(node);
        story.start(node);
        story.happens_within(ms(3000), |story| story.leader().is_some());
        story.run_for(ms(200));
        let is_removed = |id| story.node(id).unwrap().has_seen_off(id);
        let was_removed = story.leader().is_some_and(is_removed);
        story.resume(hub);
        // Late in the change, two of the three who stay are too many to lose.
        if story.happens_within(ms(3000), |story| story.leader().is_some_and(|id| !leaving.contains(&id))) {
            assert!(story.leader() == Some(hub), "it leads ({delay} µs)");
            removed_leaders += usize::from(was_removed);
        }
    }
    assert!(removed_leaders > 0);
}

/// Node 0 coordinates, and would be the first to stand.
#[test]
fn an_empty_disk_has_no_vote_in_a_cold_start_unless_a_member_is_missing() {
    for (nodes, started) in [(3, 3), (4, 4), (4, 3)] {
        let mut story = Story::new(nodes);
        story.commit(NodeId(0), txn().set("berth", 7));
        story.nodes().into_iter().for_each(|node| story.cut_power(node));
        story.wipe(NodeId(0));
        (0..started).for_each(|node| story.start(NodeId(node)));
        story.run_until("there is a leader", |story| story.leader().is_some());
        assert_eq!(story.leader() == Some(NodeId(0)), usize::from(started) < nodes);
        story.expect("berth", 7);
    }
}

/// Only the hub sees the gap, and the packet that shows it is an acknowledgement.
#[test]
fn a_node_catches_up_in_an_idle_cluster_though_its_word_of_what_it_needs_is_lost_unseen() {
    let mut story = Story::new(5);
    let (hub, node) = (story.view().root, *idlers(&story).last().unwrap());
    story.commit(hub, txn().set("berth", 7));
    story.rewind(node, Default::default());
    story.run_for(ms(3000));
    story.hold_from(node, hub, MessageKind::Needs);
    story.start(node);
    story.run_until("it has said what it needs", |story| story.is_holding(node, hub));
    story.commit(hub, txn().add("berth", 1));
    story.run_for(ms(20));
    story.lose_held(node, hub, Lane::Data);
    story.release(node, hub);
    assert!(story.happens_within(ms(30_000), |story| story.is_caught_up(node)), "{}", story.describe());
}
