//! A member's failure is its hub's business alone. Numbers are those of the traps in `journal/traps.md`.

use crate::cast::{cell, port};
use harbor_core::MessageKind;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::{Lane, NodeId};
use harbor_sim::{Outcome, Setup, Story, ms, named, txn};

/// Two turns in a row earn a member the object.
fn let_cache(story: &mut Story, member: NodeId, name: &str) {
    story.commit(member, txn().add(name, 1));
    story.commit(member, txn().add(name, 1));
    assert!(story.node(story.hub_of(member)).unwrap().sighting(named(name)).cached);
}

#[test]
fn a_member_runs_on_what_it_has_cached_without_asking() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    let_cache(&mut story, alice, "stack");
    let hops = story.counters().object_hops;
    story.commit(alice, txn().add("stack", 1));
    assert_eq!(story.counters().object_hops, hops);
    story.expect("stack", 3);
}

#[test]
fn only_a_body_that_discovers_leaves_the_short_path() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    let mut is_troubled = |body| {
        let (ticket, mut troubled) = (story.submit(alice, body), 0);
        story.run_until("it ends", |story| {
            troubled += story.node(alice).unwrap().client().troubled();
            story.outcome(ticket).is_some()
        });
        story.expect_commit(ticket);
        troubled > 0
    };
    // The third has its objects cached.
    (0..3).for_each(|_| assert!(!is_troubled(txn().add("stack", 1).read("tariff"))));
    assert!(is_troubled(txn().discover().add("berth", 1)));
}

/// Or its like would be taken for slow bodies, which a listing holds up for longer.
#[test]
fn a_hush_is_not_booked_as_the_time_of_a_body_that_then_runs_on_cached_objects() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    let_cache(&mut story, alice, "stack");
    story.hush(alice, ms(600));
    story.run_for(ms(50));
    let before = story.counters().local_commits;
    let trace = story.commit(alice, txn().add("stack", 1)).trace;
    assert_eq!(story.counters().local_commits, before + 1);
    assert!(trace.directory > ms(400) && trace.body < ms(100), "{trace:?}");
}

#[test]
fn a_paused_member_is_fenced_with_no_view_change() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [bob])) = (cell(&story, 0), cell(&story, 5));
    let_cache(&mut story, alice, "stack");
    let view = story.view().id;
    story.pause(alice);
    assert_eq!(story.commit(bob, txn().add("stack", 10)).body.saw("stack"), 2);
    story.resume(alice);
    assert_eq!(story.commit(alice, txn().add("stack", 100)).body.saw("stack"), 12);
    assert_eq!(story.view().id, view);
    story.expect("stack", 112);
}

#[test]
fn a_fenced_members_record_on_cached_objects_is_refused() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    let_cache(&mut story, alice, "stack");
    story.hold(alice, hub, Lane::Data);
    let late = story.submit(alice, txn().add("stack", 100));
    story.commit(bob, txn().add("stack", 10));
    story.release(alice, hub);
    assert_eq!(story.expect_commit(late).body.saw("stack"), 12);
    story.expect("stack", 112);
}

#[test]
fn trap_6_one_record_is_refused_and_the_next_accepted_and_then_the_view_changes() {
    let mut story = Story::with(port());
    let (hub, [alice]) = cell(&story, 0);
    // Alice never hears that her slow turn was revoked, nor what became of either record.
    let slow = story.submit(alice, txn().add("berth", 1).work(ms(260)).revocable());
    story.run_until("the hub is about to revoke", |story| {
        story.node(hub).unwrap().sighting(named("berth")).wait_queue.iter().any(|turn| turn.waited > ms(190))
    });
    let quick = story.submit(alice, txn().add("crane", 1).work(ms(80)));
    story.hold_from(hub, alice, MessageKind::Revoked);
    story.run_until("the revocation is on its way", |story| story.is_holding(hub, alice));
    story.run_for(ms(110));
    assert_eq!(story.reached(Rare::VoidTurnReportComesLate), 1);
    story.kill(hub);
    story.expect_commit(slow);
    story.expect_commit(quick);
    assert!(story.reached(Rare::RecordsSettledFromLog) > 0);
    story.expect("berth", 1);
    story.expect("crane", 1);
}

#[test]
fn trap_6_the_answer_is_lost_with_the_link() {
    let mut story = Story::with(port());
    let (hub, [alice]) = cell(&story, 0);
    story.hold_from(hub, alice, MessageKind::Durable);
    let booking = story.submit(alice, txn().add("berth", 1));
    story.run_until("the answer is on its way", |story| story.is_holding(hub, alice));
    story.break_link(hub, alice, Lane::Data);
    story.heal();
    story.expect_commit(booking);
    story.expect("berth", 1);
}

