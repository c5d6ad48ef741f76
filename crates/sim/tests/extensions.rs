//! A second run keeps its turn while it fetches an object that nobody else wants.

use crate::cast;
use harbor_core::{Lane, Rare};
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, Ticket, Txn, ms, txn};
use std::time::Duration;

/// Each body declares nothing, so they form crowds.
fn storm(count: usize, third: impl Fn(usize) -> String) -> (Story, Vec<Ticket>) {
    storm_of(txn().discover(), count, third)
}

/// Each declares the berth, and so discovers the rest in turns.
fn storm_in_turns(count: usize, third: impl Fn(usize) -> String) -> (Story, Vec<Ticket>) {
    storm_of(txn(), count, third)
}

/// From all 24 nodes, so that none sees a storm of its own.
fn storm_of(start: Txn, count: usize, third: impl Fn(usize) -> String) -> (Story, Vec<Ticket>) {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(24) });
    let moor = |n: usize| -> Txn {
        let body =
            start.clone().add("berth", 1).discover().add(&format!("crane {}", n % 50), 1).add(&third(n), 1);
        body.work(Duration::from_micros(50))
    };
    let nodes = story.nodes();
    let tickets = Vec::from_iter((0..count).map(|n| story.submit(nodes[n % 24], moor(n))));
    (story, tickets)
}

fn ship(n: usize) -> String {
    format!("ship {n}")
}

fn truck(n: usize) -> String {
    format!("truck {}", n % 37)
}

fn lost_runs(story: &mut Story, tickets: Vec<Ticket>) -> Vec<u32> {
    tickets.into_iter().map(|ticket| story.expect_commit(ticket).runs - 1).collect()
}

#[test]
fn a_body_in_a_storm_loses_one_run_at_most_if_its_third_object_is_its_own() {
    let (mut story, tickets) = storm(3000, ship);
    let lost = lost_runs(&mut story, tickets);
    assert_eq!(lost.iter().max(), Some(&1), "3000 commits had {} aborts", lost.iter().sum::<u32>());
    story.expect("berth", 3000);
    story.expect("ship 2999", 1);
}

#[test]
fn a_storm_on_three_shared_objects_has_no_more_aborts_than_commits() {
    let (mut story, tickets) = storm(3000, truck);
    let aborts: u32 = lost_runs(&mut story, tickets).iter().sum();
    assert!(aborts <= 3000, "3000 commits had {aborts} aborts");
}

#[test]
fn a_storm_that_declares_one_of_three_shared_objects_has_no_more_aborts_than_commits() {
    let (mut story, tickets) = storm_in_turns(3000, truck);
    let aborts: u32 = lost_runs(&mut story, tickets).iter().sum();
    expect_failure(1631, "aborts", || assert!(aborts <= 3000, "3000 commits had {aborts} aborts"));
}

/// Those who are queued for a truck are behind the extended turn at the berth.
#[test]
fn an_extension_that_would_wait_in_a_cycle_is_withdrawn() {
    let (mut story, tickets) = storm_in_turns(37 * 50, truck);
    lost_runs(&mut story, tickets);
    assert!(story.reached(Rare::TurnExtended) > 0 && story.reached(Rare::ExtensionMeetsRival) > 0);
    (0..37).for_each(|n| story.expect(&truck(n), 50));
}

#[test]
fn members_that_pause_in_extended_turns_freeze_nobody() {
    let (mut story, tickets) = storm_in_turns(480, ship);
    story.run_until("a turn is extended", |story| story.reached(Rare::TurnExtended) > 20);
    let paused = Vec::from_iter(story.plain_members().into_iter().take(8));
    paused.iter().for_each(|&node| story.pause(node));
    let hub = story.hub_and_member().0;
    story.commit(hub, txn().add("berth", 1));
    paused.iter().for_each(|&node| story.resume(node));
    lost_runs(&mut story, tickets);
    story.expect("berth", 481);
}

/// Three sites, with two cells of four in each.
fn port() -> Setup {
    Setup { thorough: false, ..Setup::new(24).spread(3, 2) }.with(|settings| settings.cell_size = Some(4))
}

/// Bodies from all nodes in turn, each beside a declared writer of the berth. Returns how many lost a run.
fn beside_writers(story: &mut Story, body: impl Fn(usize) -> Txn) -> usize {
    let (nodes, mut tickets) = (story.nodes(), Vec::new());
    for n in 0..96 {
        tickets.push(story.submit(nodes[n * 5 % 24], body(n)));
        story.submit(nodes[n * 7 % 24], txn().add("berth", 1));
        story.run_for(ms(5));
    }
    lost_runs(story, tickets).into_iter().filter(|&lost| lost > 0).count()
}

fn walk(n: usize, steps: usize) -> Txn {
    (0..steps).fold(txn().add("berth", 1).discover(), |body, step| body.add(&format!("link {n}.{step}"), 1))
}

