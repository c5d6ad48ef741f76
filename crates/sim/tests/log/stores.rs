//! Members that share a store, which one of them writes for all.

use super::*;
use harbor_core::disk::{File, StoreFile};
use harbor_core::planted::Bug;
use harbor_core::trouble::{Halt, Trouble};
use harbor_core::{Lane, MessageKind, Rare};
use harbor_sim::{DiskModel, DiskTrouble, Outcome, Ticket, ms};
use std::panic::catch_unwind;

const SEGMENT_PAGES: u64 = 32;
const SHIP: i64 = 0x1234_5678_9abc;

/// Every node has joined the one store, and `berth` is 1.
pub(super) fn one_store(nodes: usize, seed: u64, planted: Option<Bug>) -> Story {
    in_stores(Setup::new(nodes).seed(seed), planted)
}

/// One cell, with three members in each rack. So the hub keeps one store, and plain members the others.
fn racks(racks: usize, seed: u64, planted: Option<Bug>) -> Story {
    let setup = Setup::new(3 * racks).seed(seed).spread(1, racks);
    in_stores(setup.with(|settings| settings.cell_size = Some(3 * racks)), planted)
}

fn in_stores(setup: Setup, planted: Option<Bug>) -> Story {
    let disk = DiskModel { sync: ms(10), access: ms(4), jitter: 1.0, ..DiskModel::default() };
    let mut setup = Setup { stores: true, disk, ..setup };
    (setup.settings.planted, setup.settings.limits.segment_bytes) = (planted, SEGMENT_PAGES * ALIGN as u64);
    let mut story = Story::with(setup);
    let (hub, _) = hub_and_others(&story);
    story.commit(hub, txn().set("berth", 1));
    story.run_for(ms(600));
    story
}

pub(super) fn holds_only_without(bugs: &[Bug], story: fn(u64, Option<Bug>)) {
    (0..30).for_each(|seed| story(seed, None));
    for &bug in bugs {
        assert!(
            (0..30).any(|seed| catch_unwind(|| story(seed, Some(bug))).is_err()),
            "{bug:?} went unnoticed"
        );
    }
}

/// The hub has heard every member, and is in the midst of writing a transaction that adds 1 to `berth`.
pub(super) fn freeze_and_cut_off(story: &mut Story, hub: NodeId, seed: u64) -> Ticket {
    let booking = story.submit(hub, txn().add("berth", 1));
    story.run_until("its write begins", |story| story.is_keeping(hub));
    story.run_for(ms(2 + seed % 12));
    story.pause(hub);
    story.isolate(&[hub]);
    booking
}

fn thaw_and_expect_booking(story: &mut Story, hub: NodeId, booking: Ticket) {
    story.resume(hub);
    story.run_for(ms(100));
    story.heal();
    story.expect_commit(booking);
    story.expect("berth", 2);
}

/// The plain member that writes some other store than the hub's.
fn plain_keeper(story: &mut Story) -> NodeId {
    let (hub, others) = hub_and_others(story);
    let booking = story.submit(hub, txn().add("tide", 1));
    story.run_until("a pack is written", |story| others.iter().any(|&node| story.is_keeping(node)));
    let keeper = others.into_iter().find(|&node| story.is_keeping(node)).unwrap();
    story.expect_commit(booking);
    keeper
}

/// Commits some writes, and shows that these members write none of them for themselves.
fn expect_only_packs(story: &mut Story, members: &[NodeId]) {
    let (hub, _) = hub_and_others(story);
    story.run_for(ms(2000));
    (0..3).for_each(|_| _ = story.commit(hub, txn().add("tide", 1)));
    let mark = SHIP + story.now().0 as i64;
    story.commit(hub, txn().set("ship", mark));
    story.run_for(ms(500));
    for &member in members {
        assert!(story.save_store(member).contains(&mark.to_le_bytes()), "the store of node {member}");
        assert!(!story.save_disk(member).contains(&mark.to_le_bytes()), "node {member}");
    }
}

pub(super) fn expect_refusal(story: &mut Story, is_expected: impl Fn(&Trouble) -> bool) {
    start_all(story);
    assert!(!story.happens_within(ms(5000), |story| story.is_serving(NodeId(0))), "it serves an old value");
    let up = story.nodes().into_iter().filter(|&node| story.is_up(node));
    let troubles = Vec::from_iter(up.filter_map(|node| status(story, node).trouble));
    assert!(troubles.iter().any(is_expected), "{troubles:?}");
}

