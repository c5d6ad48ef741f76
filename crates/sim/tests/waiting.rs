//! Transactions that wait for a change.

#[allow(dead_code)]
use crate::cast::{cell, port};
use harbor_core::client::Failure;
use harbor_core::planted::Bug;
use harbor_core::{Lane, MessageKind, NodeId, Rare, Settings};
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, named, reader, txn};
use std::collections::BTreeMap;
use std::time::Duration;

const MINUTE: Duration = Duration::from_secs(60);

fn waiting(story: &Story) -> usize {
    story.nodes().into_iter().filter_map(|id| story.node(id)).map(|node| node.status().waiting_txns).sum()
}

/// Returns once they are all suspended, and the cluster is quiet.
fn suspend(story: &mut Story, bodies: impl IntoIterator<Item = (NodeId, Txn)>) -> Vec<Ticket> {
    let before = waiting(story);
    let tickets = Vec::from_iter(bodies.into_iter().map(|(node, body)| story.submit(node, body)));
    for _ in 0..100 {
        story.run_for(ms(200));
        if waiting(story) == before + tickets.len() {
            return tickets;
        }
    }
    panic!("they do not all wait\n{}", story.describe());
}

fn suspend_one(story: &mut Story, node: NodeId, body: Txn) -> Ticket {
    suspend(story, [(node, body)])[0]
}

/// One on each node in turn.
fn everywhere(story: &Story, count: usize, body: impl Fn(usize) -> Txn) -> Vec<(NodeId, Txn)> {
    story.nodes().into_iter().cycle().zip((0..count).map(body)).collect()
}

fn planted(bug: Option<Bug>) -> Story {
    Story::with(port().with(|settings: &mut Settings| settings.planted = bug))
}

#[test]
fn a_waiter_runs_again_within_two_commits_of_the_change_and_has_no_retry() {
    let mut story = Story::with(port());
    let ((_, [crane, neighbour]), (_, [in_site]), (_, [far])) =
        (cell(&story, 0), cell(&story, 1), cell(&story, 4));
    for ship in [crane, neighbour, in_site, far] {
        let job = suspend_one(&mut story, crane, txn().take("jobs"));
        let push = story.commit(ship, txn().add("jobs", 1));
        let (pushed, commit) = (push.ended_at, push.ended_at - push.submitted_at);
        let job = story.expect_commit(job);
        assert_eq!((job.runs, job.waits, job.trace.retries), (2, 1, 0));
        assert!(job.ended_at - pushed <= 2 * commit, "{:?} after {commit:?}", job.ended_at - pushed);
    }
}

#[test]
fn ten_thousand_idle_waiters_send_nothing_and_outlast_the_lease_and_eviction() {
    let mut story = Story::with(port().with(|settings| settings.limits.resting_bytes = 1));
    let root = story.view().root;
    story.commit(root, (0..50).fold(txn(), |load, number| load.set(&format!("berth {number}"), 1)));
    // Every hub has a copy of some that exist, and of some that do not.
    let bodies = everywhere(&story, 10_000, |number| {
        txn().await_value(&format!("berth {}", number % 101), 2..=2).read(&format!("unread {number}"))
    });
    let tickets = suspend(&mut story, bodies);
    story.run_for(ms(5000));
    let before = story.counters();
    story.run_for(MINUTE / 2);
    let after = story.counters();
    assert_eq!((after.packets_sent, after.messages_handled), (before.packets_sent, before.messages_handled));
    assert_eq!((waiting(&story), after.waiters_woken), (10_000, 0));
    story.commit(root, (0..101).fold(txn(), |load, number| load.set(&format!("berth {number}"), 2)));
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    // Now that nobody waits for them, they are evicted.
    story.run_for(MINUTE / 4);
    for cell in &story.view().cells {
        let hub = story.node(cell.hub).unwrap();
        let sightings = (0..101).map(|number| hub.sighting(named(&format!("berth {number}"))));
        assert_eq!(sightings.filter(|seen| (seen.exclusive || seen.shared) && !seen.cached).count(), 0);
    }
}

