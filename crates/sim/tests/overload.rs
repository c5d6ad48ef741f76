//! A hub's window and a member's places: what waits for them, and what must not. Only a deadline refuses
//! anybody.

use crate::cast::{cell, port};
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::{NodeId, Settings};
use harbor_sim::{Outcome, Setup, Story, Ticket, ms, named, txn};
use std::time::Duration;

const WINDOW: usize = 4;

fn narrow_port() -> Story {
    Story::with(port().with(|settings| settings.limits.window = WINDOW))
}

fn took(story: &mut Story, ticket: Ticket) -> Duration {
    let ended = story.expect_commit(ticket);
    ended.ended_at - ended.submitted_at
}

/// How long a transaction takes that wants nothing of anybody else's.
fn calm_wait(story: &mut Story, member: NodeId) -> Duration {
    let ticket = story.submit(member, txn().add("tug", 1));
    took(story, ticket)
}

#[test]
fn a_flood_from_one_member_waits_in_order_and_does_not_crowd_out_its_neighbour() {
    let mut story = narrow_port();
    let (_, [flooder, neighbour]) = cell(&story, 3);
    let flood = Vec::from_iter((0..400).map(|n| story.submit(flooder, txn().add(&format!("box {n}"), 1))));
    story.run_for(ms(10));
    assert!(calm_wait(&mut story, neighbour) < ms(50));
    let waits = Vec::from_iter(flood.into_iter().step_by(40).map(|ticket| took(&mut story, ticket)));
    assert!(waits.is_sorted() && waits[9] > ms(200), "they went all at once: {waits:?}");
}