fn tenures_in_store(story: &Story, node: NodeId) -> usize {
    story
        .save_store(node)
        .list()
        .iter()
        .filter(|file| matches!(file, File::Kept(StoreFile::Marks(_))))
        .count()
}

#[test]
fn members_are_sent_no_fragments_while_their_log_runs_through_many_segments() {
    let mut story = one_store(5, 0, None);
    let (hub, others) = hub_and_others(&story);
    others.iter().for_each(|&member| story.hold_from(hub, member, MessageKind::Store));
    for _ in 0..40 * SEGMENT_PAGES {
        story.commit(hub, txn().add("berth", 1));
    }
    assert_eq!(story.reached(Rare::KeeperDismissed), 0);
    assert!(others.iter().all(|&member| !story.is_holding(hub, member)));
    let bytes =
        story.save_store(hub).bytes() + story.nodes().iter().map(|&node| story.disk_bytes(node)).sum::<u64>();
    assert!(bytes < 5 * 10 * SEGMENT_PAGES * ALIGN as u64, "{bytes} bytes");
    story.heal();
    power_cycle(&mut story);
    story.expect("berth", 1 + 40 * SEGMENT_PAGES as i64);
}

#[test]
fn a_write_outlasts_a_power_cut_at_any_moment_of_the_next_and_the_loss_of_a_minoritys_directories() {
    let story = |seed, planted| {
        let mut story = one_store(5, seed, planted);
        let (hub, others) = hub_and_others(&story);
        (0..seed % SEGMENT_PAGES).for_each(|_| _ = story.commit(hub, txn().add("crane", 1)));
        story.commit(hub, txn().set("berth", 2));
        story.submit(hub, txn().add("crane", 1).padded_to(5 * ALIGN));
        story.run_for(ms(seed % 41));
        if seed % 2 == 0 {
            story.cut_power_and_cache_of_device(hub)
        } else {
            cut_all_power(&mut story)
        }
        [hub, others[seed as usize % others.len()]].into_iter().for_each(|node| story.wipe(node));
        start_all(&mut story);
        story.expect("berth", 2);
    };
    (0..300).for_each(|seed| story(seed, None));
    assert!((0..300).any(|seed| catch_unwind(|| story(seed, Some(Bug::MarkBeforeSync))).is_err()));
}

#[test]
fn trap_70_a_keeper_that_writes_after_its_view_has_ended_counts_nobody() {
    holds_only_without(&[Bug::LeaveStoreUnsealed, Bug::LookForSealFirst], |seed, planted| {
        let mut story = one_store(5, seed, planted);
        let ((hub, _), view) = (hub_and_others(&story), story.view().id);
        let booking = freeze_and_cut_off(&mut story, hub, seed);
        await_view_after(&mut story, view);
        thaw_and_expect_booking(&mut story, hub, booking);
    });
}

#[test]
fn trap_70_a_seal_outlasts_the_members_that_made_it() {
    holds_only_without(&[Bug::LeaveStoreUnsealed], |seed, planted| {
        // The others must have started without the hub before its connections time out.
        let setup = Setup::new(4).seed(seed).with(|settings| settings.timing.suspect_after = ms(150));
        let mut story = in_stores(setup, planted);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        // After a slow pack, the hub waits for the next for longer than it will stand still.
        for extra in [200, 800] {
            story.set_disk_trouble(hub, Some(DiskTrouble::SlowPacks(ms(extra))));
            story.commit(hub, txn().add("tide", 1));
        }
        story.set_disk_trouble(hub, None);
        let booking = freeze_and_cut_off(&mut story, hub, seed);
        others.iter().for_each(|&member| story.restart(member));
        story.run_until("their view is live", |story| {
            let views = story.node(others[0]).unwrap().status().views;
            views.live && views.view > view
        });
        others.iter().for_each(|&member| story.kill(member));
        story.resume(hub);
        story.run_for(ms(100));
        start_all(&mut story);
        thaw_and_expect_booking(&mut story, hub, booking);
    });
}

