//! A hot object's value leaps from cell to cell, ahead of the hubs.

mod cast;

use cast::{cell, port};
use harbor_core::{Lane, NodeId};
use harbor_sim::{Story, Ticket, ms, txn};

const EACH: usize = 4;

/// Enough for a tour. Each body keeps the berth and its twin equal.
fn storm(story: &mut Story, members: &[NodeId]) -> Vec<(NodeId, Ticket)> {
    let asks = members.iter().flat_map(|&member| std::iter::repeat_n(member, EACH));
    asks.map(|member| (member, story.submit(member, txn().add("berth", 1).add("twin", 1)))).collect()
}

/// Each must have seen what the one before it wrote.
fn expect_one_after_another(story: &mut Story, tickets: impl Iterator<Item = Ticket>) {
    let mut seen = Vec::from_iter(tickets.map(|ticket| {
        let body = &story.expect_commit(ticket).body;
        (body.saw("berth"), body.saw("twin"))
    }));
    seen.sort();
    assert_eq!(seen, Vec::from_iter((0..seen.len() as i64).map(|count| (count, count))));
    story.expect("berth", seen.len() as i64);
}

#[test]
fn the_next_cell_runs_before_any_record_has_reached_a_hub_and_falls_with_the_giver() {
    let mut story = Story::with(port());
    let ((hub, [giver]), (_, [taker, follower])) = (cell(&story, 3), cell(&story, 4));
    let before = [0, 1, 2].map(|index| cell::<3>(&story, index).1).concat();
    let mut tickets = storm(&mut story, &before);
    story.run_for(ms(8));
    story.hold_from(giver, hub, "Record");
    tickets.extend(storm(&mut story, &[giver, taker, follower]));
    story.run_until("the value has passed through the next cell", |story| {
        story.node(taker).unwrap().counters().relays >= 2
    });
    story.run_for(ms(20));
    let mut behind = tickets.iter().filter(|(member, _)| [taker, follower].contains(member));
    assert!(behind.all(|&(_, ticket)| story.outcome(ticket).is_none()));

    story.kill(giver);
    let survivors = tickets.into_iter().filter(|&(member, _)| member != giver);
    expect_one_after_another(&mut story, survivors.map(|(_, ticket)| ticket));
    assert!(story.reached("hub: a leap is recanted") > 0);
}

#[test]
fn leaps_that_are_lost_are_made_up_for_by_the_hubs() {
    let mut story = Story::with(port());
    let cells = [0, 1, 2, 3, 4, 5].map(|index| cell::<3>(&story, index).1);
    let mut links = Vec::new();
    for pair in cells.windows(2) {
        links.extend(pair[0].iter().flat_map(|&giver| pair[1].map(|taker| (giver, taker))));
    }
    links.iter().for_each(|&(giver, taker)| story.hold(giver, taker, Lane::Data));
    let (view, tickets) = (story.view().id, storm(&mut story, &cells.concat()));
    expect_one_after_another(&mut story, tickets.iter().map(|&(_, ticket)| ticket));
    assert!(links.iter().any(|&(giver, taker)| story.is_holding(giver, taker)));
    assert!(tickets.iter().all(|&(_, ticket)| story.expect_commit(ticket).trace.retries == 0));
    assert_eq!(story.view().id, view);
}
