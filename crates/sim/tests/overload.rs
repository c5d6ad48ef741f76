//! A hub's window: what waits for it, and what must not.

mod cast;

use cast::{cell, port};
use harbor_core::NodeId;
use harbor_sim::{Story, Ticket, ms, txn};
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
fn requests_in_line_behind_slow_bodies_keep_the_window_only_for_a_while() {
    let mut story = narrow_port();
    let ((_, [holder]), (_, [waiter])) = (cell(&story, 1), cell(&story, 3));
    let cranes = Vec::from_iter((0..WINDOW).map(|n| format!("crane {n}")));
    cranes.iter().for_each(|crane| _ = story.submit(holder, txn().add(crane, 1).work(ms(4000))));
    // By then each has lost one turn, and has a second that may last a second.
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