#[test]
fn one_item_runs_one_body_of_a_thousand_on_sixty_nodes() {
    let mut story = Story::with(port());
    let bodies = everywhere(&story, 1000, |_| txn().take("jobs"));
    let tickets = suspend(&mut story, bodies);
    for (pushed, ship) in (1..=20).zip(story.nodes().into_iter().step_by(3)) {
        story.commit(ship, txn().add("jobs", 1));
        story.run_for(ms(200));
        assert_eq!((story.counters().waiters_woken, waiting(&story)), (pushed, 1000 - pushed as usize));
    }
    story.commit(story.view().root, txn().add("jobs", 980));
    assert!(tickets.into_iter().all(|ticket| story.expect_commit(ticket).runs == 2));
    story.expect("jobs", 0);
}

#[test]
fn a_waiter_that_goes_on_to_discover_wakes_one_more_in_each_cell_at_most() {
    let mut story = Story::with(port());
    let bodies =
        everywhere(&story, 1000, |number| txn().take("jobs").discover().add(&format!("crane {number}"), 1));
    suspend(&mut story, bodies);
    story.commit(story.view().root, txn().add("jobs", 1));
    story.run_for(ms(500));
    assert_eq!(waiting(&story), 999);
    assert!(story.counters().waiters_woken <= story.view().cells.len() as u64, "{:?}", story.counters());
}

#[test]
fn a_flag_wakes_all_its_waiters_and_a_level_those_below_it() {
    let mut story = Story::with(port());
    let bodies =
        everywhere(&story, 1000, |number| reader().await_value("tide", number as i64 + 1..=i64::MAX));
    let tickets = suspend(&mut story, bodies);
    for tide in [1, 500, 1000] {
        story.commit(story.view().root, txn().set("tide", tide));
        story.run_for(ms(100));
        assert!(
            tickets[..tide as usize].iter().all(|&ticket| story.outcome(ticket) == Some(Outcome::Committed))
        );
        assert_eq!(waiting(&story), 1000 - tide as usize);
    }
}

#[test]
fn a_cell_serves_its_oldest_waiter_first() {
    let mut story = Story::with(port());
    let ((_, cranes), (_, [ship])) = (cell::<4>(&story, 0), cell(&story, 3));
    let tickets = cranes.map(|crane| suspend_one(&mut story, crane, txn().take("jobs")));
    for ticket in tickets {
        story.commit(ship, txn().add("jobs", 1));
        story.expect_commit(ticket);
    }
}

/// All pushes come from one cell, which has a waiter for each of them. Returns how many of the 15 in other cells are served.
fn far_waiters_served(bug: Option<Bug>, gap_ms: u64, items: usize, discovers: bool) -> usize {
    let mut story = planted(bug);
    let (_, [ship, near]) = cell(&story, 0);
    let take = |number: usize| match discovers {
        true => txn().take("jobs").discover().add(&format!("crane {number}"), 1),
        false => txn().take("jobs"),
    };
    suspend(&mut story, (0..items).map(|number| (near, take(number))));
    let cranes = Vec::from_iter((1..story.view().cells.len()).flat_map(|other| cell::<3>(&story, other).1));
    let far = suspend(&mut story, cranes.into_iter().zip((items..).map(take)));
    let needed = (1..=items).find(|_| {
        story.submit(ship, txn().add("jobs", 1));
        story.run_for(ms(gap_ms));
        far.iter().all(|&ticket| story.outcome(ticket) == Some(Outcome::Committed))
    });
    let served = far.iter().filter(|&&ticket| story.outcome(ticket).is_some()).count();
    println!("an item each {gap_ms} ms: {served} of {} far waiters are served by {needed:?}", far.len());
    served
}

#[test]
fn no_cell_goes_without_while_the_pushers_own_has_waiters() {
    for (gap_ms, items) in [(1000, 30), (50, 60), (2, 1000)] {
        assert_eq!(
            [false, true].map(|discovers| far_waiters_served(None, gap_ms, items, discovers)),
            [15; 2]
        );
    }
    assert_eq!(far_waiters_served(Some(Bug::NeverYield), 50, 60, false), 0);
}

