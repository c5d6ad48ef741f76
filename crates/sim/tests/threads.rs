//! Bodies and the few threads that they share.

use harbor_core::NodeId;
use harbor_core::client::{Failure, MAX_PAUSED_BODIES, MAX_RETRIES};
use harbor_core::{MessageKind, Rare};
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, txn};
use std::time::Duration;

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
    let (mut story, member, other) = with_threads(32);
    let slow = story.submit(member, txn().add("berth", 1).work(ms(300)));
    story.run_for(ms(100));
    story.commit(other, txn().add("berth", 1));
    assert_eq!(story.expect_commit(slow).runs, 1, "it was run again");
}

#[test]
fn a_declared_body_keeps_its_objects_for_its_whole_time_limit() {
    let slow = || txn().add("berth", 1).work(ms(4900));
    let (mut story, member, other) = with_threads(32);
    let mut runs_once = |before: &[(NodeId, Txn)], body: Txn, meanwhile: Option<Txn>| {
        before.iter().for_each(|(node, txn)| _ = story.commit(*node, txn.clone()));
        let slow = story.submit(member, body);
        story.run_for(ms(50));
        meanwhile.into_iter().for_each(|txn| _ = story.commit(other, txn));
        story.run_for(ms(50));
        story.commit(other, txn().add("berth", 1));
        let ended = story.expect_commit(slow);
        assert_eq!((ended.runs - ended.waits, ended.trace.retries), (1, 0));
    };
    runs_once(&[], slow(), None);
    // On what its member has cached, after a confirmation, and after a wait.
    runs_once(&[(member, txn().add("berth", 1)), (member, txn().add("berth", 1))], slow(), None);
    runs_once(&[], txn().add("berth", 1).reveal("berth").work(ms(4900)), None);
    runs_once(&[], txn().take("berth 2").add("berth", 1).work(ms(4900)), Some(txn().add("berth 2", 1)));
}

#[test]
fn a_declared_body_that_waits_for_a_thread_lets_others_in_and_runs_once() {
    for commits_before in [0, 2] {
        let (mut story, member, other) = with_threads(1);
        (0..commits_before).for_each(|_| _ = story.commit(member, txn().add("berth", 1)));
        story.submit(member, txn().work(ms(3000)));
        let queued = story.submit(member, txn().add("berth", 1));
        story.run_for(ms(10));
        let rival = story.commit(other, txn().add("berth", 1));
        assert!(rival.ended_at - rival.submitted_at < ms(500));
        assert_eq!(story.expect_commit(queued).runs, 1);
    }
}

#[test]
fn a_declared_body_is_not_fed_by_a_turn_that_is_revoked_as_it_ends() {
    let (mut story, member, hub) = with_threads(32);
    story.hold_from(hub, member, MessageKind::Revoked);
    let slow = story.submit(member, txn().add("berth", 1).work(ms(260)).revocable());
    story.run_for(ms(20));
    let next = story.submit(member, txn().add("berth", 1));
    story.run_for(ms(260));
    story.release(hub, member);
    assert_eq!(story.expect_commit(next).runs, 1);
    story.expect_commit(slow);
    story.expect("berth", 2);
}

#[test]
fn a_declared_body_is_not_fed_by_an_extended_turn_that_is_revoked_as_it_ends() {
    // Only a member's own turns then feed each other.
    let mut story = Story::with(Setup::new(3).with(|settings| settings.handoff = false));
    let (hub, member) = story.hub_and_member();
    // It loses its first run as it fetches the ship. So its second keeps its turn while it fetches the truck.
    let body = txn().add("berth", 1).work(ms(10)).discover().add("ship", 1);
    let slow = story.submit(member, body.work(ms(170)).add("truck", 1).work(ms(90)));
    story.run_for(ms(5));
    story.submit(hub, txn().add("berth", 1).work(ms(20)));
    story.run_for(ms(15));
    let next = story.submit(member, txn().add("berth", 1));
    story.hold_from(hub, member, MessageKind::Revoked);
    story.run_for(ms(330));
    assert!(story.reached(Rare::TurnExtended) == 1 && story.is_holding(hub, member));
    story.release(hub, member);
    assert_eq!(story.expect_commit(next).runs, 1);
    story.expect_commit(slow);
    story.expect("berth", 3);
}

