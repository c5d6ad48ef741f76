//! The bounds on what a guest can cost others, be it frozen, greedy or hostile. `docs/guests.md` lists them.

use harbor_core::client::Failure;
use harbor_core::line::{Frame, Rights};
use harbor_core::scan::Scan;
use harbor_core::{Batch, NodeId, Rare, Settings};
use harbor_known_bugs::expect_failure;
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, txn};
use std::time::Duration;

const HOUR: Duration = Duration::from_hours(1);
const NO_ROOM: Outcome = Outcome::Failed(Failure::OutOfMemory);

fn story(change: impl FnOnce(&mut Settings)) -> Story {
    Story::with(Setup::new(3).with(change))
}

fn new_guest(story: &mut Story, rights: Rights) -> NodeId {
    let guest = story.start_guest(0, 0, rights);
    story.run_until("the guest serves", |story| story.serves_newest(guest));
    guest
}

fn time_to_commit(story: &mut Story, ticket: Ticket) -> Duration {
    let ended = story.expect_commit(ticket);
    ended.ended_at - ended.submitted_at
}

/// Each of the three members always has a booking of the berth under way.
fn keep_berth_busy(story: &mut Story, span: Duration) {
    let book = |story: &mut Story, node| story.submit(node, txn().add("berth", 1).work(ms(5)));
    let (end, mut open) = (story.now() + span, [0, 1, 2].map(|id| (NodeId(id), book(story, NodeId(id)))));
    while story.now() < end {
        story.run_for(ms(1));
        for (node, ticket) in &mut open {
            if story.outcome(*ticket).is_some() {
                *ticket = book(story, *node);
            }
        }
    }
}

/// It should have its turn once in 3 s.
fn expect_a_distant_guest_to_get_the_berth(story: &mut Story) {
    let distant = story.start_guest(0, 0, Rights::ReadWrite);
    story.slow(distant, ms(75));
    for _ in 0..3 {
        let booking = story.submit(distant, txn().add("berth", 1));
        keep_berth_busy(story, ms(10_000));
        assert!(story.outcome(booking).is_some(), "the distant guest starves");
    }
}

/// Puts a report of the longest round trip that can be written before its next request.
fn claim_to_be_slow() -> impl FnMut(&mut Frame) + Send {
    let says = |batch: &Batch, words| format!("{batch:?}").contains(words);
    let mut messages = (0..=u16::MAX).map(|tags| [&tags.to_be_bytes()[..], &[0xff; 4]].concat());
    let is_claim = |bytes: &Vec<u8>| says(&bytes[..].into(), "Slow { round_trip_us: 4294967295");
    let mut claim = messages.find(is_claim).unwrap();
    move |frame| {
        if let Some(batch) = frame.packet_mut().and_then(|packet| packet.batch_mut())
            && says(batch, "Request")
        {
            *batch = Batch::from(&[std::mem::take(&mut claim), batch.to_vec()].concat()[..]);
        }
    }
}

#[test]
fn a_guest_that_has_gone_holds_nobody_up_whatever_it_said_of_its_link() {
    let mut story = story(|settings| settings.cell_size = Some(1));
    let viewer = new_guest(&mut story, Rights::Read);
    keep_berth_busy(&mut story, ms(500));
    story.make_hostile(viewer, claim_to_be_slow());
    story.submit(viewer, txn().read("berth"));
    keep_berth_busy(&mut story, ms(50));
    story.kill(viewer);
    expect_a_distant_guest_to_get_the_berth(&mut story);
}