#[test]
fn a_waiter_that_wants_another_value_seldom_holds_others_up_and_not_for_long() {
    let mut story = Story::with(port());
    let ((_, [ship, near]), (_, [far])) = (cell(&story, 0), cell(&story, 4));
    suspend_one(&mut story, far, txn().await_value("jobs", 1000..=1000).add("jobs", 1));
    let tickets = suspend(&mut story, (0..100).map(|_| (near, txn().take("jobs"))));
    let waits = Vec::from_iter(tickets.into_iter().map(|ticket| {
        let pushed = story.commit(ship, txn().add("jobs", 1)).submitted_at;
        story.run_for(ms(200));
        story.expect_commit(ticket).ended_at - pushed
    }));
    let held_up = waits.iter().filter(|&&wait| wait > ms(100)).count();
    assert!((1..=8).contains(&held_up) && waits.iter().all(|&wait| wait < ms(200)), "{waits:?}");
}

#[test]
fn a_timeout_a_deadline_and_a_cancelling_leave_nothing_at_the_hub() {
    let mut story = Story::with(port());
    let ((_, [crane]), end) = (cell(&story, 0), story.now() + MINUTE / 4);
    let bodies =
        [txn().take("jobs").timeout_at(end), txn().take("jobs").deadline_in(MINUTE / 4), txn().take("jobs")];
    let [timed, late, cancelled] = suspend(&mut story, bodies.map(|body| (crane, body)))[..] else {
        unreachable!()
    };
    story.cancel(crane, cancelled);
    let timed = story.expect_commit(timed);
    assert!(timed.runs == 2 && timed.ended_at >= end && timed.ended_at < end + ms(50));
    for ticket in [late, cancelled] {
        assert_eq!(story.wait_for(ticket).outcome, Outcome::Failed(Failure::DeadlineMissed));
    }
    story.commit(crane, txn().add("jobs", 1));
    story.expect("jobs", 1);
    assert_eq!(
        story.reached(Rare::WatchedObjectFetchedAgain) + story.reached(Rare::RoundOfWaitersTakesLong),
        0
    );
}

#[test]
fn a_waiter_that_is_cancelled_while_its_record_is_out_takes_nothing_if_that_is_lost() {
    let mut story = Story::new(5);
    let (hub, member) = story.hub_and_member();
    let pop = suspend_one(&mut story, member, txn().take("jobs"));
    story.hold_from(member, hub, MessageKind::Record);
    let push = story.submit(hub, txn().add("jobs", 1));
    story.expect_commit(push);
    story.run_until("its record is on its way", |story| story.is_holding(member, hub));
    story.cancel(member, pop);
    story.kill(hub);
    assert_eq!(story.wait_for(pop).outcome, Outcome::Failed(Failure::DeadlineMissed));
    story.expect("jobs", 1);
}

#[test]
fn trap_56_the_change_comes_before_the_waiter_is_known_to_its_hub() {
    let mut story = Story::with(port());
    let ((hub, [crane]), (_, [ship])) = (cell(&story, 0), cell(&story, 3));
    // The first runs on a snapshot, which locks nothing, and the second in a turn that is taken away.
    for (name, start) in [("tide", reader()), ("shift", txn())] {
        let waiter = story.submit(crane, start.await_value(name, 1..=1).work(ms(1)).read(name));
        story.run_until("it has asked", |story| story.node(crane).unwrap().status().open_txns == 1);
        story.run_for(Duration::from_micros(300));
        story.hold(crane, hub, Lane::Data);
        story.run_for(ms(50));
        story.commit(ship, txn().set(name, 1));
        story.release(crane, hub);
        assert_eq!(story.expect_commit(waiter).waits, 1);
    }
}

#[test]
fn trap_57_what_a_waiter_read_is_cached_by_its_member_or_by_a_writer() {
    let mut story = Story::with(port());
    let (_, [crane, ship]) = cell(&story, 0);
    for writer in [crane, ship] {
        (0..3).for_each(|_| _ = story.commit(crane, txn().set("tide", 1)));
        let took_turn = story.reached(Rare::WaiterTakesTurn);
        let waiter = suspend_one(&mut story, crane, txn().await_value("tide", 9..=9));
        assert_eq!(story.reached(Rare::WaiterTakesTurn), took_turn + 1);
        // A write of the same value wakes nobody, so the writer comes to cache the object.
        (0..3).for_each(|_| _ = story.commit(writer, txn().set("tide", 1)));
        let local_commits = story.counters().local_commits;
        story.commit(writer, txn().set("tide", 9));
        assert_eq!(story.counters().local_commits, local_commits + 1);
        assert_eq!(story.expect_commit(waiter).runs, 2);
    }
}