#[test]
fn trap_6_a_restarted_member_does_not_take_its_former_accepted_records_for_its_own() {
    let mut story = Story::with(port());
    let (hub, [alice]) = cell(&story, 0);
    for _ in 0..5 {
        story.commit(alice, txn().add("crane", 1));
    }
    story.restart(alice);
    story.settle();
    story.hold_from(alice, hub, MessageKind::Record);
    let booking = story.submit(alice, txn().add("berth", 1));
    story.run_until("record 1 is on its way", |story| story.is_holding(alice, hub));
    story.kill(hub);
    story.expect_commit(booking);
    story.expect("berth", 1);
}

#[test]
fn trap_7_what_was_run_on_a_handed_off_write_falls_with_it() {
    let mut story = Story::with(port());
    let (hub, [first, alice, bob]) = cell(&story, 0);
    story.submit(first, txn().add("berth", 1).work(ms(30)));
    story.run_for(ms(15));
    story.hold_from(alice, hub, MessageKind::Record);
    story.submit(alice, txn().add("berth", 10).add("crane", 10));
    story.run_until("alice is next in the wait queue", |story| {
        story.node(hub).unwrap().sighting(named("berth")).wait_queue.len() == 2
    });
    let by_alice = story.submit(alice, txn().add("crane", 100));
    let by_bob = story.submit(bob, txn().add("berth", 1000));
    story.run_until("alice has handed off the berth", |story| story.counters().handoffs >= 2);
    story.run_for(ms(20));
    assert_eq!((story.outcome(by_alice), story.outcome(by_bob)), (None, None));
    story.kill(alice);
    assert_eq!(story.expect_commit(by_bob).body.saw("berth"), 1);
    assert!(story.reached(Rare::HandedOffTurnFallsWithOneBefore) > 0);
    story.expect("berth", 1001);
    story.expect("crane", 0);
}

#[test]
fn a_handed_off_write_is_not_confirmed_before_its_hub_has_it() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    story.hold_from(alice, hub, MessageKind::Record);
    story.submit(alice, txn().add("berth", 1).work(ms(30)));
    story.run_for(ms(15));
    let watcher = story.submit(bob, txn().add("berth", 10).reveal("berth"));
    story.run_until("alice has handed off the berth", |story| story.counters().handoffs > 0);
    story.run_for(ms(80));
    story.kill(alice);
    story.release(alice, hub);
    assert_eq!(story.expect_commit(watcher).body.revealed, [0]);
    assert!(story.reached(Rare::HandedOffTurnFallsWithOneBefore) > 0);
}

#[test]
fn a_slow_body_that_was_handed_its_object_has_its_turn_revoked_like_any_other() {
    let mut story = Story::with(port());
    let (_, [alice, bob, carol]) = cell(&story, 0);
    story.submit(alice, txn().add("berth", 1).work(ms(30)));
    story.run_for(ms(15));
    let slow = story.submit(bob, txn().add("berth", 10).work(ms(900)).revocable());
    story.run_until("alice has handed off the berth", |story| story.counters().handoffs > 0);
    assert_eq!(story.commit(carol, txn().add("berth", 100)).body.saw("berth"), 1);
    assert!(story.outcome(slow).is_none() && story.counters().revocations > 0);
    story.expect_commit(slow);
    story.expect("berth", 111);
}

#[test]
fn a_handoff_that_is_lost_is_made_up_for_by_the_hub() {
    let mut story = Story::with(port());
    let (_, [alice, bob]) = cell(&story, 0);
    story.hold(alice, bob, Lane::Data);
    story.submit(alice, txn().add("berth", 1).work(ms(30)));
    story.run_for(ms(15));
    let booking = story.commit(bob, txn().add("berth", 10));
    assert_eq!((booking.body.saw("berth"), booking.trace.retries), (1, 0));
    assert!(story.is_holding(alice, bob));
}

#[test]
fn trap_9_a_skipped_turn_still_gathers_its_objects_and_their_copies() {
    let mut story = Story::with(port());
    let (hub, [alice, bob]) = cell(&story, 0);
    let ((_, [writer]), (readers_hub, [reader])) = (cell(&story, 2), cell(&story, 4));
    story.commit(writer, txn().add("tide", 1));
    story.commit(reader, txn().read("tide"));
    story.hold_from(readers_hub, hub, MessageKind::Move);
    story.submit(alice, txn().add("tide", 10));
    story.run_until("the copy is on its way back", |story| story.is_holding(readers_hub, hub));
    story.kill(alice);
    let next = story.submit(bob, txn().add("tide", 100));
    story.run_for(ms(50));
    assert!(story.node(hub).unwrap().sighting(named("tide")).wait_queue.iter().all(|turn| !turn.running));
    story.release(readers_hub, hub);
    story.expect_commit(next);
    story.expect("tide", 101);
}

