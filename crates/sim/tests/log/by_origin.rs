//! Each hub logs its own writes, and homes apply them afterwards. These are the ways in which that can go wrong.
//! Those of checkpoints alone are beside the table, in the core's `log/replica/tests.rs`.

use super::*;
use harbor_core::scan::Scan;
use harbor_core::settings::Timing;
use harbor_core::{Lane, MessageKind, Rare};
use harbor_sim::{ms, named};

/// Three cells of the five make an epoch durable, and a link that is held for seconds ends no view.
/// Returns a home, and a hub that is not the root.
fn home_that_can_lag() -> (Story, NodeId, NodeId) {
    let story = Story::with(Setup::new(25).spread(5, 1).with(|settings| {
        (settings.max_k, settings.timing.suspect_after) = (Some(2), ms(10_000));
    }));
    let view = story.view();
    let hubs: Vec<_> = view.cells.iter().map(|cell| cell.hub).filter(|&hub| hub != view.root).collect();
    (story, hubs[0], hubs[1])
}

fn hubs(story: &Story) -> Vec<NodeId> {
    story.view().cells.iter().map(|cell| cell.hub).collect()
}

fn third_hub(story: &Story, two: [NodeId; 2]) -> NodeId {
    hubs(story).into_iter().find(|hub| !two.contains(hub)).expect("there are five")
}

#[test]
fn trap_26_an_evicted_object_waits_for_a_home_that_lags_the_watermark() {
    let (mut story, home, laggard) = home_that_can_lag();
    let writer = third_hub(&story, [home, laggard]);
    let berth = story.name_at(home, "berth");
    story.commit(writer, txn().set(&berth, 5));
    story.run_for(ms(100));
    story.hold_from(laggard, home, MessageKind::Closed);
    story.commit(writer, txn().set(&berth, 0));
    // A deleted object goes home after a second. The home's table still has the 5.
    story.run_for(ms(1500));
    let reader = story.submit(writer, txn().read(&berth));
    story.run_for(ms(100));
    story.release(laggard, home);
    assert_eq!(story.expect_commit(reader).body.saw(&berth), 0);
    assert!(story.reached(Rare::EvictedObjectHome) > 0);
}

#[test]
fn trap_27_an_epoch_acknowledged_without_its_home_survives_that_home() {
    let (mut story, home, writer) = home_that_can_lag();
    let (view, berth) = (story.view(), story.name_at(home, "berth"));
    story.commit(writer, txn().set(&berth, 1));
    story.hold_from(writer, home, MessageKind::Closed);
    story.commit(writer, txn().add(&berth, 1).padded_to(1000));
    assert!(story.is_holding(writer, home));
    story.wipe(home);
    story.wipe(writer);
    story.heal();
    await_view_after(&mut story, view.id);
    story.expect(&berth, 2);
}

#[test]
fn trap_33_a_backup_waits_for_a_lagging_home() {
    for scan in [Scan::Snapshot, Scan::Live { cursor: 0 }] {
        let (mut story, home, writer) = home_that_can_lag();
        let (asker, berth) = (third_hub(&story, [home, writer]), story.name_at(home, "berth"));
        story.commit(writer, txn().set(&berth, 1));
        story.hold_from(writer, home, MessageKind::Closed);
        story.commit(writer, txn().set(&berth, 2));
        let id = story.scan(asker, scan, 16);
        story.run_for(ms(200));
        assert_eq!(story.take_page(asker, id), None);
        story.release(writer, home);
        story.run_for(ms(200));
        let page = story.take_page(asker, id).expect("it is answered").expect("the view is live");
        assert_eq!((page.objects[0].0, page.objects[0].1[0]), (named(&berth), 2));
    }
}

