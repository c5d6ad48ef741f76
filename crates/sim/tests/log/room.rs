//! Logging the state afresh, on disks that have an end.

use super::*;
use harbor_core::client::Failure;
use harbor_core::line::Rights;
use harbor_core::planted::Bug;
use harbor_core::trouble::Trouble;
use harbor_sim::{Outcome, ms};

const OBJECTS: i64 = 100;
const VALUE_BYTES: u64 = 70_000;
const COPY: u64 = OBJECTS as u64 * VALUE_BYTES;
const SEGMENT: u64 = 128 << 10;
const STAYERS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

fn filled(setup: Setup) -> Story {
    let mut story = Story::with(setup.with(|settings| settings.limits.segment_bytes = SEGMENT));
    for n in 0..OBJECTS {
        story.commit(NodeId(0), txn().padded_to(VALUE_BYTES as usize).set(&format!("stack{n}"), n + 1));
    }
    story.run_for(ms(1000));
    story
}

fn leave_free(story: &mut Story, node: NodeId, bytes: u64) {
    let capacity = story.bytes_on_volume(node) + bytes;
    story.set_disk_capacity(node, Some(capacity));
}

/// Five members are told to become fewer. Three take a rewrite, and four a checkpoint. Returns what the first disk held.
fn shrinking(members: u16, free_bytes: [u64; 3]) -> (Story, u64) {
    let mut story = filled(Setup::new(5));
    STAYERS.into_iter().zip(free_bytes).for_each(|(node, free)| leave_free(&mut story, node, free));
    let (leader, held) = (story.leader().expect("there is a leader"), story.disk_bytes(STAYERS[0]));
    story.command(leader, Command::Remove((members..5).map(NodeId).collect()));
    (story, held)
}

fn ends_with_three_sound_members(story: &mut Story) {
    story.run_until("three members serve", |story| {
        assert!(STAYERS.iter().all(|&node| story.has_had_room(node)), "a disk has filled");
        story.view().members.len() == 3 && STAYERS.iter().all(|&node| story.serves_newest(node))
    });
    (0..OBJECTS).for_each(|n| story.expect(&format!("stack{n}"), n + 1));
}

#[test]
fn bug_860_power_cuts_within_a_rewrite_do_not_raise_its_peak() {
    let (mut story, _) = shrinking(3, [COPY * 4 / 3; 3]);
    let log_bytes = |story: &Story| story.node(STAYERS[0]).expect("its disk has filled").log_bytes();
    let old = log_bytes(&story);
    for _ in 0..8 {
        story.run_until("most of the copy is written", |story| log_bytes(story) > old + COPY * 4 / 5);
        cut_all_power(&mut story);
        start_all(&mut story);
        story.run_until("the log is read", |story| !status(story, STAYERS[0]).loading);
        story.run_until("the dead copy is freed", |story| log_bytes(story) < old + COPY / 2);
    }
    ends_with_three_sound_members(&mut story);
}

#[test]
fn bug_861_a_rewrite_that_cannot_fit_waits_for_room_while_the_old_members_serve() {
    let (mut story, held) = shrinking(3, [COPY * 9 / 10, COPY * 9 / 10, 2 * COPY]);
    let names_the_short = |story: &Story| {
        assert!(story.nodes().into_iter().all(|node| story.has_had_room(node)), "a disk has filled");
        let mut troubles = story.nodes().into_iter().filter_map(|node| status(story, node).trouble);
        troubles.any(|trouble| matches!(trouble, Trouble::NoRoom { short, .. } if short == STAYERS[..2]))
    };
    for _ in 0..10 {
        story.run_until("the lack of room is told", names_the_short);
        let ended = story.commit(STAYERS[0], txn().add("tugs", 1));
        assert!(ended.ended_at - ended.submitted_at < ms(1000));
        story.run_for(ms(5000));
    }
    assert!(story.disk_bytes(STAYERS[0]) <= held + 2 * SEGMENT, "a copy was begun");
    STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, None));
    ends_with_three_sound_members(&mut story);
    assert!(!names_the_short(&story));
}