#[test]
fn trap_58_the_hub_loses_its_copy_to_a_writer_that_changes_nothing() {
    for bug in [None, Some(Bug::LoseWatchedCopy)] {
        let mut story = planted(bug);
        let ((_, [crane]), (_, [other]), (_, [ship])) = (cell(&story, 0), cell(&story, 2), cell(&story, 4));
        let jobs = suspend(&mut story, [crane, other].map(|node| (node, txn().take("jobs"))));
        story.commit(ship, txn().set("jobs", 0));
        story.run_for(ms(3000));
        // Nor do two hubs take it from each other for ever.
        let packets = story.counters().packets_sent;
        story.run_for(ms(3000));
        assert_eq!((story.counters().packets_sent, story.counters().waiters_woken), (packets, 0));
        story.commit(ship, txn().add("jobs", 2));
        let wake =
            story.happens_within(ms(5000), |story| jobs.iter().all(|&job| story.outcome(job).is_some()));
        assert_eq!(wake, bug.is_none());
    }
}

#[test]
fn trap_59_the_one_waiter_that_is_woken_does_not_take_the_item() {
    let mishaps: [fn(&mut Story, NodeId, Ticket); 3] = [
        |story, node, _| story.cut_power(node),
        |story, node, _| story.pause(node),
        |story, node, ticket| story.cancel(node, ticket),
    ];
    for mishap in mishaps {
        let mut story = Story::with(port());
        let ((hub, [first, picky, last]), (_, [ship])) = (cell(&story, 0), cell(&story, 3));
        let woken = suspend_one(&mut story, first, txn().take("jobs"));
        suspend_one(&mut story, picky, txn().await_value("jobs", 5..=5));
        let job = suspend_one(&mut story, last, txn().take("jobs"));
        story.hold(hub, first, Lane::Data);
        story.submit(ship, txn().add("jobs", 1));
        story.run_until("it is woken", |story| {
            let queue = story.node(hub).unwrap().sighting(named("jobs")).wait_queue;
            queue.iter().any(|turn| turn.node == first && turn.running)
        });
        mishap(&mut story, first, woken);
        story.release(hub, first);
        story.expect_commit(job);
    }
}

#[test]
fn trap_60_a_waiter_is_fenced_and_the_news_is_lost() {
    // The member finds out by itself. It does so in the same view too, if nobody hears it complain.
    for (is_heard, bug) in [(true, None), (false, None), (true, Some(Bug::NeverPingHub))] {
        let mut story = Story::with(port().with(|settings| {
            settings.planted = bug;
            if !is_heard {
                settings.timing.give_up_after = 5 * MINUTE;
            }
        }));
        let (hub, [crane, ship]) = cell(&story, 0);
        let job = suspend_one(&mut story, crane, txn().take("jobs"));
        story.run_for(ms(3000));
        // It hears the leader all along, has nothing to send, and nothing is committed once the cut has healed.
        let cut = story.partition(&[crane], &[hub]);
        for other in story.nodes().into_iter().filter(|_| !is_heard) {
            story.hold(crane, other, Lane::Control);
        }
        story.commit(ship, txn().add("jobs", 1));
        story.run_for(MINUTE);
        story.mend(cut);
        assert_eq!(story.happens_within(MINUTE, |story| story.outcome(job).is_some()), bug.is_none());
        if bug.is_none() {
            story.expect_commit(job);
        }
    }
}

#[test]
fn no_waiter_sleeps_for_ever_after_a_cut_from_its_hub_whatever_its_role() {
    let mut fencings = 0;
    let cast = Story::with(port());
    let one_of_each = BTreeMap::from_iter(cast.nodes().into_iter().map(|node| (cast.roles(node), node)));
    for node in one_of_each.into_values() {
        for (span, way) in
            [1500, 5000, 30_000].into_iter().flat_map(|span| (0..4).map(move |way| (span, way)))
        {
            let mut story = Story::with(port());
            let hub = story.hub_of(node);
            let job = suspend_one(&mut story, node, txn().take("jobs"));
            story.run_for(ms(3000));
            match way {
                0 if hub != node => _ = story.partition(&[node], &[hub]),
                1 if hub != node => _ = story.partition_one_way(&[hub], &[node]),
                2 => _ = story.isolate(&[node]),
                _ => story.pause(node),
            }
            let ship = story.plain_members().into_iter().rfind(|&other| other != node).unwrap();
            story.submit(ship, txn().add("jobs", 1));
            story.run_for(ms(span));
            fencings += story.counters().fencings;
            story.heal();
            story.resume(node);
            let ends = story.happens_within(MINUTE, |story| story.outcome(job).is_some());
            assert!(ends, "{node:?}, {:?}, sleeps on after fault {way} of {span} ms", story.roles(node));
        }
    }
    assert!(fencings > 0);
}