#[test]
fn trap_36_the_cluster_runs_only_a_few_epochs_past_a_lagging_home() {
    let (mut story, home, writer) = home_that_can_lag();
    story.commit(writer, txn().add("berth", 1));
    story.hold_from(writer, home, MessageKind::Closed);
    let held_at = status(&story, writer).watermark;
    for _ in 0..50 {
        story.submit(writer, txn().add("berth", 1));
        story.run_for(ms(20));
    }
    assert!((1..=4).contains(&(status(&story, writer).watermark.0 - held_at.0)));
    story.release(writer, home);
    story.run_for(ms(200));
    story.expect("berth", 51);
}

#[test]
fn trap_28_a_log_with_more_hubs_than_shards_is_rebuilt() {
    // At this distance the site has a vertex, which is one more hub.
    let setup = Setup::new(9).spread(1, 3).with(|settings| settings.timing.widest_rtt = ms(5));
    let mut story = Story::with(small_log(setup));
    let (view, mut hub_counts) = (story.view(), Vec::new());
    assert!(view.cells.len() > view.shards.len());
    for round in 1..=3 {
        let hubs = hubs(&story);
        hub_counts.push(hubs.len());
        for (number, &hub) in hubs.iter().cycle().take(30).enumerate() {
            story.commit(hub, txn().set(&format!("ship{round}.{number}"), round).padded_to(300));
        }
        hubs.iter().take(2).filter(|_| round < 3).for_each(|&node| story.kill(node));
        story.run_for(ms(1000));
        story.settle();
    }
    assert!(hub_counts.iter().any(|&count| count != hub_counts[0]), "{hub_counts:?}");
    power_cycle(&mut story);
    (1..=3)
        .for_each(|round| (0..30).for_each(|number| story.expect(&format!("ship{round}.{number}"), round)));
}

#[test]
fn trap_30_the_last_of_two_hubs_writes_in_one_epoch_wins_on_replay() {
    let mut story = Story::with(three_cells().with(|settings| settings.timing.epoch_interval = ms(150)));
    let hubs = hubs(&story);
    story.commit(hubs[0], txn().set("crane", 1));
    let epoch = status(&story, hubs[0]).watermark.next();
    let mut tickets = Vec::new();
    for (name, order) in [("berth", [0, 2]), ("quay", [2, 0])] {
        for (value, hub) in (1..).zip(order) {
            tickets.push(story.submit(hubs[hub], txn().set(name, value)));
            story.run_for(ms(20));
        }
    }
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert_eq!(status(&story, hubs[0]).watermark, epoch);
    story.run_for(ms(20));
    power_cycle(&mut story);
    story.expect("berth", 2);
    story.expect("quay", 2);
}

/// Objects ride on the packets that close epochs, as on the reference cluster.
fn on_one_tick() -> Story {
    let timing = Timing::for_cluster(600, 25, 4);
    Story::with(three_cells().with(|settings| settings.timing = timing.clone()))
}

#[test]
fn trap_31_a_cold_object_moves_in_an_idle_cluster() {
    let mut story = on_one_tick();
    // Each needs the object from the hub before, whose link has just been used, and nothing else closes an epoch.
    for hub in hubs(&story).into_iter().cycle().take(9) {
        let ticket = story.submit(hub, txn().add("berth", 1));
        assert!(story.happens_within(ms(50), |story| story.outcome(ticket).is_some()));
    }
}

#[test]
fn trap_32_a_hot_object_never_overtakes_closed() {
    for steps in 20..40 {
        let mut story = on_one_tick();
        let (hubs, view) = (hubs(&story), story.view());
        let clients: Vec<_> = story.plain_members();
        // If a hub read the berth from a later epoch than its own, a prefix of epochs would miscount it.
        let mut tickets = Vec::new();
        for (step, &client) in clients.iter().cycle().take(steps).enumerate() {
            tickets.push(story.submit(client, txn().add("berth", 1).add(&format!("ship{step}"), 1)));
            story.run_for(ms(1));
        }
        story.cut_power(hubs[steps % 3]);
        await_view_after(&mut story, view.id);
        tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
        story.expect("berth", steps as i64);
    }
}

