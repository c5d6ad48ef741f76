//! Each of these broke a draft of the design. Numbers are those of the traps in `journal/traps.md`.

use super::*;
use harbor_core::Lane;
use harbor_core::MessageKind;
use harbor_core::Rare;
use harbor_sim::{Outcome, ms};

fn anyone_serves(story: &Story) -> bool {
    story.nodes().into_iter().any(|node| story.serves_newest(node))
}

#[test]
fn trap_1_blocks_beyond_a_recovery_point_stay_dead() {
    let mut story = Story::new(5);
    let (home, others) = hub_and_others(&story);
    story.commit(home, txn().set("berth", 1));
    story.isolate(&[home, others[0]]);
    for _ in 0..8 {
        story.submit(home, txn().add("berth", 100));
        story.run_for(ms(5));
    }
    story.commit(others[1], txn().add("berth", 1));

    // Two disks hold later epochs than any that counts, and at k = 1 either would do to rebuild them.
    cut_all_power(&mut story);
    story.heal();
    start_all(&mut story);
    story.expect("berth", 2);
    power_cycle(&mut story);
    story.expect("berth", 2);
}

#[test]
fn trap_2_a_rewound_node_acknowledges_nothing_of_a_view_that_it_had_sealed() {
    let mut story = Story::new(3);
    let (hub, others) = hub_and_others(&story);
    story.commit(hub, txn().set("berth", 1));
    let old_disk = story.save_disk(others[0]);
    story.pause(hub);
    let cut = story.isolate(&[hub]);
    story.commit(others[1], txn().set("berth", 2));

    story.rewind(others[0], old_disk);
    story.isolate(&[others[1]]);
    story.mend(cut);
    story.start(others[0]);
    story.resume(hub);
    let stale_read = story.submit(hub, txn().read("berth"));
    assert!(!story.happens_within(ms(5000), |story| story.outcome(stale_read) == Some(Outcome::Committed)));
    story.heal();
    story.settle();
    story.expect("berth", 2);
}

#[test]
fn trap_3_after_a_power_cut_a_majority_of_reports_is_not_enough() {
    let mut story = Story::new(3);
    let (hub, others) = hub_and_others(&story);
    let (holder, ignorant) = (others[0], others[1]);
    story.hold_from(hub, ignorant, MessageKind::Store);
    story.commit(hub, txn().set("berth", 1));
    assert!(story.is_holding(hub, ignorant));
    cut_all_power(&mut story);
    story.heal();

    story.wipe(hub);
    story.start(hub);
    story.start(ignorant);
    assert!(!story.happens_within(ms(10_000), anyone_serves));
    story.start(holder);
    story.expect("berth", 1);
}

#[test]
fn trap_4_growing_makes_old_writes_durable_among_the_new_members() {
    let mut story = Story::new(3);
    let (hub, others) = hub_and_others(&story);
    story.hold_from(hub, others[1], MessageKind::Store);
    story.commit(hub, txn().set("berth", 1));
    assert!(story.is_holding(hub, others[1]));
    story.break_link(hub, others[1], Lane::Data);
    add(&mut story, 2);
    story.run_until("five serve", |story| story.view().members.len() == 5 && anyone_serves(story));
    let view = story.view();
    story.update_configs(&view.members);

    cut_all_power(&mut story);
    story.wipe(hub);
    story.wipe(others[0]);
    start_all(&mut story);
    story.expect("berth", 1);
}

#[test]
fn trap_5_an_epoch_that_reached_one_shard_only_counts_on_both_or_on_neither() {
    // One home gets its writes, and the other never does. The epoch counts if k members have stored it.
    for (is_stored, expected) in [(true, 2), (false, 1)] {
        let mut story = Story::with(three_cells());
        let (view, hubs) = (story.view(), story.view().cells.iter().map(|cell| cell.hub).collect::<Vec<_>>());
        let (reached, missed) = (story.name_at(hubs[1], "berth"), story.name_at(hubs[2], "crane"));
        story.commit(hubs[0], txn().set(&reached, 1).set(&missed, 1));
        story.run_for(ms(100));
        story.hold_from(hubs[0], hubs[2], MessageKind::Closed);
        for cell in view.cells[..2].iter().filter(|_| !is_stored) {
            let others = cell.members.iter().filter(|&&member| member != cell.hub);
            others.for_each(|&member| story.hold_from(cell.hub, member, MessageKind::Store));
        }
        story.submit(hubs[0], txn().add(&reached, 1).add(&missed, 1));
        story.run_for(ms(50));
        assert!(story.is_holding(hubs[0], hubs[2]));
        story.cut_power(hubs[0]);
        story.break_link(hubs[0], hubs[2], Lane::Data);
        story.run_until("there is a new view", |story| story.view().id > view.id);
        story.run_for(ms(50));
        story.heal();
        story.settle();
        story.expect(&reached, expected);
        story.expect(&missed, expected);
    }
}

#[test]
fn trap_10_an_epoch_that_cannot_reach_k_plus_f_is_coded_again() {
    let mut story = Story::with(three_cells());
    let (hub, k) = (story.view().cells[0].hub, story.view().k);
    fill(&mut story, hub, 100);
    let doomed = story.plain_members()[..5].to_vec();
    doomed.iter().for_each(|&node| story.wipe(node));
    let booking = story.submit(hub, txn().add("berth", 1).padded_to(5000));
    assert!(!story.happens_within(ms(30), |story| story.outcome(booking).is_some()));
    assert_eq!(story.expect_commit(booking).trace.retries, 0, "the epoch was carried, not run again");
    assert!(story.view().k < k);

    // The log now has two encodings, and both are needed.
    cut_all_power(&mut story);
    start_all(&mut story);
    expect_filled(&mut story, 100);
    story.expect("berth", 1);
}

