//! A node gives up a fragment only on proof of damage, and never gives up an acknowledged write in silence.

use super::*;
use harbor_core::trouble::Trouble;
use harbor_core::{MessageKind, Rare};
use harbor_sim::{DiskTrouble, ms};

#[test]
fn a_read_that_ends_after_the_view_goes_live_is_not_taken_for_damage() {
    let mut story = Story::with(small_log(Setup::new(5)));
    let (view, plain) = (story.view(), story.plain_members());
    let (hub, standby) = (view.shards[0].home, view.shards[0].standby.unwrap());
    story.commit(hub, txn().set("berth", 7).padded_to(40_000));
    story.kill(hub);
    story.run_until("there is a new view", |story| story.view().id > view.id);
    plain.iter().for_each(|&id| story.hold_from(standby, id, MessageKind::RecoveryFetch));
    story.run_until("a spare is asked", |story| plain.iter().any(|&id| story.is_holding(standby, id)));
    let spare = *plain.iter().find(|&&id| story.is_holding(standby, id)).unwrap();
    story.set_disk_trouble(spare, Some(DiskTrouble::Slow(ms(100))));
    story.heal();
    story.run_for(ms(1) / 20);
    story.set_disk_trouble(spare, None);
    story.run_for(ms(1000));
    assert_eq!(status(&story, spare).damaged_batches, 0, "it took a sound disk for damaged");
    assert!(story.is_caught_up(spare));
}

/// The power fails at the very moment of the acknowledgement.
#[test]
fn a_lone_node_refuses_to_serve_without_its_last_write() {
    const LAST: i64 = 0x1122_3344_5566_7788;
    let (mut story, node) = (Story::new(1), NodeId(0));
    story.commit(node, txn().set("berth", 1));
    story.commit(node, txn().set("berth", LAST));
    story.cut_power(node);
    story.rot_copies_of(node, &LAST.to_le_bytes());
    story.start(node);
    assert!(!story.happens_within(ms(5000), |story| story.is_serving(node)), "it serves an old value");
    assert!(matches!(status(&story, node).trouble, Some(Trouble::Gap { .. })));
}

/// The last write is intact.
#[test]
fn a_segment_that_begins_with_zeros_is_not_taken_for_unused() {
    let (mut story, node) = (Story::new(1), NodeId(0));
    // The first segment holds about 500 of them.
    (0..600).for_each(|_| _ = story.commit(node, txn().add("berth", 1)));
    story.cut_power(node);
    story.blank_start(node, harbor_core::disk::File::Segment(1), 8 * ALIGN);
    story.start(node);
    assert!(!story.happens_within(ms(5000), |story| story.is_serving(node)), "it serves an old value");
}

#[test]
fn either_of_two_nodes_may_lose_its_last_write() {
    const LAST: i64 = 0x1122_3344_5566_7788;
    for node in [NodeId(0), NodeId(1)] {
        let mut story = Story::new(2);
        story.commit(node, txn().set("berth", LAST));
        cut_all_power(&mut story);
        story.rot_copies_of(node, &LAST.to_le_bytes());
        start_all(&mut story);
        story.expect("berth", LAST);
    }
}

/// Each write is torn where the last start went on, in segments that have been used before.
#[test]
fn power_cuts_in_resumed_segments_lose_nothing() {
    for seed in 0..9 {
        let mut story = Story::with(small_log(Setup::new(1 + seed as usize % 3).seed(seed)));
        let (mut rng, node, mut count) = (fastrand::Rng::with_seed(seed), NodeId(0), 0);
        for _ in 0..40 {
            for _ in 0..rng.u8(..3) {
                story.commit(node, txn().add("berth", 1).padded_to(rng.usize(100..14_000)));
                count += 1;
            }
            let last = story.submit(node, txn().add("berth", 1).padded_to(rng.usize(100..40_000)));
            story.run_for(ms(4).mul_f64(rng.f64()));
            let least = count + i64::from(story.outcome(last) == Some(harbor_sim::Outcome::Committed));
            cut_all_power(&mut story);
            start_all(&mut story);
            if rng.bool() {
                story.run_for(ms(30).mul_f64(rng.f64()));
                cut_all_power(&mut story);
                start_all(&mut story);
            }
            story.settle();
            let found = story.read_on(node, "berth");
            assert!((least..=count + 1).contains(&found), "seed {seed}: {found} after {least}");
            count = found;
        }
    }
}

