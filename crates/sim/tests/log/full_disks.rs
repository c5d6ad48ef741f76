//! Plain use on disks of the advised size, and what a disk that fills all the same does to its node.

use super::*;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::feed::NoteSubject;
use harbor_core::scan::Scan;
use harbor_sim::{DiskTrouble, Outcome, ms};

const SEGMENT: u64 = 256 << 10;
const VALUE_BYTES: u64 = 10_000;
const OBJECTS: u64 = 400;
const COPY: u64 = OBJECTS * VALUE_BYTES;

fn on_disks_of(capacity: u64, setup: Setup) -> Story {
    let setup = setup.with(|settings| settings.limits.segment_bytes = SEGMENT);
    let mut story = Story::with(Setup { thorough: false, ..setup });
    story.nodes().into_iter().for_each(|node| story.set_disk_capacity(node, Some(capacity)));
    story.run_for(ms(2000));
    story
}

fn filled(capacity: u64, setup: Setup) -> Story {
    let mut story = on_disks_of(capacity, setup);
    assert_eq!(write(&mut story, 0..OBJECTS), 0, "the data does not fit");
    story.run_for(ms(2000));
    story
}

fn in_stores_of_one(nodes: usize) -> Setup {
    Setup { stores: true, ..Setup::new(nodes).spread(1, nodes) }
}

/// Returns how many were refused.
fn write(story: &mut Story, objects: impl Iterator<Item = u64>) -> usize {
    let mut refused = 0;
    for objects in Vec::from_iter(objects).chunks(10) {
        let node = story.view().root;
        let set = |n: &u64| txn().padded_to(VALUE_BYTES as usize).set(&format!("stack{n}"), *n as i64 + 1);
        for ticket in Vec::from_iter(objects.iter().map(|n| story.submit(node, set(n)))) {
            let outcome = story.wait_for(ticket).outcome;
            assert!(
                matches!(outcome, Outcome::Committed | Outcome::Failed(Failure::OutOfMemory)),
                "{outcome:?}"
            );
            refused += usize::from(outcome != Outcome::Committed);
        }
    }
    refused
}

/// A tenth of the objects, with so many copies' worth.
fn overwrite(story: &mut Story, copies: u64) -> usize {
    write(story, (0..copies * OBJECTS).map(|n| n % (OBJECTS / 10)))
}

fn fill_up(story: &mut Story) -> u64 {
    (0..).step_by(10).find(|&n| write(story, n..n + 10) > 0).expect("the disks have an end")
}

#[track_caller]
fn expect_room_and_data(story: &mut Story) {
    assert_eq!(story.reached(Rare::DiskFills), 0, "a disk has filled");
    power_cycle(story);
    let node = story.view().root;
    (0..OBJECTS).for_each(|n| assert_eq!(story.read_on(node, &format!("stack{n}")), n as i64 + 1));
}

fn remove(story: &mut Story, leavers: std::ops::Range<u16>) {
    let leader = story.leader().expect("there is a leader");
    story.command(leader, Command::RemoveVouched(leavers.clone().map(NodeId).collect()));
    await_members(story, leavers.start.into());
}

#[test]
fn bug_3030_a_store_is_trimmed_after_more_views_than_its_members_have_bookmarks() {
    let mut story = filled(4 * COPY, in_stores_of_one(3));
    for _ in 0..9 {
        power_cycle(&mut story);
        story.run_for(ms(600));
        write(&mut story, 0..1);
    }
    assert_eq!(overwrite(&mut story, 8), 0);
    expect_room_and_data(&mut story);
}

#[test]
fn bug_4120_a_pair_frees_the_stores_that_it_had_as_three() {
    let mut story = filled(4 * COPY, in_stores_of_one(3));
    overwrite(&mut story, 2);
    remove(&mut story, 2..3);
    assert_eq!(overwrite(&mut story, 8), 0);
    let in_store = story.bytes_on_volume(NodeId(0)) - story.disk_bytes(NodeId(0));
    assert!(in_store < SEGMENT, "its store still has {in_store} bytes");
    expect_room_and_data(&mut story);
}

#[test]
fn bug_3031_spread_data_is_overwritten_on_disks_of_four_shares() {
    let mut story = filled(4 * COPY, Setup::new(3).with(|settings| settings.spread_from = COPY / 2));
    story.run_until("the data is spread", |story| story.view().is_spread());
    assert_eq!(overwrite(&mut story, 10), 0);
    expect_room_and_data(&mut story);
}