#[test]
fn trap_71_a_member_reports_what_its_hub_counted_and_never_told_it_of() {
    holds_only_without(&[Bug::ReportBeforeFollowing], |seed, planted| {
        let mut story = one_store(5, seed, planted);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        story.commit(hub, txn().set("berth", 2));
        story.isolate(&[hub]);
        story.cut_power(hub);
        // Reading the store then takes longer than all else in a recovery.
        others.iter().for_each(|&member| story.set_disk_trouble(member, Some(DiskTrouble::Slow(ms(60)))));
        await_view_after(&mut story, view);
        story.expect("berth", 2);
    });
}

#[test]
fn a_member_is_not_counted_before_its_directory_knows_of_the_store() {
    holds_only_without(&[Bug::CountWithoutBookmark], |seed, planted| {
        let mut story = one_store(3, seed, planted);
        story.found_again();
        story.settle();
        let (hub, others) = hub_and_others(&story);
        // The others store nothing for a while.
        let thaw = story.now() + ms(700);
        others.iter().for_each(|&member| story.set_disk_trouble(member, Some(DiskTrouble::HungUntil(thaw))));
        story.run_for(ms(300));
        let booking = story.submit(hub, txn().set("berth", 2));
        story.run_for(ms(300));
        let was_acknowledged = story.outcome(booking) == Some(Outcome::Committed);
        cut_all_power(&mut story);
        story.wipe(hub);
        start_all(&mut story);
        story.settle();
        assert!(!was_acknowledged || story.read_on(hub, "berth") == 2);
    });
}

#[test]
fn a_late_mark_is_no_sign_of_another_branch() {
    holds_only_without(&[Bug::LeaveBookmarksOpen], |seed, planted| {
        let mut story = one_store(5, seed, planted);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        freeze_and_cut_off(&mut story, hub, seed);
        // The members mark nothing of the new view, which would hide their marks of the old.
        story.run_until("a new view is live", |story| {
            let mut views = others.iter().map(|&member| story.node(member).unwrap().status().views);
            views.any(|views| views.live && views.view > view)
        });
        others.iter().for_each(|&member| story.pause(member));
        story.resume(hub);
        story.run_for(ms(100));
        cut_all_power(&mut story);
        story.heal();
        start_all(&mut story);
        story.commit(others[0], txn().set("crane", 7));
    });
}

#[test]
fn trap_75_a_restarted_member_that_has_read_a_mark_in_the_cache_keeps_that_write_through_a_power_cut() {
    for seed in 0..30 {
        let mut story = one_store(3, seed, None);
        let (hub, member) = story.hub_and_member();
        story.set_disk_trouble(hub, Some(DiskTrouble::SlowPacks(ms(1000))));
        story.submit(hub, txn().set("berth", SHIP));
        story.run_until("its write begins", |story| story.is_keeping(hub));
        story.run_for(ms(550));
        story.restart(member);
        story.run_until("it has caught up", |story| story.is_caught_up(member));
        let held = story.holdings(member).unwrap().epochs;
        story.cut_power_and_cache_of_device(hub);
        story.set_disk_trouble(hub, None);
        start_all(&mut story);
        story.expect("berth", SHIP);
        assert!(!held.is_empty() && story.reached(Rare::StoreIsNotAsBookmarked) == 0);
    }
}

#[test]
fn trap_77_a_hub_that_is_cut_off_from_its_members_acknowledges_nothing() {
    holds_only_without(&[Bug::CountUnheardSharer], |seed, planted| {
        let mut story = one_store(5, seed, planted);
        let (hub, others) = hub_and_others(&story);
        story.commit(hub, txn().add("berth", 1));
        match seed % 2 {
            0 => _ = story.isolate(&[hub]),
            _ => others[1..].iter().for_each(|&member| story.pause(member)),
        }
        let booking = story.submit(hub, txn().add("berth", 1));
        assert_ne!(story.wait_for(booking).outcome, Outcome::Committed);
    });
}

