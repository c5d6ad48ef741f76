//! Guests: what becomes of their records in doubt, and what they cost the others.

use harbor_core::client::Failure;
use harbor_core::line::Rights;
use harbor_core::planted::Bug;
use harbor_core::scan::Scan;
use harbor_core::{Lane, MessageKind, NodeId, Rare, Settings};
use harbor_sim::random::{self, Campaign, Skew};
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, Ticket, ms, reader, txn};
use rayon::prelude::*;

const UNKNOWN: Outcome = Outcome::Failed(Failure::Unknown);

fn story(change: impl FnOnce(&mut Settings)) -> Story {
    Story::with(Setup::new(5).with(change))
}

/// Its URL begins with that member.
fn guest_at(story: &mut Story, first: NodeId, rights: Rights) -> NodeId {
    let url = (0..5).map(|step| NodeId((first.0 + step) % 5)).collect();
    let guest = story.start_guest_of(url, 0, 0, rights);
    story.run_until("the guest serves", |story| story.serves_newest(guest));
    guest
}

/// And its hub.
fn new_guest(story: &mut Story) -> (NodeId, NodeId) {
    let guest = guest_at(story, NodeId(0), Rights::ReadWrite);
    (guest, story.guest(guest).unwrap().hub().unwrap())
}

/// The hub never gets its record.
fn unsent_booking(story: &mut Story, guest: NodeId, hub: NodeId) -> Ticket {
    story.hold_from(guest, hub, MessageKind::Record);
    let booking = story.submit(guest, txn().add("berth", 1));
    story.run_until("the record is on its way", |story| story.is_holding(guest, hub));
    booking
}

/// It is durable, and the guest is never told.
fn unacknowledged_booking(story: &mut Story, guest: NodeId, hub: NodeId) -> Ticket {
    story.hold_from(hub, guest, MessageKind::Durable);
    let booking = story.submit(guest, txn().add("berth", 1));
    story.run_until("the record is durable", |story| story.is_holding(hub, guest));
    booking
}

fn end_view(story: &mut Story) {
    let view = story.view();
    story.restart(view.cells[0].hub);
    story.run_until("there is a new view", |story| story.view().id > view.id);
    story.settle();
}

#[test]
fn an_old_seat_that_holds_its_own_tenancy_is_final() {
    let mut story = story(|_| {});
    let (guest, hub) = new_guest(&mut story);
    let durable = unacknowledged_booking(&mut story, guest, hub);
    story.kill(hub);
    assert_eq!(story.expect_commit(durable).runs, 1);
    let hub = story.guest(guest).unwrap().hub().unwrap();
    story.commit(guest, txn().add("crane", 1));
    let lost = unsent_booking(&mut story, guest, hub);
    story.kill(hub);
    story.expect_commit(lost);
    story.expect("berth", 2);
    assert_eq!(story.reached(Rare::RecordsSettledFromLog), 2);
}

#[test]
fn an_old_seat_that_holds_nothing_or_an_earlier_tenancy_has_the_records_run_again() {
    for has_predecessor in [false, true] {
        let mut story = story(|settings| settings.limits.seats = 1);
        let (guest, hub) = new_guest(&mut story);
        if has_predecessor {
            // Its list covers the numbers that the next tenant will use.
            (0..3).for_each(|_| _ = story.commit(guest, txn().add("crane", 1)));
            story.restart(guest);
        }
        let booking = unsent_booking(&mut story, guest, hub);
        story.kill(hub);
        story.expect_commit(booking);
        story.expect("berth", 1);
        assert_eq!(story.reached(Rare::SeatOfVanishedGuestLentAgain), u64::from(has_predecessor));
    }
}

/// Returns the sleeper's outcome, and what the berth then holds.
fn sleep_through_views(seats: usize, planted: Option<Bug>) -> (Outcome, i64) {
    let mut story = story(|settings| (settings.limits.seats, settings.planted) = (seats, planted));
    let (sleeper, hub) = new_guest(&mut story);
    let booking = unacknowledged_booking(&mut story, sleeper, hub);
    story.pause(sleeper);
    end_view(&mut story);
    story.heal();
    let (other, _) = new_guest(&mut story);
    for _ in 0..4 {
        end_view(&mut story);
        story.commit(other, txn().add("crane", 1));
    }
    story.kill(other);
    story.resume(sleeper);
    (story.wait_for(booking).outcome, story.read_on(sleeper, "berth"))
}