#[test]
fn bug_1120_the_data_is_coded_for_new_members_with_no_room_for_a_whole_copy() {
    let (mut story, _) = shrinking(4, [COPY / 3; 3]);
    ends_coded_for_four(&mut story);
}

fn ends_coded_for_four(story: &mut Story) {
    story.run_until("the whole log is coded for four", |story| {
        assert!(STAYERS.iter().all(|&node| story.has_had_room(node)), "a disk has filled");
        let is_done =
            |&node: &NodeId| story.serves_newest(node) && status(story, node).earlier_members.is_empty();
        story.view().members.len() == 4 && STAYERS.iter().all(is_done)
    });
    await_members(story, 4);
    power_cycle(story);
    (0..OBJECTS).for_each(|n| story.expect(&format!("stack{n}"), n + 1));
}

#[track_caller]
fn expect_no_disk_to_fill(story: &mut Story, span: std::time::Duration) {
    let has_filled =
        story.happens_within(span, |story| STAYERS.iter().any(|&node| !story.has_had_room(node)));
    assert!(!has_filled, "a disk has filled");
}

#[test]
fn bug_1303_a_checkpoint_fills_no_disk_that_has_less_room_than_its_homes() {
    let (mut story, _) = shrinking(4, [COPY / 3; 3]);
    let home = story.view().shards[0].home;
    story.set_disk_capacity(home, None);
    expect_no_disk_to_fill(&mut story, ms(60_000));
    ends_coded_for_four(&mut story);
}

#[test]
fn writes_that_do_not_fit_on_the_disks_stop_no_node() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.segment_bytes = SEGMENT));
    STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, Some(COPY / 2)));
    for n in 0..OBJECTS {
        story.submit(NodeId(0), txn().padded_to(VALUE_BYTES as usize).set(&format!("stack{n}"), n + 1));
        expect_no_disk_to_fill(&mut story, ms(50));
    }
}

#[test]
fn bug_1030_the_shards_of_a_new_setting_serve_though_one_member_has_no_room_for_a_copy() {
    let mut story = filled(Setup::new(5).spread(3, 1));
    leave_free(&mut story, NodeId(4), COPY / 2);
    story.set_widest_rtt(ms(10));
    for _ in 0..2 {
        power_cycle(&mut story);
        story.commit(NodeId(0), txn().add("tugs", 1));
        story.run_for(ms(60_000));
        let view = story.view().id;
        story.run_for(ms(60_000));
        assert_eq!((story.view().id, story.view().shards.len()), (view, 3));
        (0..OBJECTS).for_each(|n| story.expect(&format!("stack{n}"), n + 1));
        story.set_disk_capacity(NodeId(4), None);
    }
}

#[test]
fn bug_1031_a_home_on_an_empty_disk_does_not_fill_the_others() {
    let mut story = filled(Setup::new(3));
    power_cycle(&mut story);
    let home = story.view().shards[0].home;
    STAYERS.into_iter().filter(|&node| node != home).for_each(|node| leave_free(&mut story, node, COPY / 2));
    cut_all_power(&mut story);
    story.wipe(home);
    start_all(&mut story);
    story.run_until("all have caught up", |story| {
        assert!(STAYERS.iter().all(|&node| story.has_had_room(node)), "a disk has filled");
        STAYERS.iter().all(|&node| story.serves_newest(node) && status(story, node).caught_up)
    });
    assert_eq!(story.view().shards[0].home, home);
    power_cycle(&mut story);
    ends_with_three_sound_members(&mut story);
}

#[test]
fn a_rewrite_fills_no_disk_of_a_member_that_reports_late() {
    for late in STAYERS {
        let (mut story, _) = shrinking(3, [2 * COPY; 3]);
        leave_free(&mut story, late, COPY / 2);
        story.pause(late);
        story.run_for(ms(20));
        story.resume(late);
        expect_no_disk_to_fill(&mut story, ms(120_000));
    }
}