#[test]
fn a_majority_that_is_heard_speaks_for_the_rest_of_a_quorum_and_a_minority_does_not() {
    holds_only_without(&[Bug::CountUnheardSharer], |seed, planted| {
        let setup = Setup::new(15).seed(seed).with(|settings| settings.cell_size = Some(15));
        let mut story = in_stores(setup, planted);
        assert!(story.view().write_quorum() > 9);
        let ((hub, others), is_majority) = (hub_and_others(&story), seed % 2 == 0);
        others[6 + usize::from(is_majority)..].iter().for_each(|&member| story.pause(member));
        let booking = story.submit(hub, txn().add("berth", 1));
        let ended = story.wait_for(booking);
        if is_majority {
            assert!(ended.outcome == Outcome::Committed && ended.ended_at - ended.submitted_at < ms(150));
        } else {
            assert_ne!(ended.outcome, Outcome::Committed);
        }
    });
}

#[test]
fn trap_74_a_keeper_that_is_killed_or_frozen_takes_only_itself_and_another_takes_over() {
    for seed in 0..20 {
        let mut story = racks(3, seed, None);
        let ((hub, _), view) = (hub_and_others(&story), story.view().id);
        let keeper = plain_keeper(&mut story);
        let is_needed = story.view().needs(keeper) || story.leader() == Some(keeper);
        let booking = story.submit(hub, txn().add("berth", 1));
        story.run_until("its write begins", |story| story.is_keeping(keeper));
        story.run_for(ms(seed));
        if seed % 2 == 0 {
            story.kill(keeper)
        } else {
            story.pause(keeper)
        }
        story.expect_commit(booking);
        story.run_for(ms(2000));
        story.commit(hub, txn().add("berth", 1));
        assert!(is_needed || story.view().id == view && story.reached(Rare::KeeperDismissed) == 1);
        story.resume(keeper);
        story.start(keeper);
        story.settle();
        story.run_for(ms(2000));
        story.commit(hub, txn().add("berth", 1));
        assert_eq!(tenures_in_store(&story, keeper), 2);
        cut_all_power(&mut story);
        // Every other member that may be lost, so that the keeper's store is needed.
        let others =
            Vec::from_iter(story.nodes().into_iter().filter(|it| !story.sharers(keeper).contains(it)));
        others[..4].iter().for_each(|&node| story.wipe(node));
        start_all(&mut story);
        story.expect("berth", 4);
    }
}

#[test]
fn a_member_that_restarts_has_missed_nothing_and_makes_nobody_write_again() {
    let mut story = one_store(5, 0, None);
    let (hub, member) = (hub_and_others(&story).0, story.plain_members()[0]);
    story.kill(member);
    (0..20).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
    let checkpoints = story.reached(Rare::CheckpointFinished);
    story.start(member);
    story.run_until("it has caught up", |story| story.is_caught_up(member));
    assert_eq!(story.reached(Rare::CheckpointFinished), checkpoints);
    expect_only_packs(&mut story, &[member]);
}

#[test]
fn a_member_that_was_away_for_more_packs_than_a_head_lists_finds_them_all() {
    let mut story = Story::with(Setup { stores: true, ..Setup::new(5) });
    let (hub, member) = (hub_and_others(&story).0, story.plain_members()[0]);
    story.run_for(ms(600));
    story.commit(hub, txn().set("berth", 1));
    story.run_for(ms(600));
    story.kill(member);
    (0..300).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
    story.run_for(ms(100));
    story.start(member);
    story.run_until("it has caught up", |story| story.is_caught_up(member));
    assert_eq!([Rare::EpochsRepaired, Rare::CheckpointHurriedForMember].map(|it| story.reached(it)), [0; 2]);
    assert!(story.holdings(member).unwrap().epochs.len() > 300);
}