#[test]
fn a_guest_that_was_frozen_holds_nobody_up_afterwards() {
    let mut story = story(|settings| settings.cell_size = Some(1));
    let worker = new_guest(&mut story, Rights::ReadWrite);
    let hub = story.guest(worker).unwrap().hub().unwrap();
    story.submit(worker, txn().take("jobs"));
    story.run_for(ms(500));
    story.pause(worker);
    // The worker is woken, and probed while it queues behind another, who leaves it nothing.
    story.submit(hub, txn().add("jobs", 1).work(ms(50)));
    story.submit(hub, txn().add("jobs", -1).work(ms(700)));
    story.run_for(ms(30_000));
    keep_berth_busy(&mut story, ms(500));
    story.resume(worker);
    keep_berth_busy(&mut story, ms(300));
    story.submit(worker, txn().add("berth", 1));
    keep_berth_busy(&mut story, ms(1000));
    expect_a_distant_guest_to_get_the_berth(&mut story);
}

#[test]
fn a_guest_that_is_frozen_again_and_again_holds_others_up_for_200_ms_each_time() {
    let mut story = story(|_| {});
    let guest = new_guest(&mut story, Rights::ReadWrite);
    let waits = [(); 6].map(|()| {
        (0..50).for_each(|_| _ = story.commit(guest, txn().add("berth", 1)));
        story.submit(guest, txn().add("berth", 1).work(ms(20)));
        story.run_for(ms(10));
        story.pause(guest);
        let booking = story.submit(NodeId(0), txn().add("berth", 1));
        let wait = time_to_commit(&mut story, booking);
        story.resume(guest);
        story.run_for(ms(1000));
        wait
    });
    assert!(waits.iter().all(|&wait| wait < ms(400)), "held up {waits:?}");
}

#[test]
fn idle_workers_that_are_frozen_together_hold_a_queue_up_only_once() {
    let mut story = story(|_| {});
    let frozen = [(); 20].map(|()| new_guest(&mut story, Rights::ReadWrite));
    frozen.iter().for_each(|&worker| _ = story.submit(worker, txn().take("jobs")));
    story.run_for(ms(500));
    let taking = story.submit(NodeId(0), txn().take("jobs"));
    frozen.iter().for_each(|&worker| story.pause(worker));
    story.run_for(ms(10_000));
    let pushed_at = story.commit(NodeId(1), txn().add("jobs", 1)).ended_at;
    let wait = story.expect_commit(taking).ended_at - pushed_at;
    assert!(wait < ms(1000), "held up for {wait:?}");
}

/// In place of 128 MB.
const GUEST_BYTES: usize = 128 << 10;
const CARGO_BYTES: usize = 800;
const CARGOES: usize = GUEST_BYTES / CARGO_BYTES;

fn guest_at_the_ceiling() -> (Story, NodeId) {
    let mut story =
        story(|settings| (settings.memory_limit, settings.limits.guest_bytes) = (Some(10_000), GUEST_BYTES));
    let load = (0..CARGOES).fold(txn(), |load, cargo| load.set(&format!("cargo {cargo}"), 1));
    story.commit(NodeId(0), load.padded_to(CARGO_BYTES));
    story.run_for(ms(1000));
    let guest = new_guest(&mut story, Rights::ReadWrite);
    (story, guest)
}

#[test]
fn small_objects_take_a_guest_no_further_past_the_ceiling_than_large_ones() {
    let (mut story, guest) = guest_at_the_ceiling();
    let home = story.home_of("cargo 0");
    let stored = |story: &Story| story.node(home).unwrap().status().log.object_bytes as usize;
    let before = stored(&story);
    for cargo in 0..CARGOES {
        let boxes = (0..CARGO_BYTES / size_of::<i64>()).map(|number| format!("box {cargo}.{number}"));
        story.submit(
            guest,
            boxes.fold(txn().set(&format!("cargo {cargo}"), 0), |body, name| body.set(&name, 1)),
        );
        story.run_for(ms(500));
    }
    let added = stored(&story).saturating_sub(before);
    assert!(added <= GUEST_BYTES, "{added} bytes past the ceiling");
}