/// Node 0 of seven has the first half of a block. That page goes to the same place on the `victims`, by way of `change`.
fn with_misplaced_page(victims: &[u16], padding: usize, change: impl Fn(&mut [u8], u16)) -> Story {
    const VALUE: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::new(7);
    assert_eq!(story.view().k, 2);
    let names = Vec::from_iter((0..20).map(|number| format!("berth{number}")));
    story.commit(NodeId(0), names.iter().fold(txn().padded_to(padding), |txn, name| txn.set(name, VALUE)));
    (0..3).for_each(|_| _ = story.commit(NodeId(0), txn().add("crane", 1)));
    story.run_for(ms(100));
    cut_all_power(&mut story);
    for &victim in victims {
        let (file, offset, mut page) = story.save_disk(NodeId(0)).page_with(&VALUE.to_le_bytes()).unwrap();
        change(&mut page, victim);
        story.misdirect_write(NodeId(victim), file, offset, page);
    }
    start_all(&mut story);
    names.iter().for_each(|name| story.expect(name, VALUE));
    story
}

fn damaged_nodes(story: &Story) -> Vec<u16> {
    story.nodes().into_iter().filter(|&id| status(story, id).damaged_batches > 0).map(|id| id.0).collect()
}

#[test]
fn a_neighbours_record_changes_no_value() {
    // Only at some lengths does a wrong block still parse.
    for (victim, padding) in (1..7).flat_map(|victim| (8..24).map(move |padding| (victim, padding))) {
        let story = with_misplaced_page(&[victim], padding, |_, _| {});
        assert_eq!(story.reached(Rare::FragmentRefuted), 0, "node {victim} took the record for its own");
    }
}

#[test]
fn a_wrong_fragment_in_an_intact_record_is_passed_over_and_its_node_named() {
    let readdress = |page: &mut [u8], node: u16| {
        page[16..18].copy_from_slice(&node.to_le_bytes());
        let len = u32::from_le_bytes(page[12..16].try_into().unwrap());
        let checksum = crc32fast::hash(&page[8..len as usize]);
        page[4..8].copy_from_slice(&checksum.to_le_bytes());
    };
    let mut named = Vec::new();
    for victims in [&[1][..], &[2], &[3], &[1, 2, 3], &[4, 5, 6]] {
        let damaged = damaged_nodes(&with_misplaced_page(victims, 8, readdress));
        assert!(damaged.iter().all(|node| victims.contains(node)), "{damaged:?} for {victims:?}");
        named.extend(damaged);
    }
    assert!(!named.is_empty());
}

#[track_caller]
fn expect_gap(story: &mut Story) {
    start_all(story);
    assert!(!story.happens_within(ms(5000), |story| story.is_serving(NodeId(0))), "it serves an old value");
    let troubles = Vec::from_iter(story.nodes().into_iter().filter_map(|id| status(story, id).trouble));
    assert!(troubles.iter().any(|trouble| matches!(trouble, Trouble::Gap { .. })), "{troubles:?}");
}

#[test]
fn a_pair_refuses_to_serve_if_its_last_write_is_damaged_on_both_disks() {
    const LAST: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::new(2);
    story.commit(NodeId(0), txn().set("berth", LAST));
    cut_all_power(&mut story);
    story.nodes().into_iter().for_each(|id| story.rot_copies_of(id, &LAST.to_le_bytes()));
    expect_gap(&mut story);
}

#[test]
fn a_lone_node_refuses_to_serve_if_the_whole_end_of_its_log_is_gone() {
    const FIRST_LOST: i64 = 0x1122_3344_5566_7788;
    let (mut story, node) = (Story::new(1), NodeId(0));
    [FIRST_LOST, 2, 3].into_iter().for_each(|value| _ = story.commit(node, txn().set("berth", value)));
    story.cut_power(node);
    let (file, offset, _) = story.save_disk(node).page_with(&FIRST_LOST.to_le_bytes()).unwrap();
    story.misdirect_write(node, file, offset, vec![0; 16 * ALIGN]);
    expect_gap(&mut story);
}

