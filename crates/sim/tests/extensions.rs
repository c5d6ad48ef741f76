//! A second run keeps its turn while it fetches an object that nobody else wants.

use harbor_core::Rare;
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, Ticket, Txn, txn};
use std::time::Duration;

/// From all 24 nodes, so that none sees a storm of its own. Each body declares nothing.
fn storm(count: usize, third: impl Fn(usize) -> String) -> (Story, Vec<Ticket>) {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(24) });
    let moor = |n: usize| -> Txn {
        let body = txn().discover().add("berth", 1).add(&format!("crane {}", n % 50), 1).add(&third(n), 1);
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
    expect_failure(71, "aborts", || {
        let (mut story, tickets) = storm(3000, truck);
        let aborts: u32 = lost_runs(&mut story, tickets).iter().sum();
        assert!(aborts <= 3000, "3000 commits had {aborts} aborts");
    });
}

/// Those who are queued for a truck are behind the extended turn at the berth.
#[test]
fn an_extension_that_would_wait_in_a_cycle_is_withdrawn() {
    let (mut story, tickets) = storm(37 * 50, truck);
    lost_runs(&mut story, tickets);
    assert!(story.reached(Rare::TurnExtended) > 0 && story.reached(Rare::ExtensionMeetsRival) > 0);
    (0..37).for_each(|n| story.expect(&truck(n), 50));
}

#[test]
fn members_that_pause_in_extended_turns_freeze_nobody() {
    let (mut story, tickets) = storm(480, ship);
    story.run_until("a turn is extended", |story| story.reached(Rare::TurnExtended) > 20);
    let paused = Vec::from_iter(story.plain_members().into_iter().take(8));
    paused.iter().for_each(|&node| story.pause(node));
    let hub = story.hub_and_member().0;
    story.commit(hub, txn().add("berth", 1));
    paused.iter().for_each(|&node| story.resume(node));
    lost_runs(&mut story, tickets);
    story.expect("berth", 481);
}