#[test]
fn a_guest_may_move_data_in_a_full_cluster_for_as_long_as_it_likes() {
    let (mut story, guest) = guest_at_the_ceiling();
    for from in CARGOES - 1..3 * CARGOES {
        let body = txn().set(&format!("cargo {from}"), 0).set(&format!("cargo {}", from + 1), 1);
        let ticket = story.submit(guest, body.padded_to(CARGO_BYTES));
        story.happens_within(ms(1000), |story| story.outcome(ticket).is_some());
        let outcome = story.outcome(ticket);
        assert!(outcome == Some(Outcome::Committed), "a move ended as {outcome:?}, from {from}");
    }
}

#[test]
fn a_guest_with_too_many_waiters_comes_to_rest() {
    let mut story = story(|settings| settings.limits.guest_bytes = 32 << 10);
    let guest = new_guest(&mut story, Rights::ReadWrite);
    let wide = (0..100).fold(txn(), |body, slot| body.read(&format!("slot {slot}"))).take("jobs");
    (0..10).for_each(|_| _ = story.submit(guest, wide.clone()));
    let [settled, later] = [(); 2].map(|()| {
        story.run_for(ms(1000));
        story.reached(Rare::GuestExpelled)
    });
    assert_eq!(settled, later, "it is still being expelled");
}

#[test]
fn a_read_only_guest_that_ignores_its_time_limit_does_not_keep_a_key() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.timing.body_limit = HOUR));
    for member in story.nodes() {
        story.change_timing(member, |timing| timing.body_limit = ms(5000));
    }
    let viewer = new_guest(&mut story, Rights::Read);
    // It loses runs until it has the priority token.
    story.submit(viewer, txn().discover().read("berth").work(ms(60_000)).read("crane"));
    let waits = (0..600).any(|_| {
        story.run_for(ms(1000));
        let booking = story.submit(NodeId(0), txn().add("berth", 1));
        !story.happens_within(ms(30_000), |story| story.outcome(booking).is_some())
    });
    assert!(!waits, "a writer still waits");
}

#[test]
fn the_guests_of_a_read_only_user_leave_a_seat_for_a_writer() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.seats = 8));
    (0..8).for_each(|_| _ = story.start_guest(0, 0, Rights::Read));
    story.run_for(ms(1000));
    let writer = story.start_guest(0, 0, Rights::ReadWrite);
    let is_seated = story.happens_within(ms(30_000), |story| story.serves_newest(writer));
    assert!(is_seated, "it gets no seat");
}

/// Only the members know of the usual time limit.
fn story_of_unhurried_guests() -> Story {
    let mut story = story(|settings| settings.timing.body_limit = HOUR);
    for member in story.nodes() {
        story.change_timing(member, |timing| timing.body_limit = ms(5000));
    }
    story
}

#[test]
fn a_user_that_may_write_cannot_hold_a_keys_writers_up_for_most_of_the_time() {
    let mut story = story_of_unhurried_guests();
    let (start, mut held_up) = (story.now(), Duration::ZERO);
    while story.now() - start < ms(120_000) {
        let guest = new_guest(&mut story, Rights::ReadWrite);
        story.submit(guest, txn().work(HOUR / 2).add("berth", 1));
        story.run_for(ms(1000));
        let booking = story.submit(NodeId(0), txn().add("berth", 1));
        held_up += time_to_commit(&mut story, booking);
        story.kill(guest);
    }
    let span = story.now() - start;
    expect_failure(1970, "held up", || assert!(held_up < span / 2, "held up for {held_up:?} of {span:?}"));
}

#[test]
fn a_guest_that_answers_and_ignores_a_recall_loses_the_object() {
    let mut story = story_of_unhurried_guests();
    let guest = new_guest(&mut story, Rights::ReadWrite);
    while story.guest(guest).unwrap().status().objects_held == 0 {
        story.commit(guest, txn().add("berth", 1));
    }
    story.submit(guest, txn().add("berth", 1).work(HOUR / 2));
    story.run_for(ms(10));
    let booking = story.submit(NodeId(0), txn().add("berth", 1));
    assert!(story.happens_within(ms(25_000), |story| story.outcome(booking).is_some()));
}