#[test]
fn trap_61_the_hub_or_the_home_dies_with_the_change_or_before_it() {
    for (kills_home, has_committed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut story = Story::with(port());
        let ((hub, [crane]), (home, []), (_, [ship])) = (cell(&story, 0), cell(&story, 2), cell(&story, 4));
        let jobs = story.name_at(home, "jobs");
        let job = suspend_one(&mut story, crane, txn().take(&jobs));
        if has_committed {
            story.hold(hub, crane, Lane::Data);
            story.commit(ship, txn().add(&jobs, 1));
        }
        story.restart(if kills_home { home } else { hub });
        story.heal();
        if !has_committed {
            story.run_for(MINUTE / 4);
            story.commit(ship, txn().add(&jobs, 1));
        }
        assert_eq!(story.expect_commit(job).trace.retries, 0);
        story.expect(&jobs, 0);
    }
}

#[test]
fn trap_62_a_waiter_has_seen_a_write_that_is_then_lost() {
    let mut story = Story::with(port());
    let (hub, [crane, ship]) = cell(&story, 0);
    story.commit(ship, txn().set("berth free", 1));
    story.nodes().into_iter().for_each(|node| story.hold_from(hub, node, MessageKind::Closed));
    story.submit(ship, txn().set("berth free", 0));
    story.run_for(ms(5));
    let waiter = story.submit(crane, txn().take("berth free"));
    story.run_until("it waits", |story| waiting(story) == 1);
    story.cut_power(ship);
    story.cut_power(hub);
    story.expect_commit(waiter);
}

#[test]
fn trap_63_waiters_fill_every_place_and_a_cut_off_node_keeps_them_for_ever() {
    let mut story = Story::with(port().with(|settings| settings.limits.open_txns = 4));
    let (_, [crane, alone]) = cell(&story, 0);
    let jobs = suspend(&mut story, (0..100).map(|_| (crane, txn().take("jobs"))));
    let stranded = suspend_one(&mut story, alone, txn().take("jobs"));
    story.isolate(&[alone]);
    assert_eq!(story.wait_for(stranded).outcome, Outcome::Failed(Failure::Unavailable));
    story.commit(crane, txn().add("jobs", 100));
    jobs.into_iter().for_each(|job| _ = story.expect_commit(job));
}

#[test]
fn waiters_keep_up_with_a_steady_stream_at_a_few_runs_an_item() {
    let mut story = Story::with(port());
    let (nodes, bodies) = (story.nodes(), everywhere(&story, 4000, |_| txn().take("jobs")));
    let tickets = suspend(&mut story, bodies);
    // 4,000 a second, from everywhere: more than one round trip to a hub for each would allow.
    for &ship in nodes.iter().cycle().step_by(7).take(3000) {
        story.submit(ship, txn().add("jobs", 1));
        story.run_for(Duration::from_micros(250));
    }
    story.run_for(ms(150));
    let served = tickets.iter().filter(|&&ticket| story.outcome(ticket).is_some()).count();
    assert_eq!(served, 3000);
    assert!(story.counters().waiters_woken <= 4 * 3000, "{:?}", story.counters());
}