#[test]
fn one_nodes_catching_up_fills_no_other_disk() {
    let mut story = filled(Setup::new(3));
    let (_, others) = hub_and_others(&story);
    leave_free(&mut story, others[0], COPY / 2);
    story.kill(others[1]);
    story.wipe(others[1]);
    story.start(others[1]);
    expect_no_disk_to_fill(&mut story, ms(60_000));
    assert!(story.is_caught_up(others[1]));
}

/// Whether it was taken.
fn write(story: &mut Story, n: i64, bytes: u64) -> bool {
    let id = story.submit(NodeId(0), txn().padded_to(bytes as usize).set(&format!("stack{n}"), n + 1));
    let outcome = story.wait_for(id).outcome;
    assert!(STAYERS.iter().all(|&node| story.has_had_room(node)), "a disk has filled");
    assert!(matches!(outcome, Outcome::Committed | Outcome::Failed(Failure::OutOfMemory)), "{outcome:?}");
    outcome == Outcome::Committed
}

#[test]
fn disks_that_are_nearly_full_refuse_more_data_and_go_on_with_what_they_have() {
    for bytes in [3_000, 20_000, VALUE_BYTES] {
        let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.segment_bytes = SEGMENT));
        STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, Some(COPY)));
        let taken = (0..).take_while(|&n| write(&mut story, n, bytes)).count() as i64;
        assert!(taken as u64 * bytes > COPY / 4, "only {taken} of {bytes} bytes fit");
        let hub = story.view().cells[0].hub;
        assert!(matches!(status(&story, hub).trouble, Some(Trouble::LowOnDisk { refuses: true, .. })));
        // Several times what the disks hold, beside data that is never overwritten.
        let overwrites = 4 * COPY / bytes;
        let refused = (0..overwrites).filter(|&n| !write(&mut story, n as i64 % 5, bytes)).count() as u64;
        assert!(refused < overwrites / 2, "{refused} of {overwrites} were refused, at {bytes} bytes");
        (0..taken).for_each(|n| story.expect(&format!("stack{n}"), n + 1));
        (0..taken).for_each(|n| assert!(write(&mut story, n, 8), "it cannot shrink"));
        expect_no_disk_to_fill(&mut story, ms(5000));
        assert!(write(&mut story, taken, bytes));
        assert_eq!(status(&story, hub).trouble, None);
    }
}

fn nearly_full(setup: Setup) -> (Story, i64) {
    let mut story = Story::with(setup.with(|settings| settings.limits.segment_bytes = SEGMENT));
    story.nodes().into_iter().for_each(|node| story.set_disk_capacity(node, Some(COPY)));
    let taken = (0..).take_while(|&n| write(&mut story, n, VALUE_BYTES)).count() as i64;
    (story, taken)
}

#[test]
fn a_burst_of_large_overwrites_fills_no_disk() {
    let (mut story, taken) = nearly_full(Setup::new(3));
    for _ in 0..10 {
        for (n, node) in (0..taken).zip(STAYERS.into_iter().cycle()) {
            story.submit(node, txn().padded_to(VALUE_BYTES as usize).set(&format!("stack{n}"), n + 1));
        }
        expect_no_disk_to_fill(&mut story, ms(1000));
    }
}

