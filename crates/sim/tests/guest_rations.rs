//! How much of the time a user who may only read can keep a key from its writers, and what that costs sound guests.

use harbor_core::client::Failure;
use harbor_core::line::Rights;
use harbor_core::{NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Ticket, Txn, ms, reader, txn};
use std::time::Duration;

const HOUR: Duration = Duration::from_hours(1);
const SPAN: Duration = Duration::from_mins(3);

/// Only the members know of the usual time limit.
fn story(cell_size: usize) -> Story {
    let mut story = Story::with(Setup::new(3).with(|settings| {
        (settings.timing.body_limit, settings.cell_size) = (HOUR, Some(cell_size as _));
    }));
    for member in story.nodes() {
        story.change_timing(member, |timing| timing.body_limit = ms(5000));
    }
    story
}

fn new_viewer(story: &mut Story, member: usize) -> NodeId {
    let guest = story.start_guest_of(vec![NodeId(member as u16 % 3)], 0, 0, Rights::Read);
    story.run_until("the guest serves", |story| story.serves_newest(guest));
    guest
}

fn time_to_commit(story: &mut Story, ticket: Ticket) -> Duration {
    let ended = story.expect_commit(ticket);
    ended.ended_at - ended.submitted_at
}

/// It locks the berth for writing, and writes nothing.
fn lock_berth(span: Duration) -> Txn {
    txn().work(span).stop_at("crane", 0).add("berth", 1)
}

/// In each round a new guest, at the next member, does its worst. A second later the berth is booked.
fn expect_writers_to_have_most_of_the_time(attack: impl Fn(&mut Story, NodeId)) {
    for cell_size in [3, 1] {
        let mut story = story(cell_size);
        let (start, mut held_up, mut round) = (story.now(), Duration::ZERO, 0);
        while story.now() - start < SPAN {
            round += 1;
            let viewer = new_viewer(&mut story, round);
            attack(&mut story, viewer);
            story.run_for(ms(1000));
            let booking = story.submit(NodeId(0), txn().add("berth", 1));
            held_up += time_to_commit(&mut story, booking);
            story.kill(viewer);
        }
        let span = story.now() - start;
        assert!(span / 10 < held_up && held_up < span / 2, "held up for {held_up:?} of {span:?}");
    }
}

#[test]
fn a_read_only_user_cannot_hold_a_keys_writers_up_for_most_of_the_time() {
    expect_writers_to_have_most_of_the_time(|story, viewer| _ = story.submit(viewer, lock_berth(HOUR / 2)));
}

#[test]
fn a_read_only_users_long_reads_leave_writers_most_of_the_time() {
    let look = txn().read("berth").work(HOUR / 2);
    expect_writers_to_have_most_of_the_time(|story, viewer| _ = story.submit(viewer, look.clone()));
}

#[test]
fn a_read_only_users_many_short_turns_leave_writers_most_of_the_time() {
    expect_writers_to_have_most_of_the_time(|story, viewer| {
        (0..60).for_each(|_| _ = story.submit(viewer, lock_berth(ms(100))))
    });
}

#[test]
fn a_read_only_user_that_ignores_recalls_leaves_writers_most_of_the_time() {
    expect_writers_to_have_most_of_the_time(|story, viewer| {
        for _ in 0..3 {
            story.submit(viewer, lock_berth(ms(0)));
            story.run_for(ms(20));
        }
        story.submit(viewer, lock_berth(HOUR / 2));
    });
}

/// They lose runs to whoever books the berth, and so come to have reservations and the priority token. Some give up.
#[test]
fn read_only_bodies_that_discover_their_keys_leave_writers_most_of_the_time_and_all_end() {
    for cell_size in [3, 1] {
        let mut story = story(cell_size);
        let viewers = [0, 1, 2].map(|member| new_viewer(&mut story, member));
        let (mut walks, mut bookings) = (Vec::new(), Vec::new());
        for tenth in 0..1800 {
            bookings.push(story.submit(NodeId(0), txn().add("berth", 1)));
            if tenth % 20 == 0 {
                let walk = txn().discover().read("berth").work(ms(1500)).read("crane");
                let patience = if tenth % 40 == 0 { HOUR / 2 } else { ms(tenth as u64 * 10 + 500) };
                walks.push(story.submit(viewers[tenth % 3], walk.deadline_in(patience)));
            }
            story.run_for(ms(100));
        }
        let held_up =
            bookings.iter().filter(|&&booking| time_to_commit(&mut story, booking) > ms(100)).count();
        assert!(held_up < bookings.len() / 2, "{held_up} bookings were held up");
        for walk in walks {
            let outcome = story.wait_for(walk).outcome;
            assert!(matches!(outcome, Outcome::Committed | Outcome::Failed(Failure::DeadlineMissed)));
        }
        story.run_for(ms(30_000));
        assert_eq!(story.reached(Rare::GuestHoldsTooLong), 0, "the token was left with somebody");
    }
}