/// It has two requests out: the one that its hub let in to wake it, and its own. The first gives way to the second.
#[test]
fn a_waiter_whose_timeout_ends_as_it_is_woken_is_answered() {
    let mut story = Story::with(port());
    let ((_, [crane, ship, planner]), (_, [surveyor])) = (cell(&story, 0), cell(&story, 3));
    let start = story.now() + ms(2000);
    let run_to = |story: &mut Story, millis| story.run_for(start + ms(millis) - story.now());
    let pop = story.submit(crane, txn().take("jobs").timeout_at(start + ms(130)));
    run_to(&mut story, 0);
    // Its link turns slow, and the hub finds that out from these two.
    story.slow(crane, ms(60));
    story.submit(crane, txn().add("log 1", 1));
    story.submit(crane, txn().add("log 2", 1));
    // An item comes. The woken waiter's turn is behind a long body.
    run_to(&mut story, 100);
    story.submit(ship, txn().add("jobs", 1).work(ms(5)));
    story.submit(ship, txn().add("jobs", 1).work(ms(170)));
    // For a moment the hub's window is full: these wait for a report in another cell.
    run_to(&mut story, 130);
    let slots = Vec::from_iter((0..2000).map(|number| format!("slot {number}")));
    story.submit(surveyor, slots.iter().fold(txn(), |report, slot| report.add(slot, 1)).work(ms(170)));
    run_to(&mut story, 150);
    slots.iter().for_each(|slot| _ = story.submit(planner, txn().add(slot, 1)));
    run_to(&mut story, 1000);
    story.heal();
    story.expect_commit(pop);
    assert!(story.reached(Rare::SlowMemberTurnGivesWay) > 0);
}

/// A restarted node numbers its requests afresh, and its former self's turn ends while the new one's is out.
#[test]
fn a_restarted_program_that_waits_for_the_same_thing_is_woken() {
    let mut story = Story::with(port());
    let (hub, [crane, gauge]) = cell(&story, 0);
    let waiter = || txn().await_value("tide", 9..=9);
    let queue = |story: &Story| story.node(hub).unwrap().sighting(named("tide")).wait_queue;
    let slow = story.submit(gauge, txn().add("tide", 1).work(ms(150)));
    story.run_until("it has the tide", |story| queue(story).iter().any(|turn| turn.running));
    let ends_at = story.now() + ms(150);
    story.submit(crane, waiter());
    story.run_for(ms(10));
    story.restart(crane);
    story.run_until("it is back", |story| story.serves_newest(crane));
    let ticket = story.submit(crane, waiter());
    story.run_until("both turns are in the queue", |story| queue(story).len() == 3);
    // The slow body hands the tide straight to the waiter. Its own report to the hub is late.
    story.run_for(ends_at - story.now());
    story.hold(gauge, hub, Lane::Data);
    story.run_for(ms(4));
    assert_eq!(waiting(&story), 1);
    story.release(gauge, hub);
    story.expect_commit(slow);
    story.run_for(ms(1000));
    story.commit(gauge, txn().set("tide", 9));
    story.expect_commit(ticket);
}

/// A hub that is cut off goes on granting turns, so its waiters go on waking.
#[test]
fn a_waiter_that_wakes_now_and_then_learns_that_its_node_is_cut_off() {
    for span in [ms(1), ms(100), ms(5000)] {
        let mut story = Story::new(5);
        let (hub, _) = story.hub_and_member();
        let waiter = story.submit(hub, txn().await_value("gate", 1..=1).waking_after(span));
        story.run_for(ms(100));
        story.isolate(&[hub]);
        assert!(story.happens_within(ms(10_000), |story| story.outcome(waiter).is_some()), "{span:?}");
        assert_eq!(story.outcome(waiter), Some(Outcome::Failed(Failure::Unavailable)));
    }
}

/// Later than two seconds into the cut it sleeps on. Either way its time counts from the cut, and not from its item.
const ITEMS_IN_A_CUT: [(u64, bool); 2] = [(1500, true), (5000, false)];

#[test]
fn a_waiter_that_is_woken_on_a_cut_off_node_and_goes_on_to_write_fails_in_time() {
    for (after, is_woken) in ITEMS_IN_A_CUT {
        let mut story = Story::new(5);
        let (hub, _) = story.hub_and_member();
        let pop = suspend_one(&mut story, hub, txn().take("jobs"));
        story.isolate(&[hub]);
        story.submit(hub, txn().add("other", 1));
        story.run_for(ms(after));
        story.submit(hub, txn().add("jobs", 1));
        assert!(story.happens_within(ms(9000 - after), |story| story.outcome(pop).is_some()));
        let failure = if is_woken { Failure::Unknown } else { Failure::Unavailable };
        assert_eq!(story.outcome(pop), Some(Outcome::Failed(failure)));
    }
}