#[test]
fn bug_3032_a_log_that_was_written_afresh_is_trimmed_in_steps() {
    let mut story = filled(COPY * 9 / 4, Setup::new(5));
    remove(&mut story, 3..5);
    assert!(status(&story, NodeId(0)).earlier_members.is_empty(), "the log was not written afresh");
    overwrite(&mut story, 4);
    assert_eq!(write(&mut story, 0..1), 0);
    expect_room_and_data(&mut story);
}

fn watched() -> Story {
    let setup = Setup::new(3).with(|settings| {
        settings.appraiser.describe = |_, _, writes, notes| {
            writes.iter().for_each(|(_, value)| notes.add(NoteSubject::Name(b"stack"), value));
        }
    });
    let mut story = filled(4 * COPY, setup);
    let (old, mut policy) = (story.view(), story.view().feed.policy.clone());
    policy.prefixes.insert(Vec::new());
    story.command(old.root, Command::Feed(old.feed.revision + 1, policy));
    await_view_after(&mut story, old.id);
    story
}

#[test]
fn bug_3034_the_feed_gives_way_before_a_write_is_refused() {
    let mut story = watched();
    assert_eq!(overwrite(&mut story, 8), 0);
    let kept = status(&story, story.view().shards[0].home).feed.kept_bytes;
    assert!(kept > COPY / 4, "it keeps only {kept} bytes");
    assert_eq!(write(&mut story, OBJECTS..OBJECTS * 3 / 2), 0);
    expect_room_and_data(&mut story);
}

/// Its rebuild then takes seconds.
fn lose_shard(story: &mut Story) {
    story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(60)))));
    let view = story.view();
    story.kill(view.shards[0].home);
    story.kill(view.shards[0].standby.expect("the shard has a standby"));
    story.run_until("the next view serves", |story| {
        story.view().id > view.id && story.serves_newest(story.view().root)
    });
}

#[test]
fn bug_3035_full_disks_take_no_new_data_while_a_shard_is_rebuilt() {
    let mut story = on_disks_of(COPY * 2, three_cells());
    fill_up(&mut story);
    story.nodes().into_iter().for_each(|node| story.set_disk_capacity(node, Some(COPY * 15 / 8)));
    story.run_for(ms(3000));
    lose_shard(&mut story);
    let (root, home) = (story.view().root, story.view().shards[1].home);
    // A view takes one window before it has heard of the disks.
    story.run_for(ms(400));
    let write = txn().padded_to(VALUE_BYTES as usize).set(&story.name_at(home, "ship"), 1);
    let write = story.submit(root, write);
    assert_eq!(story.wait_for(write).outcome, Outcome::Failed(Failure::OutOfMemory));
    assert_eq!(story.reached(Rare::ShardRebuiltInLiveView), 0, "the rebuild was over too soon");
}

#[test]
fn bug_2461_an_idle_cluster_trims_its_log_after_a_rebuild() {
    let mut story = filled(100 * COPY, three_cells());
    let root = story.view().root;
    let deletions = (0..OBJECTS).fold(txn(), |txn, n| txn.set(&format!("stack{n}"), 0));
    overwrite(&mut story, 2);
    story.commit(root, deletions);
    lose_shard(&mut story);
    let (root, long) = (story.view().root, 3 * SEGMENT);
    assert!(story.node(root).unwrap().log_bytes() > 2 * long / 3, "the log is short already");
    story.run_until("the log is short", |story| story.node(root).unwrap().log_bytes() < 2 * long / 3);
}

#[test]
fn a_member_whose_disk_fills_runs_on_and_stores_again_once_it_has_room() {
    for setup in [Setup::new(3), in_stores_of_one(3), Setup::new(5)] {
        let mut story = filled(100 * COPY, setup);
        let short = hub_and_others(&story).1[0];
        let used = story.bytes_on_volume(short);
        story.set_disk_capacity(short, Some(used));
        assert_eq!(write(&mut story, OBJECTS..3 * OBJECTS), 0);
        assert!(story.is_up(short) && !story.has_had_room(short));
        story.run_for(ms(10_000));
        assert_eq!(overwrite(&mut story, 1), 0);

        story.set_disk_capacity(short, None);
        story.run_until("it is ready", |story| {
            !status(story, short).is_full && !story.node(short).unwrap().status().views.disk_hangs
        });
        story.settle();
        let other = hub_and_others(&story).1.into_iter().find(|&node| node != short).unwrap();
        story.kill(other);
        story.commit(short, txn().add("berth", 1));
    }
}

