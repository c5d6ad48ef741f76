//! A node gives up a fragment only on proof of damage, and never gives up an acknowledged write in silence.

use crate::*;
use harbor_core::MessageKind;
use harbor_core::trouble::Trouble;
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

/// The last write and the record behind it are intact.
#[test]
fn a_segment_that_begins_with_zeros_is_not_taken_for_unused() {
    let (mut story, node) = (Story::new(1), NodeId(0));
    // The first segment holds about 250 of them.
    (0..300).for_each(|_| _ = story.commit(node, txn().add("berth", 1)));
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
