//! Transactions that only read, on snapshots.

use super::*;
use harbor_core::inspect::Sighting;
use harbor_sim::named;

#[test]
fn a_reader_neither_waits_for_writers_nor_delays_them() {
    let (mut story, [here, there, ..]) = five_cells(|settings| settings.limits.open_txns = 128);
    story.commit(there, txn().set("berth", 1));
    let slow_reader = story.submit(here, reader().read("berth").work(ms(150)));
    story.run_for(ms(30));
    story.commit(there, txn().add("berth", 1));
    assert_eq!(story.outcome(slow_reader), None);
    assert_eq!(story.expect_commit(slow_reader).body.saw("berth"), 1);

    // These fill the object's wait queue, and its share of the node's places.
    let writers = Vec::from_iter((0..100).map(|_| story.submit(here, txn().add("berth", 1).work(ms(100)))));
    story.run_for(ms(10));
    assert_eq!([story.read_snapshot_on(here, "berth"), story.read_snapshot_on(there, "berth")], [2, 2]);
    assert_eq!(story.outcome(writers[0]), None);
}

#[test]
fn a_read_of_what_is_at_hand_stays_local() {
    let (mut story, [home, hub, other, ..]) = five_cells(|_| {});
    let berth = story.name_at(home, "berth");
    story.commit(hub, txn().set(&berth, 1));
    assert_eq!(story.read_snapshot_on(member_of(&story, hub), &berth), 1);
    assert_eq!((story.counters().snapshot_commits, story.counters().snapshot_bytes), (1, 0));
    assert_eq!(story.read_snapshot_on(other, &berth), 1);
    assert_eq!((story.counters().snapshot_commits, story.counters().snapshot_bytes), (2, 8));
}

#[test]
fn trap_37_a_home_answers_at_the_epoch_not_at_its_watermark() {
    let tell = |planted| {
        let (mut story, [home, laggard, asker, writer, _]) =
            five_cells(|settings| settings.planted = planted);
        let (berth, crane) = (story.name_at(home, "berth"), story.name_at(writer, "crane"));
        let both = txn().add(&berth, 1).add(&crane, 1);
        story.commit(writer, both.clone());
        story.hold_from(laggard, home, MessageKind::Closed);
        story.commit(writer, both.clone());
        let reader = story.submit(asker, reader().read(&berth).read(&crane));
        story.run_for(ms(50));
        story.commit(writer, both);
        story.run_for(ms(50));
        assert_eq!(story.outcome(reader), None, "the home has not applied what is durable");
        // It gets all that it lacks in one poll.
        story.pause(home);
        story.release(laggard, home);
        story.run_for(ms(10));
        story.resume(home);
        let reader = &story.expect_commit(reader).body;
        [reader.saw(&berth), reader.saw(&crane)]
    };
    assert_eq!([None, Some(Bug::AnswerAtWatermark)].map(tell), [[2, 2], [3, 2]]);
}

#[test]
fn trap_38_a_snapshot_from_the_homes_takes_nothing_from_the_object_table() {
    let tell = |planted| {
        let (mut story, [hub, other, ..]) =
            five_cells(|settings| (settings.planted, settings.timing.epoch_interval) = (planted, ms(150)));
        let both = txn().add("berth", 1).add("crane", 1);
        story.commit(hub, both.clone());
        // All within one epoch: the hub writes both, and one of them leaves.
        story.submit(hub, both);
        story.submit(other, txn().add("crane", 0));
        story.run_for(ms(30));
        let reader = story.submit(hub, reader().read("berth").read("crane"));
        let reader = &story.expect_commit(reader).body;
        [reader.saw("berth"), reader.saw("crane")]
    };
    assert_eq!([None, Some(Bug::MixSnapshotWithTable)].map(tell), [[1, 1], [2, 1]]);
}

#[test]
fn trap_39_a_snapshot_leaves_no_copy_behind() {
    let (mut story, [home, hub, writer, ..]) = five_cells(|_| {});
    let (member, berth) = (member_of(&story, hub), story.name_at(home, "berth"));
    for (value, bytes) in [(1, 8), (2, 10_000), (3, 10_000), (4, 8), (5, 10_000), (0, 0)] {
        story.commit(writer, txn().set(&berth, value).padded_to(bytes));
        (0..3).for_each(|_| assert_eq!(story.read_snapshot_on(member, &berth), value));
        assert_eq!(story.node(hub).expect("it is up").sighting(named(&berth)), Sighting::default());
        assert_eq!(story.node(member).expect("it is up").status().objects_held, 0);
    }
}

