//! A member that calls itself caught up holds only what a start would find on its disk.

use super::stores::{freeze_and_cut_off, holds_only_without, one_store};
use super::*;
use fastrand::Rng;
use harbor_core::Epoch;
use harbor_core::disk::{File, StoreFile};
use harbor_core::planted::Bug;
use harbor_core::trouble::Trouble;
use harbor_sim::{Files, ms};
use rayon::prelude::*;
use std::panic::catch_unwind;

const PAGE: u64 = ALIGN as u64;
const SCRUB_MS: u64 = 4000;

/// Nine members in three stores. Their log is not trimmed, unless its segments are short.
fn three_stores(seed: u64, scrub_ms: u64, segment_pages: u64, planted: Option<Bug>) -> Story {
    let setup = Setup::new(9).seed(seed).spread(1, 3).with(|settings| {
        (settings.cell_size, settings.scrub_every, settings.planted) = (Some(9), ms(scrub_ms), planted);
        settings.limits.segment_bytes = segment_pages * PAGE;
    });
    let mut story = Story::with(Setup { stores: true, ..setup });
    write(&mut story, 1);
    story.run_for(ms(600));
    story
}

/// Each is an epoch of its own.
fn write(story: &mut Story, commits: u64) {
    let (hub, _) = hub_and_others(story);
    (0..commits).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
}

/// A store that has no role holder, if there is one.
fn quiet_store(story: &Story) -> NodeId {
    let (hub, others) = hub_and_others(story);
    let is_quiet = |&node: &NodeId| story.sharers(node).iter().all(|&it| !story.view().needs(it));
    others.into_iter().find(is_quiet).unwrap_or(hub)
}

fn is_marks(file: &File) -> bool {
    matches!(file, File::Kept(StoreFile::Marks(_)))
}

/// Each page that is written, tenure by tenure and in order. In these stories most are a whole pack.
fn pages(files: &Files) -> Vec<(File, u64)> {
    let written = |file| {
        let is_written = Vec::from_iter(files.read(file).chunks(ALIGN).map(|page| page[..8] != [0; 8]));
        (0..).zip(is_written).filter_map(move |(page, is_written)| is_written.then_some((file, page * PAGE)))
    };
    files.list().into_iter().filter(|file| !is_marks(file)).flat_map(written).collect()
}

/// It spares the slices, so that no read of those shows the damage.
fn spoil_heads(story: &mut Story, node: NodeId, pages: &[(File, u64)]) {
    pages.iter().for_each(|&(file, offset)| story.blank_in_store(node, file, offset..offset + 4));
}

fn spoil_packs(story: &mut Story, node: NodeId, pages: &[(File, u64)]) {
    pages.iter().for_each(|&(file, offset)| story.blank_in_store(node, file, offset..offset + PAGE));
}

fn spoil_marks(story: &mut Story, node: NodeId, file: File) {
    story.blank_in_store(node, file, 0..2 * PAGE);
}

fn watermark(story: &Story) -> Epoch {
    status(story, hub_and_others(story).0).watermark
}

/// Waits until all say that they have caught up. A start must then find all that each believes it has, and on these
/// members' disks the whole log `through` that epoch.
fn expect_whole(story: &mut Story, members: &[NodeId], through: Epoch) {
    story.run_until("all have caught up", |story| story.nodes().into_iter().all(|it| story.is_caught_up(it)));
    let found = Vec::from_iter(story.nodes().into_iter().map(|it| story.holdings_after_start(it).unwrap()));
    let log_start = found.iter().map(|held| held.log_start).max().unwrap();
    for (member, found) in story.nodes().into_iter().zip(found) {
        let believed = story.holdings(member).unwrap().epochs.split_off(&log_start).into_keys();
        let owed = (log_start.0..=through.0).map(Epoch).filter(|_| members.contains(&member));
        let lost = believed.chain(owed).find(|epoch| !found.epochs.contains_key(epoch));
        assert_eq!(lost, None, "node {member} calls itself caught up, and a start would lack an epoch");
    }
}

fn holds_only_without_these(bugs: &[Bug], story: fn(Option<Bug>)) {
    story(None);
    for &bug in bugs {
        assert!(catch_unwind(|| story(Some(bug))).is_err(), "{bug:?} went unnoticed");
    }
}