#[test]
fn trap_12_a_members_slow_bodies_do_not_cost_its_fast_ones_their_turns() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    let slow = story.submit(alice, txn().add("plan", 1).work(ms(1500)).revocable());
    while story.outcome(slow).is_none() {
        assert_eq!(
            story.commit(alice, txn().add("crane", 1).add(&format!("{:?}", story.now()), 1)).trace.retries,
            0
        );
    }
    story.expect_commit(slow);
    let counters = story.counters();
    assert!(counters.revocations > 0);
    assert_eq!(counters.fencings, 0);
}

#[test]
fn a_slow_body_gets_longer_turns_until_it_fits() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [bob])) = (cell(&story, 0), cell(&story, 3));
    let slow = story.submit(alice, txn().add("berth", 1000).work(ms(1500)).revocable());
    let mut quick = 0;
    while story.outcome(slow).is_none() {
        story.commit(bob, txn().add("berth", 1));
        quick += 1;
    }
    assert_eq!(story.expect_commit(slow).trace.retries, 2);
    story.expect("berth", 1000 + quick);
}

#[test]
fn a_body_past_the_time_limit_fails_and_changes_nothing() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    for body in [txn().revocable(), txn()] {
        let endless = story.submit(alice, body.add("berth", 1).work(ms(30_000)));
        assert_eq!(story.wait_for(endless).outcome, Outcome::Failed(Failure::TimeLimit));
    }
    story.expect("berth", 0);
}

#[test]
fn trap_14_a_recall_is_answered_after_the_record_that_used_the_object() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [reader])) = (cell(&story, 0), cell(&story, 4));
    let_cache(&mut story, alice, "stack");
    let local = story.submit(alice, txn().add("stack", 10).work(ms(40)));
    assert_eq!(story.read_on(reader, "stack"), 12);
    assert_eq!(story.expect_commit(local).trace.retries, 0);
}

#[test]
fn trap_17_a_revoked_turns_record_is_refused_though_nobody_has_written_since() {
    let mut story = Story::with(port());
    let (hub, [alice]) = cell(&story, 0);
    story.hold_from(hub, alice, MessageKind::Revoked);
    let slow = story.submit(alice, txn().add("berth", 1).work(ms(260)).revocable());
    story.run_until("the record has come", |story| story.reached(Rare::VoidTurnReportComesLate) == 1);
    story.release(hub, alice);
    story.expect_commit(slow);
    story.expect("berth", 1);
}

#[test]
fn a_deleted_object_leaves_nothing_behind() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [reader])) = (cell(&story, 0), cell(&story, 4));
    story.commit(alice, txn().add("visit", 1));
    story.commit(alice, txn().set("visit", 0));
    story.commit(reader, txn().read("visit"));
    story.run_until("no node holds anything", |story| {
        story.nodes().iter().all(|&id| story.node(id).unwrap().status().objects_held == 0)
    });
    story.expect("visit", 0);
}

#[test]
fn idle_objects_go_home_when_a_hub_is_full_and_come_back_unchanged() {
    let mut story = Story::with(port().with(|settings| settings.limits.resting_bytes = 0));
    let (hub, [alice]) = cell(&story, 0);
    story.commit(alice, txn().add("stack", 7));
    story.run_until("the hub has let it go", |story| story.node(hub).unwrap().status().objects_held == 0);
    story.expect("stack", 7);
}

#[test]
fn a_late_revocation_does_not_void_a_record_made_on_cached_objects() {
    let mut story = Story::with(port());
    let (hub, [alice]) = cell(&story, 0);
    let_cache(&mut story, alice, "stack");
    story.commit(alice, txn().add("tariff", 1));
    story.expect("tariff", 1);
    story.commit(alice, txn().read("tariff"));
    story.commit(alice, txn().read("tariff"));
    // Another body has borrowed the tariff, so this one asks for a turn. It overruns that, finds that it
    // needs the stack too, and commits on what Alice caches while the revocation is still on its way.
    story.submit(alice, txn().read("tariff").work(ms(10)));
    let slow =
        story.submit(alice, txn().read("tariff").work(ms(260)).discover().add("stack", 100).revocable());
    story.hold_from(hub, alice, MessageKind::Revoked);
    story.run_until("the revocation is on its way", |story| story.is_holding(hub, alice));
    let local_commits = story.counters().local_commits;
    story.run_until("it has committed on cached objects", |story| {
        story.counters().local_commits > local_commits
    });
    story.release(hub, alice);
    story.expect_commit(slow);
    story.expect("stack", 102);
}

