//! What earlier fixes have left, and what the manual only warns of.

use super::time_of;
use harbor_core::NodeId;
use harbor_core::client::Failure;
use harbor_core::line::Rights;
use harbor_known_bugs::expect_failure;
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, txn};
use std::time::Duration;

#[test]
fn bug_4203_a_guest_that_may_only_read_holds_no_writer_up() {
    let mut story = Story::new(3);
    let guest = story.start_guest(0, 0, Rights::Read);
    story.run_until("the guest serves", |story| story.serves_newest(guest));
    story.submit(guest, txn().read("berth").work(ms(4500)));
    story.run_for(ms(100));
    let wait = time_of(&mut story, NodeId(0), txn().add("berth", 1));
    expect_failure(4203, "waits for", || assert!(wait < ms(1000), "a writer waits for {wait:?}"));
}

#[test]
fn bug_4204_a_cold_start_is_not_paced_by_one_slow_disk_of_five() {
    let starts = [3000, 7000].into_iter().flat_map(|each| (0..5).map(move |slow| (each, slow)));
    let waits = Vec::from_iter(starts.map(|(each, slow)| {
        let mut story = Story::with(Setup { thorough: false, ..Setup::new(5) });
        story.commit(NodeId(0), txn().set("berth", 7));
        story.nodes().into_iter().for_each(|node| story.cut_power(node));
        story.nodes().into_iter().for_each(|node| story.start(node));
        story.set_disk_trouble(NodeId(slow), Some(DiskTrouble::Slow(ms(each))));
        let start = story.now();
        assert!(story.happens_within(ms(900_000), |story| story.is_serving(NodeId((slow + 1) % 5))));
        (story.now() - start).as_secs()
    }));
    expect_failure(4204, "it takes", || assert!(waits.iter().all(|&wait| wait < 60), "it takes {waits:?} s"));
}

#[test]
fn bug_4205_bodies_that_meet_no_rival_lose_no_run_for_want_of_threads() {
    let mut story = Story::with(Setup { kept_threads: Some(4096), ..Setup::new(3) });
    let (_, member) = story.hub_and_member();
    let stow =
        |number: u32| txn().add(&format!("box {number}"), 1).discover().add(&format!("bay {number}"), 1);
    let bodies = Vec::from_iter((0..500).map(|number| story.submit(member, stow(number))));
    let again = bodies.into_iter().filter(|&body| story.expect_commit(body).runs > 1).count();
    expect_failure(4205, "run again", || assert_eq!(again, 0, "they were run again"));
}

/// The longest wait in 40 s, of so many clients of one node that write 8 or 32 KiB to one key. Half are revocable.
fn longest_wait_of(writers: usize) -> Duration {
    let setup = Setup::new(9).with(|settings| settings.limits.window_bytes = 64 << 10);
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let (_, member) = story.hub_and_member();
    let write = |client: usize| {
        let body = txn().add("chart", 1).padded_to([8 << 10, 32 << 10][client / 2 % 2]);
        if client.is_multiple_of(2) { body.revocable() } else { body }
    };
    let mut open =
        Vec::from_iter((0..writers).map(|client| (story.submit(member, write(client)), story.now())));
    let mut longest = Duration::ZERO;
    for _ in 0..4000 {
        story.run_for(ms(10));
        for (client, (ticket, since)) in open.iter_mut().enumerate() {
            longest = longest.max(story.now() - *since);
            if story.outcome(*ticket).is_some() {
                (*ticket, *since) = (story.submit(member, write(client)), story.now());
            }
        }
    }
    longest
}

#[test]
fn bug_4211_three_times_the_large_writers_wait_three_times_as_long() {
    let (few, many) = rayon::join(|| longest_wait_of(70), || longest_wait_of(210));
    expect_failure(4211, "and then", || assert!(many < few * 5, "{few:?}, and then {many:?}"));
}

#[test]
fn bug_4212_a_hub_that_keeps_standing_still_hands_over_within_a_few_seconds() {
    let mut story = Story::new(5);
    let (view, start) = (story.view(), story.now());
    while story.view().id == view.id {
        assert!(story.now() - start < ms(40_000), "it never hands over");
        story.pause(view.cells[0].hub);
        story.run_for(ms(330));
        story.resume(view.cells[0].hub);
        story.run_for(ms(670));
    }
    let took = story.now() - start;
    expect_failure(4212, "keeps its roles", || assert!(took <= ms(5000), "it keeps its roles for {took:?}"));
}

#[test]
fn bug_4213_a_waiter_outlasts_a_stall_though_its_item_came_early_in_it() {
    let mut story = Story::new(5);
    let (hub, _) = story.hub_and_member();
    let pop = story.submit(hub, txn().take("jobs"));
    story.run_for(ms(1000));
    story.isolate(&[hub]);
    story.submit(hub, txn().add("jobs", 1));
    story.run_for(ms(9000));
    story.heal();
    let outcome = story.wait_for(pop).outcome;
    expect_failure(4213, "in doubt", || {
        assert_ne!(outcome, Outcome::Failed(Failure::Unknown), "it is in doubt")
    });
}