#[test]
fn an_old_seat_that_holds_a_later_tenancy_leaves_the_outcome_unknown() {
    assert_eq!(sleep_through_views(1, None), (UNKNOWN, 1));
    assert_eq!(sleep_through_views(1, Some(Bug::RerunAfterLaterTenancy)), (Outcome::Committed, 2));
}

#[test]
fn with_seats_to_spare_a_guest_may_sleep_through_many_views() {
    assert_eq!(sleep_through_views(1 << 14, None), (Outcome::Committed, 1));
}

#[test]
fn a_guest_in_doubt_says_unknown_in_a_cluster_that_was_founded_again() {
    for (is_durable, views_before, views_after) in [(false, 0, 1), (true, 0, 1), (false, 2, 0)] {
        let mut story = story(|_| {});
        (0..views_before).for_each(|_| end_view(&mut story));
        let (sleeper, hub) = new_guest(&mut story);
        let book = if is_durable { unacknowledged_booking } else { unsent_booking };
        let booking = book(&mut story, sleeper, hub);
        story.pause(sleeper);
        story.found_again();
        story.heal();
        story.settle();
        if !is_durable {
            // In the same view it has the sleeper's tenancy, and its record has the same number.
            let (other, _) = new_guest(&mut story);
            story.commit(other, txn().add("crane", 1));
        }
        (0..views_after).for_each(|_| end_view(&mut story));
        story.resume(sleeper);
        assert_eq!(story.wait_for(booking).outcome, UNKNOWN);
        assert_eq!(story.read_on(sleeper, "berth"), 0);
    }
}

/// Returns the sleeper's outcome, and what the berth then holds.
fn sleep_through_a_rollback(planted: Option<Bug>) -> (Outcome, i64) {
    let mut story = story(|settings| settings.planted = planted);
    let disks = Vec::from_iter((0..5).map(|id| (NodeId(id), story.save_disk(NodeId(id)))));
    let first_guest_after_rollback = |story: &mut Story| {
        story.roll_back(&disks);
        story.heal();
        story.settle();
        let (guest, hub) = new_guest(story);
        (guest, hub, (story.view().id, story.guest(guest).unwrap().status().id))
    };
    let (sleeper, hub, place) = first_guest_after_rollback(&mut story);
    let booking = unsent_booking(&mut story, sleeper, hub);
    story.pause(sleeper);
    let (other, _, same_place) = first_guest_after_rollback(&mut story);
    assert_eq!(place, same_place);
    // Its record has the same number as the sleeper's.
    story.commit(other, txn().add("crane", 1));
    end_view(&mut story);
    story.resume(sleeper);
    (story.wait_for(booking).outcome, story.read_on(sleeper, "berth"))
}

#[test]
fn a_guest_that_outlives_a_rollback_of_all_disks_takes_no_outcome_of_anothers() {
    assert_eq!(sleep_through_a_rollback(None), (UNKNOWN, 0));
    assert_eq!(sleep_through_a_rollback(Some(Bug::TrustTenancyAlone)), (Outcome::Committed, 0));
}

/// Its name is in both lists. But it numbers its records on through all its tenancies.
#[test]
fn a_guest_that_gets_one_tenancy_twice_takes_no_outcome_of_the_first_time() {
    let mut story = story(|_| {});
    let save = |story: &mut Story| Vec::from_iter((0..5).map(|id| (NodeId(id), story.save_disk(NodeId(id)))));
    let before = save(&mut story);
    let (guest, _) = new_guest(&mut story);
    let roll_back = |story: &mut Story, disks| {
        story.pause(guest);
        story.roll_back(disks);
        story.heal();
        story.settle();
        story.resume(guest);
    };
    let place = |story: &mut Story| {
        story.commit(guest, txn().add("crane", 1));
        (story.view().id, story.guest(guest).unwrap().status().id)
    };
    roll_back(&mut story, &before);
    let first_place = place(&mut story);
    (0..3).for_each(|_| _ = place(&mut story));
    let first_time = save(&mut story);
    roll_back(&mut story, &before);
    assert_eq!(place(&mut story), first_place);
    let hub = story.guest(guest).unwrap().hub().unwrap();
    let booking = unsent_booking(&mut story, guest, hub);
    roll_back(&mut story, &first_time);
    story.expect_commit(booking);
    assert_eq!(["berth", "crane"].map(|key| story.read_on(guest, key)), [1, 4]);
}

