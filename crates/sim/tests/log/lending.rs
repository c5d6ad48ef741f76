//! A hub that writes its members' segments for them.

use super::*;
use harbor_core::planted::Bug;
use harbor_core::trouble::Halt;
use harbor_core::{Lane, MessageKind, Rare};
use harbor_sim::{DiskModel, DiskTrouble, Outcome, Ticket, ms};
use std::panic::catch_unwind;

const SEGMENT_PAGES: u64 = 32;

/// Every node lends, and `berth` is 1.
fn one_device(nodes: usize, seed: u64, planted: Option<Bug>) -> Story {
    on_one_device(nodes, seed, planted, |_| {})
}

fn on_one_device(nodes: usize, seed: u64, planted: Option<Bug>, adjust: fn(&mut Setup)) -> Story {
    let disk = DiskModel { sync: ms(10), access: ms(4), jitter: 1.0, ..DiskModel::default() };
    let mut setup = Setup { shared_devices: true, disk, ..Setup::new(nodes).seed(seed) };
    (setup.settings.planted, setup.settings.limits.segment_bytes) = (planted, SEGMENT_PAGES * ALIGN as u64);
    adjust(&mut setup);
    let mut story = Story::with(setup);
    let (hub, _) = hub_and_others(&story);
    story.commit(hub, txn().set("berth", 1));
    story.run_for(ms(500));
    story
}

fn holds_only_without(bugs: &[Bug], story: fn(u64, Option<Bug>)) {
    for seed in 0..30 {
        story(seed, None);
        for &bug in bugs {
            assert!(
                catch_unwind(|| story(seed, Some(bug))).is_err(),
                "{bug:?} went unnoticed in seed {seed}"
            );
        }
    }
}

/// The hub has heard every member, and is about to write a transaction that adds 1 to `berth`.
fn freeze_and_cut_off(story: &mut Story, hub: NodeId) -> Ticket {
    let booking = story.submit(hub, txn().add("berth", 1));
    story.run_until("its round begins", |story| story.writes_for_lenders(hub));
    story.run_for(ms(2));
    story.pause(hub);
    story.isolate(&[hub]);
    booking
}

fn thaw_and_expect_booking(story: &mut Story, hub: NodeId, booking: Ticket) {
    story.resume(hub);
    story.run_for(ms(100));
    story.heal();
    story.nodes().into_iter().for_each(|node| story.resume(node));
    story.expect_commit(booking);
    story.expect("berth", 2);
}

#[test]
fn lenders_are_sent_no_fragments_while_their_log_runs_through_many_segments() {
    let mut story = one_device(5, 0, None);
    let (hub, others) = hub_and_others(&story);
    others.iter().for_each(|&member| story.hold_from(hub, member, MessageKind::Store));
    for _ in 0..40 * SEGMENT_PAGES {
        story.commit(hub, txn().add("berth", 1));
    }
    assert_eq!([Rare::HubReturnsLoan, Rare::HubKeepsSegment].map(|rare| story.reached(rare)), [0, 0]);
    for &member in &others {
        assert!(
            !story.is_holding(hub, member) && story.disk_bytes(member) < 20 * SEGMENT_PAGES * ALIGN as u64
        );
    }
    story.heal();
    power_cycle(&mut story);
    story.expect("berth", 1 + 40 * SEGMENT_PAGES as i64);
}

#[test]
fn a_lent_write_outlasts_a_power_cut_and_the_loss_of_a_minority() {
    holds_only_without(&[Bug::SkipFlushOfLoans], |seed, planted| {
        let mut story = one_device(5, seed, planted);
        let (hub, others) = hub_and_others(&story);
        story.commit(hub, txn().set("berth", 2));
        story.cut_power_and_cache_of_device(hub);
        [hub, others[seed as usize % others.len()]].into_iter().for_each(|node| story.wipe(node));
        start_all(&mut story);
        story.expect("berth", 2);
    });
}

