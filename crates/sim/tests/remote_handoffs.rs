//! A hot object's value is handed off from cell to cell, ahead of the hubs.

mod cast;

use cast::{cell, port};
use harbor_core::MessageKind;
use harbor_core::Rare;
use harbor_core::{Lane, NodeId};
use harbor_sim::{Story, Ticket, Txn, ms, txn};

const EACH: usize = 4;

/// Keeps the berth and its twin equal.
fn booking() -> Txn {
    txn().add("berth", 1).add("twin", 1).find_equal("berth", "twin")
}

/// Enough for a tour.
fn storm(story: &mut Story, members: &[NodeId]) -> Vec<(NodeId, Ticket)> {
    let asks = members.iter().flat_map(|&member| std::iter::repeat_n(member, EACH));
    asks.map(|member| (member, story.submit(member, booking()))).collect()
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
    story.hold_from(giver, hub, MessageKind::Record);
    tickets.extend(storm(&mut story, &[giver, taker, follower]));
    story.run_until("the value has passed through the next cell", |story| {
        story.node(taker).unwrap().counters().handoffs >= 2
    });
    story.run_for(ms(20));
    let mut behind = tickets.iter().filter(|(member, _)| [taker, follower].contains(member));
    assert!(behind.all(|&(_, ticket)| story.outcome(ticket).is_none()));

    story.kill(giver);
    let survivors = tickets.into_iter().filter(|&(member, _)| member != giver);
    expect_one_after_another(&mut story, survivors.map(|(_, ticket)| ticket));
    assert!(story.reached(Rare::RemoteHandoffCancelled) > 0);
}