#[test]
fn trap_40_a_restarted_member_gets_no_answer_meant_for_its_former_self() {
    let tell = |planted| {
        let (mut story, [home, hub, writer, ..]) = five_cells(|settings| settings.planted = planted);
        let (member, berth) = (member_of(&story, hub), story.name_at(home, "berth"));
        story.commit(writer, txn().set(&berth, 1));
        story.hold_from(home, hub, MessageKind::HomeAnswer);
        story.submit(member, reader().read(&berth));
        story.run_until("the home has answered", |story| story.is_holding(home, hub));
        story.restart(member);
        story.run_until("it is back", |story| story.serves_newest(member));
        story.commit(writer, txn().set(&berth, 2));
        let reader = story.submit(member, reader().read(&berth));
        story.run_for(ms(10));
        story.release(home, hub);
        story.expect_commit(reader).body.saw(&berth)
    };
    assert_eq!([None, Some(Bug::AnswerFormerSession)].map(tell), [2, 1]);
}

/// As a Redis `GET` does, when it finds its key expired.
#[test]
fn trap_41_a_reader_that_writes_is_checked_in_a_turn() {
    let (mut story, [here, there, ..]) = five_cells(|_| {});
    story.commit(there, txn().set("lease", 1));
    let get = reader().read("lease").work(ms(100)).discover().add("lease", -1);
    let overtaken = story.submit(here, get.clone());
    story.run_for(ms(30));
    story.commit(there, txn().add("lease", 10));
    assert_eq!(story.expect_commit(overtaken).runs, 2);
    assert_eq!(story.commit(here, get).runs, 1);
    assert_eq!(story.reached(Rare::ReaderOutgrowsSnapshot), 2);
    story.expect("lease", 9);
}

#[test]
fn trap_42_to_confirm_on_a_snapshot_takes_a_turn() {
    let (mut story, [here, there, ..]) = five_cells(|_| {});
    story.commit(there, txn().set("berth", 1));
    let reader = story.submit(here, reader().read("berth").work(ms(100)).reveal("berth"));
    story.run_for(ms(30));
    story.commit(there, txn().set("berth", 2));
    let reader = story.expect_commit(reader);
    assert_eq!((reader.runs, &reader.body.revealed[..]), (2, &[2][..]));
}

#[test]
fn trap_43_a_watch_turn_that_only_reads_still_holds_its_keys() {
    let (mut story, [here, there, ..]) = five_cells(|_| {});
    story.commit(there, txn().set("berth", 1));
    let watcher = story.submit(here, txn().read("berth").work(ms(100)).reveal("berth"));
    story.run_for(ms(30));
    story.commit(there, txn().set("berth", 2));
    let watcher = story.expect_commit(watcher);
    assert_eq!((watcher.runs, &watcher.body.revealed[..]), (1, &[1][..]));
}

/// A snapshot leaves out the open epoch, so no turn may reveal anything of that.
#[test]
fn trap_44_a_get_is_never_older_than_its_watch_mark() {
    let tell = |planted| {
        let (mut story, hubs @ [here, there, ..]) = five_cells(|settings| settings.planted = planted);
        story.commit(there, txn().set("berth", 1));
        story.run_for(ms(20));
        hubs[1..].iter().for_each(|&hub| story.hold_from(hub, here, MessageKind::Closed));
        story.submit(there, txn().set("berth", 2));
        let watcher = story.submit(there, txn().read("berth").reveal("berth"));
        if !story.happens_within(ms(500), |story| story.outcome(watcher).is_some()) {
            story.heal();
        }
        let mark = story.expect_commit(watcher).body.revealed[0];
        let get = story.submit(here, reader().read("berth"));
        story.heal();
        [mark, story.expect_commit(get).body.saw("berth")]
    };
    assert_eq!([None, Some(Bug::AcknowledgeBeforeDurable)].map(tell), [[2, 2], [2, 1]]);
}