#[test]
fn a_member_that_is_emptied_or_put_back_lists_nothing_that_its_directory_did_not_know_of() {
    let story = |is_emptied: bool, planted| {
        let mut story = one_store(5, 0, planted);
        let (hub, member) = (hub_and_others(&story).0, story.plain_members()[0]);
        let old = if is_emptied { Default::default() } else { story.save_disk(member) };
        story.commit(hub, txn().set("ship", SHIP));
        let epoch = status(&story, hub).watermark;
        for _ in 0..2 {
            story.run_for(ms(500));
            story.commit(hub, txn().add("berth", 1));
        }
        assert!(story.holdings(member).unwrap().epochs.contains_key(&epoch));
        story.rewind(member, old);
        // So it has a new bookmark before any repair.
        let donors = hub_and_others(&story).1.into_iter().filter(|&donor| donor != member);
        donors.for_each(|donor| story.hold_from(donor, member, MessageKind::Repair));
        story.start(member);
        story.run_until("it has caught up", |story| {
            let is_listed = story.holdings(member).unwrap().epochs.contains_key(&epoch);
            assert!(!is_listed || story.save_disk(member).contains(&SHIP.to_le_bytes()));
            story.is_caught_up(member)
        });
        assert!(story.save_disk(member).contains(&SHIP.to_le_bytes()));
        story.heal();
        expect_only_packs(&mut story, &[member]);
    };
    for (is_emptied, bug) in [(true, Bug::ListBeforeBookmark), (false, Bug::TrustOldBookmark)] {
        story(is_emptied, None);
        assert!(catch_unwind(|| story(is_emptied, Some(bug))).is_err(), "{bug:?} went unnoticed");
    }
}

/// After a power cut it would show a later epoch without that one, as only a disk does that has lost it.
#[test]
fn a_member_joins_its_store_only_once_it_has_written_the_earlier_epochs_itself() {
    holds_only_without(&[Bug::BookmarkBeforeOwnWrites], |seed, planted| {
        let mut story = one_store(5, seed, planted);
        let (hub, member) = (hub_and_others(&story).0, story.plain_members()[0]);
        story.wipe(member);
        story.start(member);
        story.hold_from(member, hub, MessageKind::InStore);
        story.run_until("it names its store", |story| story.is_holding(member, hub));
        story.set_disk_trouble(member, Some(DiskTrouble::SlowSegments(ms(500))));
        story.commit(hub, txn().set("berth", SHIP));
        story.release(member, hub);
        story.hold_from(member, hub, MessageKind::Bookmarked);
        story.run_until("it has joined", |story| story.is_holding(member, hub));
        assert!(story.save_disk(member).contains(&SHIP.to_le_bytes()));
    });
}

#[test]
fn whole_stores_may_be_lost_or_put_back_while_their_members_are_a_minority() {
    for seed in 0..10 {
        let mut story = racks(5, seed, None);
        let (hub, old) = (hub_and_others(&story).0, story.save_store(NodeId(3)));
        fill(&mut story, hub, 200);
        story.run_for(ms(100 * seed));
        cut_all_power(&mut story);
        story.wipe_store(NodeId(0));
        story.rewind_store(NodeId(3), old);
        start_all(&mut story);
        expect_filled(&mut story, 200);
        story.run_until("all have caught up", |story| {
            story.nodes().into_iter().all(|it| story.is_caught_up(it))
        });
        cut_all_power(&mut story);
        [6, 9].into_iter().for_each(|node| story.wipe_store(NodeId(node)));
        start_all(&mut story);
        expect_filled(&mut story, 200);
    }
}

#[test]
fn a_cluster_that_lacks_a_majoritys_stores_refuses_until_they_are_back() {
    let story = |how: u8, planted| {
        let mut story = racks(3, 0, planted);
        let (hub, old) = (hub_and_others(&story).0, [0, 3, 6].map(|node| story.save_store(NodeId(node))));
        story.commit(hub, txn().set("berth", 2));
        // Only a copy that is older than the last bookmark shows that.
        story.run_for(ms(if how == 2 { 500 } else { 0 }));
        cut_all_power(&mut story);
        let saved = [0, 3, 6].map(|node| (NodeId(node), story.save_store(NodeId(node))));
        for ((node, _), old) in saved.iter().zip(old) {
            match how {
                0 => story.wipe_store(*node),
                1 => story.sharers(*node).into_iter().for_each(|node| story.name_store(node, false)),
                _ => story.rewind_store(*node, old),
            }
        }
        for _ in 0..2 {
            expect_refusal(&mut story, |trouble| matches!(trouble, Trouble::DisksLost { .. }));
            cut_all_power(&mut story);
        }
        story.nodes().into_iter().for_each(|node| story.name_store(node, true));
        saved.into_iter().for_each(|(node, files)| story.rewind_store(node, files));
        start_all(&mut story);
        story.expect("berth", 2);
    };
    (0..3).for_each(|how| story(how, None));
    assert!(catch_unwind(|| story(0, Some(Bug::TrustAnyStore))).is_err());
}

