//! Objects whose values are left out, since a link or a hub has no room for them.
//! The world itself checks the bytes that each node holds.

use harbor_core::client::Failure;
use harbor_core::{NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Txn, ms, txn};
use std::ops::Range;

fn three_hubs(table_bytes: usize) -> Story {
    Story::with(Setup::new(3).with(|settings| {
        (settings.cell_size, settings.limits.table_bytes) = (Some(1), table_bytes);
        settings.limits.window_bytes = 2 << 20;
    }))
}

fn each(numbers: Range<usize>, step: impl Fn(Txn, &str) -> Txn) -> Txn {
    numbers.fold(txn(), |body, number| step(body, &format!("manifest {number}")))
}

#[test]
fn a_hub_holds_little_of_what_many_large_requests_call_for() {
    let mut story = three_hubs(4 << 20);
    let [writer, reader] = [0, 2].map(NodeId);
    for first in (0..70).step_by(10) {
        story.commit(writer, each(first..first + 10, |body, name| body.set(name, 7)).padded_to(1_000_000));
    }
    // It is dropped, and must still gather its objects for the writer behind it.
    let refused = story.submit(reader, each(0..70, |body, name| body.add(name, 1)));
    let readers =
        Vec::from_iter((0..7).map(|nth| story.submit(reader, each(nth * 10..nth * 10 + 10, Txn::read))));
    assert_eq!(story.wait_for(refused).outcome, Outcome::Failed(Failure::TooLarge));
    for (nth, ticket) in readers.into_iter().enumerate() {
        assert_eq!(story.expect_commit(ticket).body.saw(&format!("manifest {}", nth * 10)), 7);
    }
    assert!(story.reached(Rare::TurnWaitsForRoomToRefill) > 0);
    story.commit(writer, txn().add("manifest 69", 1));
    story.expect("manifest 69", 8);
}

/// Each is refilled right after its last write, which its home may not have applied yet.
#[test]
fn a_hollow_object_loses_no_write_and_wakes_its_waiters() {
    let mut story = three_hubs(0);
    let nodes = story.nodes();
    let waiter = story.submit(nodes[1], txn().await_value("berth", 60..=60));
    story.run_for(ms(100));
    let tickets = Vec::from_iter((0..60).map(|nth| story.submit(nodes[nth % 3], txn().add("berth", 1))));
    tickets.into_iter().chain([waiter]).for_each(|ticket| _ = story.expect_commit(ticket));
    assert!(story.reached(Rare::ObjectMadeHollow) > 0);
    story.expect("berth", 60);
}

/// Each waiter's turn takes the other hub's copy. If that came back hollow and woke the waiter there, it would never end.
#[test]
fn trap_58_waiters_at_full_hubs_do_not_wake_each_other() {
    let mut story = three_hubs(0);
    let nodes = story.nodes();
    story.commit(nodes[0], txn().set("berth", 1));
    let waiters =
        [0, 1].map(|nth| story.submit(nodes[nth], txn().await_value("berth", 5..=6).add("berth", 1)));
    story.run_for(ms(500));
    let before = story.reached(Rare::WaiterFindsNothingChanged);
    story.run_for(ms(1000));
    assert_eq!(story.reached(Rare::WaiterFindsNothingChanged), before, "they are woken in vain");
    story.commit(nodes[2], txn().add("berth", 4));
    waiters.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect("berth", 7);
}
