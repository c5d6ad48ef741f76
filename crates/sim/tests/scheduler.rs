//! Who gets each object next. Numbers are those of the traps in `journal/traps.md`.

use crate::cast::{cell, port};
use harbor_core::Rare;
use harbor_core::client::{Failure, MAX_RETRIES};
use harbor_core::{NodeId, Time};
use harbor_sim::{Outcome, Setup, Story, Ticket, ms, named, txn};
use std::time::Duration;

/// Every node asks for the berth this many times, each with a stack of its own.
fn storm(story: &mut Story, berth: &str, each: usize) -> Vec<(NodeId, Ticket)> {
    let asks = story.nodes().into_iter().flat_map(|node| (0..each).map(move |number| (node, number)));
    let submit = |(node, number)| {
        (node, story.submit(node, txn().add(berth, 1).add(&format!("{berth} stack {node}.{number}"), 1)))
    };
    asks.map(submit).collect()
}

fn is_pinned(story: &Story, name: &str) -> bool {
    story.node(story.view().root).unwrap().sighting(named(name)).held_by_token
}

/// With no reservations, a slow reader of a busy object keeps losing until it has the token.
fn port_without_reservations() -> Setup {
    port().with(|settings| settings.reservations = false)
}

/// Keeps a crowd writing to the tide until `until` holds.
fn churn(story: &mut Story, until: impl Fn(&Story) -> bool) -> Vec<Ticket> {
    let writers = [1, 3, 4, 5].map(|index| cell::<3>(story, index).1).concat();
    churn_from(story, &writers, until)
}

fn churn_from(story: &mut Story, writers: &[NodeId], until: impl Fn(&Story) -> bool) -> Vec<Ticket> {
    let (mut writes, start) = (Vec::new(), story.now());
    while !story.happens_within(ms(2), &until) {
        assert!(story.now() - start < ms(20_000), "waited in vain");
        writes.extend(writers.iter().map(|&writer| story.submit(writer, txn().add("tide", 1))));
    }
    writes
}

/// Each run that is restarted gets one object further, so it needs more objects than it has retries.
fn chaser() -> harbor_sim::Txn {
    let start = txn().discover().add("tide", 1_000_000);
    (0..20).fold(start, |body, link| body.work(ms(2)).add(&format!("link {link}"), 1))
}

#[test]
fn a_storm_visits_each_member_about_once_with_no_retry() {
    let mut story = Story::with(port());
    let mut order: Vec<(i64, NodeId)> = Vec::new();
    for (node, ticket) in storm(&mut story, "berth", 8) {
        let ended = story.expect_commit(ticket);
        assert_eq!(ended.trace.retries, 0);
        order.push((ended.body.saw("berth"), node));
    }
    order.sort();
    let moves = order.windows(2).filter(|pair| pair[0].1 != pair[1].1).count();
    assert!(moves < 80, "{moves} moves for 60 members");
    assert!(story.counters().handoffs > 40);
    story.expect("berth", 480);
}

#[test]
fn a_parked_transaction_claims_nothing() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [bob])) = (cell(&story, 0), cell(&story, 5));
    story.submit(alice, txn().add("berth", 1).work(ms(150)));
    story.run_for(ms(10));
    storm(&mut story, "berth", 2);
    story.run_for(ms(10));
    let parked = story.submit(bob, txn().add("berth", 1).add("crane", 1));
    story.run_for(ms(10));
    assert_eq!(story.commit(alice, txn().add("crane", 10)).body.saw("crane"), 0);
    assert_eq!(story.expect_commit(parked).body.saw("crane"), 10);
}

#[test]
fn unrelated_hot_spots_do_not_wait_for_each_other() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    let blocker = story.submit(alice, txn().add("north", 1).work(ms(180)));
    story.run_for(ms(10));
    storm(&mut story, "north", 2);
    for (_, ticket) in storm(&mut story, "south", 2) {
        story.expect_commit(ticket);
    }
    assert_eq!(story.outcome(blocker), None);
}

#[test]
fn a_busy_ring_waits_out_a_short_stall_and_starts_no_second_lap() {
    let mut story = Story::with(port());
    let (hub, []) = cell(&story, 3);
    let tickets = Vec::from_iter((0..100).flat_map(|berth| storm(&mut story, &format!("berth {berth}"), 2)));
    story.run_for(ms(40));
    story.pause(hub);
    story.run_for(ms(90));
    story.resume(hub);
    tickets.iter().for_each(|&(_, ticket)| _ = story.expect_commit(ticket));
    assert_eq!(story.reached(Rare::LateTurnLeftBehind), 0);
}