/// The guest gives up on its line, while its record is still on the way.
fn knock_at_a_second_hub(planted: Option<Bug>) -> i64 {
    let mut story = story(|settings| (settings.cell_size, settings.planted) = (Some(1), planted));
    let (guest, hub) = new_guest(&mut story);
    let view = story.view().id;
    // It is cached, so the record needs no turn, and the hub does not miss the guest.
    while story.guest(guest).unwrap().status().objects_held == 0 {
        story.commit(guest, txn().set("berth", 10));
    }
    let booking = unsent_booking(&mut story, guest, hub);
    let has_asked = |story: &Story| {
        story.reached(Rare::GuestSentElsewhere) + story.reached(Rare::RecordsSettledFromLog) > 0
    };
    story.run_until("the guest has asked another hub", has_asked);
    story.release(guest, hub);
    story.expect_commit(booking);
    assert_eq!(story.view().id, view);
    story.read_on(guest, "berth")
}

#[test]
fn within_one_view_only_the_old_hub_answers_for_a_record() {
    assert_eq!(knock_at_a_second_hub(None), 11);
    assert_eq!(knock_at_a_second_hub(Some(Bug::SettleAtSecondHub)), 12);
}

#[test]
fn a_hub_remembers_a_guest_whose_line_broke_until_it_has_no_other_seat() {
    for (seats, outcome) in [(2, Outcome::Committed), (1, UNKNOWN)] {
        let mut story = story(|settings| settings.limits.seats = seats);
        let (guest, hub) = new_guest(&mut story);
        let booking = unacknowledged_booking(&mut story, guest, hub);
        story.pause(guest);
        story.break_link(guest, hub, Lane::Data);
        let (other, _) = new_guest(&mut story);
        story.kill(other);
        story.resume(guest);
        assert_eq!(story.wait_for(booking).outcome, outcome);
        story.expect("berth", 1);
    }
}

#[test]
fn a_guest_leaves_a_hub_that_is_frozen_or_cut_off_with_it_even_if_it_only_waits() {
    for is_frozen in [true, false] {
        let mut story = story(|_| {});
        let ((busy, hub), (waiter, _)) = (new_guest(&mut story), new_guest(&mut story));
        let taking = story.submit(waiter, txn().take("berth"));
        story.run_for(ms(3000));
        let others = Vec::from_iter((0..5).map(NodeId).filter(|&id| id != hub));
        if is_frozen {
            story.pause(hub)
        } else {
            _ = story.partition(&[hub], &others)
        }
        let booking = story.commit(busy, txn().add("berth", 1));
        assert!(booking.ended_at - booking.submitted_at < ms(2500));
        story.expect_commit(taking);
    }
}

#[test]
fn a_guest_soon_passes_over_all_the_members_that_are_cut_off() {
    let mut story = Story::new(15);
    let hub = story.view().cells[0].hub;
    let url = Vec::from_iter((0..15).map(|step| NodeId((hub.0 + step) % 15)));
    let guest = story.start_guest_of(url.clone(), 0, 0, Rights::ReadWrite);
    story.commit(guest, txn().add("crane", 1));
    story.partition(&url[..7], &url[7..]);
    let booking = story.submit(guest, txn().add("berth", 1));
    let booking = story.wait_for(booking);
    let took = booking.ended_at - booking.submitted_at;
    assert!(booking.outcome == Outcome::Committed && took < ms(6000), "{:?} after {took:?}", booking.outcome);
}

#[test]
fn a_guest_leaves_a_hub_whose_disk_hangs() {
    for (hung, killed) in (0..5).flat_map(|hung| (0..5).map(move |killed| (NodeId(hung), NodeId(killed)))) {
        let mut story = story(|settings| settings.cell_size = Some(2));
        let guest = guest_at(&mut story, hung, Rights::ReadWrite);
        let hub = story.guest(guest).unwrap().hub().unwrap();
        let hung = DiskTrouble::HungUntil(story.now() + ms(60_000));
        story.set_disk_trouble(hub, Some(hung));
        if killed != hub {
            story.kill(killed);
        }
        story.run_for(ms(100));
        let booking = story.submit(guest, txn().add("berth", 1));
        let ended = story.expect_commit(booking);
        assert!(ended.ended_at - ended.submitted_at < ms(8000), "{hub} hangs, and {killed} is killed");
    }
}