/// Each of many guests writes one value, again and again.
fn burst_from_guests(setup: Setup, adds: bool) {
    let (mut story, taken) = nearly_full(setup);
    let first = if adds { taken } else { 0 };
    if adds {
        (0..10).for_each(|n| assert!(write(&mut story, n, 8)));
        story.run_for(ms(5000));
    }
    let guests = Vec::from_iter((0..taken).map(|_| story.start_guest(0, 0, Rights::ReadWrite)));
    story.run_until("the guests serve", |story| guests.iter().all(|&guest| story.serves_newest(guest)));
    let mut writes = Vec::new();
    for _ in 0..10 {
        for (n, &guest) in (first..).zip(&guests) {
            let write = txn().padded_to(VALUE_BYTES as usize).set(&format!("stack{n}"), n + 1);
            writes.push(story.submit(guest, write));
        }
        expect_no_disk_to_fill(&mut story, ms(1000));
    }
    writes.into_iter().for_each(|write| _ = story.wait_for(write));
    let added =
        status(&story, story.view().shards[0].home).object_bytes.saturating_sub(taken as u64 * VALUE_BYTES);
    assert!(added < COPY / 8, "a disk has filled: {added} bytes more were taken than it had room for");
    let deletion = story.submit(NodeId(0), txn().set("stack20", 0));
    assert_eq!(
        story.wait_for(deletion).outcome,
        Outcome::Committed,
        "a disk has filled too far for a deletion"
    );
}

#[test]
fn bug_1741_overwrites_from_many_guests_fill_no_disk() {
    burst_from_guests(Setup::new(3), false);
}

#[test]
fn new_values_from_many_guests_fill_no_disk() {
    burst_from_guests(Setup::new(3), true);
}

#[test]
#[should_panic = "a disk has filled"]
fn a_hub_that_trusts_old_news_of_room_lets_guests_fill_a_disk() {
    burst_from_guests(Setup::new(3).with(|settings| settings.planted = Some(Bug::TrustOldNewsOfRoom)), true);
}

#[test]
fn bursts_from_many_guests_fill_no_store() {
    [false, true]
        .into_iter()
        .for_each(|adds| burst_from_guests(Setup { stores: true, ..Setup::new(3) }, adds));
}

#[test]
fn bug_1741_bursts_of_new_values_fill_no_disk() {
    for (members, bytes) in
        [1, 3, 5, 9].into_iter().flat_map(|n| [3_000, VALUE_BYTES, COPY / 30].map(|it| (n, it)))
    {
        let mut story =
            Story::with(Setup::new(members).with(|settings| settings.limits.segment_bytes = SEGMENT));
        let nodes = story.nodes();
        nodes.iter().for_each(|&node| story.set_disk_capacity(node, Some(COPY)));
        story.run_for(ms(2000));
        story.commit(NodeId(0), txn().set("berth", 1));
        for _ in 0..3 {
            let writes =
                (0..(3 * COPY / bytes).min(4000) as i64).zip(nodes.iter().cycle()).map(|(n, &node)| {
                    story.submit(node, txn().padded_to(bytes as usize).set(&format!("stack{n}"), n + 1))
                });
            for id in Vec::from_iter(writes) {
                let outcome = story.wait_for(id).outcome;
                assert!(
                    nodes.iter().all(|&node| story.has_had_room(node)),
                    "a disk of {members} has filled, at {bytes} bytes"
                );
                assert!(
                    matches!(outcome, Outcome::Committed | Outcome::Failed(Failure::OutOfMemory)),
                    "{outcome:?}"
                );
            }
        }
        story.run_for(ms(5000));
        if bytes <= VALUE_BYTES {
            story.commit(NodeId(0), txn().set("berth", 2));
        }
    }
}

#[test]
fn large_writes_get_their_turn_among_smaller_ones_in_cells_with_short_disks() {
    let mut story = Story::with(Setup::new(8).with(|settings| settings.cell_size = Some(2)));
    let nodes = story.nodes();
    nodes.iter().for_each(|&node| story.set_disk_capacity(node, Some(100 << 20)));
    story.run_for(ms(2000));
    story.commit(NodeId(0), txn().set("berth", 1));
    assert!(story.view().cells.len() > 1);
    let smaller = |story: &mut Story, round: i64| {
        story.submit(NodeId(0), txn().padded_to(20_000).set(&format!("stack{}", round % 50), 1));
        story.run_for(ms(1) / 2);
    };
    (0..100).for_each(|round| smaller(&mut story, round));
    let large = ["bow", "hold", "stern"].into_iter().fold(txn().padded_to(900_000), |it, key| it.set(key, 1));
    let large = story.submit(NodeId(0), large);
    (0..2000).for_each(|round| smaller(&mut story, round));
    let ended = story.wait_for(large);
    assert_eq!(ended.outcome, Outcome::Committed);
    assert!(ended.ended_at - ended.submitted_at < ms(500));
}

