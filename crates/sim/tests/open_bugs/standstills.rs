//! A standstill stops other writers for one run of its body, and no longer.

use super::{ask_for_view, time_of};
use harbor_core::NodeId;
use harbor_core::client::MAX_RETRIES;
use harbor_core::line::Rights;
use harbor_core::scan::Scan;
use harbor_known_bugs::expect_failure;
use harbor_sim::{Setup, Story, ms, txn};
use std::time::Duration;

/// How long the body's last run takes.
pub const RUN: Duration = ms(1500);

/// After so many retries a body has the priority token. If it loses that run too, the next has a standstill.
pub const TOKEN_FROM: u8 = MAX_RETRIES - 2;

/// Returns early in the standstill of a body that uses this object.
pub fn begin_standstill(story: &mut Story, node: NodeId, name: &str) {
    let before = story.counters().retries;
    story.submit(node, txn().add(name, 1).work(RUN).outdated(TOKEN_FROM + 1));
    story.run_until("it has lost a run under the token", |story| {
        story.counters().retries > before + u64::from(TOKEN_FROM)
    });
    story.run_for(ms(200));
}

fn two_cells() -> Story {
    Story::with(Setup::new(12).spread(2, 1).with(|settings| settings.cell_size = Some(6)))
}

/// How long a writer in the other cell waits, from when `fault` strikes the standstill of a member or a guest.
fn wait_after(is_guest: bool, fault: fn(&mut Story, NodeId)) -> Duration {
    let mut story = two_cells();
    let (hub, mut asker) = story.hub_and_member();
    if is_guest {
        let site = story.member(hub).site;
        asker = story.start_guest_of(vec![hub], site, 0, Rights::ReadWrite);
        story.run_until("the guest serves", |story| story.serves_newest(asker));
    }
    let writer = story.view().hubs().find(|&other| other != hub).unwrap();
    begin_standstill(&mut story, asker, "lease");
    fault(&mut story, asker);
    time_of(&mut story, writer, txn().add("berth", 1))
}

#[test]
fn writers_wait_for_the_last_run() {
    let wait = wait_after(false, |_, _| {});
    assert!((RUN / 2..RUN).contains(&wait), "{wait:?}");
}

#[test]
fn bug_4110_a_standstill_ends_with_the_process_that_asked_for_it() {
    let faults: [fn(&mut Story, NodeId); 2] =
        [|story, node| story.kill(node), |story, node| story.pause(node)];
    let waits = [false, true].map(|is_guest| faults.map(|fault| wait_after(is_guest, fault)));
    assert!(waits.iter().flatten().all(|&wait| wait < ms(500)), "writers wait for {waits:?}");
}

/// The body may have a second standstill in the next view.
#[test]
fn bug_4110_a_standstill_ends_with_its_view() {
    let wait = wait_after(false, |story, _| ask_for_view(story));
    assert!(wait < RUN, "writers wait for {wait:?}");
}

#[test]
fn bug_3131_a_standstill_does_not_wait_for_open_snapshots() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    story.commit(hub, (0..200).fold(txn(), |all, number| all.set(&format!("crate {number}"), 1)));
    for _ in 0..16 {
        let scan = story.scan(hub, Scan::Snapshot, 1);
        story.run_for(ms(100));
        assert!(story.take_page(hub, scan).unwrap().unwrap().cursor.is_some(), "it is still open");
    }
    begin_standstill(&mut story, member, "lease");
    let write = story.submit(hub, txn().add("berth", 1));
    let commits = story.happens_within(ms(10_000), |story| story.outcome(write).is_some());
    expect_failure(3131, "writers wait", || assert!(commits, "writers wait for the snapshots"));
}