#[test]
fn trap_15_a_checkpoint_never_overtakes_a_write_on_its_way() {
    let mut story = Story::with(small_log(Setup::new(3)));
    let (hub, _) = hub_and_others(&story);
    fill(&mut story, hub, 300);
    // Several epochs are always in flight, and each touches an object that a checkpoint is about to find old.
    let mut tickets = Vec::new();
    for number in 0..300 {
        let name = format!("stack{number}");
        tickets.push(
            story.submit(hub, if number % 2 == 0 { txn().add(&name, 1000) } else { txn().set(&name, 0) }),
        );
        story.run_for(ms(1) / 4);
    }
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert!(story.reached(Rare::CheckpointFinished) > 2);
    power_cycle(&mut story);
    for number in 0..300 {
        let expected = if number % 2 == 0 { number + 1001 } else { 0 };
        assert_eq!(story.read_on(hub, &format!("stack{number}")), expected);
    }
}

#[test]
fn trap_16_a_home_that_returns_does_not_serve_from_its_old_table() {
    let mut story = Story::new(3);
    let (home, others) = hub_and_others(&story);
    story.commit(home, txn().set("berth", 1));
    story.pause(home);
    let cut = story.isolate(&[home]);
    story.commit(others[0], txn().set("berth", 2));

    // It never sees a live view without it, and wakes as the only node that has any table.
    others.iter().for_each(|&node| story.restart(node));
    story.mend(cut);
    story.resume(home);
    story.settle();
    story.expect("berth", 2);
}

#[test]
fn trap_18_a_standby_fetches_the_acknowledged_blocks_that_it_missed() {
    let mut story = Story::with(three_cells());
    let view = story.view();
    let (home, standby) = (view.shards[0].home, view.shards[0].standby.expect("the shard has a standby"));
    let berth = story.name_at(home, "berth");
    story.commit(home, txn().set(&berth, 10));
    story.run_for(ms(100));
    story.hold_from(home, standby, MessageKind::StandbyUpdate);
    for _ in 0..3 {
        story.commit(home, txn().add(&berth, 1).padded_to(1000));
    }
    story.cut_power(home);
    story.break_link(home, standby, Lane::Data);
    await_view_after(&mut story, view.id);
    assert_eq!(story.home_of(&berth), standby);
    assert_eq!(story.reached(Rare::ShardRebuiltFromFragments), 0);
    story.expect(&berth, 13);
}

#[test]
fn trap_19_a_wiped_node_is_not_caught_up_while_it_lacks_an_epoch_that_it_acknowledged() {
    wipe_a_node_that_acknowledged(false);
}

#[test]
fn trap_19_a_wiped_node_is_not_caught_up_though_it_is_readmitted_with_the_epoch_in_flight() {
    wipe_a_node_that_acknowledged(true);
}

fn wipe_a_node_that_acknowledged(readmitted_in_flight: bool) {
    let mut story = Story::new(7);
    let (hub, _) = hub_and_others(&story);
    let wiped = story.plain_members()[0];
    let others: Vec<_> = story.nodes().into_iter().filter(|node| ![hub, wiped].contains(node)).collect();
    let need = story.view().k + story.view().f();
    others.iter().for_each(|&node| story.hold_from(hub, node, MessageKind::Store));
    let booking = story.submit(hub, txn().set("berth", 1));
    story.run_for(ms(10));

    story.wipe(wiped);
    // Its hello is answered, and then it is sent none of the epochs that would trim the one that it lost.
    let readmit = |story: &mut Story| {
        story.hold_from(hub, wiped, MessageKind::Store);
        story.start(wiped);
        story
            .run_until("it is readmitted", |story| story.is_caught_up(wiped) || story.is_holding(hub, wiped));
    };
    if readmitted_in_flight {
        readmit(&mut story);
    }
    others[..need - 2].iter().for_each(|&node| story.release(hub, node));
    story.expect_commit(booking);
    if !readmitted_in_flight {
        readmit(&mut story);
    }
    story.run_for(ms(50));
    assert!(!story.is_caught_up(wiped));

    // The ones that never stored the epoch are a majority with it, and must not go on by themselves.
    let holders = [&[hub], &others[..need - 2]].concat();
    holders.iter().take(3).for_each(|&node| story.cut_power(node));
    story.nodes().into_iter().for_each(|node| story.break_link(hub, node, Lane::Data));
    let old_view = story.view().id;
    assert!(!story.happens_within(ms(5000), |story| story.view().id > old_view && anyone_serves(story)));
    start_all(&mut story);
    story.settle();
    story.expect("berth", 1);
}

#[test]
fn trap_20_two_of_three_restarting_in_turn_do_not_leave_the_cluster_stuck() {
    let mut story = Story::new(3);
    let (hub, others) = hub_and_others(&story);
    let first = others[1];
    story.kill(first);
    story.commit(hub, txn().set("berth", 1));
    story.hold_from(hub, first, MessageKind::Store);
    story.start(first);
    story.run_until("it is readmitted", |story| story.node(first).is_some_and(|node| node.view().is_some()));
    assert!(!story.is_caught_up(first));

    story.restart(hub);
    story.heal();
    story.settle();
    assert!(story.reached(Rare::RecoveryPointOnAllMembersReports) > 0);
    story.expect("berth", 1);
}
