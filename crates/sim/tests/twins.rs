//! Two processes under one node's id: one freezes, a stand-in is started, and the first returns.

use harbor_core::MessageKind;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::trouble::Halt;
use harbor_core::views::Command;
use harbor_core::{Lane, NodeId};
use harbor_sim::{Files, Outcome, Story, ms, txn};

fn await_stop(story: &mut Story, node: NodeId) {
    story.run_until("the replaced process stops", |story| story.why_stopped(node) == Some(&Halt::Replaced));
}

fn stand_in_for(story: &mut Story, node: NodeId) {
    story.start_stand_in(node, Files::default());
    story.run_until("the stand-in serves", |story| story.serves_newest(node) && story.is_caught_up(node));
}

/// The random runs ask this, to tell the right twin of a client that has gone.
#[test]
fn a_transaction_that_a_paused_process_has_yet_to_take_is_open_in_it() {
    let mut story = Story::new(3);
    let (_, member) = story.hub_and_member();
    story.pause(member);
    let ticket = story.submit(member, txn().add("berth", 1));
    story.start_stand_in(member, Default::default());
    assert!(story.is_open_in_twin(member, ticket));
}

#[test]
fn trap_21_a_process_that_returns_does_not_run_again_what_has_committed() {
    let mut story = Story::new(7);
    let (hub, member) = story.hub_and_member();
    story.hold_from(hub, member, MessageKind::Durable);
    let booking = story.submit(member, txn().add("berth", 1));
    story.run_until("the answer is on its way", |story| story.is_holding(hub, member));
    story.break_link(hub, member, Lane::Data);
    story.heal();
    stand_in_for(&mut story, member);
    // The log now has the stand-in's outcome, and only the log outlasts the hub.
    story.commit(member, txn().add("crane", 1));
    story.restart(hub);
    story.settle();
    story.fall_back_on_twin(member);
    let outcome = story.wait_for(booking).outcome;
    story.expect("berth", 1);
    assert!(matches!(outcome, Outcome::Lost | Outcome::Failed(Failure::Unknown)), "{outcome:?}");
    assert_eq!(story.why_stopped(member), Some(&Halt::Replaced));
}

/// Leaves "berth" on two disks of three: the hub's, and that of whoever now runs as `member`.
fn commit_without_the_third(story: &mut Story, hub: NodeId, member: NodeId) -> Option<Outcome> {
    let third = story.nodes().into_iter().find(|id| ![hub, member].contains(id)).unwrap();
    story.hold(hub, third, Lane::Data);
    let booking = story.submit(hub, txn().add("berth", 1));
    story.happens_within(ms(100), |story| story.outcome(booking).is_some());
    story.outcome(booking)
}

/// Once every running node says that it is caught up, the cluster must survive the loss of any one disk.
fn lose_the_disk_of(story: &mut Story, hub: NodeId) {
    story.settle();
    story.nodes().into_iter().for_each(|node| story.cut_power(node));
    story.wipe(hub);
    story.heal();
    story.nodes().into_iter().for_each(|node| story.start(node));
}

#[test]
fn trap_21_a_process_that_returns_does_not_vouch_for_what_its_stand_in_stored() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    stand_in_for(&mut story, member);
    assert_eq!(commit_without_the_third(&mut story, hub, member), Some(Outcome::Committed));
    story.fall_back_on_twin(member);
    story.happens_within(ms(300), |story| !story.is_up(member));
    story.start(member);
    lose_the_disk_of(&mut story, hub);
    story.expect("berth", 1);
}

#[test]
fn trap_21_a_process_that_returns_stores_nothing_in_the_name_of_its_stand_in() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    stand_in_for(&mut story, member);
    // It reaches its hub, and nobody tells it that it has been replaced.
    story.nodes().into_iter().filter(|&id| id != member).for_each(|id| story.hold(id, member, Lane::Control));
    story.swap_twins(member);
    story.run_for(ms(50));
    assert_eq!(commit_without_the_third(&mut story, hub, member), None);
    assert!(story.is_up(member) && story.reached(Rare::PacketCameFromProcessBeenReplaced) > 0);
    story.heal();
    story.fall_back_on_twin(member);
    story.settle();
    story.expect("berth", 1);
}