#[test]
fn a_guest_whose_line_stays_busy_loses_a_turn_only_if_others_wait_and_is_told() {
    for is_wanted in [false, true] {
        let mut story = story(|_| {});
        let guest = new_guest(&mut story, Rights::ReadWrite);
        let hub = story.guest(guest).unwrap().hub().unwrap();
        story.commit(hub, txn().set("chart", 1).padded_to(900_000));
        story.narrow_link(guest, hub, 25_000);
        let reading = story.submit(guest, txn().read("chart"));
        story.run_for(ms(1000));
        if is_wanted {
            let drawing = story.submit(hub, txn().add("chart", 1));
            assert!(time_to_commit(&mut story, drawing) < ms(25_000));
        }
        story.run_for(ms(60_000));
        let expected = if is_wanted { Outcome::Failed(Failure::TimeLimit) } else { Outcome::Committed };
        assert_eq!(story.outcome(reading), Some(expected));
    }
}

#[test]
fn a_writer_does_not_wait_for_all_the_long_turns_that_read_only_guests_have_queued() {
    for cell_size in [1, 3] {
        let mut story = story(|settings| settings.cell_size = Some(cell_size));
        let viewers = [(); 3].map(|()| new_guest(&mut story, Rights::Read));
        // It locks the berth for writing, and writes nothing.
        let look = txn().work(ms(2000)).stop_at("crane", 0).add("berth", 1);
        let looks = Vec::from_iter((0..60).map(|number| story.submit(viewers[number / 20], look.clone())));
        story.run_for(ms(100));
        let booking = story.submit(NodeId(0), txn().add("berth", 1));
        assert!(story.happens_within(ms(25_000), |story| story.outcome(booking).is_some()));
        story.run_for(ms(150_000));
        looks.into_iter().for_each(|look| _ = story.expect_commit(look));
    }
}

fn reading_many(prefix: usize, keys: usize) -> Txn {
    (0..keys).fold(txn(), |body, slot| body.read(&format!("slot {prefix}.{slot}")))
}

#[test]
fn one_users_waiters_leave_room_for_anothers_and_those_that_find_none_fail() {
    let mut story = story(|settings| settings.limits.guest_bytes = GUEST_BYTES);
    let mut waiters = Vec::new();
    for _ in 0..12 {
        let viewer = new_guest(&mut story, Rights::Read);
        for _ in 0..10 {
            waiters.push(story.submit(viewer, reading_many(waiters.len(), 10).await_value("gate", 1..=1)));
            story.run_for(ms(10));
        }
    }
    let writer = new_guest(&mut story, Rights::ReadWrite);
    story.commit(writer, reading_many(0, 50).set("gate", 1));
    let outcomes = Vec::from_iter(waiters.into_iter().map(|waiter| story.wait_for(waiter).outcome));
    assert!(outcomes.contains(&Outcome::Committed) && outcomes.ends_with(&[NO_ROOM; 10]));
    assert_eq!(story.reached(Rare::GuestExpelled), 0);
}

#[test]
fn a_user_can_wake_its_waiters_though_anothers_have_shrunk_its_share() {
    let mut story = story(|settings| settings.limits.guest_bytes = GUEST_BYTES);
    for rights in [[Rights::ReadWrite; 8], [Rights::Read; 8]].concat() {
        let guest = new_guest(&mut story, rights);
        for _ in 0..10 {
            story.submit(guest, reading_many(0, 5).await_value("gate", 1..=1));
            story.run_for(ms(10));
        }
    }
    let writer = new_guest(&mut story, Rights::ReadWrite);
    story.commit(writer, txn().set("gate", 1));
}