#[test]
fn directories_that_are_all_put_back_do_not_pass_for_their_store() {
    for views in 0..2 {
        let mut story = one_store(3, 0, None);
        let old = Vec::from_iter(story.nodes().into_iter().map(|node| (node, story.save_disk(node))));
        (0..views).for_each(|_| power_cycle(&mut story));
        for _ in 0..3 {
            story.run_for(ms(600));
            story.commit(NodeId(0), txn().add("berth", 1));
        }
        cut_all_power(&mut story);
        old.into_iter().for_each(|(node, files)| story.rewind(node, files));
        expect_refusal(&mut story, |_| true);
    }
}

#[test]
fn a_running_cluster_moves_out_of_its_store_and_back_node_by_node() {
    let mut story = one_store(5, 0, None);
    for (is_named, node) in
        [false, true].into_iter().flat_map(|it| (0..5).map(move |node| (it, NodeId(node))))
    {
        story.name_store(node, is_named);
        story.restart(node);
        story.run_until("it has caught up", |story| story.is_caught_up(node));
        story.settle();
        story.commit(node, txn().add("berth", 1));
        story.run_for(ms(500));
        if !is_named && node == NodeId(4) {
            power_cycle(&mut story);
            assert!(story.nodes().into_iter().all(|node| !status(&story, node).is_damaged));
        }
    }
    let all = story.nodes();
    expect_only_packs(&mut story, &all);
    story.expect("berth", 11);
}

#[test]
fn a_new_keeper_writes_in_the_segments_of_the_last_and_zeroes_few_of_its_own() {
    let mut story = one_store(5, 0, None);
    let (hub, others) = hub_and_others(&story);
    (0..4).for_each(|_| fill(&mut story, hub, 4000));
    let segments = story.save_store(hub).list().len() as u64;
    story.kill(hub);
    (0..4).for_each(|_| fill(&mut story, others[0], 4000));
    assert_eq!(tenures_in_store(&story, hub), 1);
    assert!(segments > 20 && story.reached(Rare::KeeperAdoptsSegment) > segments * 2 / 3, "of {segments}");
    power_cycle(&mut story);
    expect_filled(&mut story, 4000);
}

/// An epoch takes a page in each store. So one hub's members have a log many times as long as the others'.
#[test]
fn the_log_is_trimmed_for_the_store_that_has_the_fewest_members() {
    let mut story =
        in_stores(Setup::new(24).spread(1, 2).with(|settings| settings.cell_size = Some(12)), None);
    let hubs = Vec::from_iter(story.view().hubs());
    let loner = story.plain_members().into_iter().find(|&node| story.hub_of(node) == hubs[0]).unwrap();
    story.name_store(loner, false);
    story.restart(loner);
    (0..20 * SEGMENT_PAGES).for_each(|_| _ = story.commit(hubs[1], txn().add("berth", 1)));
    story.run_for(ms(10_000));
    let watermark = status(&story, hubs[0]).watermark;
    story.run_for(ms(1000));
    assert_eq!(status(&story, hubs[0]).watermark, watermark, "the idle cluster goes on logging");
    assert!(story.node(loner).unwrap().log_bytes() < 6 * SEGMENT_PAGES * ALIGN as u64);
}

/// A frozen process outlives the one that was started in its place, and so the store that was emptied with that.
#[test]
fn a_member_whose_store_is_emptied_under_it_counts_that_as_damage() {
    let mut story = racks(3, 0, None);
    let node = plain_keeper(&mut story);
    story.start_stand_in(node, Default::default());
    story.wipe_store(node);
    story.fall_back_on_twin(node);
    story.follow_stores();
    story.run_until("it notices", |story| !story.is_caught_up(node));
    assert!(status(&story, node).damaged_batches > 0);
    story.run_until("it has caught up", |story| story.is_caught_up(node));
}

