//! `TooLarge` and `OutOfMemory` tell of the data, so they are never answered from old values.

use harbor_core::client::{Failure, MAX_OBJECT_BYTES};
use harbor_core::{Lane, NodeId, Rare};
use harbor_sim::{Outcome, Setup, Story, Txn, ms, txn};
use std::ops::Range;

const TOO_LARGE: Outcome = Outcome::Failed(Failure::TooLarge);

fn each(first: Txn, numbers: Range<usize>, step: impl Fn(Txn, &str) -> Txn) -> Txn {
    numbers.fold(first, |body, number| step(body, &format!("manifest {number}")))
}

/// Together they are more than a transaction may read. A value of 0 deletes them.
fn set_manifests(story: &mut Story, node: NodeId, value: i64) {
    for first in (0..70).step_by(10) {
        let body = each(txn(), first..first + 10, |body, name| body.set(name, value));
        story.commit(node, body.padded_to(1_000_000));
    }
}

fn outcome(story: &mut Story, node: NodeId, body: Txn) -> Outcome {
    let ticket = story.submit(node, body);
    story.wait_for(ticket).outcome
}

fn full_cluster() -> Story {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.memory_limit = Some(100_000)));
    let (_, member) = story.hub_and_member();
    story.commit(member, txn().set("ballast", 1).padded_to(200_000));
    story.run_for(ms(1000));
    story
}

#[test]
fn a_node_that_is_cut_off_does_not_say_that_deleted_objects_are_too_large() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let (hub, member) = story.hub_and_member();
    set_manifests(&mut story, member, 1);
    let bodies = [txn(), txn().discover()].map(|first| each(first, 0..70, Txn::read));
    for body in bodies.clone() {
        assert_eq!(outcome(&mut story, hub, body), TOO_LARGE);
    }
    story.isolate(&[hub]);
    set_manifests(&mut story, member, 0);
    for body in bodies {
        story.commit(member, body.clone());
        assert_eq!(outcome(&mut story, hub, body), Outcome::Failed(Failure::Unavailable));
    }
}

/// The old hub weighs the discovered objects, and the view ends before the turn that checks the body's reads.
#[test]
fn what_an_old_hub_has_weighed_counts_for_nothing_in_a_new_view() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(5) });
    let (hub, member) = story.hub_and_member();
    let other = story.nodes().into_iter().find(|node| ![hub, member].contains(node)).unwrap();
    set_manifests(&mut story, other, 1);
    story.isolate(&[hub, member]);
    story.commit(other, txn().set("manifest 69", 0));
    let ticket = story.submit(member, each(txn(), 0..67, Txn::read).discover().read("manifest 69"));
    story.run_until("it asks for the last", |story| story.reached(Rare::BodyAsksForMoreObjects) > 0);
    story.hold(hub, member, Lane::Data);
    story.run_for(ms(10));
    story.hold(member, hub, Lane::Data);
    story.release(hub, member);
    story.run_for(ms(10));
    story.kill(hub);
    story.heal();
    story.expect_commit(ticket);
}

#[test]
fn a_transaction_is_not_too_large_for_what_only_an_older_run_has_read() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    let (hub, member) = story.hub_and_member();
    // It looks at the manifests only while there is no job.
    let idle = each(txn().stop_at("jobs", 1).discover(), 0..70, Txn::read);
    let waiter = story.submit(member, idle.take("jobs"));
    story.run_until("it waits", |story| story.node(member).unwrap().status().waiting_txns == 1);
    story.pause(member);
    story.commit(hub, txn().add("jobs", 1));
    set_manifests(&mut story, hub, 1);
    story.resume(member);
    story.expect_commit(waiter);
}

#[test]
fn a_node_that_is_cut_off_does_not_say_that_an_emptied_cluster_is_full() {
    let mut story = full_cluster();
    let (hub, member) = story.hub_and_member();
    story.isolate(&[hub]);
    story.commit(member, txn().set("ballast", 0));
    assert_eq!(outcome(&mut story, hub, txn().add("berth", 1)), Outcome::Failed(Failure::Unavailable));
}

#[test]
fn a_member_that_hears_late_of_room_does_not_say_that_the_cluster_is_full() {
    let mut story = full_cluster();
    let (hub, member) = story.hub_and_member();
    let ticket = story.submit(member, txn().add("berth", 1).work(ms(50)));
    story.run_for(ms(10));
    story.hold(hub, member, Lane::Data);
    story.commit(hub, txn().set("ballast", 0));
    story.run_for(ms(60));
    story.release(hub, member);
    story.expect_commit(ticket);
}

/// A body's writes follow from what it has read.
#[test]
fn a_write_that_is_too_large_is_refused_only_once_its_reads_are_confirmed() {
    let mut story = Story::new(3);
    let (hub, _) = story.hub_and_member();
    let body = txn().add("berth", 1).padded_to(MAX_OBJECT_BYTES + 1);
    assert_eq!(outcome(&mut story, hub, body.clone()), TOO_LARGE);
    story.isolate(&[hub]);
    assert_eq!(outcome(&mut story, hub, body), Outcome::Failed(Failure::Unavailable));
}

#[test]
fn a_read_that_is_too_large_is_refused_before_all_of_it_has_come() {
    let setup = Setup::new(3)
        .with(|settings| (settings.cell_size, settings.limits.window_bytes) = (Some(1), 2 << 20));
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let [writer, reader] = [0, 2].map(NodeId);
    assert_ne!(story.hub_of(writer), story.hub_of(reader));
    for first in (0..90).step_by(10) {
        let body = each(txn(), first..first + 10, |body, name| body.set(name, 1));
        story.commit(writer, body.padded_to(1_000_000));
    }
    let before = story.counters().object_hops;
    assert_eq!(outcome(&mut story, reader, each(txn(), 0..90, Txn::read)), TOO_LARGE);
    story.run_for(ms(1000));
    let moved = story.counters().object_hops - before;
    assert!(moved <= 80, "{moved} MB have been moved");
}