#[test]
fn a_waiter_that_is_woken_on_a_cut_off_node_and_finds_no_place_fails_in_time() {
    for (after, is_woken) in ITEMS_IN_A_CUT {
        let mut story = Story::with(Setup::new(5).with(|settings| settings.limits.open_txns = 4));
        let (hub, _) = story.hub_and_member();
        let pop = suspend_one(&mut story, hub, txn().take("jobs"));
        story.isolate(&[hub]);
        story.submit(hub, txn().add("other", 1));
        story.run_for(ms(after));
        story.submit(hub, txn().add("jobs", 1));
        (0..20).for_each(|_| _ = story.submit(hub, txn().add("other", 1)));
        assert!(
            story.happens_within(ms(9000 - after), |story| story.outcome(pop).is_some()),
            "it still waits"
        );
        assert_eq!(story.counters().waiters_woken, u64::from(is_woken));
        assert_eq!(story.outcome(pop), Some(Outcome::Failed(Failure::Unavailable)));
    }
}

#[test]
fn a_waiter_whose_node_has_lost_its_hub_is_woken_or_told() {
    let mut story = Story::with(port());
    let (hub, [crane, ship]) = cell(&story, 3);
    let pop = suspend(&mut story, [(crane, txn().take("jobs"))])[0];
    story.run_for(ms(5000));
    story.partition(&[crane], &[hub]);
    story.commit(ship, txn().add("jobs", 1));
    assert!(story.happens_within(MINUTE, |story| story.outcome(pop).is_some()), "it sleeps beside an item");
    // Its node has got another hub.
    story.expect_commit(pop);
}

#[test]
fn a_waiter_gets_its_item_by_a_detour_if_only_the_data_lane_from_its_hub_is_dead() {
    let mut story = Story::with(port());
    let (hub, [crane, ship]) = cell(&story, 3);
    let pop = suspend_one(&mut story, crane, txn().take("jobs"));
    story.run_for(ms(5000));
    story.hold(hub, crane, Lane::Data);
    story.commit(ship, txn().add("jobs", 1));
    assert!(story.happens_within(MINUTE, |story| story.outcome(pop).is_some()), "it sleeps beside an item");
    story.expect_commit(pop);
    story.release(hub, crane);
    story.expect("jobs", 0);
}

#[test]
fn a_waiter_is_told_if_only_the_data_lanes_to_its_node_are_dead() {
    let mut story = Story::with(port());
    let (_, [crane, ship]) = cell(&story, 3);
    let pop = suspend_one(&mut story, crane, txn().take("jobs"));
    story.run_for(ms(5000));
    story.nodes().into_iter().for_each(|node| story.hold(node, crane, Lane::Data));
    story.commit(ship, txn().add("jobs", 1));
    assert!(story.happens_within(MINUTE, |story| story.outcome(pop).is_some()), "it sleeps beside an item");
    assert_eq!(story.outcome(pop), Some(Outcome::Failed(Failure::Unavailable)));
    story.nodes().into_iter().for_each(|node| story.release(node, crane));
    story.expect("jobs", 1);
}

#[test]
fn a_waiter_sleeps_on_if_only_its_hubs_answers_to_pings_are_held_up() {
    let mut story = Story::with(port());
    let (hub, [crane, ship]) = cell(&story, 3);
    let pop = suspend_one(&mut story, crane, txn().take("jobs"));
    story.hold(hub, crane, Lane::Control);
    story.run_for(MINUTE);
    assert_eq!(story.outcome(pop), None);
    story.commit(ship, txn().add("jobs", 1));
    story.expect_commit(pop);
}

#[test]
fn a_waiter_on_a_busy_key_ends_at_its_deadline() {
    let mut story = Story::new(3);
    let body = txn().add("tide", 0).work(ms(20)).await_value("tide", -1..=-1);
    let waiter = story.submit(NodeId(1), body.deadline_in(ms(1000)));
    for _ in 0..600 {
        story.submit(NodeId(2), txn().add("tide", 1));
        story.run_for(ms(2));
    }
    assert_eq!(story.outcome(waiter), Some(Outcome::Failed(Failure::DeadlineMissed)));
}