#[test]
fn the_scrub_finds_a_damaged_slice_and_its_member_catches_up() {
    let setup = Setup::new(9).spread(1, 3).with(|settings| {
        (settings.cell_size, settings.max_k, settings.scrub_every) = (Some(9), Some(1), ms(2000))
    });
    let mut story = in_stores(setup, None);
    story.commit(NodeId(0), txn().set("berth", SHIP));
    story.rot_copies_in_store(NodeId(3), &SHIP.to_le_bytes());
    let sharers = story.sharers(NodeId(3));
    story.run_until("it is found", |story| {
        sharers.iter().any(|&node| status(story, node).damaged_batches > 0)
    });
    story.run_for(ms(5000));
    assert!(sharers.iter().all(|&node| story.is_caught_up(node)));
    assert!(sharers.iter().all(|&node| story.save_disk(node).contains(&SHIP.to_le_bytes())));
    story.expect("berth", SHIP);
}

#[test]
fn a_later_keeper_removes_the_files_of_earlier_ones_and_a_member_that_slept_finds_no_damage() {
    let mut story = one_store(5, 0, None);
    let sleeper = story.plain_members()[0];
    for _ in 0..3 {
        let (hub, view) = (hub_and_others(&story).0, story.view().id);
        (0..2 * SEGMENT_PAGES).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
        story.kill(sleeper);
        story.restart(hub);
        await_view_after(&mut story, view);
    }
    let (hub, _) = hub_and_others(&story);
    (0..40 * SEGMENT_PAGES).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
    assert_eq!(tenures_in_store(&story, hub), 1);
    story.start(sleeper);
    story.run_until("it has caught up", |story| {
        assert!(!status(story, sleeper).is_damaged);
        story.is_caught_up(sleeper)
    });
}

#[test]
fn members_write_for_themselves_after_more_views_than_they_have_bookmarks_and_join_again() {
    let mut story = one_store(3, 0, None);
    for _ in 0..10 {
        power_cycle(&mut story);
        story.run_for(ms(600));
        story.commit(NodeId(0), txn().add("berth", 1));
    }
    (0..10 * SEGMENT_PAGES).for_each(|_| _ = story.commit(NodeId(0), txn().add("crane", 1)));
    let all = story.nodes();
    expect_only_packs(&mut story, &all);
    power_cycle(&mut story);
    story.expect("berth", 11);
}

#[test]
fn a_failed_write_stops_the_keeper_alone() {
    let mut story = racks(3, 0, None);
    let keeper = plain_keeper(&mut story);
    let member = story.sharers(keeper).into_iter().find(|&node| node != keeper).unwrap();
    story.set_disk_trouble(keeper, Some(DiskTrouble::FailedSyncs));
    story.commit(member, txn().set("berth", 2));
    story.run_until("it has stopped", |story| matches!(story.why_stopped(keeper), Some(Halt::DiskFailed(_))));
    story.commit(member, txn().set("berth", 3));
    assert_eq!(story.nodes().into_iter().filter(|&node| story.is_up(node)).count(), 8);
}

#[test]
fn a_pack_that_is_longer_than_a_segment_is_kept() {
    let mut story = one_store(3, 0, None);
    let (hub, _) = hub_and_others(&story);
    story.commit(hub, txn().set("cargo", 1).padded_to(6 * SEGMENT_PAGES as usize * ALIGN));
    story.commit(hub, txn().set("berth", 2));
    assert_eq!(story.reached(Rare::KeeperDismissed), 0);
    power_cycle(&mut story);
    story.expect("cargo", 1);
    story.expect("berth", 2);
}

#[test]
fn members_join_again_whichever_word_about_their_store_is_lost() {
    for kind in [
        MessageKind::InStore,
        MessageKind::Offer,
        MessageKind::Bookmarked,
        MessageKind::Pack,
        MessageKind::Kept,
    ] {
        let setup = Setup::new(6)
            .spread(1, 2)
            .with(|settings| (settings.cell_size, settings.max_k) = (Some(6), Some(1)));
        let mut story = in_stores(setup, None);
        let (hub, view) = (hub_and_others(&story).0, story.view().id);
        let others = Vec::from_iter(story.nodes().into_iter().filter(|&node| !story.view().needs(node)));
        let break_links =
            |story: &mut Story| others.iter().for_each(|&it| story.break_link(hub, it, Lane::Data));
        break_links(&mut story);
        for &member in &others {
            story.hold_from(member, hub, kind);
            story.hold_from(hub, member, kind);
        }
        let is_held =
            |story: &Story| others.iter().any(|&it| story.is_holding(it, hub) || story.is_holding(hub, it));
        while !is_held(&story) {
            assert!(story.now().0 < 60_000_000, "no {kind:?} is sent");
            story.submit(hub, txn().add("tide", 1));
            story.run_for(ms(20));
        }
        let booking = story.submit(hub, txn().set("berth", 2));
        story.run_for(ms(50));
        break_links(&mut story);
        story.expect_commit(booking);
        story.run_for(ms(5000));
        expect_only_packs(&mut story, &others);
        assert_eq!(story.view().id, view);
    }
}

