//! A node gives up a fragment only on proof of damage, and never gives up an acknowledged write in silence.

use crate::*;
use harbor_core::MessageKind;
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
    assert!(status(&story, node).trouble.is_some_and(|trouble| trouble.contains("cannot be rebuilt")));
}