#[test]
fn bug_1990_what_a_slow_body_has_committed_early_takes_none_of_the_credit() {
    let mut story = Story::new(3);
    STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, Some(60 << 20)));
    story.run_for(ms(2000));
    story.commit(NodeId(0), txn().set("berth", 1));
    let slow = story.submit(NodeId(1), txn().padded_to(900_000).draw("manifest").work(ms(3000)));
    story.run_for(ms(500));
    story.commit(NodeId(1), txn().padded_to(2000).discover().add("crane", 1));
    assert_eq!(story.outcome(slow), None, "an unrelated write has waited for it");
    story.expect_commit(slow);
}

#[test]
fn bug_1741_a_write_that_is_larger_than_the_room_is_refused_until_a_majority_has_more() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.segment_bytes = SEGMENT));
    STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, Some(COPY / 4)));
    story.run_for(ms(2000));
    assert!(write(&mut story, 0, 100));
    let large = || {
        ["bow", "hold", "stern"]
            .into_iter()
            .fold(txn().padded_to(COPY as usize / 10), |it, key| it.set(key, 1))
    };
    let refused = story.submit(NodeId(0), large());
    expect_no_disk_to_fill(&mut story, ms(1000));
    assert_eq!(story.wait_for(refused).outcome, Outcome::Failed(Failure::OutOfMemory));
    assert!(write(&mut story, 2, 100));
    story.set_disk_capacity(NodeId(0), Some(COPY));
    STAYERS[1..].iter().for_each(|&node| story.set_disk_capacity(node, None));
    story.run_for(ms(2000));
    assert!(write(&mut story, 3, 100));
    story.commit(NodeId(0), large());
}

#[test]
fn restarts_fill_no_disk_that_refuses_writes() {
    restart_with_little_room(false);
}

#[test]
fn bug_1743_restarts_fill_no_store_that_refuses_writes() {
    restart_with_little_room(true);
}

fn restart_with_little_room(stores: bool) {
    for free in [SEGMENT / 4, SEGMENT * 3 / 4, SEGMENT * 3 / 2] {
        let mut story = filled(Setup { stores, ..Setup::new(3) });
        STAYERS.into_iter().for_each(|node| leave_free(&mut story, node, free));
        for node in STAYERS {
            story.kill(node);
            story.run_for(ms(2000));
            story.start(node);
            expect_no_disk_to_fill(&mut story, ms(5000));
        }
    }
}

#[test]
fn one_short_disk_of_five_has_no_write_refused_as_a_view_begins() {
    let mut story = filled(Setup::new(5));
    let ((hub, _), plain) = (hub_and_others(&story), story.plain_members());
    let (short, late) = (plain[0], plain[1]);
    leave_free(&mut story, short, 8 * SEGMENT);
    story.run_for(ms(3000));
    assert!(write(&mut story, OBJECTS, 100));
    let old = story.view().id;
    story.kill(hub);
    story.pause(late);
    story.run_until("the next view is live", |story| story.view().id > old && story.serves_newest(short));
    let mut writes = Vec::new();
    for n in 0..20 {
        writes.push(story.submit(short, txn().set(&format!("berth{n}"), 1)));
        story.run_for(ms(1));
    }
    story.resume(late);
    let outcomes = Vec::from_iter(writes.into_iter().map(|id| story.wait_for(id).outcome));
    assert!(!outcomes.contains(&Outcome::Failed(Failure::OutOfMemory)), "it refuses for want of room");
}