#[test]
fn waiters_are_not_refused_for_the_open_transactions_of_their_user() {
    // The wide ones grow so much as they begin to wait that they must try again.
    for keys in [0, 40] {
        let mut story = story(|settings| settings.limits.guest_bytes = GUEST_BYTES);
        let guests = [(); 10].map(|()| new_guest(&mut story, Rights::ReadWrite));
        let (workers, busy) = guests.split_at(4);
        story.submit(NodeId(0), txn().add("berth", 1).work(ms(3000)));
        story.run_for(ms(100));
        let waiters = Vec::from_iter(workers.iter().enumerate().map(|(number, &worker)| {
            // It has its turn before the burst, and begins to wait in the midst of it.
            let body = reading_many(number, keys).add(&format!("crane {number}"), 1).work(ms(500));
            story.submit(worker, body.await_value("gate", 1..=1))
        }));
        story.run_for(ms(100));
        for &guest in busy {
            (0..100).for_each(|_| _ = story.submit(guest, txn().add("berth", 1)));
        }
        story.run_for(ms(5000));
        story.commit(NodeId(0), txn().set("gate", 1));
        waiters.into_iter().for_each(|waiter| _ = story.expect_commit(waiter));
        assert_eq!(story.reached(Rare::GuestExpelled), 0);
    }
}

/// How long a write takes beside a burst that reads the same key, and waits for others.
fn wait_beside_a_burst(parties: impl Fn(&mut Story) -> [NodeId; 2]) -> Duration {
    let [apart, together] = ["chart", "marker"].map(|read_by_burst| {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
        let [busy, newcomer] = parties(&mut story);
        let slots = Vec::from_iter((0..600).map(|slot| format!("slot {slot}")));
        story.submit(NodeId(0), slots.iter().fold(txn(), |body, slot| body.add(slot, 1)).work(ms(4000)));
        story.run_for(ms(200));
        slots.iter().for_each(|slot| _ = story.submit(busy, txn().read(read_by_burst).add(slot, 1)));
        story.run_for(ms(800));
        let write = story.submit(newcomer, txn().read("marker").set("mine", 1));
        time_to_commit(&mut story, write)
    });
    assert!(apart < ms(1000), "it takes {apart:?} in any case");
    together
}

#[test]
fn a_write_does_not_wait_behind_a_burst_that_only_reads_the_same_key_and_waits_for_others() {
    let together = wait_beside_a_burst(|story| [(); 2].map(|()| new_guest(story, Rights::ReadWrite)));
    assert!(together < ms(1000), "it waits for {together:?}");
    let guest = wait_beside_a_burst(|story| [NodeId(1), new_guest(story, Rights::ReadWrite)]);
    let member = wait_beside_a_burst(|story| [new_guest(story, Rights::ReadWrite), NodeId(1)]);
    assert!(guest.max(member) < ms(1000), "a guest waits for {guest:?}, and a member for {member:?}");
}

#[test]
fn a_members_write_does_not_wait_behind_another_members_burst_that_only_reads_the_same_key() {
    let together = wait_beside_a_burst(|_| [NodeId(1), NodeId(2)]);
    expect_failure(1971, "waits for", || assert!(together < ms(1000), "it waits for {together:?}"));
}

#[test]
fn guests_that_all_read_one_busy_key_leave_places_for_others() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let guests = [(); 100].map(|()| new_guest(&mut story, Rights::ReadWrite));
    story.submit(NodeId(0), txn().add("chart", 1).work(ms(4500)));
    story.run_for(ms(200));
    for number in 0..10_000 {
        story.submit(guests[number % 100], txn().read("chart").add(&format!("slot {number}"), 1));
    }
    story.run_for(ms(3000));
    let write = story.submit(NodeId(1), txn().set("mine", 1));
    assert!(time_to_commit(&mut story, write) < ms(500));
}

#[test]
fn a_request_that_finds_no_room_fails_and_its_guest_stays() {
    let mut story = story(|settings| settings.limits.guest_bytes = GUEST_BYTES);
    let guest = new_guest(&mut story, Rights::ReadWrite);
    for keys in [300, 3000] {
        let wide = story.submit(guest, reading_many(0, keys));
        assert_eq!(story.wait_for(wide).outcome, NO_ROOM);
    }
    assert_eq!(story.reached(Rare::GuestExpelled), 0);
}