#[test]
fn whatever_its_role_a_process_that_returns_stops_and_its_stand_in_goes_on() {
    for node in (0..5).map(NodeId) {
        let mut story = Story::new(5);
        story.commit(node, txn().add("berth", 1));
        stand_in_for(&mut story, node);
        story.commit(node, txn().add("berth", 1));
        story.swap_twins(node);
        await_stop(&mut story, node);
        story.fall_back_on_twin(node);
        story.commit(node, txn().add("berth", 1));
        story.run_for(ms(5000));
        assert!(story.is_caught_up(node));
        story.expect("berth", 3);
    }
}

#[test]
fn a_process_that_returns_after_many_others_and_a_removal_stays_out() {
    let mut story = Story::new(5);
    let (hub, node) = story.hub_and_member();
    stand_in_for(&mut story, node);
    for _ in 0..5 {
        story.restart(node);
        story.settle();
    }
    story.kill(node);
    story.command(hub, Command::Remove(vec![node]));
    story.run_until("it has left", |story| story.view().members.len() == 4);
    story.settle();
    story.run_for(ms(2000));
    story.fall_back_on_twin(node);
    story.run_for(ms(2000));
    let member = story.member(node).clone();
    story.command(hub, Command::Add(vec![member]));
    story.run_for(ms(5000));
    assert_eq!(story.view().members.len(), 4);
    assert!(!story.serves_newest(node));
    let booking = story.submit(node, txn().add("berth", 1));
    let outcome = story.wait_for(booking).outcome;
    assert!(matches!(outcome, Outcome::Failed(_)), "{outcome:?}");
    story.commit(hub, txn().add("berth", 2));
    story.expect("berth", 2);
}

#[test]
fn a_replaced_process_takes_no_part_in_a_cold_start_but_its_disk_does() {
    for node in [NodeId(0), NodeId(2)] {
        let mut story = Story::new(3);
        stand_in_for(&mut story, node);
        story.commit(node, txn().add("berth", 1));
        story.nodes().into_iter().for_each(|id| story.cut_power(id));
        story.fall_back_on_twin(node);
        story.nodes().into_iter().for_each(|id| story.start(id));
        let cold_starts = story.reached(Rare::ColdStart);
        await_stop(&mut story, node);
        assert_eq!(story.reached(Rare::ColdStart), cold_starts);
        story.start(node);
        story.expect("berth", 1);
    }
}

#[test]
fn a_stand_in_that_a_cold_start_has_admitted_replaces_the_frozen_process_too() {
    let mut story = Story::new(3);
    let node = NodeId(2);
    story.commit(node, txn().add("berth", 1));
    [NodeId(0), NodeId(1)].into_iter().for_each(|id| story.restart(id));
    stand_in_for(&mut story, node);
    story.fall_back_on_twin(node);
    await_stop(&mut story, node);
    story.expect("berth", 1);
}

#[test]
fn a_process_that_outlives_a_cold_start_is_not_replaced() {
    let mut story = Story::new(3);
    [NodeId(0), NodeId(1)].into_iter().for_each(|id| story.restart(id));
    let booking = story.submit(NodeId(2), txn().add("berth", 1));
    story.expect_commit(booking);
    assert_eq!(story.reached(Rare::ColdStart), 2);
}

#[test]
fn a_process_that_froze_before_it_was_admitted_returns_as_if_restarted() {
    let mut story = Story::new(3);
    let (_, node) = story.hub_and_member();
    story.restart(node);
    stand_in_for(&mut story, node);
    story.commit(node, txn().add("berth", 1));
    story.swap_twins(node);
    story.commit(node, txn().add("berth", 1));
    story.fall_back_on_twin(node);
    await_stop(&mut story, node);
    story.expect("berth", 2);
}

#[test]
fn a_late_join_request_from_a_dead_process_stops_nobody() {
    let mut story = Story::new(5);
    let (leader, node) = (story.leader().unwrap(), story.plain_members()[0]);
    story.restart(node);
    story.hold_from(node, leader, MessageKind::JoinRequest);
    story.run_until("it asks to join", |story| story.is_holding(node, leader));
    let join_request = story.copy_held(node, leader, Lane::Control);
    story.restart(node);
    story.heal();
    story.settle();
    story.deliver(node, leader, join_request);
    story.run_for(ms(5000));
    assert!(story.is_caught_up(node), "{}", story.describe());
}