#[test]
fn a_body_that_keeps_confirming_loses_its_turn_like_any_slow_one() {
    let mut story = Story::new(5);
    let (hub, member) = story.hub_and_member();
    let polling = (0..1000).fold(txn().add("berth", 1), |txn, _| txn.reveal("berth").work(ms(1)));
    let poller = story.submit(member, polling.revocable());
    story.run_for(ms(20));
    let writer = story.commit(hub, txn().add("berth", 10));
    let waited = writer.ended_at - writer.submitted_at;
    assert!(waited < ms(250), "the writer waited {waited:?}");
    story.expect_commit(poller);
    story.expect("berth", 11);
}

#[test]
fn a_body_that_confirms_for_ever_meets_the_time_limit() {
    let mut story = Story::with(Setup::new(5).with(|settings| settings.timing.body_limit = ms(400)));
    let (_, member) = story.hub_and_member();
    for body in [txn().revocable(), txn()] {
        let poller = story.submit(member, (0..2000).fold(body.add("berth", 1), |txn, _| txn.reveal("berth")));
        assert_eq!(story.wait_for(poller).outcome, Outcome::Failed(Failure::TimeLimit));
    }
}

/// With the usual timing a turn is over long before its node gives up.
#[test]
fn a_turn_ends_at_once_if_its_transaction_fails_while_the_hub_holds_its_confirmation() {
    let mut story = Story::with(Setup::new(5).with(|settings| {
        (settings.timing.turn_deadline, settings.timing.give_up_after) = (ms(4000), ms(500));
    }));
    let (hub, member) = story.hub_and_member();
    story.hold_from(member, hub, MessageKind::Record);
    let shown = story.submit(member, txn().add("berth", 1).reveal("berth"));
    assert_eq!(story.wait_for(shown).outcome, Outcome::Failed(Failure::Unavailable));
    story.set_give_up_after(ms(60_000));
    story.run_for(ms(10));
    story.release(member, hub);
    story.commit(hub, txn().add("berth", 1));
    assert_eq!((story.counters().revocations, story.counters().fencings), (0, 0));
    story.expect("berth", 1);
}

/// The member looks at its clocks as often as ever, so its tests of the cluster renew its lease in time.
#[test]
fn long_turns_do_not_make_a_sound_node_give_up() {
    for nodes in [1, 5] {
        let mut story = Story::with(Setup::new(nodes).with(|settings| {
            (settings.timing.turn_deadline, settings.timing.body_limit) = (ms(60_000), ms(60_000));
        }));
        let node = *story.nodes().last().unwrap();
        let holder = story.submit(node, txn().add("crane", 1).work(ms(40_000)));
        story.run_for(ms(100));
        let waiter = story.submit(node, txn().add("crane", 1));
        story.run_for(ms(41_000));
        [holder, waiter].into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    }
}

/// Alice's early record is held up until Bob has drawn, and so has written the very bytes that she meant to.
fn draw_behind_a_lost_record(body: harbor_sim::Txn, fault: impl FnOnce(&mut Story, NodeId)) {
    let mut story = Story::with(port());
    let ((hub, [alice]), (_, [bob])) = (cell(&story, 0), cell(&story, 5));
    story.hold_from(alice, hub, MessageKind::Record);
    let late = story.submit(alice, body);
    story.run_until("the record is on its way", |story| story.is_holding(alice, hub));
    fault(&mut story, hub);
    let quick = story.submit(bob, txn().draw("tickets"));
    let bobs = story.expect_commit(quick).body.saw("tickets");
    story.release(alice, hub);
    story.resume(alice);
    assert_eq!((bobs, story.expect_commit(late).body.saw("tickets")), (0, 1));
    story.expect("tickets", 2);
}

#[test]
fn a_revoked_early_commit_is_not_taken_for_a_rivals_equal_one() {
    draw_behind_a_lost_record(txn().discover().draw("tickets"), |_, _| {});
}

#[test]
fn a_fenced_early_commit_is_not_taken_for_a_rivals_equal_one() {
    draw_behind_a_lost_record(txn().draw("tickets"), |_, _| {});
}

#[test]
fn an_early_commit_that_is_lost_with_its_hub_is_not_taken_for_a_rivals_equal_one() {
    draw_behind_a_lost_record(txn().draw("tickets"), |story, hub| {
        let (_, [alice]) = cell(story, 0);
        story.pause(alice);
        story.kill(hub);
    });
}