#[test]
fn a_member_whose_disk_has_filled_makes_room_by_the_next_trims() {
    for setup in [Setup::new(3), in_stores_of_one(3)] {
        let mut story = filled(100 * COPY, setup);
        let short = hub_and_others(&story).1[0];
        let used = story.bytes_on_volume(short);
        story.set_disk_capacity(short, Some(used));
        write(&mut story, OBJECTS..3 * OBJECTS);
        assert!(!story.has_had_room(short));
        let root = story.view().root;
        story.commit(root, (0..3 * OBJECTS).fold(txn(), |txn, n| txn.set(&format!("stack{n}"), 0)));
        story.run_for(ms(5000));
        let other = story.nodes().into_iter().find(|&node| node != short && node != root).unwrap();
        story.kill(other);
        assert_eq!(write(&mut story, 0..OBJECTS / 4), 0);
    }
}

#[test]
fn bug_4004_a_full_member_that_is_restarted_makes_room_by_the_next_trims() {
    let mut story = filled(100 * COPY, Setup::new(3));
    let short = hub_and_others(&story).1[0];
    let (used, other) = (story.bytes_on_volume(short), hub_and_others(&story).1[1]);
    story.set_disk_capacity(short, Some(used));
    write(&mut story, OBJECTS..3 * OBJECTS);
    assert!(!story.has_had_room(short));
    // Their small records take the last pages, one by one.
    for _ in 0..30 {
        story.kill(short);
        story.start(short);
        for _ in 0..50 {
            story.commit(other, txn().add("berth", 1));
            story.run_for(ms(20));
        }
    }
    assert!(used - story.bytes_on_volume(short) < SEGMENT, "its disk is not full");
    story.commit(other, (0..3 * OBJECTS).fold(txn(), |txn, n| txn.set(&format!("stack{n}"), 0)));
    story.run_until("it has freed its dead log", |story| story.node(short).unwrap().log_bytes() < COPY / 2);
    story.run_for(ms(5000));
    story.kill(other);
    story.commit(short, txn().add("berth", 1));
}

#[test]
fn a_lone_node_whose_disk_refuses_a_write_commits_it_once_there_is_room() {
    let mut story = filled(100 * COPY, Setup::new(1));
    story.set_disk_trouble(NodeId(0), Some(DiskTrouble::Full));
    let large = ["bow", "hold", "stern"].into_iter().fold(txn().padded_to(900_000), |it, key| it.set(key, 1));
    let large = story.submit(NodeId(0), large);
    story.run_for(ms(1000));
    assert!(status(&story, NodeId(0)).is_full && story.outcome(large).is_none());
    story.set_disk_trouble(NodeId(0), None);
    story.expect_commit(large);
    power_cycle(&mut story);
    story.expect("hold", 1);
}

/// With three of seven down, a checkpoint would double the log.
#[test]
fn bug_4000_scans_and_deletions_fill_no_disk_while_the_log_cannot_be_trimmed() {
    let mut story = on_disks_of(COPY * 3 / 2, Setup::new(7));
    let (taken, lost) = (fill_up(&mut story), story.plain_members()[..3].to_vec());
    let old = story.view().id;
    lost.iter().for_each(|&node| story.kill(node));
    let root = story.view().root;
    story.commit(root, txn().set("stack1", 0));
    await_view_after(&mut story, old);
    let root = story.view().root;
    for _ in 0..1000 {
        let scan = story.scan(root, Scan::Live { cursor: 0 }, 1);
        story.run_for(ms(10));
        if story.take_page(root, scan).is_none() {
            break;
        }
    }
    for n in 0..taken.min(200) {
        let deletion = story.submit(root, txn().padded_to(9000).set(&format!("stack{n}"), 1));
        story.wait_for(deletion);
    }
    lost.iter().for_each(|&node| story.start(node));
    story.settle();
    story.run_for(ms(10_000));
    story.commit(root, txn().set("stack0", 0));
    assert_eq!(story.reached(Rare::DiskFills), 0, "a disk has filled");
}