#[test]
fn a_write_outlasts_a_power_cut_at_any_moment_of_the_next_round() {
    for seed in 0..300 {
        let mut story = one_device(5, seed, None);
        let (hub, others) = hub_and_others(&story);
        (0..seed % SEGMENT_PAGES).for_each(|_| _ = story.commit(hub, txn().add("crane", 1)));
        story.commit(hub, txn().set("berth", 2));
        story.submit(hub, txn().add("crane", 1).padded_to(5 * ALIGN));
        story.run_for(ms(seed % 19));
        cut_all_power(&mut story);
        story.wipe(hub);
        story.wipe(others[seed as usize % others.len()]);
        start_all(&mut story);
        story.expect("berth", 2);
    }
}

#[test]
fn trap_70_a_hub_that_writes_after_its_view_has_ended_counts_nobody() {
    holds_only_without(&[Bug::CountWithoutReceipt, Bug::LeaveLoanOpen], |seed, planted| {
        let mut story = one_device(5, seed, planted);
        let ((hub, _), view) = (hub_and_others(&story), story.view().id);
        let booking = freeze_and_cut_off(&mut story, hub);
        await_view_after(&mut story, view);
        thaw_and_expect_booking(&mut story, hub, booking);
    });
}

#[test]
fn trap_70_a_loan_ends_with_its_lender() {
    holds_only_without(&[Bug::LoanOutlivesLender], |seed, planted| {
        // The others must have started without the hub before its connections time out.
        let mut story =
            on_one_device(4, seed, planted, |setup| setup.settings.timing.suspect_after = ms(150));
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        let booking = freeze_and_cut_off(&mut story, hub);
        others.iter().for_each(|&member| story.restart(member));
        story.run_until("their view is live", |story| {
            let views = story.node(others[0]).unwrap().status().views;
            views.live && views.view > view
        });
        // They would soon remove the segments that the hub has.
        others.iter().for_each(|&member| story.pause(member));
        thaw_and_expect_booking(&mut story, hub, booking);
    });
}

#[test]
fn trap_71_a_member_reports_what_its_hub_counted_and_never_told_it_of() {
    holds_only_without(&[Bug::ReportBeforeRecalling], |seed, planted| {
        // Reading the receipts takes longer than all else in a recovery, and none is due to be read before.
        let mut story = on_one_device(5, seed, planted, |setup| {
            (setup.disk.access, setup.settings.limits.segment_bytes) = (ms(100), 1 << 30)
        });
        let ((hub, _), view) = (hub_and_others(&story), story.view().id);
        story.commit(hub, txn().set("berth", 2));
        story.isolate(&[hub]);
        story.cut_power(hub);
        await_view_after(&mut story, view);
        story.expect("berth", 2);
    });
}

#[test]
fn trap_74_a_frozen_hubs_late_write_damages_nothing() {
    holds_only_without(&[Bug::ReuseBorrowedSegment], |seed, planted| {
        let mut story = one_device(4, seed, planted);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        freeze_and_cut_off(&mut story, hub);
        others.iter().filter(|_| seed % 2 == 1).for_each(|&member| story.restart(member));
        await_view_after(&mut story, view);
        story.commit(others[0], txn().set("crane", 7));
        story.resume(hub);
        story.run_for(ms(100));
        story.heal();
        power_cycle(&mut story);
        story.expect("crane", 7);
    });
}

#[test]
fn trap_75_a_restarted_member_does_not_vouch_for_a_write_that_is_only_in_the_cache() {
    holds_only_without(&[Bug::TrustLateWrite], |seed, planted| {
        const SHIP: i64 = 0x1234_5678_9abc;
        let mut story = one_device(3, seed, planted);
        let (hub, member) = story.hub_and_member();
        story.set_disk_trouble(hub, Some(DiskTrouble::SlowFlushes(ms(2000))));
        story.submit(hub, txn().set("berth", SHIP));
        story.run_until("its round begins", |story| story.writes_for_lenders(hub));
        story.restart(member);
        story.run_until("it has caught up", |story| story.is_caught_up(member));
        story.cut_power_and_cache_of_device(hub);
        assert!(story.save_disk(member).contains(&SHIP.to_le_bytes()));
    });
}

