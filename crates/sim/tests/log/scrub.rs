//! Corruption on running nodes, in data that nobody has any other reason to read.

use super::*;
use harbor_core::Rare;
use harbor_core::trouble::Trouble;
use harbor_sim::ms;

const PERIOD_MS: u64 = 2000;
const OBJECTS: i64 = 400;

fn scrubbed(setup: Setup) -> Story {
    let mut story = Story::with(small_log(setup).with(|settings| settings.scrub_every = ms(PERIOD_MS)));
    let root = story.view().root;
    fill(&mut story, root, OBJECTS);
    story.run_for(ms(3000));
    story
}

fn spoil(story: &mut Story, node: NodeId) {
    (0..10).for_each(|_| story.rot(node));
}

#[test]
fn a_node_that_finds_rot_counts_as_lost_until_it_is_mended() {
    let mut story = scrubbed(three_cells());
    let (member, view) = (story.plain_members()[0], story.view().id);
    spoil(&mut story, member);
    assert!(story.happens_within(ms(2 * PERIOD_MS), |story| status(story, member).damaged_batches > 0));
    assert!(!story.is_caught_up(member));
    story.settle();
    assert_eq!(story.view().id, view);
}

/// Without the scrub, every copy of some epoch would be gone before the power cut showed it.
#[test]
fn every_disk_may_rot_in_turn() {
    for nodes in [1, 3, 5] {
        let mut story = scrubbed(Setup::new(nodes));
        for node in story.nodes().into_iter().cycle().take(10) {
            spoil(&mut story, node);
            story.run_for(ms(3 * PERIOD_MS));
            story.settle();
        }
        power_cycle(&mut story);
        expect_filled(&mut story, OBJECTS);
    }
}

#[test]
fn a_log_that_is_trimmed_and_recycled_under_the_scrub_is_not_taken_for_rotten() {
    let mut story = Story::with(small_log(Setup::new(5)).with(|settings| settings.scrub_every = ms(1)));
    let (hub, member) = story.hub_and_member();
    (0..1000).for_each(|_| _ = story.commit(hub, txn().add("berth", 1).padded_to(2000)));
    assert!(status(&story, member).scrubbed_bytes > 0 && story.reached(Rare::CheckpointFinished) > 0);
    assert_eq!(story.reached(Rare::ScrubFoundDamage), 0);
}

#[test]
fn the_scrub_reads_the_log_about_once_a_period_and_writes_nothing() {
    let mut story = scrubbed(Setup::new(3));
    let member = story.plain_members()[0];
    let before = status(&story, member);
    story.run_for(ms(10 * PERIOD_MS));
    let after = status(&story, member);
    let each_period = (after.scrubbed_bytes - before.scrubbed_bytes) / 10;
    assert!((200 * OBJECTS as u64..=after.disk_bytes).contains(&each_period), "{each_period}");
    assert_eq!(after.watermark, before.watermark);
}

#[test]
fn the_views_files_of_every_node_may_rot_in_turn() {
    let mut story = scrubbed(Setup::new(3));
    for node in story.nodes() {
        story.rot_copies_of(node, b"HRBVIEWS");
        story.run_for(ms(2 * PERIOD_MS));
    }
    power_cycle(&mut story);
    expect_filled(&mut story, OBJECTS);
}

#[test]
fn damage_soon_after_a_start_is_found_within_one_period() {
    const LAST: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::with(small_log(Setup::new(3)).with(|settings| settings.scrub_every = ms(30_000)));
    let (hub, member) = story.hub_and_member();
    fill(&mut story, hub, OBJECTS);
    story.commit(hub, txn().set("berth", LAST));
    story.run_for(ms(100));
    story.rot_copies_of(member, &LAST.to_le_bytes());
    assert!(story.happens_within(ms(30_000), |story| status(story, member).damaged_batches > 0));
}

#[test]
fn damage_to_a_log_that_keeps_growing_is_found_within_one_period() {
    const EARLY: i64 = 0x1122_3344_5566_7788;
    let mut story = Story::with(Setup::new(3).with(|settings| settings.scrub_every = ms(20_000)));
    let (hub, member) = story.hub_and_member();
    story.commit(hub, txn().set("berth", EARLY));
    for step in 0..120 {
        if step == 20 {
            story.rot_copies_of(member, &EARLY.to_le_bytes());
        }
        story.commit(hub, txn().set(&format!("stack{step}"), step));
        story.run_for(ms(200));
    }
    assert!(status(&story, member).damaged_batches > 0);
}

/// A start cannot tell damage to the last record from a torn write.
#[test]
fn found_damage_is_remembered_through_a_restart_until_it_is_mended() {
    const LAST: i64 = 0x1122_3344_5566_7788;
    let mut story = scrubbed(Setup::new(3));
    let (hub, member) = story.hub_and_member();
    story.commit(hub, txn().set("berth", LAST));
    story.run_for(ms(100));
    story.rot_copies_of(member, &LAST.to_le_bytes());
    story.run_until("it is found", |story| status(story, member).is_damaged);
    story.isolate(&[member]);
    story.run_for(ms(10));
    story.restart(member);
    story.run_for(ms(1000));
    assert!(status(&story, member).is_damaged);
    story.heal();
    story.settle();
    assert!(!status(&story, member).is_damaged);
    story.run_for(ms(10));
    story.isolate(&[member]);
    story.restart(member);
    story.run_for(ms(1000));
    assert!(!status(&story, member).is_damaged);
}

/// Of the two disks that had the last write, one is damaged, and the other is away. With `restarts` no leader is left.
#[test]
fn no_write_off_is_offered_or_taken_beside_damage_that_may_hide_a_write() {
    const LAST: i64 = 0x1122_3344_5566_7788;
    for restarts in [true, false] {
        let mut story = scrubbed(Setup::new(3));
        let (hub, others) = hub_and_others(&story);
        let damaged = story.plain_members()[0];
        let behind = others.into_iter().find(|&node| node != damaged).unwrap();
        let cut = story.isolate(&[behind]);
        story.run_for(ms(3000));
        story.commit(hub, txn().set("berth", LAST));
        story.kill(hub);
        story.rot_copies_of(damaged, &LAST.to_le_bytes());
        story.run_until("the scrub finds it", |story| status(story, damaged).damaged_batches > 0);
        if restarts {
            story.restart(behind);
        }
        story.mend(cut);
        let is_offered = story.happens_within(ms(20_000), |story| {
            let statuses = [damaged, behind].map(|node| story.node(node).unwrap().status());
            let mut troubles =
                statuses.into_iter().flat_map(|status| [status.views.trouble, status.log.trouble]);
            troubles.any(|trouble| matches!(trouble, Some(Trouble::Waits { can_spare: true, .. })))
        });
        story.command(damaged, Command::WriteOff(vec![hub]));
        assert!(!story.happens_within(ms(20_000), |story| story.serves_newest(damaged)), "it was taken");
        assert!(!is_offered);
        story.start(hub);
        story.expect("berth", LAST);
    }
}
