//! Guests whose frames are mangled and replayed. No view may end, and the others' commits must each count once.

use fastrand::Rng;
use harbor_core::client::Failure;
use harbor_core::line::{Frame, Rights};
use harbor_core::{Batch, Lane, MessageKind, NodeId, Rare, wire};
use harbor_sim::{Outcome, Setup, Story, Txn, ms, reader, txn};
use rayon::prelude::*;

/// Fields have fixed widths, so most of these changes leave messages that can be read.
fn mangle(rng: &mut Rng, bytes: &mut [u8]) {
    let at = rng.usize(..bytes.len());
    let field = at..bytes.len().min(at + [1, 4, 8][rng.usize(..3)]);
    match rng.u8(..4) {
        0 => bytes[at] = bytes[at].wrapping_add([1, 255][rng.usize(..2)]),
        1 => bytes[at] = rng.u8(..24),
        2 => bytes[field].fill(0),
        _ => bytes[field].fill(0xff),
    }
}

fn mangler(mut rng: Rng) -> impl FnMut(&mut Frame) + Send {
    let (odds, mut earlier) = (rng.u32(4..60), Vec::<Vec<u8>>::new());
    move |frame| {
        let choice = rng.u32(..odds);
        if let Some(batch) = frame.packet_mut().and_then(|packet| packet.batch_mut()) {
            let mut bytes = batch.to_vec();
            earlier.push(bytes.clone());
            let recent = &earlier[earlier.len() - 1 - rng.usize(..earlier.len().min(8))];
            match choice {
                0 => mangle(&mut rng, &mut bytes),
                1 => bytes.extend(recent),
                2 => bytes.clone_from(recent),
                _ => {}
            }
            *batch = Batch::from(&bytes[..]);
        }
        if choice == 3 {
            let mut bytes = Vec::new();
            wire::append(&mut bytes, frame);
            mangle(&mut rng, &mut bytes);
            wire::read(&bytes).into_iter().for_each(|mangled| *frame = mangled);
        }
    }
}

/// They only read what the others count in.
fn any_txn(rng: &mut Rng) -> Txn {
    let name = format!("yard {}", rng.u8(..3));
    match rng.u8(..9) {
        0 => reader().read("berth").read(&name),
        1 => txn().read("berth").reveal("berth"),
        2 => txn().await_value("berth", -1..=-1),
        3 => txn().set(&name, 1).calling("stack").deadline_in(ms(20)),
        4 => txn().read(&name).discover().read("berth").work(ms(2)).set("yard 0", rng.i64(..)),
        5 => txn().set(&name, 1).padded_to(20_000),
        6 => txn().read("berth").deadline_in(ms(1)),
        _ => txn().read("berth").set(&name, rng.i64(0..3)),
    }
}

/// Returns how often a guest was expelled.
fn run(seed: u64) -> u64 {
    let mut rng = Rng::with_seed(seed);
    let mut story = Story::with(Setup::new(5).seed(seed).with(|settings| {
        (settings.cell_size, settings.reservations) = (Some(rng.usize(2..=5)), rng.bool());
        settings.limits.window_bytes = 64 << 10;
    }));
    let view = story.view().id;
    let sound = [story.start_guest(0, 0, Rights::ReadWrite), NodeId(rng.u16(..5))];
    let hostile =
        [Rights::Read, Rights::ReadWrite, Rights::ReadWrite].map(|rights| story.start_guest(0, 0, rights));
    hostile.iter().for_each(|&guest| story.make_hostile(guest, mangler(rng.fork())));
    let mut bookings = Vec::new();
    for _ in 0..100 {
        bookings.push(story.submit(sound[rng.usize(..2)], txn().add("berth", 1)));
        (0..4).for_each(|_| _ = story.submit(hostile[rng.usize(..3)], any_txn(&mut rng)));
        story.scan(hostile[rng.usize(..3)], harbor_core::scan::Scan::Snapshot, 2);
        story.run_for(ms(rng.u64(..30)));
    }
    hostile.iter().for_each(|&guest| story.kill(guest));
    bookings.into_iter().for_each(|booking| _ = story.expect_commit(booking));
    story.expect("berth", 100);
    (0..3).for_each(|yard| _ = story.commit(sound[0], txn().set(&format!("yard {yard}"), 0)));
    assert_eq!(story.view().id, view);
    story.reached(Rare::GuestExpelled)
}

#[test]
fn nothing_that_a_guest_sends_ends_a_view_or_changes_the_outcomes_of_others() {
    let run = |seed| std::panic::catch_unwind(|| run(seed)).map_err(|_| seed);
    let (expulsions, failed): (Vec<_>, Vec<_>) = (0..200).into_par_iter().map(run).partition(Result::is_ok);
    assert_eq!(failed, [], "these seeds failed");
    assert!(expulsions.into_iter().flatten().sum::<u64>() > 1000);
}