/// One store after another is damaged under its running members, between writes, restarts and changes of view.
fn damage_at_random(seed: u64, planted: Option<Bug>) {
    let mut rng = Rng::with_seed(seed);
    let mut story = three_stores(seed, SCRUB_MS, [16, 64, 512][rng.usize(..3)], planted);
    // One that has slept, or whose keeper has, may have missed epochs, and never have been counted for them.
    let (mut copies, mut commits, mut wakeful) = (Vec::new(), 1, story.nodes());
    for _ in 0..4 {
        for _ in 0..rng.u32(1..=2) {
            copies.push([0, 3, 6].map(|node| story.save_store(NodeId(node))));
            let more = rng.u64(1..200);
            write(&mut story, more);
            commits += more;
            if rng.u32(..3) == 0 {
                power_cycle(&mut story);
            }
        }
        story.run_until("all have caught up", |story| {
            story.nodes().into_iter().all(|it| story.is_caught_up(it))
        });
        let store = rng.usize(..3);
        let (node, through) = (NodeId(3 * store as u16), watermark(&story));
        let (files, sharers) = (story.save_store(node), story.sharers(node));
        let sleeper = rng.choice(&sharers).copied().filter(|_| rng.bool());
        sleeper.into_iter().for_each(|sleeper| story.pause(sleeper));
        let pages = pages(&files);
        let end = if rng.bool() { pages.len() } else { rng.usize(..=pages.len()) };
        let run = &pages[end.saturating_sub([1, 9, 140][rng.usize(..3)])..end];
        if rng.u32(..4) == 0 {
            let marks = Vec::from_iter(files.list().into_iter().filter(is_marks));
            rng.choice(marks).into_iter().for_each(|file| spoil_marks(&mut story, node, file));
        }
        match (rng.u32(..7), rng.choice(files.list())) {
            (0 | 1, _) => spoil_heads(&mut story, node, run),
            (2 | 3, _) => spoil_packs(&mut story, node, run),
            (4, Some(file)) => story.pour_over_store(node, files.without(file)),
            (5, _) => story.swap_store(node, copies[rng.usize(..copies.len())][store].clone()),
            _ => story.swap_store(node, Files::default()),
        }
        story.run_for(ms(rng.u64(..2000)));
        sleeper.into_iter().for_each(|sleeper| story.resume(sleeper));
        story.settle();
        wakeful.retain(|&node| Some(node) != sleeper);
        write(&mut story, 3);
        commits += 3;
        story.run_for(ms(2 * SCRUB_MS));
        expect_whole(&mut story, &wakeful, through);
        wakeful.retain(|node| sleeper.is_none() || !sharers.contains(node));
    }
    cut_all_power(&mut story);
    story.wipe_store(NodeId(3 * rng.u16(..3)));
    start_all(&mut story);
    story.expect("berth", commits as i64);
}

#[test]
fn after_random_damage_to_stores_a_start_finds_all_that_members_vouch_for() {
    let fails = |&seed: &u64| catch_unwind(|| damage_at_random(seed, None)).is_err();
    let failed: Vec<u64> = (0..40).into_par_iter().filter(fails).collect();
    assert_eq!(failed, [0; 0]);
    for bug in [Bug::TrustIndex, Bug::TrustFallenMark] {
        let is_caught = |seed| catch_unwind(|| damage_at_random(seed, Some(bug))).is_err();
        assert!((0..400).into_par_iter().any(is_caught), "{bug:?} went unnoticed");
    }
}

#[test]
fn bug_3007_a_member_that_sleeps_while_its_store_is_lost_repairs_every_view() {
    holds_only_without_these(&[Bug::TrustFallenMark], |planted| {
        let mut story = three_stores(0, 86_400_000, 512, planted);
        write(&mut story, 50);
        power_cycle(&mut story);
        let (sharers, through) = (story.sharers(quiet_store(&story)), watermark(&story));
        sharers[1..].iter().for_each(|&node| story.pause(node));
        story.swap_store(sharers[0], Files::default());
        // They sleep through the view that has their open bookmarks too.
        let ((hub, _), view) = (hub_and_others(&story), story.view().id);
        story.restart(sharers[0]);
        story.run_until("it has caught up", |story| story.is_caught_up(sharers[0]));
        story.restart(hub);
        story.run_until("there is a later view", |story| story.view().id > view && story.serves_newest(hub));
        story.run_for(ms(2000));
        sharers[1..].iter().for_each(|&node| story.resume(node));
        story.run_for(ms(3000));
        expect_whole(&mut story, &sharers, through);
    });
}