#[test]
fn a_member_that_is_paused_in_a_wait_queue_costs_one_deadline_and_is_then_skipped() {
    let mut story = Story::with(port());
    let (_, [sleeper]) = cell(&story, 3);
    let mut tickets = storm(&mut story, "berth", 4);
    story.run_for(ms(2));
    story.pause(sleeper);
    tickets.retain(|&(node, _)| node != sleeper);
    tickets.into_iter().for_each(|(_, ticket)| _ = story.expect_commit(ticket));
    assert_eq!(story.counters().fencings, 1);
    story.resume(sleeper);
    story.run_until("the sleeper has had its turns", |story| story.open_txns(sleeper).is_empty());
    story.expect("berth", 240);
}

#[test]
fn trap_8_a_parked_request_whose_object_has_left_climbs() {
    let mut story = Story::with(port());
    let ((_, near), (_, [far])) = (cell::<4>(&story, 0), cell(&story, 5));
    story.commit(near[0], txn().add("berth", 1));
    let mut tickets = vec![story.submit(far, txn().add("berth", 1))];
    for number in 0..200 {
        tickets.push(story.submit(near[number % 4], txn().add("berth", 1).work(ms(1))));
        story.run_for(ms(1) / 20);
    }
    // The last of those have sent for the berth again, so it must leave once more.
    tickets.push(story.submit(far, txn().add("berth", 1)));
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert!(story.reached(Rare::HeldRequestClimbs) > 0);
    story.expect("berth", 203);
}

#[test]
fn a_body_that_keeps_losing_takes_the_priority_token_and_commits_within_the_bound() {
    let mut story = Story::with(port_without_reservations());
    let (_, [alice]) = cell(&story, 0);
    let chase = story.submit(alice, chaser());
    let writes = churn(&mut story, |story| story.outcome(chase).is_some());
    assert!(story.expect_commit(chase).trace.retries <= MAX_RETRIES);
    assert_eq!(story.reached(Rare::BodyResortsToPriorityToken), 1);
    writes.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("tide", 1_000_000 + writes.len() as i64);
}

#[test]
fn trap_11_the_reservations_and_the_token_of_a_fenced_holder_are_released() {
    let mut story = Story::with(port_without_reservations());
    let ((_, [alice]), (_, [carol])) = (cell(&story, 0), cell(&story, 2));
    story.submit(alice, chaser());
    let mut writes = churn(&mut story, |story| is_pinned(story, "tide"));
    story.pause(alice);
    let second = story.submit(carol, chaser());
    writes.extend(churn(&mut story, |story| story.outcome(second).is_some()));
    story.expect_commit(second);
    assert_eq!(story.reached(Rare::FencedMemberTokenReleased), 1);
    assert_eq!(story.reached(Rare::BodyResortsToPriorityToken), 2);
    writes.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("tide", 1_000_000 + writes.len() as i64);
}

#[test]
fn readers_share_copies_and_the_exclusive_copy_stays() {
    let mut story = Story::with(port());
    let (hub, [alice]) = cell(&story, 0);
    story.commit(alice, txn().add("tides", 5));
    story.expect("tides", 5);
    assert!(story.node(hub).unwrap().sighting(named("tides")).exclusive);
    story.commit(alice, txn().add("tides", 1));
    story.expect("tides", 6);
}

#[test]
fn a_read_of_hundreds_of_busy_objects_finishes_and_is_consistent() {
    let mut story = Story::with(port());
    let (nodes, start): (_, Time) = (story.nodes(), story.now());
    let name = |number: usize| format!("stack {}", number % 300);
    let (mut census, mut number) = (None, 0);
    while census.is_none_or(|ticket| story.outcome(ticket).is_none()) {
        for _ in 0..20 {
            number += 1;
            story.submit(nodes[number % 60], txn().add(&name(number), 1).add(&name(number * 7 + 1), -1));
        }
        story.run_for(ms(1));
        assert!(story.now() - start < ms(5000), "the reader starves");
        if number == 1000 {
            census = Some(story.submit(nodes[59], (0..300).fold(txn(), |body, each| body.read(&name(each)))));
        }
    }
    let read = &story.expect_commit(census.unwrap()).body;
    assert_eq!((0..300).map(|each| read.saw(&name(each))).sum::<i64>(), 0);
}

/// For `span`, the nodes take turns to ask for the berth, twice a millisecond. `also` is called as often.
fn stream(story: &mut Story, span: u64, mut also: impl FnMut(&mut Story, usize)) -> Vec<(NodeId, Ticket)> {
    let (nodes, mut tickets) = (story.nodes(), Vec::new());
    for number in 0..span as usize * 2 {
        let node = nodes[number * 37 % nodes.len()];
        tickets.push((node, story.submit(node, txn().add("berth", 1))));
        also(story, number);
        story.run_for(ms(1) / 2);
    }
    tickets
}

