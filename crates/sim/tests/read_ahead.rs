//! Bodies that discover the same objects in the same order.

use harbor_core::NodeId;
use harbor_core::Rare;
use harbor_core::client::MAX_OBJECT_BYTES;
use harbor_sim::{Story, Txn, txn};

const TRIPS: Rare = Rare::BodyAsksForMoreObjects;

fn walk(first: Txn, seats: u32) -> Txn {
    (0..seats).fold(first.discover(), |walk, seat| walk.read(&format!("seat {seat}")))
}

#[test]
fn a_second_walk_takes_few_trips_and_finds_what_has_changed() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    story.commit(member, walk(txn(), 100));
    story.commit(hub, txn().set("seat 70", 7));
    assert_eq!(story.reached(TRIPS), 100);
    let second = story.commit(member, walk(txn(), 100));
    assert_eq!((second.body.saw("seat 70"), second.runs), (7, 1));
    assert!(story.reached(TRIPS) <= 105);
}

#[test]
fn writers_who_set_out_together_do_not_each_take_every_step() {
    let mut story = Story::new(3);
    let buyers = (0..300).map(|buyer| story.submit(NodeId(buyer % 3), walk(txn().add("sold", 1), 100)));
    buyers.collect::<Vec<_>>().into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect("sold", 300);
    assert!(story.reached(TRIPS) < 300 * 20, "{} trips", story.reached(TRIPS));
}

#[test]
fn a_guess_that_is_over_the_size_limit_fails_nobody() {
    let (mut story, node) = (Story::new(1), NodeId(0));
    story.commit(node, walk(txn(), 100));
    for seat in 30..100 {
        story.commit(node, txn().set(&format!("seat {seat}"), 1).padded_to(MAX_OBJECT_BYTES));
    }
    assert_eq!(story.commit(node, walk(txn(), 30)).runs, 1);
    assert_eq!(story.reached(Rare::WhatFetchedAheadTooLarge), 1);
}