/// The disks are slow, so the second write is on its way before the first is durable, and cannot say so.
#[test]
fn a_hole_before_the_last_record_of_every_disk_is_no_torn_write() {
    const LOST: i64 = 0x1122_3344_5566_7788;
    for nodes in [2, 3] {
        let mut story = Story::new(nodes);
        let hub = story.view().cells[0].hub;
        story.nodes().into_iter().for_each(|id| story.set_disk_trouble(id, Some(DiskTrouble::Slow(ms(60)))));
        story.submit(hub, txn().set("berth", LOST));
        story.run_for(ms(30));
        story.commit(hub, txn().set("crane", 1));
        cut_all_power(&mut story);
        for id in story.nodes() {
            story.set_disk_trouble(id, None);
            story.rot_copies_of(id, &LOST.to_le_bytes());
        }
        expect_gap(&mut story);
    }
}

/// The power fails at the very moment of the acknowledgement.
fn without_its_last_write(nodes: usize) -> Story {
    without_the_last_write_of(Setup::new(nodes))
}

fn without_the_last_write_of(setup: Setup) -> Story {
    const LAST: i64 = 0x1122_3344_5566_7788;
    // The thorough checks would complain of the loss first.
    let mut story = Story::with(Setup { thorough: false, ..setup });
    [1, LAST].into_iter().for_each(|value| _ = story.commit(NodeId(0), txn().set("berth", value)));
    cut_all_power(&mut story);
    for id in story.nodes() {
        if story.save_disk(id).contains(&LAST.to_le_bytes()) {
            story.rot_copies_of(id, &LAST.to_le_bytes());
        }
    }
    story
}

#[test]
fn three_nodes_refuse_to_serve_if_their_last_write_is_damaged_on_every_disk() {
    let mut story = without_its_last_write(3);
    expect_gap(&mut story);
}

#[test]
fn a_lone_node_refuses_to_serve_without_its_last_write_and_either_slot_of_its_marks() {
    for slot in [0, ALIGN as u64] {
        let mut story = without_its_last_write(1);
        story.misdirect_write(NodeId(0), harbor_core::disk::File::Marks, slot, vec![0; ALIGN]);
        expect_gap(&mut story);
    }
}

#[test]
fn a_pair_serves_though_a_write_that_only_one_had_synced_is_damaged() {
    const UNACKNOWLEDGED: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::new(2);
    let (hub, others) = hub_and_others(&story);
    story.commit(hub, txn().set("berth", 1));
    story.run_for(ms(100));
    story.cut_power(others[0]);
    let last = story.submit(hub, txn().set("berth", UNACKNOWLEDGED));
    story.run_for(ms(20));
    assert_eq!(story.outcome(last), None);
    story.cut_power(hub);
    story.rot_copies_of(hub, &UNACKNOWLEDGED.to_le_bytes());
    start_all(&mut story);
    let serves = story.happens_within(ms(10_000), |story| story.is_serving(hub));
    assert!(serves, "it refuses: {:?}", status(&story, hub).trouble);
}

fn ruin_marks(story: &mut Story, node: NodeId) {
    story.misdirect_write(node, harbor_core::disk::File::Marks, 0, vec![0; 2 * ALIGN]);
}

#[test]
fn a_damaged_last_write_is_missed_though_it_was_coded_or_a_hub_wrote_it() {
    expect_gap(&mut without_the_last_write_of(three_cells()));
    expect_gap(&mut without_a_packed_write().0);
}

#[test]
fn a_damaged_last_write_is_missed_though_the_hub_that_wrote_it_has_lost_its_marks() {
    let (mut story, hub) = without_a_packed_write();
    ruin_marks(&mut story, hub);
    expect_gap(&mut story);
}

#[test]
fn a_damaged_last_write_is_missed_though_the_hub_that_wrote_it_has_lost_its_disk() {
    let (mut story, hub) = without_a_packed_write();
    story.wipe(hub);
    expect_gap(&mut story);
}

#[test]
fn a_damaged_last_write_is_missed_though_its_store_has_lost_its_marks() {
    use harbor_core::disk::{File, StoreFile};
    let (mut story, hub) = without_a_packed_write();
    let files = story.save_store(hub);
    let marks = files.list().into_iter().filter(|file| matches!(file, File::Kept(StoreFile::Marks(_))));
    story.rewind_store(hub, marks.fold(files, |files, marks| files.without(marks)));
    super::stores::expect_refusal(&mut story, |it| {
        matches!(it, Trouble::Gap { .. } | Trouble::DisksLost { .. })
    });
}