#[test]
fn a_guest_that_is_cut_off_says_so_and_goes_on_afterwards() {
    let mut story = story(|_| {});
    let (guest, hub) = new_guest(&mut story);
    let in_doubt = unsent_booking(&mut story, guest, hub);
    story.isolate(&[guest]);
    let refused = story.submit(guest, txn().add("crane", 1));
    assert_eq!(story.wait_for(in_doubt).outcome, UNKNOWN);
    assert_eq!(story.wait_for(refused).outcome, Outcome::Failed(Failure::Unavailable));
    story.heal();
    story.commit(guest, txn().add("crane", 1));
    story.expect("crane", 1);
}

#[test]
fn an_idle_guest_holds_nothing_and_hears_nothing_while_a_busy_one_has_the_tick() {
    let mut story = story(|settings| settings.timing.tick = ms(5));
    let ((idle, _), (busy, _)) = (new_guest(&mut story), new_guest(&mut story));
    while story.guest(idle).unwrap().status().objects_held == 0 {
        story.commit(idle, txn().add("berth", 1));
    }
    story.run_for(ms(3000));
    let heard = story.inputs(idle);
    for number in 0..400 {
        story.submit(busy, txn().add("berth", 1).add(&format!("ship {number}"), 1));
        story.run_for(ms(1));
    }
    assert!(story.guest(busy).unwrap().client().tick_by().0 > 0);
    assert_eq!(story.inputs(idle), heard);
}

#[test]
fn hundreds_of_guests_that_come_and_are_killed_end_no_view_and_hold_nobody_up() {
    let mut story = story(|_| {});
    let ((steady, _), view) = (new_guest(&mut story), story.view().id);
    let crowd = Vec::from_iter((0..300).map(|_| story.start_guest(0, 0, Rights::ReadWrite)));
    crowd.iter().for_each(|&guest| _ = story.submit(guest, txn().add("berth", 1)));
    story.run_for(ms(20));
    let booking = story.submit(steady, txn().add("berth", 1));
    crowd.iter().for_each(|&guest| story.kill(guest));
    let booking = story.expect_commit(booking);
    assert!(booking.ended_at - booking.submitted_at < ms(50));
    assert_eq!(story.view().id, view);
}

#[test]
fn a_hub_takes_no_write_from_a_guest_that_may_only_read() {
    let mut story = story(|_| {});
    let viewer = guest_at(&mut story, NodeId(0), Rights::Read);
    let attempts =
        [txn().add("berth", 1), txn().add("berth", 1).calling("book")].map(|txn| story.submit(viewer, txn));
    attempts.into_iter().for_each(|ticket| assert_ne!(story.wait_for(ticket).outcome, Outcome::Committed));
    assert!(story.reached(Rare::GuestExpelled) > 0);
    story.expect("berth", 0);
}

#[test]
fn a_guest_whose_waiters_take_too_much_memory_is_refused_and_all_of_that_is_freed() {
    let mut story = story(|settings| settings.limits.guest_bytes = 32 << 10);
    let (guest, hub) = new_guest(&mut story);
    let held = |story: &Story| story.node(hub).unwrap().guests().map(|guest| guest.held_bytes).sum::<usize>();
    let mut waiters = Vec::new();
    while waiters.last().is_none_or(|&last| story.outcome(last).is_none()) {
        assert!(held(&story) <= 32 << 10 && waiters.len() < 200);
        waiters.push(story.submit(guest, txn().take("berth")));
        story.run_for(ms(5));
    }
    assert_eq!(story.outcome(waiters.pop().unwrap()), Some(Outcome::Failed(Failure::OutOfMemory)));
    waiters.iter().for_each(|&waiter| story.cancel(guest, waiter));
    story.commit(guest, txn().add("crane", 1));
    story.run_for(ms(1000));
    assert_eq!(held(&story), 0);
}

#[test]
fn a_page_for_a_seats_last_tenant_is_not_taken_by_the_next() {
    let mut story = story(|settings| settings.limits.seats = 1);
    let (guest, hub) = new_guest(&mut story);
    story.commit(guest, txn().set("berth", 1).set("crane", 1).set("yard", 1));
    let others = Vec::from_iter((0..5).map(NodeId).filter(|&id| id != hub));
    for _ in 0..4 {
        // Pages wait for an epoch.
        others.iter().for_each(|&other| story.hold(other, hub, Lane::Data));
        story.scan(guest, Scan::Live { cursor: 0 }, 1);
        story.run_for(ms(5));
        story.restart(guest);
        story.run_until("the next tenant serves", |story| story.serves_newest(guest));
        let id = story.scan(guest, Scan::Live { cursor: 0 }, 10);
        others.iter().for_each(|&other| story.release(other, hub));
        story.run_for(ms(1000));
        assert_eq!(story.take_page(guest, id).unwrap().unwrap().objects.len(), 3);
    }
}