#[test]
fn trap_45_a_cut_off_hub_answers_no_reader() {
    let tell = |planted| {
        let (mut story, [_, member, other]) = cut_off_with_a_hub(planted);
        story.commit(other, txn().set("berth", 2));
        let reader = story.submit(member, reader().read("berth"));
        story.wait_for(reader).outcome
    };
    let outcomes = [None, Some(Bug::AnswerReaderEarly)].map(tell);
    assert_eq!(outcomes, [Outcome::Failed(Failure::Unavailable), Outcome::Committed]);
}

#[test]
fn trap_46_an_epoch_number_that_is_used_again_acknowledges_no_old_reader() {
    let tell = |planted| {
        let (mut story, [hub, member, other]) = cut_off_with_a_hub(planted);
        story.submit(hub, txn().set("berth", 2));
        story.run_for(ms(10));
        let reader = story.submit(member, reader().read("berth"));
        story.run_for(ms(10));
        story.kill(hub);
        (0..5).for_each(|_| _ = story.commit(other, txn().add("crane", 1)));
        story.heal();
        story.expect_commit(reader).body.saw("berth")
    };
    assert_eq!([None, Some(Bug::AnswerReaderEarly)].map(tell), [1, 2]);
}

#[test]
fn trap_47_a_burst_of_large_snapshots_breaks_no_link() {
    const WINDOW: usize = 1 << 20;
    let (mut story, [home, hub, writer, ..]) = five_cells(|settings| settings.limits.window_bytes = WINDOW);
    let member = member_of(&story, hub);
    let charts = Vec::from_iter((0..40).map(|number| story.name_at(home, &format!("chart{number}."))));
    charts.iter().for_each(|chart| _ = story.commit(writer, txn().set(chart, 1).padded_to(WINDOW / 16)));
    let (view, start) = (story.view().id, story.now());

    // These take two snapshots, with room for four charts each. The rest are gathered, a window at a time.
    let readers = Vec::from_iter(charts.iter().map(|chart| story.submit(member, reader().read(chart))));
    story.run_until("most are left short", |story| story.reached(Rare::ReaderIsLeftShort) >= 32);
    assert!(story.counters().snapshot_bytes <= WINDOW as u64 / 2);
    while readers.iter().any(|&reader| story.outcome(reader).is_none()) {
        let before = story.counters().snapshot_bytes;
        // No round trip to the home is so short.
        story.run_for(ms(2));
        assert!(story.counters().snapshot_bytes - before <= WINDOW as u64 && story.now() - start < ms(5000));
    }
    readers.into_iter().for_each(|reader| _ = story.expect_commit(reader));
    assert!(story.counters().snapshot_bytes <= 40 * (WINDOW as u64 / 16), "a chart was sent twice");

    // Four of these fill the member's window, though it has threads for all.
    let quarter = charts[..4].iter().fold(reader(), |txn, chart| txn.read(chart)).work(ms(50));
    let readers = Vec::from_iter((0..32).map(|_| story.submit(member, quarter.clone())));
    readers.into_iter().for_each(|reader| _ = story.expect_commit(reader));
    assert!(story.now() - start >= ms(8 * 50));
    assert_eq!((story.view().id, story.counters().fencings), (view, 0));
}

#[test]
fn a_snapshot_takes_only_so_many_objects() {
    let (mut story, [hub, ..]) = five_cells(|settings| settings.limits.window_bytes = 16 << 10);
    let readers =
        Vec::from_iter((0..100).map(|number| story.submit(hub, reader().read(&format!("berth{number}")))));
    readers.into_iter().for_each(|reader| _ = story.expect_commit(reader));
    assert_eq!(
        (story.reached(Rare::ReaderWaitsForLaterSnapshot), story.counters().snapshot_commits),
        (6, 100)
    );
}

#[test]
fn trap_48_a_large_unchanged_object_is_not_sent_every_epoch() {
    const BYTES: usize = 100_000;
    let (mut story, [home, hub, writer, ..]) = five_cells(|_| {});
    let chart = story.name_at(home, "chart");
    for edition in 1..=2 {
        story.commit(writer, txn().set(&chart, edition).padded_to(BYTES));
        (0..10).for_each(|_| assert_eq!(story.read_snapshot_on(hub, &chart), edition));
        assert_eq!(story.counters().snapshot_bytes, edition as u64 * BYTES as u64);
    }
}