#[test]
fn bug_3008_packs_behind_damaged_ones_are_repaired_too() {
    holds_only_without_these(&[Bug::TrustIndex], |planted| {
        let mut story = three_stores(0, SCRUB_MS, 512, planted);
        write(&mut story, 50);
        let (node, through) = (NodeId(3), watermark(&story));
        let pages = pages(&story.save_store(node));
        power_cycle(&mut story);
        spoil_packs(&mut story, node, &pages[pages.len() - 16..]);
        story.run_until("it is found", |story| status(story, node).damaged_batches > 0);
        expect_whole(&mut story, &[node], through);
    });
}

#[test]
fn bug_3009_a_start_takes_the_copy_that_has_repaired_a_damaged_one() {
    const ROTTEN: i64 = 0x1122_3344_5566_7788;
    holds_only_without_these(&[Bug::TrustLaterSegment], |planted| {
        let mut story = Story::with(Setup::new(3).with(|settings| {
            (settings.scrub_every, settings.planted) = (ms(SCRUB_MS), planted);
            settings.limits.segment_bytes = 64 * PAGE;
        }));
        let (hub, member) = story.hub_and_member();
        for stack in 0..100 {
            let value = if stack == 60 { ROTTEN } else { 1 };
            story.commit(hub, txn().set(&format!("stack{stack}"), value).padded_to(20_000));
        }
        story.wipe(member);
        story.start(member);
        story.run_until("it has caught up", |story| story.is_caught_up(member));
        story.rot_copies_of(member, &ROTTEN.to_le_bytes());
        story.run_until("it is found", |story| status(story, member).damaged_batches > 0);
        let through = watermark(&story);
        expect_whole(&mut story, &[member], through);
    });
}

#[test]
fn bug_3010_running_members_notice_a_store_that_is_put_back_however_little() {
    for (back, is_poured) in [(1, false), (1, true), (300, false), (300, true)] {
        let story = |planted| {
            let mut story = three_stores(0, 86_400_000, 512, planted);
            let node = quiet_store(&story);
            let (old, sharers) = (story.save_store(node), story.sharers(node));
            write(&mut story, back);
            let through = watermark(&story);
            story.run_until("its pack is marked", |story| sharers.iter().all(|&it| !story.is_keeping(it)));
            if is_poured {
                story.pour_over_store(node, old)
            } else {
                story.swap_store(node, old)
            }
            write(&mut story, 3);
            story.run_for(ms(2000));
            expect_whole(&mut story, &sharers, through);
        };
        story(None);
        assert!(back > 1 || catch_unwind(|| story(Some(Bug::TrustFallenMark))).is_err());
    }
}

#[test]
fn bug_3011_the_scrub_finds_damaged_marks_and_heads() {
    let story = |has_marks: bool, planted| {
        let mut story = three_stores(0, SCRUB_MS, 512, planted);
        write(&mut story, 50);
        let (node, through) = (NodeId(3), watermark(&story));
        let files = story.save_store(node);
        power_cycle(&mut story);
        story.run_for(ms(1000));
        let pages = pages(&files);
        spoil_heads(&mut story, node, &pages[pages.len() - if has_marks { 10 } else { 2 }..]);
        let marks = files.list().into_iter().filter(|file| is_marks(file) && !has_marks);
        marks.for_each(|file| spoil_marks(&mut story, node, file));
        story.run_for(ms(SCRUB_MS));
        assert!(status(&story, node).damaged_batches > 0);
        expect_whole(&mut story, &[node], through);
    };
    for has_marks in [false, true] {
        story(has_marks, None);
        assert!(catch_unwind(|| story(has_marks, Some(Bug::TrustIndex))).is_err());
    }
}