#[test]
fn trap_35_a_carried_epoch_keeps_the_checkpoint_that_an_absent_member_has_trimmed_on() {
    let mut story = Story::with(small_log(three_cells()));
    let (view, hubs) = (story.view(), hubs(&story));
    fill(&mut story, hubs[0], 1500);
    // Only the last cell learns that an epoch is durable, until one comes that ends every shard's checkpoint.
    let has_trimmed = (0..2000).any(|_| {
        hubs[..2].iter().for_each(|&hub| story.release(hubs[2], hub));
        story.run_for(ms(10));
        hubs[..2].iter().for_each(|&hub| story.hold_from(hubs[2], hub, MessageKind::Counts));
        let finished = story.reached(Rare::CheckpointFinished);
        story.submit(hubs[0], txn().add("berth", 1));
        story.run_for(ms(10));
        let now_finished = story.reached(Rare::CheckpointFinished);
        now_finished > finished && now_finished.is_multiple_of(3)
    });
    // Its members trim with the next epoch. Its standby, in another cell, would hear of the first with that.
    let standby = view.shards[2].standby.expect("the shard has a standby");
    story.hold_from(hubs[2], standby, MessageKind::StandbyUpdate);
    hubs[..2].iter().for_each(|&hub| _ = story.scan(hub, Scan::Live { cursor: 0 }, 1));
    story.run_for(ms(20));
    let log_start = |node| story.holdings(node).expect("it is up").log_start;
    assert!(has_trimmed && log_start(hubs[2]) > log_start(hubs[0]));

    view.cells[2].members.iter().for_each(|&node| story.cut_power(node));
    [hubs[0], hubs[1], standby].into_iter().for_each(|node| story.break_link(hubs[2], node, Lane::Data));
    story.heal();
    await_view_after(&mut story, view.id);
    power_cycle(&mut story);
    expect_filled(&mut story, 1500);
}

#[test]
fn trap_34_a_rebuild_across_a_change_of_k_needs_no_time_out() {
    let mut story = Story::with(small_log(Setup::new(9)));
    let (view, absent) = (story.view(), story.plain_members().into_iter().rev().take(4).collect::<Vec<_>>());
    absent.iter().for_each(|&node| story.pause(node));
    fill(&mut story, view.root, 20);
    assert_eq!(story.view().k, 1);
    fill(&mut story, view.root, 4000);
    absent.iter().for_each(|&node| story.resume(node));
    story.run_until("k is 2 again", |story| story.view().k == 2);
    story.settle();
    fill(&mut story, view.root, 600);
    cut_all_power(&mut story);
    start_all(&mut story);
    let rebuilt = story.reached(Rare::ShardRebuiltFromFragments);
    story.run_until("it is rebuilding", |story| story.reached(Rare::ShardRebuiltFromFragments) > rebuilt);
    // It is a spare while k is 1, and falls behind. Then it is needed.
    story.set_disk_trouble(NodeId(1), Some(harbor_sim::DiskTrouble::Slow(ms(60))));
    expect_filled(&mut story, 4000);
    assert_eq!(story.reached(Rare::FetchTimedOut), 0);
}

#[test]
fn epochs_are_fewer_while_they_are_slow_to_become_durable() {
    let mut story = on_one_tick();
    let hub = hubs(&story)[0];
    let mut count_epochs = |trouble| {
        story.nodes().into_iter().for_each(|node| story.set_disk_trouble(node, trouble));
        let before = status(&story, hub).watermark;
        for _ in 0..1000 {
            story.submit(hub, txn().add("berth", 1));
            story.run_for(ms(1));
        }
        status(&story, hub).watermark.0 - before.0
    };
    let [usual, slow, again] =
        [None, Some(harbor_sim::DiskTrouble::Slow(ms(20))), None].map(&mut count_epochs);
    assert!(slow < usual * 2 / 3 && again > usual * 5 / 6, "{usual}, {slow} and {again} epochs");
}