#[test]
fn epochs_are_closer_only_while_a_quorum_is_in_stores() {
    for (stores, least, most) in [(true, ms(5), ms(10)), (false, ms(45), ms(55))] {
        let setup = Setup::new(5).with(|settings| {
            (settings.timing.epoch_interval, settings.timing.packed_epoch_interval) = (ms(50), Some(ms(6)));
        });
        let mut story = Story::with(Setup { stores, ..setup });
        let (hub, _) = hub_and_others(&story);
        let [_, each] = [(); 2].map(|()| {
            let start = story.now();
            (0..20).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
            (story.now() - start) / 20
        });
        assert!((least..most).contains(&each), "{each:?} with stores: {stores}");
    }
}

#[test]
fn a_salvage_reads_the_stores_and_without_them_does_not_call_itself_complete() {
    let mut story = racks(5, 0, None);
    let (hub, _) = hub_and_others(&story);
    fill(&mut story, hub, 200);
    cut_all_power(&mut story);
    let whole = story.salvage(&story.save_disks(&story.nodes()), Vec::new()).unwrap();
    assert!(whole.findings.is_complete() && whole.objects.len() == 201, "{:?}", whole.findings);
    let directories = Vec::from_iter(story.nodes().into_iter().map(|node| (node, story.save_disk(node))));
    assert!(!story.salvage(&directories, Vec::new()).unwrap().findings.is_complete());
    // Two stores have enough fragments, though only one directory is left of each.
    let few = story.salvage(&story.save_disks(&[NodeId(0), NodeId(3)]), Vec::new()).unwrap();
    assert!(few.objects == whole.objects && !few.findings.is_complete(), "{:?}", few.findings);
}

/// Two cells, each with two racks of eight, whose stores have filled a few segments.
fn large_stores(seed: u64) -> Story {
    let setup = Setup::new(32).seed(seed).spread(1, 4);
    let mut story = in_stores(setup.with(|settings| settings.cell_size = Some(16)), None);
    let (hub, _) = hub_and_others(&story);
    (0..8 * SEGMENT_PAGES).for_each(|_| _ = story.commit(hub, txn().add("tide", 1)));
    story.run_for(ms(100));
    story
}

#[test]
fn a_new_view_s_first_writes_wait_for_the_keepers_and_go_to_no_member_s_own_files() {
    for seed in 0..10 {
        let mut story = large_stores(seed);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        story.kill(hub);
        story.run_until("there is a new view", |story| story.view().id > view);
        let booking = story.submit(others[0], txn().set("ship", SHIP));
        story.expect_commit(booking);
        story.run_for(ms(1000));
        for &member in &others {
            assert!(!story.save_disk(member).contains(&SHIP.to_le_bytes()), "node {member}");
        }
        power_cycle(&mut story);
        story.expect("ship", SHIP);
    }
}

/// The simulator refuses one adoption in eight, so they need none.
#[test]
fn keepers_open_a_new_view_with_spare_files_and_wait_for_no_new_one() {
    let opens_at_once = |seed: &u64| {
        let mut story = large_stores(*seed);
        let ((hub, _), view) = (hub_and_others(&story), story.view());
        let slowness = DiskTrouble::SlowNewFiles(ms(1000));
        story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, Some(slowness)));
        story.kill(view.root);
        await_view_after(&mut story, view.id);
        let booking = story.submit(hub, txn().set("ship", SHIP));
        let ended = story.expect_commit(booking);
        let wait = ended.ended_at - ended.submitted_at;
        power_cycle(&mut story);
        story.expect("ship", SHIP);
        wait < ms(150)
    };
    assert!((0..16).all(|seed| opens_at_once(&seed)));
}