/// With its hub.
fn without_a_packed_write() -> (Story, NodeId) {
    const LAST: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::with(Setup { stores: true, thorough: false, ..Setup::new(3) });
    story.commit(NodeId(0), txn().set("berth", 1));
    story.run_for(ms(500));
    let packs = story.reached(Rare::PackKept);
    story.commit(NodeId(0), txn().set("berth", LAST));
    assert!(story.reached(Rare::PackKept) > packs);
    let (hub, _) = hub_and_others(&story);
    cut_all_power(&mut story);
    story.rot_copies_in_store(hub, &LAST.to_le_bytes());
    (story, hub)
}

#[test]
fn a_damaged_last_write_is_missed_though_all_marks_are_ruined_too() {
    for nodes in [2, 3] {
        let mut story = without_its_last_write(nodes);
        story.nodes().into_iter().for_each(|id| ruin_marks(&mut story, id));
        expect_gap(&mut story);
        cut_all_power(&mut story);
        expect_gap(&mut story);
    }
}

fn delete_marks(story: &mut Story, node: NodeId) {
    let files = story.save_disk(node).without(harbor_core::disk::File::Marks);
    story.rewind(node, files.without(harbor_core::disk::File::OuterMarks));
}

#[test]
fn a_damaged_last_write_is_missed_though_all_marks_are_deleted_too() {
    for nodes in 1..=3 {
        let mut story = without_its_last_write(nodes);
        story.nodes().into_iter().for_each(|id| delete_marks(&mut story, id));
        expect_gap(&mut story);
        cut_all_power(&mut story);
        expect_gap(&mut story);
    }
}

#[test]
fn a_salvage_is_not_complete_if_the_marks_went_with_the_last_write() {
    for (nodes, damage) in (1..=3).flat_map(|nodes| [ruin_marks, delete_marks].map(|it| (nodes, it))) {
        let mut story = without_its_last_write(nodes);
        story.nodes().into_iter().for_each(|id| damage(&mut story, id));
        let salvaged = story.salvage(&story.save_disks(&story.nodes()), Vec::new()).unwrap();
        assert!(!salvaged.findings.is_complete(), "{nodes} nodes: {:?}", salvaged.findings);
    }
}

#[test]
fn a_power_cut_in_the_first_start_is_not_taken_for_lost_marks() {
    for (nodes, micros) in (1..=2).flat_map(|nodes| (0..40).map(move |step| (nodes, step * 250))) {
        let mut story = Story::new(nodes);
        story.found_again();
        story.run_until("a node has made its marks", |story| {
            let files = story.save_disk(NodeId(0));
            files.bytes() > files.without(harbor_core::disk::File::Marks).bytes()
        });
        story.run_for(std::time::Duration::from_micros(micros));
        cut_all_power(&mut story);
        start_all(&mut story);
        story.commit(NodeId(0), txn().set("berth", 1));
    }
}

#[test]
fn the_marks_of_every_node_may_be_ruined_in_turn() {
    for nodes in 1..=3 {
        let mut story = Story::new(nodes);
        for id in story.nodes() {
            story.commit(id, txn().add("berth", 1));
            story.run_for(ms(100));
            cut_all_power(&mut story);
            ruin_marks(&mut story, id);
            start_all(&mut story);
            story.expect("berth", i64::from(id.0) + 1);
        }
    }
}

#[test]
fn a_pair_serves_though_one_has_a_hole_among_writes_that_the_other_never_synced() {
    const UNACKNOWLEDGED: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::new(2);
    let (hub, others) = hub_and_others(&story);
    story.commit(hub, txn().set("berth", 1));
    story.cut_power(others[0]);
    for (name, value) in [("berth", UNACKNOWLEDGED), ("crane", 1)] {
        story.submit(hub, txn().set(name, value));
        story.run_for(ms(20));
    }
    story.cut_power(hub);
    story.rot_copies_of(hub, &UNACKNOWLEDGED.to_le_bytes());
    start_all(&mut story);
    story.expect("berth", 1);
}