#[test]
fn a_guest_that_is_killed_while_it_waits_for_snapshots_leaves_none_open() {
    let mut story = story(|_| {});
    let ((killed, _), (other, _)) = (new_guest(&mut story), new_guest(&mut story));
    story.commit(other, txn().set("berth", 1).set("crane", 1));
    (0..32).for_each(|_| _ = story.scan(killed, Scan::Snapshot, 1));
    story.run_for(ms(100));
    story.kill(killed);
    let id = story.scan(other, Scan::Snapshot, 10);
    story.run_for(ms(1000));
    assert_eq!(story.take_page(other, id).expect("the page has come").unwrap().objects.len(), 2);
}

#[test]
fn a_guest_may_ask_for_hundreds_of_pages_at_once() {
    let mut story = story(|_| {});
    let (guest, _) = new_guest(&mut story);
    let scans = Vec::from_iter((0..300).map(|_| story.scan(guest, Scan::Live { cursor: 0 }, 1)));
    story.run_for(ms(2000));
    assert_eq!(story.reached(Rare::GuestExpelled), 0);
    assert!(scans.into_iter().all(|id| matches!(story.take_page(guest, id), Some(Ok(_)))));
}

#[test]
fn a_guest_that_leaves_too_many_bytes_of_answers_unread_is_expelled() {
    for is_deaf in [false, true] {
        let mut story = story(|settings| settings.limits.guest_bytes = 3 << 20);
        let (guest, hub) = new_guest(&mut story);
        story.commit(hub, txn().set("chart", 1).padded_to(4000));
        if is_deaf {
            story.hold(hub, guest, Lane::Data);
        }
        // The requests alone are within the limit.
        for _ in 0..80 {
            (0..100).for_each(|_| _ = story.submit(guest, reader().read("chart")));
            story.run_for(ms(2));
        }
        story.run_for(ms(50));
        assert_eq!(story.reached(Rare::GuestExpelled), u64::from(is_deaf));
    }
}

#[test]
fn when_all_guests_together_leave_too_much_unread_the_worst_is_expelled() {
    let mut story = story(|settings| settings.limits.guest_bytes = 3 << 20);
    let [(worst, hub), (other, _)] = [(); 2].map(|()| new_guest(&mut story));
    story.commit(hub, txn().set("chart", 1).padded_to(4000));
    // The first window of answers has left the hub.
    let window = Settings::new(hub, Vec::new()).limits.window_bytes;
    for (guest, bytes) in [(worst, 10 << 20), (other, 6 << 20)] {
        assert_eq!(story.reached(Rare::GuestExpelled), 0);
        story.hold(hub, guest, Lane::Data);
        for _ in 0..(window + bytes) / 400_000 {
            (0..100).for_each(|_| _ = story.submit(guest, reader().read("chart")));
            story.run_for(ms(2));
        }
        story.pause(guest);
        story.run_for(ms(300));
    }
    let seated = Vec::from_iter(story.node(hub).unwrap().guests().map(|guest| guest.seat));
    assert_eq!(seated, [story.guest(other).unwrap().status().id]);
}

#[test]
fn random_runs_keep_the_promises_and_lend_seats_again() {
    let campaign = Campaign::run(0..400, Skew::Guests, |_| {}, |_| {});
    assert!(campaign.failed.is_empty(), "{campaign}");
    assert!(
        !campaign.rare.contains_key(Rare::GuestExpelled.text()),
        "a sound guest was expelled\n{campaign}"
    );
    for rare in
        [Rare::GuestFindsItsSeatLentAgain, Rare::SeatOfVanishedGuestLentAgain, Rare::GuestLeavesSilentHub]
    {
        assert!(campaign.rare.contains_key(rare.text()), "no run reached {rare:?}");
    }
}

#[test]
fn random_runs_catch_a_guest_that_takes_a_later_tenancy_for_a_refusal() {
    let plant = |setup: &mut Setup| setup.settings.planted = Some(Bug::RerunAfterLaterTenancy);
    let is_caught = |seed| {
        random::run(seed, Skew::Guests, plant).is_err() && random::run(seed, Skew::Guests, |_| {}).is_ok()
    };
    assert!((0..20_000).par_bridge().any(is_caught));
}
