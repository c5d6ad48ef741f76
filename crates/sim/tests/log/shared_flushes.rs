//! A hub that flushes one device for its whole cell.

use crate::*;
use harbor_core::planted::Bug;
use harbor_core::{Lane, MessageKind, Rare};
use harbor_sim::{DiskModel, DiskTrouble, ms};
use std::panic::catch_unwind;

/// Five nodes on one device. Their writes end at different times, so some end while a flush is under way.
fn one_device(seed: u64, planted: Option<Bug>) -> Story {
    on_one_device(seed, planted, 2.0)
}

fn on_one_device(seed: u64, planted: Option<Bug>, jitter: f64) -> Story {
    let disk = DiskModel { sync: ms(10), access: ms(1), jitter, ..DiskModel::default() };
    let setup = Setup { shared_devices: true, disk, ..Setup::new(5).seed(seed) };
    let mut story = Story::with(setup.with(|settings| settings.planted = planted));
    let (hub, _) = hub_and_others(&story);
    story.commit(hub, txn().set("berth", 1));
    story.run_for(ms(500));
    story
}

fn holds_only_without(bug: Bug, story: fn(u64, Option<Bug>)) {
    for seed in 0..30 {
        story(seed, None);
        assert!(catch_unwind(|| story(seed, Some(bug))).is_err(), "{bug:?} went unnoticed in seed {seed}");
    }
}

#[test]
fn trap_70_a_flush_does_not_cover_a_write_that_ends_after_it_began() {
    holds_only_without(Bug::JoinFlushUnderWay, |seed, planted| {
        let mut story = on_one_device(seed, planted, 0.0);
        let (hub, mut late) = hub_and_others(&story);
        // This one's write begins the flush, and the others' end in the middle of it.
        let early = late.remove(seed as usize % late.len());
        late.iter().for_each(|&node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(5)))));
        story.commit(hub, txn().set("berth", 2));
        story.cut_power_and_cache_of_device(hub);
        [hub, early].into_iter().for_each(|node| story.wipe(node));
        start_all(&mut story);
        story.expect("berth", 2);
    });
}

#[test]
fn a_write_outlasts_a_power_cut_whenever_the_members_end_theirs() {
    for seed in 0..300 {
        let mut story = one_device(seed, None);
        let (hub, others) = hub_and_others(&story);
        story.commit(hub, txn().set("berth", 2));
        cut_all_power(&mut story);
        story.wipe(hub);
        story.wipe(others[seed as usize % others.len()]);
        start_all(&mut story);
        story.expect("berth", 2);
    }
}

#[test]
fn trap_71_a_member_reports_what_its_hub_counted_and_never_told_it_of() {
    holds_only_without(Bug::ReportBeforeFlushing, |seed, planted| {
        let mut story = one_device(seed, planted);
        let ((hub, _), view) = (hub_and_others(&story), story.view().id);
        story.commit(hub, txn().set("berth", 2));
        story.cut_power(hub);
        await_view_after(&mut story, view);
        story.expect("berth", 2);
    });
}

#[test]
fn a_member_whose_word_from_the_hub_is_lost_flushes_for_itself() {
    let mut story = one_device(0, None);
    let ((hub, others), view) = (hub_and_others(&story), story.view().id);
    others.iter().for_each(|&member| story.hold_from(hub, member, MessageKind::Flushed));
    story.commit(hub, txn().set("berth", 2));
    story.run_until("it is told", |story| others.iter().all(|&member| story.is_holding(hub, member)));
    let before = story.reached(Rare::MemberFlushesForItself);
    others.iter().for_each(|&member| story.break_link(hub, member, Lane::Data));
    story.commit(hub, txn().set("berth", 3));
    assert_eq!(story.reached(Rare::MemberFlushesForItself) - before, others.len() as u64);
    assert_eq!(story.view().id, view);
}

#[test]
fn a_hub_flushes_only_for_members_on_its_own_device() {
    let setup = Setup::new(5).spread(1, 5).with(|settings| settings.cell_size = Some(5));
    let mut story = Story::with(Setup { shared_devices: true, ..setup });
    let (hub, others) = hub_and_others(&story);
    fill(&mut story, hub, 100);
    cut_all_power(&mut story);
    [hub, others[0]].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    expect_filled(&mut story, 100);
}
