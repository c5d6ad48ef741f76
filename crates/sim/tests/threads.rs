//! Bodies and the few threads that they share.

use harbor_core::NodeId;
use harbor_core::Rare;
use harbor_core::client::{Failure, MAX_RETRIES};
use harbor_sim::{Outcome, Setup, Story, ms, txn};

const STARTS_OVER: Rare = Rare::BodyHeldUpOnThreadStartsOver;

/// Also returns a member that is no hub, and another node.
fn with_threads(threads: usize) -> (Story, NodeId, NodeId) {
    let story = Story::with(Setup { threads, ..Setup::new(3) });
    let (hub, member) = story.hub_and_member();
    (story, member, hub)
}

#[test]
fn bodies_that_wait_for_an_object_leave_the_thread_to_others() {
    let (mut story, member, other) = with_threads(1);
    let holder = story.submit(other, txn().add("berth", 1).work(ms(150)));
    story.run_for(ms(5));
    let waiters: Vec<_> = (0..500).map(|_| story.submit(member, txn().discover().add("berth", 1))).collect();
    story.commit(member, txn().add("crane", 1));
    assert_eq!(story.outcome(holder), None);
    waiters.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect("berth", 501);
}

#[test]
fn a_body_that_finds_every_thread_taken_time_after_time_keeps_the_bound() {
    let (mut story, member, other) = with_threads(1);
    story.submit(member, txn().work(ms(20_000)));
    let victim = story.submit(member, txn().add("berth", 1));
    (0..12).for_each(|_| _ = story.submit(member, txn().work(ms(20_000))));
    while story.outcome(victim).is_none() {
        story.commit(other, txn().add("berth", 1));
        story.run_for(ms(1000));
    }
    assert!(story.expect_commit(victim).trace.retries <= MAX_RETRIES);
}

#[test]
fn waiting_for_a_thread_is_not_charged_and_holds_nobody_up_for_long() {
    let (mut story, member, other) = with_threads(1);
    let stuck = story.submit(member, txn().work(ms(50_000)));
    let queued = story.submit(member, txn().add("berth", 1).work(ms(4000)));
    while story.outcome(queued).is_none() {
        let ended = story.commit(other, txn().add("berth", 0));
        assert!(ended.ended_at - ended.submitted_at < ms(10_000));
        story.run_for(ms(100));
    }
    assert_eq!(story.outcome(stuck), Some(Outcome::Failed(Failure::TimeLimit)));
    assert!(story.expect_commit(queued).trace.retries <= 2);
    story.expect("berth", 1);
}

#[test]
fn long_bodies_that_each_wait_their_turn_for_one_thread_all_commit() {
    let (mut story, member, _) = with_threads(1);
    let long = |number: u32| txn().add(&number.to_string(), 1).work(ms(4000));
    let bodies: Vec<_> = (0..12).map(|number| story.submit(member, long(number))).collect();
    story.run_for(ms(40_000));
    bodies.into_iter().for_each(|ticket| assert!(story.expect_commit(ticket).trace.retries <= 2));
}

#[test]
fn long_bodies_that_began_on_one_thread_spread_out() {
    let (mut story, member, _) = with_threads(32);
    let long = |number: u32| txn().discover().add(&number.to_string(), 1).work(ms(150));
    let bodies: Vec<_> = (0..30).map(|number| story.submit(member, long(number))).collect();
    for ticket in bodies {
        let ended = story.expect_commit(ticket);
        assert!(ended.ended_at - ended.submitted_at < ms(1000));
    }
}

#[test]
fn a_body_that_is_held_up_on_every_thread_that_it_shares_ends_on_its_own() {
    let (mut story, member, _) = with_threads(32);
    let chain = (0..40).fold(txn().discover(), |chain, link| chain.add(&link.to_string(), 1));
    let victim = story.submit(member, chain);
    while story.outcome(victim).is_none() {
        let before = story.reached(STARTS_OVER);
        story.run_for(ms(1));
        story.submit(member, txn().work(ms(1_000_000)));
        story.run_until("it starts over or ends", |story| {
            story.reached(STARTS_OVER) > before || story.outcome(victim).is_some()
        });
    }
    let retries = story.expect_commit(victim).trace.retries;
    assert!((MAX_RETRIES - 2..=MAX_RETRIES).contains(&retries), "{retries} retries");
}

#[test]
fn a_deadline_ends_the_wait_for_a_thread() {
    let (mut story, member, _) = with_threads(1);
    story.submit(member, txn().work(ms(4000)));
    let hasty = story.submit(member, txn().add("berth", 1).deadline_in(ms(10)));
    let ended = story.wait_for(hasty);
    assert_eq!(ended.outcome, Outcome::Failed(Failure::DeadlineMissed));
    assert_eq!(ended.trace.retries, 0);
}

#[test]
fn a_member_with_no_free_thread_keeps_no_hot_object_from_others() {
    let (mut story, member, other) = with_threads(1);
    story.submit(member, txn().work(ms(50_000)));
    let queued: Vec<_> = (0..200).map(|_| story.submit(member, txn().add("berth", 1))).collect();
    story.run_for(ms(10));
    let ended = story.commit(other, txn().add("berth", 1));
    assert!(ended.ended_at - ended.submitted_at < ms(2000), "{:?}", ended.ended_at - ended.submitted_at);
    story.run_for(ms(50_000));
    queued.into_iter().for_each(|ticket| assert!(story.expect_commit(ticket).trace.retries <= 1));
    story.expect("berth", 201);
}

#[test]
fn runs_that_are_suspended_on_a_stuck_thread_do_not_each_hold_up_their_object() {
    let (mut story, member, other) = with_threads(32);
    story.submit(other, txn().add("berth", 1).work(ms(150)));
    story.run_for(ms(5));
    let waiters: Vec<_> = (0..200).map(|_| story.submit(member, txn().discover().add("berth", 1))).collect();
    story.run_for(ms(50));
    story.submit(member, txn().work(ms(50_000)));
    for ticket in waiters {
        let ended = story.expect_commit(ticket);
        assert!(ended.ended_at - ended.submitted_at < ms(2000) && ended.trace.retries <= 2);
    }
    story.expect("berth", 201);
}

#[test]
fn a_slow_body_that_keeps_to_its_declared_objects_is_not_run_again() {
    harbor_known_bugs::expect_failure(72, "it was run again", || {
        let (mut story, member, other) = with_threads(32);
        let slow = story.submit(member, txn().add("berth", 1).work(ms(300)));
        story.run_for(ms(100));
        story.commit(other, txn().add("berth", 1));
        assert_eq!(story.expect_commit(slow).runs, 1, "it was run again");
    });
}
