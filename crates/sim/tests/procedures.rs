//! Calls of procedures: when the hub runs them, and that each takes effect once, whatever fails.

use crate::cast::{cell, port};
use harbor_core::client::Failure;
use harbor_core::planted::Bug;
use harbor_core::{Lane, MessageKind, NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, named, txn};
use std::time::Duration;

fn book() -> Txn {
    txn().add("berth", 10).calling("book")
}

/// Submits the call while `bob` holds the berth for so long, and adds 1 to it.
fn behind(story: &mut Story, (bob, span): (NodeId, Duration), alice: NodeId, call: Txn) -> Ticket {
    story.submit(bob, txn().add("berth", 1).work(span));
    until_running(story, bob);
    story.submit(alice, call)
}

fn until_running(story: &mut Story, member: NodeId) {
    let hub = story.hub_of(member);
    story.run_until("its turn has come", |story| {
        let queue = story.node(hub).unwrap().sighting(named("berth")).wait_queue;
        queue.iter().any(|turn| turn.running && turn.node == member)
    });
}

fn until_hosted(story: &mut Story) {
    story.run_until("the hub has run the call", |story| story.counters().hosted_calls == 1);
}

#[test]
fn a_call_moves_only_if_it_meets_others() {
    let mut story = Story::with(port());
    let (_, [alice, bob]) = cell(&story, 0);
    story.commit(alice, book());
    assert_eq!(story.counters().hosted_calls, 0);
    let call = behind(&mut story, (bob, ms(50)), alice, book());
    let ended = story.expect_commit(call);
    assert_eq!((ended.body.saw("berth"), ended.runs, ended.trace.retries), (11, 1, 0));
    assert_eq!(story.counters().hosted_calls, 1);
    story.expect("berth", 21);
}

#[test]
fn a_result_that_dies_with_the_hub_is_found_in_the_log() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    story.hold_from(hub, alice, MessageKind::Durable);
    let call = behind(&mut story, (bob, ms(50)), alice, book());
    story.run_until("the result is on its way", |story| story.is_holding(hub, alice));
    story.cut_power(hub);
    let ended = story.expect_commit(call);
    assert_eq!((ended.body.saw("berth"), ended.runs), (1, 1));
    assert_eq!(story.reached(Rare::HostedCallSettledFromLog), 1);
    story.expect("berth", 11);
}

#[test]
fn a_call_that_dies_with_the_hub_is_run_by_its_caller_and_offered_to_no_other() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    let call = behind(&mut story, (bob, ms(50)), alice, book().work(ms(5)));
    until_running(&mut story, alice);
    story.kill(hub);
    for _ in 0..20 {
        story.submit(bob, txn().add("berth", 100).work(ms(5)));
    }
    assert_eq!(story.expect_commit(call).runs, 2);
    story.run_for(ms(1000));
    assert_eq!(story.counters().hosted_calls, 0);
    story.expect("berth", 2011);
}

#[test]
fn a_call_whose_epoch_is_lost_is_run_again() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    let call = behind(&mut story, (bob, ms(50)), alice, book().work(ms(1)));
    until_running(&mut story, alice);
    story.isolate(&[hub]);
    until_hosted(&mut story);
    story.cut_power(hub);
    assert_eq!(story.expect_commit(call).runs, 2);
    // His write was in the same epoch, and may run again after the call.
    story.run_until("bob has his answer", |story| story.open_txns(bob).is_empty());
    story.expect("berth", 11);
}

#[test]
fn a_broken_link_loses_no_result_and_leaves_no_offer_standing() {
    for is_too_late in [false, true] {
        let mut story = Story::with(port());
        let (hub, [alice, bob]) = cell(&story, 0);
        let call = behind(&mut story, (bob, ms(50)), alice, book());
        if is_too_late {
            until_hosted(&mut story)
        } else {
            story.run_for(ms(20))
        }
        story.break_link(alice, hub, Lane::Data);
        assert_eq!(story.expect_commit(call).runs, 1);
        assert_eq!(story.counters().hosted_calls, u64::from(is_too_late));
        story.expect("berth", 11);
    }
}

#[test]
fn a_call_that_misses_its_deadline_is_never_applied() {
    assert_eq!(berth_after_a_missed_deadline(None), 1);
    assert_eq!(berth_after_a_missed_deadline(Some(Bug::HostExpiredCall)), 11);
}

fn berth_after_a_missed_deadline(planted: Option<Bug>) -> i64 {
    let mut story = Story::with(port().with(|settings| settings.planted = planted));
    let (hub, [alice, bob]) = cell(&story, 0);
    // The request is held up, so by the hub's clock it has time left when its turn comes.
    story.hold(alice, hub, Lane::Data);
    let call = story.submit(alice, book().deadline_in(ms(300)));
    story.run_for(ms(280));
    behind(&mut story, (bob, ms(180)), bob, txn().read("crane"));
    story.release(alice, hub);
    let ended = story.wait_for(call);
    assert_eq!(ended.outcome, Outcome::Failed(Failure::DeadlineMissed));
    assert!(ended.ended_at - ended.submitted_at < ms(450));
    story.run_for(ms(500));
    story.read_on(bob, "berth")
}

#[test]
fn a_call_that_ran_in_time_does_not_miss_its_deadline_however_late_the_news() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    let call = behind(&mut story, (bob, ms(50)), alice, book().deadline_in(ms(100)));
    until_hosted(&mut story);
    story.hold(hub, alice, Lane::Data);
    story.run_for(ms(500));
    story.release(hub, alice);
    story.expect_commit(call);
    story.expect("berth", 11);
}