#[test]
fn one_disk_that_is_nearly_full_has_no_write_refused_until_it_is_needed() {
    let mut story = filled(Setup::new(3));
    let (_, others) = hub_and_others(&story);
    leave_free(&mut story, others[0], 8 * SEGMENT);
    story.run_for(ms(3000));
    assert!(write(&mut story, OBJECTS, 100));
    story.kill(others[1]);
    story.run_for(ms(3000));
    let refused = story.submit(others[0], txn().set("berth", 1));
    assert_eq!(story.wait_for(refused).outcome, Outcome::Failed(Failure::OutOfMemory));
}

#[test]
fn a_removal_that_waits_for_room_can_be_taken_back() {
    let (mut story, _) = shrinking(3, [COPY / 2; 3]);
    story.run_for(ms(5000));
    let (leader, leavers) = (story.leader().expect("there is a leader"), story.view().members[3..].to_vec());
    story.command(leader, Command::Add(leavers));
    story.run_for(ms(1000));
    STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, None));
    assert!(!story.happens_within(ms(120_000), |story| story.view().members.len() < 5));
}

#[test]
fn a_removal_that_was_taken_back_asks_for_no_room() {
    let (mut story, _) = shrinking(3, [COPY * 9 / 10; 3]);
    let asks = |story: &Story| {
        let mut troubles = story.nodes().into_iter().filter_map(|node| status(story, node).trouble);
        troubles.any(|trouble| matches!(trouble, Trouble::NoRoom { .. }))
    };
    story.run_for(ms(5000));
    assert!(asks(&story));
    let (leader, leavers) = (story.leader().expect("there is a leader"), story.view().members[3..].to_vec());
    story.command(leader, Command::Add(leavers));
    assert!(story.happens_within(ms(60_000), |story| !asks(story)), "it still asks for room");
}

/// The root does not wait so long for its report.
#[test]
fn a_rewrite_leaves_out_a_member_that_comes_very_late_and_lacks_room() {
    let mut story = filled(Setup::new(9));
    let late = *story.plain_members().iter().find(|node| node.0 < 5).expect("one has no role");
    leave_free(&mut story, late, COPY / 4);
    story.pause(late);
    story.run_for(ms(3000));
    let leader = story.leader().expect("there is a leader");
    story.command(leader, Command::RemoveVouched((5..9).map(NodeId).collect()));
    let log_bytes = |story: &Story| story.node(story.view().root).map_or(0, |node| node.log_bytes());
    story.run_until("the members change", |story| story.view().members.len() == 5);
    let old = log_bytes(&story);
    story.run_until("the copy has begun", |story| log_bytes(story) > old + SEGMENT);
    story.resume(late);
    assert!(!story.happens_within(ms(10_000), |story| !story.has_had_room(late)), "its disk has filled");
    assert!(story.serves_newest(late));
}

#[test]
fn bug_4006_one_full_disk_does_not_fill_the_others() {
    for full in STAYERS {
        let mut story = filled(Setup::new(3).with(|settings| settings.spread_from = COPY / 2));
        story.run_for(ms(20_000));
        STAYERS.into_iter().for_each(|node| story.set_disk_capacity(node, Some(4 * COPY)));
        let others = Vec::from_iter(STAYERS.into_iter().filter(|&node| node != full));
        for turn in 0..15 * OBJECTS {
            // Another program takes whatever that node frees.
            if turn % 10 == 0 {
                leave_free(&mut story, full, SEGMENT / 4);
            }
            let overwrite = txn().padded_to(VALUE_BYTES as usize).add(&format!("stack{}", turn % 8), 1);
            let ticket = story.submit(others[0], overwrite);
            assert_eq!(story.wait_for(ticket).outcome, Outcome::Committed, "write {turn}, with {full} full");
            assert!(others.iter().all(|&node| story.has_had_room(node)), "write {turn}, with {full} full");
        }
    }
}