#[test]
fn parked_requests_leave_the_window_to_others() {
    let mut story = narrow_port();
    let nodes = story.nodes();
    let lift = |number: usize| (nodes[number % nodes.len()], txn().add("crane", 1).work(ms(10)));
    let lifts = Vec::from_iter((0..480).map(lift).map(|(node, lift)| story.submit(node, lift)));
    story.run_for(ms(600));
    let wait = calm_wait(&mut story, nodes[59]);
    assert!(wait < ms(50), "{wait:?}");
    lifts.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

#[test]
fn requests_queued_behind_slow_bodies_keep_the_window_only_for_a_while() {
    let mut story = narrow_port();
    let ((_, [holder]), (_, [waiter])) = (cell(&story, 1), cell(&story, 3));
    let cranes = Vec::from_iter((0..WINDOW).map(|n| format!("crane {n}")));
    cranes.iter().for_each(|crane| _ = story.submit(holder, txn().add(crane, 1).work(ms(4000))));
    story.run_for(ms(400));
    cranes.iter().for_each(|crane| _ = story.submit(waiter, txn().add(crane, 1)));
    let wait = calm_wait(&mut story, waiter);
    assert!(wait < ms(300), "{wait:?}");
}

#[test]
fn running_bodies_leave_the_window_to_others() {
    let mut story = narrow_port();
    let (_, [member]) = cell(&story, 3);
    (0..WINDOW).for_each(|n| _ = story.submit(member, txn().add(&format!("crane {n}"), 1).work(ms(150))));
    assert!(calm_wait(&mut story, member) < ms(50));
}

const PLACES: usize = 256;

fn crowded_port() -> Story {
    Story::with(port().with(|settings| settings.limits.open_txns = PLACES))
}

#[test]
fn a_full_member_refuses_nothing() {
    let mut story = crowded_port();
    let (_, [member]) = cell(&story, 3);
    let lift = |n: usize| txn().add(&format!("box {n}"), 1).add(&format!("crane {}", n % 50), 1);
    let flood = Vec::from_iter((0..20 * PLACES).map(|n| story.submit(member, lift(n))));
    flood.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert!(story.reached(Rare::TransactionWaitsForPlace) > 0);
}

#[test]
fn backlogs_on_several_objects_leave_places_to_others() {
    let mut story = crowded_port();
    let (_, [member]) = cell(&story, 3);
    let lift = |n: usize| txn().add(&format!("crane {}", n % 4), 1).work(ms(5));
    let flood = Vec::from_iter((0..8 * PLACES).map(|n| story.submit(member, lift(n))));
    story.run_for(ms(300));
    let wait = calm_wait(&mut story, member);
    assert!(wait < ms(50), "{wait:?}");
    flood.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

/// As a script's text is read by all who run it, whatever their keys.
#[test]
fn backlogs_that_share_an_object_do_not_starve_its_other_users() {
    let mut names = ["crane", "berth", "tariff"];
    names.sort_by_key(|name| named(name));
    for shared in names {
        let mut story = crowded_port();
        let (_, [member]) = cell(&story, 3);
        let mut flood = Vec::new();
        for hot in names.into_iter().filter(|&name| name != shared) {
            let lift = || txn().add(hot, 1).work(ms(5));
            flood.extend((0..PLACES).map(|_| story.submit(member, lift())).collect::<Vec<_>>());
        }
        for hot in names.into_iter().filter(|&name| name != shared) {
            let lift = || txn().read(shared).add(hot, 1).work(ms(5));
            flood.extend((0..4 * PLACES).map(|_| story.submit(member, lift())).collect::<Vec<_>>());
        }
        story.run_for(ms(2500));
        let ended = story.commit(member, txn().read(shared));
        let wait = ended.ended_at - ended.submitted_at;
        assert!(wait < ms(500), "a reader of {shared} waited {wait:?}");
        flood.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    }
}

#[test]
fn a_transaction_that_misses_its_deadline_changes_nothing_and_one_that_has_begun_is_carried_through() {
    let mut story = Story::with(port());
    let ((_, [holder]), (_, [waiter])) = (cell(&story, 1), cell(&story, 3));
    let long = story.submit(holder, txn().add("crane", 1).work(ms(180)).deadline_in(ms(50)));
    story.run_for(ms(20));
    let hasty = story.submit(waiter, txn().add("crane", 10).deadline_in(ms(20)));
    assert_eq!(story.wait_for(hasty).outcome, Outcome::Failed(Failure::DeadlineMissed));
    assert_eq!(story.outcome(long), None);
    story.expect_commit(long);
    story.expect("crane", 1);
}

/// First come, first served would admit each transaction just as its time ran out, and next to none would
/// commit.
#[test]
fn lasting_overload_with_deadlines_commits_as_much_as_without() {
    let commits_in_the_last_second = |within: Duration, places: usize| {
        let limit =
            |settings: &mut Settings| (settings.limits.window, settings.limits.open_txns) = (WINDOW, places);
        let mut story = Story::with(Setup { thorough: false, ..port().with(limit) });
        let ((_, [member]), mut before) = (cell(&story, 3), 0);
        for step in 0..4000 {
            (0..8).for_each(|n| {
                _ = story.submit(member, txn().add(&format!("box {step}.{n}"), 1).deadline_in(within))
            });
            story.run_for(ms(1));
            if step == 3000 {
                before = story.counters().committed;
            }
        }
        story.counters().committed - before
    };
    // The queue forms at the member, and then in the admission queue.
    for places in [32, 8192] {
        let [hasty, patient] = [ms(500), ms(60_000)].map(|within| commits_in_the_last_second(within, places));
        assert!(
            patient < 6000 && hasty * 10 > patient * 9,
            "{hasty} against {patient}, with {places} places"
        );
    }
}

#[test]
fn a_node_that_has_given_up_commits_what_is_submitted_as_the_partition_ends() {
    let mut story = Story::new(5);
    let (_, member) = story.hub_and_member();
    let cut = story.isolate(&[member]);
    let first = story.submit(member, txn().add("berth", 1));
    assert_eq!(story.wait_for(first).outcome, Outcome::Failed(Failure::Unavailable));
    story.mend(cut);
    story.commit(member, txn().add("berth", 1));
}

/// Requests that miss their deadline in the directory still cost it their turns, so only few may be there.
#[test]
fn a_backlog_waits_at_the_hubs_and_not_at_the_root() {
    let mut story = narrow_port();
    let nodes = story.nodes();
    let lift = || txn().add("crane", 1).work(ms(2)).deadline_in(ms(1000));
    let lifts = Vec::from_iter((0..12_000).map(|number| story.submit(nodes[number % nodes.len()], lift())));
    story.run_for(ms(500));
    let root = story.node(story.view().root).unwrap();
    let parked = root.sighting(harbor_sim::named("crane")).parked.len();
    assert!((50..1000).contains(&parked), "{parked}");
    let wait = calm_wait(&mut story, nodes[59]);
    assert!(wait < ms(50), "{wait:?}");
    lifts.into_iter().for_each(|ticket| _ = story.wait_for(ticket));
}

/// With a floor under each object's share, these would together take every place in the directory.
#[test]
fn hundreds_of_backlogs_leave_places_at_the_hub_for_other_work() {
    let setup = port().with(|settings| settings.limits.window = 100);
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let (_, [busy, calm]) = cell(&story, 3);
    let lift = |number: usize| txn().add(&format!("crane {}", number % 200), 1).work(ms(20));
    let lifts = Vec::from_iter((0..8000).map(|number| story.submit(busy, lift(number))));
    story.run_for(ms(1500));
    let tugs =
        Vec::from_iter((0..3000).map(|number| story.submit(calm, txn().add(&format!("tug {number}"), 1))));
    let longest = tugs.into_iter().map(|ticket| took(&mut story, ticket)).max().unwrap();
    // Lifts that queue behind others, and are not parked, still take half the window. With a floor this is 2.5 s.
    assert!(longest < ms(1500), "{longest:?}");
    lifts.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

#[test]
fn a_jump_of_its_hubs_clock_costs_no_transaction_its_deadline() {
    let mut story = Story::with(port().with(|settings| settings.limits.window = WINDOW));
    let (hub, [member]) = cell(&story, 3);
    let lift = |n: usize| txn().add(&format!("box {n}"), 1).deadline_in(ms(60_000));
    let flood = Vec::from_iter((0..1000).map(|n| story.submit(member, lift(n))));
    story.run_for(ms(20));
    story.jump_clock(hub, 61_000_000);
    flood.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

#[test]
fn the_periodic_check_looks_only_at_what_is_due_whatever_the_backlog() {
    let mut story = Story::with(Setup { thorough: false, ..port() });
    let (_, [member]) = cell(&story, 3);
    let lift = |within| txn().add("crane", 1).work(ms(20)).deadline_in(within);
    // Some of each kind are open, and the rest wait for the object's share.
    let both = |_| [ms(500), ms(600_000)].map(|within| story.submit(member, lift(within)));
    let tickets = Vec::from_iter((0..2000).map(both));
    story.run_for(ms(400));
    let checked = story.counters().txns_checked;
    assert!(checked < 100 && story.reached(Rare::TransactionWaitsForObjectShare) > 1000, "{checked}");
    story.run_for(ms(300));
    assert!(tickets.iter().all(|&[hasty, _]| story.outcome(hasty).is_some()));
    assert_eq!(story.outcome(tickets[1999][1]), None);
    story.run_for(ms(1000));
    let checked = story.counters().txns_checked;
    assert!((1900..2400).contains(&checked), "{checked}");
}