#[test]
fn trap_76_no_record_is_added_to_a_segment_that_an_unreceipted_opening_lists() {
    let story = |earlier_writes, planted| {
        let mut story = one_device(3, 0, planted);
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        (0..earlier_writes).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
        story.run_for(ms(500));
        story.submit(hub, txn().set("cargo", 1).padded_to(12 * ALIGN));
        story.run_until("its round begins", |story| {
            story.writes_for_lenders(hub) || story.reached(Rare::HubReturnsLoan) > 0
        });
        story.run_for(ms(6));
        story.kill(hub);
        await_view_after(&mut story, view);
        story.commit(others[0], txn().set("crane", 7));
        story.nodes().into_iter().for_each(|node| story.restart(node));
        story.expect("crane", 7);
    };
    (0..SEGMENT_PAGES).for_each(|writes| story(writes, None));
    let is_caught = |writes| catch_unwind(|| story(writes, Some(Bug::WriteBehindLateListing))).is_err();
    assert!((0..SEGMENT_PAGES).any(is_caught));
}

#[test]
fn trap_77_a_hub_that_is_cut_off_from_its_lenders_acknowledges_nothing() {
    holds_only_without(&[Bug::CountUnheardLender], |seed, planted| {
        let mut story = one_device(5, seed, planted);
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
fn trap_78_a_hubs_late_write_replaces_no_record_that_a_restarted_member_has_acknowledged() {
    holds_only_without(&[Bug::LendOverLateRecord], |seed, planted| {
        let mut story =
            on_one_device(3, seed, planted, |setup| setup.settings.timing.suspect_after = ms(2000));
        let ((hub, others), view) = (hub_and_others(&story), story.view().id);
        let (member, absent) = (others[seed as usize % 2], others[1 - seed as usize % 2]);
        let detach = |story: &mut Story, node| {
            story.break_link(hub, node, Lane::Data);
            story.hold(node, hub, Lane::Data);
        };
        detach(&mut story, absent);
        story.run_for(ms(20));
        // This record is written, but its receipt comes too late.
        let booking = story.submit(hub, txn().set("berth", 2));
        story.run_until("its round begins", |story| story.writes_for_lenders(hub));
        detach(&mut story, member);
        story.submit(hub, txn().set("cargo", 1).padded_to(3 * ALIGN));
        story.run_for(ms(100));
        // A round would now have both epochs in one record, and land after the member's restart.
        let thaw = story.now() + ms(1000);
        story.set_disk_trouble(hub, Some(DiskTrouble::HungUntil(thaw)));
        story.release(member, hub);
        story.run_for(ms(100));
        story.restart(member);
        story.expect_commit(booking);
        story.run_for(ms(1000));
        assert_eq!(story.view().id, view, "a recovery would log the epoch again");
        story.cut_power(hub);
        story.wipe(hub);
        story.heal();
        start_all(&mut story);
        story.expect("berth", 2);
    });
}

#[test]
fn a_loan_that_is_recalled_while_it_is_being_made_does_not_stay_open() {
    for gap in (0..200).step_by(10) {
        let mut story = one_device(3, 0, None);
        let (hub, member) = story.hub_and_member();
        story.set_disk_trouble(member, Some(DiskTrouble::Slow(ms(30))));
        story.break_link(hub, member, Lane::Data);
        story.run_for(ms(gap));
        story.break_link(hub, member, Lane::Data);
        story.run_for(ms(1000));
        assert_eq!(story.open_loans(member), 1, "{gap} ms apart");
    }
}

#[test]
fn an_error_in_a_lent_segment_stops_its_lender_and_not_the_hub() {
    let mut story = one_device(5, 0, None);
    let ((hub, member), view) = (story.hub_and_member(), story.view().id);
    story.set_disk_trouble(member, Some(DiskTrouble::FailedSyncs));
    story.commit(hub, txn().set("berth", 2));
    story.run_until("it has stopped", |story| matches!(story.why_stopped(member), Some(Halt::DiskFailed(_))));
    story.commit(hub, txn().set("berth", 3));
    assert_eq!(story.view().id, view);
}

#[test]
fn members_write_for_themselves_what_no_loan_has_room_for_and_then_lend_again() {
    let mut story = one_device(3, 0, None);
    let (hub, _) = hub_and_others(&story);
    story.commit(hub, txn().set("cargo", 1).padded_to(2 * SEGMENT_PAGES as usize * ALIGN));
    story.commit(hub, txn().set("cargo", 2));
    story.run_for(ms(1000));
    assert_eq!(story.reached(Rare::HubReturnsLoan), 3);
    let rounds = story.reached(Rare::HubWritesForMembers);
    story.commit(hub, txn().set("crane", 1));
    story.commit(hub, txn().set("berth", 2));
    assert!(story.reached(Rare::HubWritesForMembers) > rounds);
    power_cycle(&mut story);
    story.expect("cargo", 2);
    story.expect("berth", 2);
}

#[test]
fn a_member_whose_word_of_a_loan_is_lost_lends_again() {
    let mut story = one_device(5, 0, None);
    let ((hub, others), view) = (hub_and_others(&story), story.view().id);
    others.iter().for_each(|&member| story.break_link(hub, member, Lane::Data));
    others.iter().for_each(|&member| story.hold_from(member, hub, MessageKind::Lend));
    story.run_until("they lend", |story| others.iter().all(|&member| story.is_holding(member, hub)));
    let booking = story.submit(hub, txn().set("berth", 2));
    story.run_for(ms(50));
    others.iter().for_each(|&member| story.break_link(hub, member, Lane::Data));
    story.expect_commit(booking);
    assert_eq!(story.view().id, view);
}

#[test]
fn a_member_that_never_hears_of_its_loans_return_writes_for_itself() {
    let mut story = one_device(5, 0, None);
    let ((hub, others), view) = (hub_and_others(&story), story.view().id);
    // The word goes in one packet with the fragments.
    others.iter().for_each(|&member| story.hold_from(hub, member, MessageKind::Store));
    story.commit(hub, txn().set("cargo", 1).padded_to(8 * ALIGN));
    let booking = story.submit(hub, txn().set("berth", 2).padded_to(24 * ALIGN));
    story.run_until("it is sent", |story| others.iter().all(|&member| story.is_holding(hub, member)));
    story.run_for(ms(50));
    assert_eq!(story.reached(Rare::HubReturnsLoan), 1, "only the hub itself has heard");
    others.iter().for_each(|&member| story.break_link(hub, member, Lane::Data));
    story.expect_commit(booking);
    assert_eq!(story.view().id, view);
}

#[test]
fn epochs_are_closer_only_while_a_quorum_lends() {
    for (racks, least, most) in [(1, ms(5), ms(10)), (5, ms(45), ms(55))] {
        let setup = Setup::new(5).spread(1, racks).with(|settings| {
            settings.cell_size = Some(5);
            (settings.timing.epoch_interval, settings.timing.lent_epoch_interval) = (ms(50), Some(ms(6)));
        });
        let mut story = Story::with(Setup { shared_devices: true, ..setup });
        let (hub, _) = hub_and_others(&story);
        let [_, each] = [(); 2].map(|()| {
            let start = story.now();
            (0..20).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
            (story.now() - start) / 20
        });
        assert!((least..most).contains(&each), "{each:?} in {racks} racks");
    }
}

#[test]
fn a_hub_writes_only_for_members_on_its_own_device() {
    let setup = Setup::new(5).spread(1, 5).with(|settings| settings.cell_size = Some(5));
    let mut story = Story::with(Setup { shared_devices: true, ..setup });
    let (hub, others) = hub_and_others(&story);
    fill(&mut story, hub, 100);
    cut_all_power(&mut story);
    [hub, others[0]].into_iter().for_each(|node| story.wipe(node));
    start_all(&mut story);
    expect_filled(&mut story, 100);
}
