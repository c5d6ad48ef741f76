//! Reads that are acknowledged by a roll call, with no epoch.

use super::*;
use harbor_core::Epoch;
use harbor_sim::{DiskTrouble, Ticket};

fn watermark(story: &Story) -> Epoch {
    story.node(story.view().cells[0].hub).expect("the hub is up").status().log.watermark
}

fn slow_all_disks(story: &mut Story) {
    story.nodes().into_iter().for_each(|id| story.set_disk_trouble(id, Some(DiskTrouble::Slow(ms(300)))));
}

#[test]
fn reads_alone_wait_for_no_disk() {
    for mut story in [Story::new(1), Story::new(5), five_cells(|_| {}).0] {
        story.commit(story.view().root, txn().set("berth", 1));
        story.run_for(ms(50));
        slow_all_disks(&mut story);
        let before = watermark(&story);
        let (berth, discovered) = (txn().read("berth"), txn().discover().read("berth"));
        for body in [reader().read("berth"), berth.clone(), discovered, berth.reveal("berth")] {
            for node in story.nodes() {
                let read = story.commit(node, body.clone());
                assert!(read.body.saw("berth") == 1 && read.ended_at - read.submitted_at < ms(50));
            }
        }
        assert_eq!(watermark(&story), before);
    }
}

#[test]
fn trap_49_reads_between_two_writes_and_after_them_leave_no_hole_in_the_log() {
    for mut story in [Story::new(5), five_cells(|settings| settings.timing.suspect_after = ms(400)).0] {
        let (nodes, writer) = (story.nodes(), story.view().root);
        let restarted = *story.plain_members().first().expect("some member has no role");
        for value in 1..=2 {
            story.commit(writer, txn().set("berth", value));
            story.run_for(ms(50));
            let (epoch, calls) = (watermark(&story), story.counters().roll_calls);
            nodes.iter().for_each(|&node| assert_eq!(story.read_snapshot_on(node, "berth"), value));
            assert!(watermark(&story) == epoch && story.counters().roll_calls > calls);
            // It must catch up, though it has stored nothing of those reads.
            story.restart(restarted);
            story.settle();
        }
        nodes.iter().for_each(|&node| story.cut_power(node));
        nodes[..nodes.len() / 2].iter().for_each(|&node| story.wipe(node));
        nodes.iter().for_each(|&node| story.start(node));
        story.settle();
        story.expect("berth", 2);
    }
}

/// The reader's own hub has no writes, but has the object from one that has.
#[test]
fn trap_50_a_hub_with_writes_answers_no_roll_call() {
    let is_durable = |planted| {
        let (mut story, [here, there, ..]) =
            five_cells(|settings| (settings.planted, settings.timing.epoch_interval) = (planted, ms(150)));
        story.commit(there, txn().set("berth", 1));
        let writer = story.submit(there, txn().set("berth", 2));
        story.run_for(ms(10));
        assert_eq!(story.read_on(here, "berth"), 2);
        story.happens_within(ms(20), |story| story.outcome(writer).is_some())
    };
    assert_eq!([None, Some(Bug::AnswerRollCallDespiteWrites)].map(is_durable), [true, false]);
}

#[test]
fn trap_51_a_roll_call_counts_the_members_and_not_only_the_hubs() {
    let tell = |planted| {
        let (mut story, [_, member, other]) = cut_off_with_a_hub(planted);
        story.commit(other, txn().set("berth", 2));
        let reader = story.submit(member, reader().read("berth"));
        story.wait_for(reader).outcome
    };
    let outcomes = [None, Some(Bug::AnswerRollCallAlone)].map(tell);
    assert_eq!(outcomes, [Outcome::Failed(Failure::Unavailable), Outcome::Committed]);
}

#[test]
fn trap_52_a_roll_call_waits_for_the_epochs_before_it() {
    let mut story = Story::new(5);
    let (hub, member) = story.hub_and_member();
    slow_all_disks(&mut story);
    let writer = story.submit(hub, txn().set("berth", 1));
    story.run_for(ms(10));
    let readers = [reader(), txn()].map(|body| story.submit(member, body.read("berth")));
    story.run_for(ms(200));
    assert!(story.counters().roll_calls > 0);
    assert_eq!([writer, readers[0], readers[1]].map(|ticket| story.outcome(ticket)), [None; 3]);
    readers.into_iter().for_each(|reader| assert_eq!(story.expect_commit(reader).body.saw("berth"), 1));
}

#[test]
fn a_cell_that_is_mostly_down_costs_readers_a_sync_until_it_is_back() {
    let (mut story, [here, there, ..]) = five_cells(|_| {});
    let down =
        Vec::from_iter(story.nodes().into_iter().filter(|&id| id != there && story.hub_of(id) == there));
    down.iter().for_each(|&id| story.pause(id));
    story.read_snapshot_on(here, "berth");
    let (before, start) = (watermark(&story), story.now());
    story.read_snapshot_on(here, "berth");
    assert!(story.now() - start < ms(20), "only the first waits for the count");
    story.run_for(ms(20));
    assert!(watermark(&story) > before && story.reached(Rare::RollCallGivesWayToEpoch) == 2);
    down.iter().for_each(|&id| story.resume(id));
    story.run_for(ms(20));
    story.read_snapshot_on(here, "berth");
    assert_eq!(story.reached(Rare::RollCallGivesWayToEpoch), 2);
}

#[test]
fn a_turn_that_was_confirmed_by_a_roll_call_has_a_deadline_again() {
    let mut story = Story::new(5);
    let (_, member) = story.hub_and_member();
    story.commit(member, txn().read("berth").reveal("berth").work(ms(500)).revocable());
    assert_eq!(story.reached(Rare::TurnRevoked), 1);
}

fn proof(story: &mut Story, node: NodeId) -> Ticket {
    story.submit(node, txn().for_proof())
}

#[test]
fn a_proof_beside_writes_waits_only_for_older_epochs_and_for_a_sync_that_was_asked_for() {
    for mut story in [Story::new(1), Story::new(3), Story::new(5)] {
        let node = *story.nodes().last().unwrap();
        story.commit(node, txn().set("berth", 1));
        slow_all_disks(&mut story);
        let write = story.submit(node, txn().set("berth", 2));
        story.run_for(ms(5));
        for waits in [false, true] {
            let proof = proof(&mut story, node);
            story.run_for(ms(30));
            assert_eq!((story.outcome(proof).is_none(), story.outcome(write)), (waits, None));
        }
        story.expect_commit(write);
        for asks_for_sync in [false, true] {
            story.run_for(ms(2000));
            if asks_for_sync {
                story.want_sync(node);
            } else {
                story.submit(node, txn().set("berth", 3));
                story.run_for(ms(30));
            }
            let proof = proof(&mut story, node);
            let ended = story.expect_commit(proof);
            assert!(ended.ended_at - ended.submitted_at >= ms(250));
        }
    }
}

#[test]
fn no_proof_is_answered_where_the_majority_was_cut_off_before_it_came() {
    for has_member in [false, true] {
        let mut story = Story::new(5);
        let (hub, member) = story.hub_and_member();
        story.commit(member, txn().for_proof());
        let minority = &[hub, member][..1 + usize::from(has_member)];
        story.isolate(minority);
        let proofs = Vec::from_iter(minority.iter().map(|&node| proof(&mut story, node)));
        for proof in proofs {
            assert_eq!(story.wait_for(proof).outcome, Outcome::Failed(Failure::Unavailable));
        }
    }
}
