//! What a planned change of view should leave alone.

use super::ask_for_view;
use harbor_core::Rare;
use harbor_core::line::Rights;
use harbor_core::scan::Scan;
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, ms, txn};

#[test]
fn bug_3135_a_body_keeps_its_declared_keys_through_a_planned_view() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    let slow = story.submit(member, txn().add("berth", 1).work(ms(1500)));
    story.run_for(ms(100));
    story.submit(hub, txn().add("berth", 1));
    ask_for_view(&mut story);
    let runs = story.expect_commit(slow).runs;
    story.expect("berth", 2);
    expect_failure(3135, "run again", || assert_eq!(runs, 1, "it was run again"));
}

#[test]
fn bug_3183_a_guest_may_scan_at_the_moment_that_it_loses_its_seat() {
    let mut story = Story::with(Setup { loop_time: ms(1), ..Setup::new(3) });
    let guest = story.start_guest(0, 0, Rights::ReadWrite);
    story.commit(guest, txn().set("berth", 1));
    ask_for_view(&mut story);
    // A busy guest takes several inputs between two polls.
    while !story.happens_within(ms(1) / 2, |story| story.guest(guest).unwrap().hub().is_none()) {
        story.submit(guest, txn().add("berth", 1));
    }
    let scan = story.scan(guest, Scan::Count, 1);
    story.run_for(ms(2000));
    assert!(story.take_page(guest, scan).is_some_and(|page| page.is_ok()));
    let expulsions = story.reached(Rare::GuestExpelled);
    assert_eq!(expulsions, 0, "it was expelled");
}