#[test]
fn bug_3022_a_store_of_all_members_that_is_put_back_by_one_write_is_refused_until_the_right_one_is_back() {
    holds_only_without_these(&[Bug::ForgetWatermark], |planted| {
        let mut story = one_store(3, 0, planted);
        let (hub, _) = hub_and_others(&story);
        let old = story.save_store(hub);
        story.commit(hub, txn().set("berth", 2));
        story.run_for(ms(25));
        cut_all_power(&mut story);
        let right = story.save_store(hub);
        story.rewind_store(hub, old);
        let salvaged = story.salvage(&story.save_disks(&story.nodes()), Vec::new()).unwrap();
        assert!(!salvaged.findings.is_complete() && salvaged.objects.len() == 1, "{:?}", salvaged.findings);
        start_all(&mut story);
        assert!(!story.happens_within(ms(5000), |story| story.is_serving(hub)), "it serves an old value");
        assert!(matches!(story.node(hub).unwrap().status().views.trouble, Some(Trouble::Gap { .. })));
        story.rewind_store(hub, right);
        start_all(&mut story);
        story.expect("berth", 2);
    });
}

/// Their hubs note nothing. The members' turns to follow are close enough.
#[test]
fn bug_3022_many_members_notice_stores_that_are_put_back_by_a_few_epochs() {
    holds_only_without_these(&[Bug::ForgetWatermark], |planted| {
        let setup = Setup::new(120).spread(1, 6).with(|settings| settings.planted = planted);
        let mut story = Story::with(Setup { stores: true, ..setup });
        write(&mut story, 1);
        story.run_for(ms(600));
        let olds = Vec::from_iter(story.nodes().into_iter().map(|node| (node, story.save_store(node))));
        write(&mut story, 20);
        cut_all_power(&mut story);
        olds.into_iter().for_each(|(node, old)| story.rewind_store(node, old));
        start_all(&mut story);
        story.run_until("it is refused", |story| {
            matches!(story.node(NodeId(0)).unwrap().status().views.trouble, Some(Trouble::Gap { .. }))
        });
    });
}

#[test]
fn bug_3040_a_late_mark_and_a_directory_that_is_put_back_are_no_sign_of_another_branch() {
    holds_only_without(&[Bug::WitnessAfterSeal], |seed, planted| {
        let mut story = one_store(3, seed, planted);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        let old = story.save_disk(others[0]);
        freeze_and_cut_off(&mut story, hub, seed);
        await_view_after(&mut story, view);
        story.commit(others[1], txn().set("crane", 7));
        others.iter().for_each(|&member| story.kill(member));
        story.resume(hub);
        story.run_for(ms(100));
        cut_all_power(&mut story);
        story.rewind(others[0], old);
        story.heal();
        start_all(&mut story);
        story.expect("crane", 7);
    });
}

#[test]
fn bug_4020_a_member_has_caught_up_only_once_the_next_start_would_not_call_it_damaged() {
    let mut story = three_stores(0, SCRUB_MS, 512, None);
    write(&mut story, 20);
    let node = quiet_store(&story);
    let pages = pages(&story.save_store(node));
    spoil_packs(&mut story, node, &pages[3..4]);
    story.run_until("it is found", |story| !story.is_caught_up(node));
    story.set_disk_trouble(node, Some(harbor_sim::DiskTrouble::Slow(ms(20))));
    story.run_until("it has caught up", |story| story.is_caught_up(node));
    story.cut_power_and_cache_of_device(node);
    story.isolate(&[node]);
    story.start(node);
    story.run_for(ms(2000));
    assert!(!status(&story, node).is_damaged);
}

#[test]
fn bug_4022_the_own_segments_of_every_member_in_a_store_may_be_spoiled_in_turn() {
    holds_only_without_these(&[Bug::TrustIndex], |planted| {
        let mut story = three_stores(0, SCRUB_MS, 64, planted);
        for node in story.nodes() {
            let segments =
                story.save_disk(node).list().into_iter().filter(|file| matches!(file, File::Segment(_)));
            segments.for_each(|file| story.blank_start(node, file, 64 * ALIGN));
            story.run_for(ms(SCRUB_MS));
        }
        power_cycle(&mut story);
        story.expect("berth", 1);
    });
}

#[test]
fn bug_4023_members_that_run_on_through_a_cold_start_do_not_pass_for_stores_that_were_put_back() {
    let mut story = one_store(7, 0, None);
    write(&mut story, 20);
    let (hub, others) = hub_and_others(&story);
    story.commit(hub, txn().set("crane", 7));
    story.run_for(ms(25));
    story.kill(hub);
    for &node in &others[..3] {
        story.kill(node);
        story.wipe(node);
    }
    [hub].iter().chain(&others[..3]).for_each(|&node| story.start(node));
    story.run_until("it serves", |story| story.is_serving(hub));
    story.expect("crane", 7);
}