#[test]
fn remote_handoffs_that_are_lost_are_made_up_for_by_the_hubs() {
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

/// A tour is on its way to cells 3, 4 and 5, where a story puts its own turns in the wait queues.
struct Chain {
    story: Story,
    hubs: [NodeId; 3],
    /// In each of those cells.
    members: [[NodeId; 2]; 3],
    /// Those that are to commit, one after another.
    bookings: Vec<Ticket>,
}

impl Chain {
    fn new() -> Chain {
        // A link that is held is to stand still.
        let mut story = Story::with(port().with(|settings| settings.timing.reroute_after = None));
        let (cells, before) =
            ([3, 4, 5].map(|at| cell(&story, at)), [0, 1, 2].map(|at| cell::<3>(&story, at).1));
        let bookings = storm(&mut story, &before.concat()).into_iter().map(|(_, ticket)| ticket).collect();
        story.run_for(ms(8));
        Chain { story, hubs: cells.map(|cell| cell.0), members: cells.map(|cell| cell.1), bookings }
    }

    /// The first in the chain. It hands off what it writes, but its hub never hears of that.
    fn doom_giver(&mut self) -> NodeId {
        let giver = self.members[0][0];
        self.story.hold_from(giver, self.hubs[0], MessageKind::Record);
        self.story.submit(giver, booking());
        giver
    }

    /// Its hub finds out at once.
    fn kill(&mut self, member: NodeId) {
        let hub = self.story.hub_of(member);
        self.story.kill(member);
        self.story.release(member, hub);
    }

    fn book(&mut self, member: NodeId, body: Txn) -> Ticket {
        let ticket = self.story.submit(member, body);
        self.bookings.push(ticket);
        ticket
    }

    /// And a little longer, for the values to be used.
    #[track_caller]
    fn run_until_handed_off(&mut self, member: NodeId) {
        self.story
            .run_until("it has handed off", |story| story.node(member).unwrap().counters().handoffs > 0);
        self.story.run_for(ms(5));
    }

    #[track_caller]
    fn count(&self, hub: NodeId, rare: Rare) -> u64 {
        self.story.node(hub).unwrap().counters().times(rare)
    }

    fn end(mut self) -> Story {
        self.story.run_for(ms(20));
        self.story.heal();
        expect_one_after_another(&mut self.story, self.bookings.into_iter());
        self.story
    }
}

const REMOTE_HANDOFFS: Rare = Rare::ObjectHandedOffRemotely;
const CANCELLED: Rare = Rare::RemoteHandoffCancelled;

#[test]
fn a_third_cell_hears_of_the_fall_from_the_second() {
    let mut chain = Chain::new();
    let ([first_hub, _, third_hub], [_, [second, _], [third, _]]) = (chain.hubs, chain.members);
    let giver = chain.doom_giver();
    chain.book(second, booking());
    chain.book(third, booking());
    chain.run_until_handed_off(second);
    chain.story.hold(first_hub, third_hub, Lane::Data);
    chain.kill(giver);
    chain.story.run_for(ms(20));
    let cancelled = chain.count(third_hub, CANCELLED);
    chain.end();
    assert_eq!(cancelled, 1);
}

#[test]
fn a_pre_grant_that_comes_after_the_news_of_the_fall_is_not_trusted() {
    let mut chain = Chain::new();
    let ([_, second_hub, third_hub], [_, [second, _], [third, _]]) = (chain.hubs, chain.members);
    chain.story.hold_from(second_hub, third_hub, MessageKind::PreGrant);
    for cell in &chain.story.view().cells {
        chain.story.hold_from(cell.hub, second_hub, MessageKind::Cancel);
    }
    let giver = chain.doom_giver();
    chain.book(second, booking());
    chain.book(third, booking());
    chain.run_until_handed_off(second);
    chain.kill(giver);
    chain.story.run_until("the third cell knows", |story| story.is_holding(third_hub, second_hub));
    chain.story.release(second_hub, third_hub);
    chain.end();
}

#[test]
fn a_turn_that_is_granted_only_after_the_fall_takes_no_remote_handoff_from_before() {
    let mut chain = Chain::new();
    let ([_, second_hub, third_hub], [_, [second, _], [third, neighbour]]) = (chain.hubs, chain.members);
    // The third's turn has its pre-grants, but waits for a crane that its neighbour reads.
    chain.story.hold_from(neighbour, third_hub, MessageKind::Record);
    chain.story.submit(neighbour, txn().read("crane"));
    let giver = chain.doom_giver();
    chain.book(second, booking());
    chain.book(third, booking().add("crane", 1));
    chain.run_until_handed_off(second);
    assert!(chain.story.is_holding(neighbour, third_hub));
    chain.story.hold(second_hub, third_hub, Lane::Data);
    chain.kill(giver);
    chain.story.run_for(ms(10));
    assert_eq!(chain.count(third_hub, CANCELLED), 1);
    chain.story.release(neighbour, third_hub);
    chain.end();
}

#[test]
fn a_fall_is_cancelled_though_it_was_only_a_follower_that_was_pre_granted() {
    let mut chain = Chain::new();
    let [[_, follower], [taker, _], _] = chain.members;
    let giver = chain.doom_giver();
    chain.story.run_for(ms(1));
    chain.book(follower, booking());
    chain.book(taker, booking());
    chain.run_until_handed_off(follower);
    chain.kill(giver);
    assert!(chain.end().reached(CANCELLED) > 0);
}

#[test]
fn no_body_sees_one_value_that_was_handed_off_before_a_cancel_and_one_that_came_after() {
    let mut chain = Chain::new();
    let [[_, follower], [taker, _], _] = chain.members;
    let giver = chain.doom_giver();
    chain.story.run_for(ms(1));
    // The twin goes by way of another member, whose handoff never comes.
    chain.story.submit(follower, txn().add("twin", 0));
    chain.story.hold(follower, taker, Lane::Data);
    chain.book(taker, booking());
    chain.run_until_handed_off(follower);
    assert_eq!(chain.count(chain.hubs[0], REMOTE_HANDOFFS), 2);
    chain.kill(giver);
    assert!(chain.end().reached(CANCELLED) > 0);
}

#[test]
fn a_turn_that_is_pre_granted_again_after_another_has_fallen_is_cancelled_too() {
    let mut chain = Chain::new();
    let (first_hub, [_, [second, _], [third, _]]) = (chain.hubs[0], chain.members);
    // The ring admits no more in the chain's own cells until their turns have ended.
    let (_, [late]) = cell(&chain.story, 0);
    let giver = chain.doom_giver();
    chain.story.submit(second, txn().add("berth", 0));
    chain.story.submit(third, txn().add("berth", 0));
    chain.run_until_handed_off(second);
    chain.kill(second);
    chain.story.run_for(ms(5));
    let reader = chain.story.submit(late, txn().add("twin", 0));
    chain.story.run_for(ms(15));
    assert_eq!(chain.count(first_hub, REMOTE_HANDOFFS), 2);
    let before = chain.story.reached(CANCELLED);
    chain.kill(giver);
    chain.story.expect_commit(reader);
    assert!(chain.end().reached(CANCELLED) > before);
}

#[test]
fn what_was_handed_off_is_not_confirmed_before_its_object_has_come() {
    let mut chain = Chain::new();
    let (giver, taker) = (chain.doom_giver(), chain.members[1][0]);
    let watcher = chain.book(taker, booking().reveal("berth"));
    chain.run_until_handed_off(giver);
    chain.story.run_for(ms(80));
    chain.kill(giver);
    let mut story = chain.end();
    assert!(story.reached(CANCELLED) > 0);
    let body = &story.expect_commit(watcher).body;
    assert_eq!(body.revealed, [body.saw("berth")]);
}

#[test]
fn a_slow_taker_has_its_turn_revoked_like_any_other() {
    let mut chain = Chain::new();
    let [[giver, _], [taker, _], [third, _]] = chain.members;
    chain.book(giver, booking().work(ms(20)));
    let slow = chain.book(taker, booking().work(ms(900)));
    let quick = chain.book(third, booking());
    chain.story.expect_commit(quick);
    assert!(chain.count(chain.hubs[0], REMOTE_HANDOFFS) > 0);
    assert_eq!(chain.story.outcome(slow), None);
    assert!(chain.end().counters().revocations > 0);
}

#[test]
fn no_remote_handoff_goes_between_role_holders_since_a_failure_of_their_link_would_end_the_view() {
    let mut chain = Chain::new();
    let [giver, taker, _] = chain.hubs;
    chain.story.hold_from(giver, taker, MessageKind::Handoff);
    chain.book(giver, booking());
    chain.book(taker, booking());
    chain.story.run_for(ms(200));
    assert!(!chain.story.is_holding(giver, taker));
    chain.end();
}
