//! A root whose work is split among root shards.

mod cast;

use cast::{cell, port};
use harbor_core::Rare;
use harbor_core::client::MAX_RETRIES;
use harbor_core::planted::Bug;
use harbor_core::{Lane, NodeId};
use harbor_sim::random::{self, Skew};
use harbor_sim::{Setup, Story, Ticket, ms, txn};
use rayon::prelude::*;

fn sharded(root_shards: usize) -> Setup {
    port().with(|settings| settings.root_shards = root_shards)
}

/// Every node adds to five objects, twice. With `overlap`, each object is wanted by two nodes in different
/// sites.
fn crowd(story: &mut Story, overlap: bool) -> Vec<Ticket> {
    let asks = story.nodes().into_iter().flat_map(|node| [(node, 0), (node, 1)]);
    let submit = |(node, number): (NodeId, u16)| {
        let owner = if overlap { node.0 % 30 } else { node.0 };
        let body = (0..5).fold(txn(), |body, stack| body.add(&format!("stack {owner}.{number}.{stack}"), 1));
        story.submit(node, body)
    };
    asks.map(submit).collect()
}

fn all_commit(story: &mut Story, tickets: Vec<Ticket>) {
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

#[test]
fn the_sites_work_is_split_too() {
    let view = Story::with(sharded(6)).view();
    assert_eq!((view.root_shards.len(), view.sites.len()), (6, 6));
    assert!(view.cells.iter().enumerate().all(|(at, cell)| (cell.site, cell.vertex) == (at / 2, at)));
}

#[test]
fn cold_requests_pass_the_root_unread_and_a_storm_still_goes_on_tour() {
    let mut story = Story::with(sharded(3));
    let tickets = crowd(&mut story, false);
    all_commit(&mut story, tickets);
    assert!(story.counters().batched > 100, "{} of 120", story.counters().batched);

    let storm = story.nodes().into_iter().flat_map(|node| [node; 8]);
    let tickets = storm.map(|node| story.submit(node, txn().add("berth", 1))).collect();
    all_commit(&mut story, tickets);
    assert!(story.counters().parked > 450, "{} of 480", story.counters().parked);
    story.expect("berth", 480);
}

/// Each site's vertex has one cell here, so only a root shard can order a remote handoff.
#[test]
fn hot_objects_are_still_handed_off_between_cells() {
    let mut story = Story::with(sharded(6));
    let storm = story.nodes().into_iter().flat_map(|node| [node; 8]);
    let tickets = storm.map(|node| story.submit(node, txn().add("berth", 1))).collect();
    all_commit(&mut story, tickets);
    assert!(story.reached(Rare::ObjectHandedOffRemotely) > 0);
}

/// If the end of one turn's reservations overtook the next turn's admission, the hub would let a writer in
/// between.
#[test]
fn a_reservation_holds_against_writers_whom_their_hub_could_admit_by_itself() {
    let mut story = Story::with(sharded(3));
    let (_, [alice, bob, carol]) = cell(&story, 0);
    let root_shard = story.view().root_shards[0];
    story.slow(root_shard, ms(2));
    let start = txn().discover().add("tide", 1);
    let chase = (0..20).fold(start, |body, link| body.work(ms(2)).add(&format!("link {link}"), 1));
    let chase = story.submit(alice, chase);
    while !story.happens_within(ms(2), |story| story.outcome(chase).is_some()) {
        [bob, carol].into_iter().for_each(|writer| _ = story.submit(writer, txn().add("tide", 1)));
    }
    assert_eq!(story.expect_commit(chase).trace.retries, 2);
}

#[test]
fn idle_objects_go_home_through_their_root_shards_and_come_back_unchanged() {
    let mut story = Story::with(sharded(3).with(|settings| settings.limits.resting_bytes = 0));
    let tickets = crowd(&mut story, true);
    all_commit(&mut story, tickets);
    story.run_until("no hub holds anything", |story| {
        story.view().cells.iter().all(|cell| story.node(cell.hub).unwrap().status().objects_held == 0)
    });
    (0..30).for_each(|owner| story.expect(&format!("stack {owner}.0.3"), 2));
}

#[test]
fn a_site_waits_for_a_root_shard_that_is_behind() {
    let mut story = Story::with(sharded(3));
    let view = story.view();
    story.hold(view.root_shards[1], view.sites[2], Lane::Data);
    let tickets = crowd(&mut story, true);
    story.run_for(ms(100));
    story.release(view.root_shards[1], view.sites[2]);
    all_commit(&mut story, tickets);
    (0..30).for_each(|owner| story.expect(&format!("stack {owner}.1.4"), 2));
    assert_eq!(story.view().id, view.id);
}

#[test]
fn losing_a_root_shard_costs_a_view_and_nothing_else() {
    let mut story = Story::with(sharded(3));
    let (lost, nodes) = (story.view().root_shards[0], story.nodes());
    let tickets = crowd(&mut story, true);
    story.run_for(ms(3));
    story.kill(lost);
    let of_others = tickets.into_iter().enumerate().filter(|(at, _)| nodes[at / 2] != lost);
    all_commit(&mut story, of_others.map(|(_, ticket)| ticket).collect());
    assert!(story.view().root_shards.len() == 3 && !story.view().root_shards.contains(&lost));
    let spared = (0..30).filter(|&owner| owner != lost.0 % 30);
    spared.for_each(|owner| story.expect(&format!("stack {owner}.0.0"), 2));
}

/// The rivals count nothing, so their writers all go in batches, however hot the object.
#[test]
fn no_batch_gets_past_the_priority_token() {
    let fifo = sharded(3).with(|settings| settings.scheduler = harbor_core::settings::Scheduler::Fifo);
    let mut story = Story::with(fifo);
    let (_, [alice]) = cell(&story, 0);
    let writers = [2, 3, 4, 5].map(|index| cell::<3>(&story, index).1).concat();
    let start = txn().discover().add("tide", 1_000_000);
    let chase = (0..20).fold(start, |body, link| body.work(ms(2)).add(&format!("link {link}"), 1));
    let (chase, mut writes) = (story.submit(alice, chase), Vec::new());
    while !story.happens_within(ms(30), |story| story.outcome(chase).is_some()) {
        assert!(writes.len() < 10_000, "the chase never ends");
        writes.extend(writers.iter().map(|&writer| story.submit(writer, txn().add("tide", 1))));
    }
    assert!(story.expect_commit(chase).trace.retries <= MAX_RETRIES);
    assert_eq!(story.reached(Rare::BodyResortsToPriorityToken), 1);
    assert!(story.reached(Rare::RootOpensBatchForReservations) > 0);
    let total = 1_000_000 + writes.len() as i64;
    all_commit(&mut story, writes);
    story.expect("tide", total);
}

#[test]
fn random_runs_catch_a_site_that_does_not_wait_for_every_root_shard() {
    let run = |seed, planted| {
        random::run(seed, Skew::None, |setup| {
            (setup.settings.root_shards, setup.settings.planted) = (3, planted)
        })
    };
    let failed = (0..2000).par_bridge().find_map_any(|seed| run(seed, Some(Bug::MergeEarly)).err());
    assert!(run(failed.expect("no seed caught it").seed, None).is_ok());
}