/// The longest that nine in ten of them waited for their objects.
fn usual_wait(story: &mut Story, tickets: impl Iterator<Item = Ticket>) -> Duration {
    let traces = tickets.map(|ticket| story.expect_commit(ticket).trace);
    let mut waits: Vec<_> = traces.map(|trace| trace.directory + trace.travel + trace.wait_queue).collect();
    waits.sort();
    waits[waits.len() * 9 / 10]
}

#[test]
fn an_overloaded_object_delays_only_its_own_and_gives_up_only_those_with_a_deadline() {
    let mut story = Story::with(port());
    let (nodes, mut lifts) = (story.nodes(), Vec::new());
    let tickets = stream(&mut story, 1500, |story, number| {
        let lift = txn().add("crane", 1).work(ms(2));
        let lift = if number % 2 == 0 { lift } else { lift.deadline_in(ms(2000)) };
        lifts.push(story.submit(nodes[number * 23 % 60], lift));
    });
    let wait = usual_wait(&mut story, tickets.into_iter().map(|(_, ticket)| ticket));
    assert!(wait < ms(50), "the berth's transactions wait {wait:?}");
    let refusal = Outcome::Failed(Failure::DeadlineMissed);
    let refused = lifts.iter().filter(|&&ticket| story.wait_for(ticket).outcome == refusal).count();
    assert!(refused > 0);
    lifts.iter().step_by(2).for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("crane", (lifts.len() - refused) as i64);
}

#[test]
fn a_request_for_a_cold_object_of_a_late_turn_is_parked_and_claims_nothing() {
    let mut story = Story::with(port());
    let ((_, [alice, bob]), (_, [carol])) = (cell(&story, 0), cell(&story, 4));
    stream(&mut story, 50, |_, _| {});
    story.submit(alice, txn().add("berth", 1).add("crane", 1).work(ms(150)));
    story.run_until("it is admitted", |story| {
        story.node(story.hub_of(alice)).unwrap().sighting(named("crane")).exclusive
    });
    stream(&mut story, 80, |_, _| {});
    assert!(story.reached(Rare::LateTurnLeftBehind) > 0);
    let parked = story.submit(bob, txn().add("crane", 1).add("stack", 1));
    story.run_for(ms(5));
    assert_eq!(story.commit(carol, txn().add("stack", 10)).body.saw("stack"), 0);
    assert_eq!(story.expect_commit(parked).body.saw("stack"), 10);
}

#[test]
fn a_member_on_a_slow_link_is_not_visited_on_every_lap() {
    let mut story = Story::with(port());
    let (_, [straggler]) = cell(&story, 3);
    story.slow(straggler, ms(40));
    let tickets = stream(&mut story, 4000, |_, _| {});
    // Its hub needs two turns to notice.
    let others = tickets[1000..].iter().filter(|(node, _)| *node != straggler);
    let wait = usual_wait(&mut story, others.map(|&(_, ticket)| ticket));
    assert!(wait < ms(50), "the others wait {wait:?}");
    tickets.iter().for_each(|&(_, ticket)| _ = story.expect_commit(ticket));
    story.expect("berth", 8000);
}

#[test]
fn a_stall_of_a_second_is_worked_off_with_no_refusal() {
    let mut story = Story::with(port().with(|settings| settings.timing.suspect_after = ms(5000)));
    let (hub, []) = cell(&story, 3);
    let tickets = stream(&mut story, 3000, |story, number| match number {
        1000 => story.pause(hub),
        3000 => story.resume(hub),
        _ => {}
    });
    let wait = usual_wait(&mut story, tickets[4000..].iter().map(|&(_, ticket)| ticket));
    assert!(wait < ms(50), "half a second later they still wait {wait:?}");
    tickets.iter().for_each(|&(_, ticket)| _ = story.expect_commit(ticket));
}

#[test]
fn a_body_that_has_lost_twice_gets_reservations_and_needs_no_token() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [bob, carol]), (_, [dave])) = (cell(&story, 0), cell(&story, 3), cell(&story, 5));
    let chase = story.submit(alice, chaser());
    let mut writes = Vec::new();
    while !story.happens_within(ms(10), |story| story.outcome(chase).is_some()) {
        writes.push(story.submit([bob, dave, carol, dave][writes.len() % 4], txn().add("tide", 1)));
    }
    assert!((2..=4).contains(&story.expect_commit(chase).trace.retries));
    assert!(story.reached(Rare::WriterWaitsForReservation) > 0);
    writes.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("tide", 1_000_000 + writes.len() as i64);
}

#[test]
fn a_body_commits_within_the_bound_against_one_writer_that_never_pauses() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [bob])) = (cell(&story, 0), cell(&story, 5));
    let chase = story.submit(alice, chaser());
    let writes = churn_from(&mut story, &[bob], |story| story.outcome(chase).is_some());
    assert!(story.expect_commit(chase).trace.retries <= MAX_RETRIES);
    writes.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("tide", 1_000_000 + writes.len() as i64);
}

