//! Writes are taken as long as there is room for them, and no longer.

use super::*;
use harbor_core::client::Failure;
use harbor_sim::{Outcome, ms};

const OBJECTS: i64 = 200;
const VALUE_BYTES: usize = 35_000;
const DATA: u64 = OBJECTS as u64 * VALUE_BYTES as u64;
const REFUSED: Outcome = Outcome::Failed(Failure::OutOfMemory);

/// Each node has room for so many shares of the data.
fn filled(setup: Setup, shares: u64) -> Story {
    let mut story = Story::with(setup.with(|settings| settings.limits.segment_bytes = 64 << 10));
    let capacity = shares * DATA / story.view().k as u64;
    story.nodes().into_iter().for_each(|node| story.set_disk_capacity(node, Some(capacity)));
    (0..OBJECTS).for_each(|n| assert!(write(&mut story, n)));
    story
}

/// Whether it was taken.
fn write(story: &mut Story, n: i64) -> bool {
    let up = |story: &Story| story.nodes().into_iter().filter(|&node| story.has_had_room(node)).count();
    let before = up(story);
    let id = story.submit(NodeId(0), txn().padded_to(VALUE_BYTES).set(&format!("stack{n}"), n + 1));
    let outcome = story.wait_for(id).outcome;
    assert_eq!(up(story), before, "a disk has filled");
    assert!(outcome == Outcome::Committed || outcome == REFUSED, "{outcome:?}");
    outcome == Outcome::Committed
}

/// Of so many times the data, beside most of it that stays as it is. Returns how many were refused.
fn overwrite(story: &mut Story, times: i64) -> usize {
    (0..times * OBJECTS).filter(|n| !write(story, n % 5)).count()
}

#[test]
fn no_overwrite_is_refused_on_disks_of_four_shares_or_of_two() {
    for (shares, stores) in [(4, false), (4, true), (2, false), (2, true)] {
        let mut story = filled(Setup { stores, ..Setup::new(3) }, shares);
        assert_eq!(overwrite(&mut story, 6), 0, "with {shares} shares, and stores: {stores}");
        (0..OBJECTS).for_each(|n| story.expect(&format!("stack{n}"), n + 1));
    }
}

fn without_a_minority(setup: Setup, shares: u64) -> (Story, Vec<NodeId>) {
    let mut story = filled(setup, shares);
    let (k, lost) = (story.view().k, story.nodes()[8..].to_vec());
    lost.iter().for_each(|&node| story.kill(node));
    story.commit(NodeId(0), txn().set("berth", 1));
    assert_eq!((k, story.view().k), (4, 1));
    (story, lost)
}

#[test]
fn with_a_minority_down_writes_are_taken_until_the_disks_are_full_and_again_once_it_is_back() {
    for stores in [false, true] {
        let (mut story, lost) = without_a_minority(Setup { stores, ..Setup::new(15) }, 5);
        (OBJECTS..OBJECTS * 5 / 4).for_each(|n| assert!(write(&mut story, n), "stack{n} is refused"));
        // Every disk now takes each write whole, and none has room for all the data.
        let refused = overwrite(&mut story, 1);
        // A store keeps only one copy of what is the same for all.
        assert!(refused > 0 || stores);
        lost.iter().for_each(|&node| story.start(node));
        story.run_until("all have caught up", |story| {
            assert!(story.nodes().into_iter().all(|node| story.has_had_room(node)), "a disk has filled");
            story.nodes().into_iter().all(|node| story.serves_newest(node) && story.is_caught_up(node))
        });
        story.run_for(ms(10_000));
        assert_eq!(overwrite(&mut story, 2), 0);
        (0..OBJECTS * 5 / 4).for_each(|n| story.expect(&format!("stack{n}"), n + 1));
    }
}

#[test]
fn with_a_minority_down_disks_that_can_hold_all_the_data_refuse_no_overwrite() {
    let (mut story, _) = without_a_minority(Setup::new(15), 7);
    assert_eq!(overwrite(&mut story, 2), 0);
}

/// All members write at once, to a cluster with a memory limit of one reserve.
fn burst_stops_below_the_ceiling(members: usize, cell_size: Option<usize>, writes: usize, keys: usize) {
    const RESERVE: u64 = 1 << 20;
    let mut story = Story::with(Setup::new(members).with(|settings| {
        (settings.memory_limit, settings.memory_reserve) = (Some(RESERVE), RESERVE);
        settings.cell_size = cell_size;
    }));
    story.commit(NodeId(0), txn().set("berth", 1));
    let write =
        |n| (0..keys).fold(txn().padded_to(VALUE_BYTES), |it, key| it.set(&format!("stack{n}/{key}"), 1));
    let writes = (0..writes).zip(story.nodes().into_iter().cycle());
    let writes = Vec::from_iter(writes.map(|(n, node)| story.submit(node, write(n))));
    let outcomes = Vec::from_iter(writes.into_iter().map(|id| story.wait_for(id).outcome));
    assert!(outcomes.iter().all(|&outcome| outcome == Outcome::Committed || outcome == REFUSED));
    let homes = story.view().shards.clone().into_iter().map(|shard| status(&story, shard.home).object_bytes);
    let most = homes.max().expect("there is a home");
    assert!(most > RESERVE, "it took only {most} bytes");
    assert!(most <= 3 * RESERVE, "a home holds {most} bytes");
}

#[test]
fn a_burst_of_writes_stops_below_the_ceiling_of_memory_however_many_send_them() {
    burst_stops_below_the_ceiling(5, None, 1000, 1);
    burst_stops_below_the_ceiling(5, None, 20, 40);
    burst_stops_below_the_ceiling(12, Some(4), 1000, 1);
}

#[test]
fn large_writes_at_several_hubs_stop_below_the_ceiling_of_memory() {
    harbor_known_bugs::expect_failure(1228, "a home holds", || {
        burst_stops_below_the_ceiling(12, Some(4), 12, 120)
    });
}