fn extend_in_the_hubs_name(frame: &mut Frame) {
    let Some(batch) = frame.packet_mut().and_then(|packet| packet.batch_mut()) else { return };
    let zeroed = |at| Batch::from(&[&batch[..at], &[0; 12], &batch[at + 12..]].concat()[..]);
    let mut forgeries = (0..batch.len().saturating_sub(12)).map(zeroed);
    let own = "Extend { ask: Ask { txn: TxnId(0), number: 0 }";
    if let Some(forged) = forgeries.find(|forged| format!("{forged:?}").contains(own)) {
        *batch = forged;
    }
}

/// A hub would take that turn for its own fetch for waiters, and never evict its objects.
#[test]
fn an_extension_cannot_pass_for_the_hubs_own_request() {
    for is_forged in [false, true] {
        let mut story = Story::new(3);
        let (guest, hub) = (story.start_guest(0, 0, Rights::ReadWrite), story.view().cells[0].hub);
        story.run_until("the guest serves", |story| story.serves_newest(guest));
        if is_forged {
            story.make_hostile(guest, extend_in_the_hubs_name);
        }
        // It loses its first run as it fetches the ship. So its second keeps its turn while it fetches the truck.
        let body = txn().add("berth", 1).work(ms(10)).discover().add("ship", 1).add("truck", 1);
        let booking = story.submit(guest, body);
        story.run_for(ms(5));
        story.submit(hub, txn().add("berth", 1).work(ms(20)));
        story.run_for(ms(15));
        story.submit(hub, txn().add("berth", 1));
        story.expect_commit(booking);
        let reached = [Rare::TurnExtended, Rare::GuestExpelled].map(|rare| story.reached(rare) > 0);
        assert_eq!(reached, [!is_forged, is_forged]);
    }
}

/// Follows its first record with so many more, for a turn that it never had. Their numbers are `step` apart.
fn add_refused_records(mut count: u64, step: u64) -> impl FnMut(&mut Frame) + Send {
    const MARK: u64 = 0x1122_3344_5566_7788;
    let with = |bytes: &[u8], at: usize, number: u64| {
        [&bytes[..at], &number.to_le_bytes(), &bytes[at + 8..]].concat()
    };
    move |frame| {
        let Some(batch) = frame.packet_mut().and_then(|packet| packet.batch_mut()) else { return };
        let mut bytes = batch.to_vec();
        let find = |field: &str| {
            let marked = |at| format!("{:?}", Batch::from(&with(&bytes, at, MARK)[..]));
            (0..bytes.len().saturating_sub(8)).find(|&at| marked(at).contains(&format!("{field}: {MARK}")))
        };
        let (Some(turn), Some(number)) = (find("GrantId { turn"), find("Record { number")) else { return };
        let stray = with(&bytes, turn, MARK);
        bytes.extend(
            (0..std::mem::take(&mut count)).flat_map(|more| with(&stray, number, 1000 + more * step)),
        );
        *batch = Batch::from(&bytes[..]);
    }
}

#[test]
fn when_all_lists_of_refused_records_are_too_long_the_worst_are_erased_in_the_log_too() {
    for view_ends in [false, true] {
        // That is room for 1,024 refused records.
        let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.guest_bytes = 32 << 10));
        let hub = story.view().cells[0].hub;
        let guests = [Rights::ReadWrite, Rights::Read].map(|rights| story.start_guest(0, 0, rights));
        story.run_until("the guests serve", |story| guests.iter().all(|&guest| story.serves_newest(guest)));
        let [worst, viewer] = guests;
        story.make_hostile(worst, add_refused_records(900, 1));
        story.hold_from(hub, worst, MessageKind::Durable);
        let booking = story.submit(worst, txn().add("berth", 1));
        story.run_until("its list is logged", |story| story.is_holding(hub, worst));
        story.pause(worst);
        story.run_for(ms(500));
        assert_eq!(story.reached(Rare::GuestExpelled), 0);

        story.make_hostile(viewer, add_refused_records(300, 1));
        story.commit(viewer, txn().read("crane"));
        story.run_for(ms(1000));
        let seated = Vec::from_iter(story.node(hub).unwrap().guests().map(|guest| guest.seat));
        assert_eq!(seated, [story.guest(viewer).unwrap().status().id]);
        assert_eq!(story.reached(Rare::GuestExpelled), 1);

        // Either copy of its list would have told it that the booking stands.
        if view_ends {
            story.kill(hub);
        }
        story.break_link(worst, hub, Lane::Data);
        story.heal();
        story.resume(worst);
        assert_eq!(story.wait_for(booking).outcome, Outcome::Failed(Failure::Unknown));
        assert_eq!(story.read_on(worst, "berth"), 1);
    }
}

#[test]
fn a_seats_logged_list_of_refused_records_takes_8_kb_at_most() {
    for (count, step) in [(16_000, 1), (16_000, 1 << 49), (500, 1 << 54)] {
        let mut story = Story::new(3);
        let (guest, home) = (story.start_guest(0, 0, Rights::ReadWrite), story.home_of("berth"));
        story.run_until("the guest serves", |story| story.serves_newest(guest));
        story.make_hostile(guest, add_refused_records(count, step));
        story.submit(guest, txn().add("berth", 1));
        story.run_for(ms(1000));
        let logged = story.node(home).unwrap().status().log.object_bytes;
        assert!(logged < 8 << 10, "{logged} bytes for {count} records");
    }
}