/// A chaser runs against writers of the tide. It may lose one run before its hub reserves for it, another before the
/// vertices above do, and one as the vertex that admits the writers begins to.
fn expect_reservations_to_hold(mut story: Story, chaser_at: NodeId, writers: &[NodeId], retries: u8) {
    let chase = story.submit(chaser_at, chaser());
    let writes = churn_from(&mut story, writers, |story| story.outcome(chase).is_some());
    assert_eq!(story.expect_commit(chase).trace.retries, retries);
    writes.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("tide", 1_000_000 + writes.len() as i64);
}

#[test]
fn a_reservation_holds_against_a_crowd() {
    let story = Story::with(port());
    let ((_, [alice]), crowd) = (cell(&story, 0), [1, 3, 4, 5].map(|index| cell::<3>(&story, index).1));
    expect_reservations_to_hold(story, alice, &crowd.concat(), 3);
}

#[test]
fn a_reservation_holds_against_writers_whom_their_hub_could_admit_by_itself() {
    let story = Story::with(port());
    let (_, [alice, bob, carol]) = cell(&story, 0);
    expect_reservations_to_hold(story, alice, &[bob, carol], 2);
}

#[test]
fn those_who_waited_for_the_token_are_served_on_a_tour() {
    let mut story = Story::with(port_without_reservations());
    let (_, [alice]) = cell(&story, 0);
    story.submit(alice, chaser());
    churn(&mut story, |story| is_pinned(story, "tide"));
    let (nodes, mut order) = (story.nodes(), Vec::new());
    let mut tickets = Vec::new();
    for number in 0..480 {
        let node = nodes[number * 37 % nodes.len()];
        tickets.push((node, story.submit(node, txn().add("tide", 1))));
        story.run_for(ms(1) / 10);
    }
    assert!(is_pinned(&story, "tide"));
    for (node, ticket) in tickets {
        order.push((story.expect_commit(ticket).body.saw("tide"), node));
    }
    order.sort();
    let moves = order.windows(2).filter(|pair| pair[0].1 != pair[1].1).count();
    assert!(moves < 150, "{moves} moves for 60 members");
}

#[test]
fn reservations_that_overlap_without_end_do_not_starve_a_writer() {
    // Among many hubs, a reader's step to an object that is at hand leaves a gap at the root.
    wait_among_readers(Story::with(port()), ms(2));
    let mut one_hub = Story::with(Setup::new(60).with(|settings| settings.cell_size = Some(60)));
    one_hub.commit(NodeId(0), txn().add("chart", 1));
    let waited = wait_among_readers(one_hub, ms(8));
    assert!(waited > ms(900), "the reservations left a gap after {waited:?}");
}

/// How long a writer waits for an object that one reader after another reserves.
fn wait_among_readers(mut story: Story, step: Duration) -> Duration {
    let (nodes, start, mut write) = (story.nodes(), story.now(), None);
    // Each loses runs over a tide of its own, and is a reservation holder by the time that it comes to the
    // chart.
    let reader = |number: usize| {
        let link = |link| if link == 8 { "chart".into() } else { format!("link {number}.{link}") };
        let start = txn().discover().read(&format!("tide {number}"));
        (0..30).map(link).fold(start, |body, link| body.work(step).read(&link))
    };
    for number in 0.. {
        let latest = number / 50;
        if number % 50 == 0 {
            story.submit(nodes[latest % 59], reader(latest));
        }
        story.submit(nodes[59], txn().add(&format!("tide {latest}"), 1));
        if number == 500 {
            write = Some(story.submit(nodes[59], txn().add("chart", 1)));
        }
        if story.happens_within(ms(1), |story| write.is_some_and(|write| story.outcome(write).is_some())) {
            break;
        }
        assert!(story.now() - start < ms(5000), "the writer starves");
    }
    story.expect_commit(write.unwrap()).trace.directory
}

#[test]
fn reservers_that_come_and_go_on_two_objects_let_a_writer_of_both_through() {
    let mut story = Story::with(port());
    let (nodes, mut writes) = (story.nodes(), Vec::new());
    let chaser = |number: usize| {
        let start = txn().discover().add(["east", "west"][number % 2], 1);
        (0..6).fold(start, |body, link| body.add(&format!("link {number}.{link}"), 1))
    };
    for number in 0..200 {
        story.submit(nodes[number * 37 % 60], chaser(number));
        writes.push(story.submit(nodes[number * 23 % 60], txn().add("east", 1).add("west", 1)));
        story.run_for(ms(10));
    }
    let wait = usual_wait(&mut story, writes.into_iter());
    assert!(wait < ms(500), "the writers wait {wait:?}");
}