#[test]
fn a_burst_of_a_guests_transactions_waits_at_the_guest_and_none_is_refused() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let guest = new_guest(&mut story, Rights::ReadWrite);
    let burst = Vec::from_iter((0..6000).map(|number| story.submit(guest, reading_many(number, 60))));
    burst.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

#[test]
fn a_burst_of_many_guests_waits_for_room() {
    let setup = Setup::new(3).with(|settings| settings.limits.guest_bytes = GUEST_BYTES);
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let guests = [(); 9].map(|()| new_guest(&mut story, Rights::ReadWrite));
    let mut burst = vec![story.submit(NodeId(0), txn().add("berth", 1).work(ms(2000)))];
    for number in 0..800 {
        story.run_for(ms(1));
        burst.push(story.submit(guests[number % 8], reading_many(0, 30).add("berth", 1)));
    }
    // This one has no other to wait for.
    burst.push(story.submit(guests[8], reading_many(0, 60).add("berth", 1)));
    burst.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert_eq!(story.reached(Rare::GuestExpelled), 0);
}

#[test]
fn a_guests_backlog_on_one_key_does_not_hold_up_its_other_transactions() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let guest = new_guest(&mut story, Rights::ReadWrite);
    story.submit(NodeId(0), txn().add("berth", 1).work(ms(4000)));
    story.run_for(ms(100));
    (0..1500).for_each(|_| _ = story.submit(guest, reading_many(0, 60).add("berth", 1)));
    story.run_for(ms(500));
    let other = story.submit(guest, txn().read("tide"));
    assert!(time_to_commit(&mut story, other) < ms(500));
}

#[test]
fn a_guest_whose_overdraft_is_spent_gets_an_error_until_anybody_in_the_cell_frees_as_much() {
    for is_freed_by_guest in [true, false] {
        let (mut story, guest) = guest_at_the_ceiling();
        let boxes = |body, cargo, value| {
            (0..100).fold(body, |body: Txn, number| body.set(&format!("box {cargo}.{number}"), value))
        };
        let unpack = |story: &mut Story, cargo| {
            let ticket = story.submit(guest, boxes(txn().set(&format!("cargo {cargo}"), 0), cargo, 1));
            story.wait_for(ticket).outcome
        };
        let refused = (0..CARGOES).find(|&cargo| unpack(&mut story, cargo) != Outcome::Committed).unwrap();
        assert_eq!(unpack(&mut story, refused), NO_ROOM);
        for cargo in refused..CARGOES / 2 {
            story.commit(if is_freed_by_guest { guest } else { NodeId(0) }, boxes(txn(), cargo - refused, 0));
            story.run_for(ms(10));
            assert_eq!(unpack(&mut story, cargo), Outcome::Committed);
        }
        assert!(refused < CARGOES / 4 && story.reached(Rare::GuestExpelled) == 0);
    }
}

#[test]
fn one_users_guests_leave_snapshots_for_others_and_cannot_touch_theirs() {
    let mut story = story(|_| {});
    let [viewer, writer] = [Rights::Read, Rights::ReadWrite].map(|rights| new_guest(&mut story, rights));
    story.commit(writer, txn().set("berth", 1).set("crane", 1).set("yard", 1));
    (0..40).for_each(|_| _ = story.scan(viewer, Scan::Snapshot, 1));
    let mut page = |node, scan| {
        story.run_for(ms(100));
        let id = story.scan(node, scan, 1);
        story.run_for(ms(1000));
        story.take_page(node, id).expect("it is answered")
    };
    for node in [writer, NodeId(0)] {
        let cursor = page(node, Scan::Snapshot).unwrap().cursor.unwrap();
        assert!(page(viewer, Scan::SnapshotFrom { cursor }).is_err());
        assert!(page(node, Scan::SnapshotFrom { cursor }).is_ok());
    }
}