#[test]
fn a_declared_body_keeps_nothing_on_a_paused_node_or_past_its_time_limit() {
    for (pauses, most) in [(true, ms(500)), (false, ms(5500))] {
        let (mut story, member, other) = with_threads(32);
        story.submit(member, txn().add("berth", 1).work(ms(50_000)));
        story.run_for(ms(10));
        if pauses {
            story.pause(member);
        }
        let rival = story.commit(other, txn().add("berth", 1));
        assert!(rival.ended_at - rival.submitted_at < most);
    }
}

/// Its bodies keep their threads while they are paused.
fn with_kept_threads(most: usize) -> (Story, NodeId, NodeId) {
    let story = Story::with(Setup { kept_threads: Some(most), ..Setup::new(3) });
    let (hub, member) = story.hub_and_member();
    (story, member, hub)
}

#[test]
fn a_run_that_finds_every_thread_kept_holds_up_nobody_and_is_not_retried() {
    let (mut story, member, other) = with_kept_threads(4);
    story.submit(other, txn().add("berth", 1).work(ms(20)));
    story.run_for(ms(5));
    let body = |number: u32| if number.is_multiple_of(2) { txn().discover() } else { txn() }.add("berth", 1);
    let bodies: Vec<_> = (0..40).map(|number| story.submit(member, body(number))).collect();
    for ticket in bodies {
        let ended = story.expect_commit(ticket);
        assert!(ended.ended_at - ended.submitted_at < ms(200) && ended.runs == 1, "{:?}", ended.trace);
    }
    assert!(story.reached(Rare::BodyWithNoThreadGivesUpObjects) > 0);
    story.expect("berth", 41);
}

#[test]
fn a_stream_of_bodies_that_keep_every_thread_starves_no_declared_body() {
    let (mut story, member, _) = with_kept_threads(4);
    let chain = |number: u32| txn().discover().add(&number.to_string(), 1).add("berth", 1);
    (0..20).for_each(|number| _ = story.submit(member, chain(number)));
    let victim = story.submit(member, txn().add("berth", 1));
    for number in 20..2000 {
        story.submit(member, chain(number));
        story.run_for(Duration::from_micros(100));
    }
    assert_eq!(story.outcome(victim), Some(Outcome::Committed));
}

/// The most bodies that have begun and not ended on that member, at any time until all these have committed.
fn most_begun(story: &mut Story, member: NodeId, tickets: &[Ticket]) -> usize {
    let mut most = 0;
    for &ticket in tickets {
        while story.outcome(ticket).is_none() {
            story.run_for(ms(1));
            most = most.max(story.node(member).unwrap().client().paused_bodies());
        }
        story.expect_commit(ticket);
    }
    most
}

#[test]
fn a_backlog_of_bodies_that_discover_their_objects_waits_without_threads() {
    for declares_one in [false, true] {
        let (mut story, member, _) = with_kept_threads(4096);
        let chain = |number: u32| {
            let first = if declares_one { txn() } else { txn().discover() }.add(&format!("box {number}"), 1);
            first.discover().add(&format!("berth {number}"), 1).add(&format!("crane {number}"), 1)
        };
        let tickets = Vec::from_iter((0..1000).map(|number| story.submit(member, chain(number))));
        let most = most_begun(&mut story, member, &tickets);
        assert!((MAX_PAUSED_BODIES / 2..=MAX_PAUSED_BODIES).contains(&most), "{most}");
        assert!(story.counters().retries <= if declares_one { 2000 } else { 0 });
    }
}

#[test]
fn bodies_that_wait_for_one_object_leave_threads_to_others() {
    let (mut story, member, other) = with_kept_threads(4096);
    story.submit(other, txn().add("berth", 1).work(ms(3000)));
    story.run_for(ms(20));
    let backlog = Vec::from_iter((0..500).map(|_| story.submit(member, txn().discover().add("berth", 1))));
    let ended = story.commit(member, txn().discover().add("crane", 1));
    assert!(ended.ended_at - ended.submitted_at < ms(500), "{:?}", ended.trace);
    assert!(most_begun(&mut story, member, &backlog) <= MAX_PAUSED_BODIES);
    story.expect("berth", 501);
}

#[test]
fn a_body_gets_no_time_limit_on_values_that_never_become_durable() {
    let mut story = Story::new(5);
    let (hub, _) = story.hub_and_member();
    story.commit(hub, txn().add("berth", 1));
    story.isolate(&[hub]);
    story.submit(hub, txn().add("berth", 1));
    let stuck = story.submit(hub, txn().add("berth", 1).work(ms(50_000)));
    assert_eq!(story.wait_for(stuck).outcome, Outcome::Failed(Failure::Unavailable));
}