/// Returns a guest of a user that must now rest for about 12 s.
fn debtor(story: &mut Story) -> NodeId {
    let [hostile, viewer] = [0, 1].map(|member| new_viewer(story, member));
    story.submit(hostile, lock_berth(HOUR / 2));
    story.run_for(ms(100));
    story.commit(NodeId(0), txn().add("berth", 1));
    story.kill(hostile);
    viewer
}

#[test]
fn a_user_in_debt_waits_only_to_lock_that_key_and_keeps_its_deadlines() {
    let mut story = story(1);
    let viewer = debtor(&mut story);
    let [look, hurried] = [HOUR / 2, ms(500)].map(|span| txn().read("berth").deadline_in(span));
    let [look, hurried] = [look, hurried].map(|body| story.submit(viewer, body));
    for body in [txn().read("tide"), reader().read("berth")] {
        let other = story.submit(viewer, body);
        assert!(time_to_commit(&mut story, other) < ms(100));
    }
    story.run_for(ms(1000));
    assert_eq!(story.outcome(hurried), Some(Outcome::Failed(Failure::DeadlineMissed)));
    let wait = time_to_commit(&mut story, look);
    assert!(ms(2000) < wait && wait < ms(25_000), "it waited for {wait:?}");
}

/// The chart does not exist, so its hub would like to send it home.
#[test]
fn readers_that_hold_up_only_each_other_never_rest() {
    let mut story = story(3);
    let viewers = [0, 1, 2].map(|member| new_viewer(&mut story, member));
    let mut looks = Vec::new();
    for number in 0..120 {
        looks.push(story.submit(viewers[number % 3], txn().read("chart").work(ms(2000))));
        looks.push(story.submit(NodeId(0), txn().read("chart").work(ms(1))));
        story.run_for(ms(500));
    }
    looks.into_iter().for_each(|look| assert!(time_to_commit(&mut story, look) < ms(2500)));
    assert_eq!(story.reached(Rare::ReadOnlyGuestRests), 0);
}

#[test]
fn quick_readers_of_a_busy_key_never_rest() {
    let mut story = story(1);
    let viewers = [0, 1, 2].map(|member| new_viewer(&mut story, member));
    let mut looks = Vec::new();
    for number in 0..8000 {
        story.submit(NodeId(number as u16 % 3), txn().add("berth", 1).work(ms(2)));
        looks.push(story.submit(viewers[number % 3], txn().read("berth")));
        story.run_for(ms(5));
    }
    looks.into_iter().for_each(|look| assert!(time_to_commit(&mut story, look) < ms(200)));
    assert_eq!(story.reached(Rare::ReadOnlyGuestRests), 0);
}

#[test]
fn a_reader_of_many_keys_does_not_starve_while_its_user_keeps_running_into_debt_for_each() {
    let mut story = story(3);
    let keys = Vec::from_iter((0..20).map(|key| format!("berth {key}")));
    let (viewers, auditor) = ([(); 20].map(|()| new_viewer(&mut story, 0)), new_viewer(&mut story, 0));
    let start = |story: &mut Story, place: usize| match place % 2 {
        0 => story.submit(viewers[place / 2], txn().read(&keys[place / 2]).work(ms(300 + 17 * place as u64))),
        _ => story.submit(NodeId(0), txn().add(&keys[place / 2], 1)),
    };
    let mut open = Vec::from_iter((0..40).map(|place| start(&mut story, place)));
    let mut keep_busy = |story: &mut Story, span: Duration| {
        for _ in 0..span.as_millis() / 20 {
            story.run_for(ms(20));
            for (place, ticket) in open.iter_mut().enumerate() {
                *ticket = if story.outcome(*ticket).is_some() { start(story, place) } else { *ticket };
            }
        }
    };
    keep_busy(&mut story, ms(20_000));
    assert!(story.reached(Rare::ReadOnlyGuestRests) > 0);
    let audit = story.submit(auditor, keys.iter().fold(txn(), |body, key| body.read(key)));
    keep_busy(&mut story, ms(30_000));
    assert_eq!(story.outcome(audit), Some(Outcome::Committed));
}