#[test]
fn a_turn_that_only_reads_is_not_extended() {
    let mut story = Story::with(port());
    let look = |n| txn().discover().read("berth").read(&format!("crane {n}")).read(&ship(n));
    assert!(beside_writers(&mut story, look) > 48);
    assert_eq!(story.reached(Rare::TurnExtended), 0);
}

#[test]
fn a_long_walk_teaches_its_whole_cell() {
    let mut story = Story::with(port());
    assert!(beside_writers(&mut story, |n| walk(n, 6)) > 48);
    let extended = story.reached(Rare::TurnExtended);
    assert!((1..=24).contains(&extended), "6 hubs of 24 members extended turns {extended} times");
}

/// Each member lets one run in 32 ask, and needs two that succeed.
#[test]
fn a_cell_does_not_go_without_extensions_for_thousands_of_runs() {
    let mut story = Story::with(port());
    beside_writers(&mut story, |n| walk(n, 6));
    let mut extended_in = |round: usize| {
        let before = story.reached(Rare::TurnExtended);
        beside_writers(&mut story, |n| walk(96 * round + n, 2));
        story.reached(Rare::TurnExtended) - before
    };
    let extended = Vec::from_iter((1..30).map(&mut extended_in));
    assert!(
        extended.last() > Some(&48),
        "of 96 bodies in each round, so many had an extension: {extended:?}"
    );
}

/// The body is handed the berth by a turn whose record never reaches the hub. That turn is dropped before the extension
/// is asked for, while it is on its way, or after it has joined. Another writer queues behind it at the crane.
#[test]
fn an_extended_turn_falls_with_the_one_that_fed_it() {
    let mut extended_and_fell = 0;
    for moment in 0..30 {
        let mut story = Story::with(cast::port());
        let (hub, [feeder, walker, other]) = cast::cell(&story, 1);
        story.commit(hub, txn().add("berth", 0).add("twin", 0));
        let walk = story.submit(walker, txn().add("berth", 1).discover().add("twin", 1).add("crane", 1));
        story.run_for(Duration::from_micros(50));
        story.submit(other, txn().read("berth").work(ms(3)));
        story.run_for(Duration::from_micros(50));
        let feed = story.submit(feeder, txn().add("berth", 10));
        story.run_for(ms(1));
        story.hold(feeder, hub, Lane::Data);
        let last = story.submit(other, txn().add("berth", 100));
        story.run_for(ms(2));
        let mut lift = None;
        for step in 0..=moment {
            lift = lift.or((step == 4).then(|| story.submit(other, txn().add("crane", 10))));
            story.run_for(Duration::from_micros(400));
        }
        let was_extended = story.reached(Rare::TurnExtended) > 0;
        story.break_link(feeder, hub, Lane::Data);
        story.heal();
        let mut seen = [walk, feed, last].map(|ticket| story.expect_commit(ticket).body.saw("berth"));
        seen.sort();
        assert!(seen[0] == 0 && [1, 10, 100].contains(&seen[1]), "they saw {seen:?} at {moment}");
        lift.inspect(|&lift| _ = story.expect_commit(lift));
        assert_eq!(story.read_on(hub, "berth"), 111);
        assert_eq!(story.read_on(hub, "crane"), if lift.is_some() { 11 } else { 1 });
        extended_and_fell +=
            u32::from(was_extended && story.reached(Rare::HandedOffTurnFallsWithOneBefore) > 0);
    }
    assert!(extended_and_fell > 0);
}

/// The crane is on its way from another site, when a neighbour queues for it behind the extension.
#[test]
fn whoever_queues_behind_an_extension_follows_the_turn_that_it_joins() {
    let mut story = Story::with(cast::port());
    let (hub, [walker, other]) = cast::cell(&story, 1);
    story.commit(story.view().cells[5].hub, txn().add("crane", 0));
    story.commit(hub, txn().add("berth", 0).add("twin", 0));
    let walk = story.submit(walker, txn().add("berth", 1).discover().add("twin", 1).add("crane", 1));
    // The second run waits for the first writer, and the last waits for it.
    let write = || txn().add("berth", 10);
    for (after_us, rival) in [(50, txn().read("berth").work(ms(3))), (50, write()), (1000, write())] {
        story.run_for(Duration::from_micros(after_us));
        story.submit(other, rival);
    }
    story.run_until("it finds the crane", |story| story.reached(Rare::BodyAsksForMoreObjects) == 2);
    story.run_for(ms(1));
    let lift = story.submit(other, txn().add("crane", 10));
    assert_eq!(story.reached(Rare::TurnExtended), 0);
    assert_eq!(story.expect_commit(walk).runs, 2);
    assert_eq!(story.reached(Rare::TurnExtended), 1);
    assert_eq!(story.expect_commit(lift).body.saw("crane"), 1);
    story.expect("crane", 11);
}