#[test]
fn a_caller_that_is_cut_off_does_not_know() {
    let mut story = Story::with(port());
    let (_, [alice, bob]) = cell(&story, 0);
    let call = behind(&mut story, (bob, ms(50)), alice, book().deadline_in(ms(100)));
    story.run_for(ms(20));
    story.isolate(&[alice]);
    assert_eq!(story.wait_for(call).outcome, Outcome::Failed(Failure::Unknown));
    story.heal();
    story.settle();
    story.expect("berth", 11);
}

#[test]
fn what_the_hub_cannot_run_is_run_by_the_caller() {
    let strays = book().discover().add("crane", 1);
    let writes_much = book().padded_to(10_000);
    for (call, retries) in [(book().unknown_to_hubs(), 0), (strays, 1), (writes_much, 1)] {
        let mut story = Story::with(port());
        let (_, [alice, bob]) = cell(&story, 0);
        let call = behind(&mut story, (bob, ms(50)), alice, call);
        let ended = story.expect_commit(call);
        assert_eq!((ended.trace.retries, ended.runs), (retries, u32::from(retries) + 1));
        assert_eq!(story.counters().hosted_calls, 0);
        story.expect("berth", 11);
    }
}

#[test]
fn a_call_that_hangs_goes_home_and_other_procedures_are_still_hosted() {
    let mut story = Story::with(port());
    let (_, [alice, bob, carol]) = cell(&story, 0);
    let hangs = txn().add("berth", 100).work(Duration::from_secs(3600)).calling("hang");
    let call = behind(&mut story, (bob, ms(50)), alice, hangs);
    story.run_for(ms(110));
    assert_eq!(story.reached(Rare::HostedRunIsLate), 1);
    let other = story.submit(carol, book());
    story.expect_commit(other);
    assert_eq!(story.counters().hosted_calls, 1);
    assert_eq!(story.wait_for(call).outcome, Outcome::Failed(Failure::TimeLimit));
    story.expect("berth", 11);
}

#[test]
fn slow_procedures_together_get_an_eighth_of_a_hub() {
    let mut story = Story::with(port());
    let (_, callers) = cell::<4>(&story, 0);
    let start = story.now();
    let call = |n: usize| txn().add("berth", 1).work(ms(2)).calling(["load", "unload"][n / 4 % 2]);
    let calls = Vec::from_iter((0..2000).map(|n| story.submit(callers[n % 4], call(n))));
    calls.into_iter().for_each(|call| _ = story.expect_commit(call));
    let (hosted, burst) = (ms(2) * story.counters().hosted_calls as u32, ms(50));
    assert!(hosted > burst && hosted < (story.now() - start) / 8 + burst, "{hosted:?}");
    story.expect("berth", 2000);
}

#[test]
fn a_hub_keeps_only_so_many_results_for_a_caller_that_does_not_collect_them() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    story.hold(hub, alice, Lane::Data);
    behind(&mut story, (bob, ms(50)), alice, book());
    let calls = Vec::from_iter((0..3000).map(|_| story.submit(alice, book())));
    story.run_for(ms(150));
    let uncollected = story.counters().hosted_calls;
    assert!((100..1400).contains(&uncollected), "{uncollected}");
    story.release(hub, alice);
    calls.into_iter().for_each(|call| _ = story.expect_commit(call));
    story.expect("berth", 30_011);
    // Once it has collected them, there is room again.
    let before = story.counters().hosted_calls;
    let call = behind(&mut story, (bob, ms(50)), alice, book());
    story.expect_commit(call);
    assert_eq!(story.counters().hosted_calls, before + 1);
}

/// A call may end the process that runs it.
#[test]
fn a_hub_runs_calls_only_while_the_cluster_can_lose_both_it_and_their_caller() {
    for (size, down, hosted) in [(3, 0, 0), (4, 0, 0), (5, 0, 1), (5, 1, 0), (7, 1, 1), (7, 2, 0)] {
        let mut story = Story::with(Setup::new(size).with(|settings| settings.cell_size = Some(10)));
        story.plain_members()[..down].iter().for_each(|&member| story.kill(member));
        story.run_for(ms(3000));
        let cell = story.view().cells[0].clone();
        let is_caller = |&id: &NodeId| id != cell.hub && story.node(id).is_some();
        let callers = Vec::from_iter(cell.members.iter().copied().filter(is_caller));
        story.commit(callers[0], txn().add("crane", 1));
        let call = behind(&mut story, (callers[0], ms(50)), callers[1], book());
        story.expect_commit(call);
        assert_eq!(story.counters().hosted_calls, hosted, "{size} nodes, {down} of them down");
    }
}

#[test]
fn a_call_that_fails_as_its_hub_dies_is_not_offered_to_the_next_when_it_is_sent_again() {
    let mut story = Story::with(port());
    let (hub, [_, _, _, alice, bob]) = cell(&story, 0);
    let call = behind(&mut story, (bob, ms(50)), alice, book().work(ms(5)).deadline_in(ms(60)));
    until_running(&mut story, alice);
    story.kill(hub);
    assert_eq!(story.wait_for(call).outcome, Outcome::Failed(Failure::DeadlineMissed));
    for (pause, hosted) in [(ms(3000), 0), (ms(60_000), 1)] {
        story.run_for(pause);
        assert_ne!(story.hub_of(alice), alice);
        let again = behind(&mut story, (bob, ms(50)), alice, book());
        story.expect_commit(again);
        assert_eq!(story.counters().hosted_calls, hosted);
    }
}
