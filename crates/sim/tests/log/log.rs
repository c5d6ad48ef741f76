//! The log in a live view.

use super::*;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::memory::Appraisal;
use harbor_sim::{Outcome, ms};

#[test]
fn a_lone_transaction_waits_for_two_syncs_and_no_timer() {
    for nodes in 1..=9 {
        let setup = Setup::new(nodes);
        let network = &setup.network;
        let hop =
            (network.rack_rtt / 2).mul_f64(1.0 + network.jitter) + network.per_packet + 2 * setup.loop_time;
        // Request, grant, record, fragment batch, acknowledgement, outcome.
        // Nine nodes have several hubs: add root, home and back for the object, and home, hubs and their
        // counts.
        // One sync is for the record, and one for the marks.
        let allowed = setup.disk.sync * 2 + if nodes < 9 { 6 } else { 12 } * hop;
        let mut story = Story::with(setup);
        story.commit(NodeId(0), txn().add("crane", 1));
        story.run_for(ms(100));
        let start = story.now();
        story.commit(NodeId(nodes as u16 - 1), txn().add("berth", 1));
        assert!(story.now() - start <= allowed, "{nodes} nodes took {:?}", story.now() - start);
    }
}

#[test]
fn an_idle_cluster_logs_nothing() {
    let mut story = Story::with(small_log(three_cells()));
    let hub = story.view().cells[0].hub;
    fill(&mut story, hub, 400);
    let member = story.plain_members()[0];
    story.wipe(member);
    story.start(member);
    story.settle();
    story.run_for(ms(200));
    let watermark = status(&story, hub).watermark;
    story.run_for(ms(20_000));
    assert_eq!(status(&story, hub).watermark, watermark);
}

#[test]
fn disks_stay_flat_however_long_it_runs() {
    let mut story = Story::with(small_log(three_cells()));
    let (hub, member) = story.hub_and_member();
    fill(&mut story, hub, 1000);
    let mut peaks = [0; 3];
    for peak in &mut peaks {
        for _ in 0..400 {
            story.commit(hub, txn().add("berth", 1).padded_to(2000));
            *peak = status(&story, member).disk_bytes.max(*peak);
        }
    }
    assert!(peaks[2] <= peaks[0].max(peaks[1]) + 8 * ALIGN as u64, "{peaks:?}");
    assert!(peaks[2] < 400 * ALIGN as u64 / 2, "{peaks:?}");
    power_cycle(&mut story);
    expect_filled(&mut story, 1000);
}

#[test]
fn a_log_with_little_slack_outlasts_a_power_cut_and_the_loss_of_a_minority() {
    for seed in 0..5 {
        let setup = small_log(Setup { stores: true, ..Setup::new(15).seed(seed) });
        let mut story = Story::with(setup.with(|settings| settings.ample_slack = Some(1)));
        assert_eq!(story.view().k, 7);
        let (hub, laggard) = story.hub_and_member();
        story.pause(laggard);
        fill(&mut story, hub, 400);
        cut_all_power(&mut story);
        let holders = story.nodes().into_iter().filter(|&node| node != laggard);
        holders.skip(seed as usize).take(7).for_each(|node| story.wipe(node));
        start_all(&mut story);
        expect_filled(&mut story, 400);
    }
}

#[test]
fn a_paused_member_is_sent_only_a_window_of_epochs() {
    let mut story = Story::new(5);
    let (hub, member) = story.hub_and_member();
    let paused_at = status(&story, hub).watermark;
    story.pause(member);
    (0..200).for_each(|_| _ = story.commit(hub, txn().add("berth", 1).padded_to(50_000)));
    story.resume(member);
    story.run_for(ms(500));
    // Each fragment batch brings the watermark, so this shows the last that was queued for it.
    let window = harbor_core::settings::Limits::default().epochs_in_flight;
    assert!(status(&story, member).watermark.0 <= paused_at.0 + window);
    assert!(status(&story, hub).watermark.0 >= paused_at.0 + 200);
    assert!(story.is_caught_up(member), "it never acknowledged what it missed");
}

#[test]
fn a_restarted_member_that_missed_nothing_is_caught_up_without_a_checkpoint() {
    let mut story = Story::new(5);
    let (hub, member) = story.hub_and_member();
    fill(&mut story, hub, 100);
    story.run_for(ms(50));
    story.restart(member);
    story.run_until("it is caught up", |story| story.is_caught_up(member));
    assert_eq!(story.reached(Rare::CheckpointFinished), 0);
}

#[test]
fn a_full_home_refuses_growth_until_something_is_deleted() {
    let mut story = Story::with(three_cells().with(|settings| settings.memory_limit = Some(10_000)));
    let (_, member) = story.hub_and_member();
    story.commit(member, txn().set("ship", 1).padded_to(20_000));
    story.run_for(ms(50));
    let refused = story.submit(member, txn().set("berth", 1));
    assert_eq!(story.wait_for(refused).outcome, Outcome::Failed(Failure::OutOfMemory));
    story.commit(member, txn().set("ship", 0));
    story.run_for(ms(50));
    story.commit(member, txn().set("berth", 1));
}

/// Here an object that holds 7 has ended, and one that holds 9 lists garbage.
#[test]
fn waste_takes_no_room_within_the_reserve_whichever_home_knows_of_it() {
    let mut story = Story::with(three_cells().with(|settings| {
        (settings.memory_limit, settings.memory_reserve) = (Some(10_000), 20_000);
        settings.appraiser.appraise = |value| Appraisal {
            ends: (value[0] == 7).then_some(-1),
            lists_garbage: value[0] == 9,
            ..Appraisal::default()
        };
    }));
    let (_, member) = story.hub_and_member();
    let elsewhere = story.view().hubs().find(|&hub| hub != story.home_of("ship")).unwrap();
    let list = story.name_at(elsewhere, "list");
    let states = [(7, 20_000, 1, true), (1, 20_000, 1, false), (1, 20_000, 9, true), (7, 40_000, 9, false)];
    story.commit(member, txn().set(&list, 1));
    for (number, (ship, bytes, listed, has_room)) in states.into_iter().enumerate() {
        story.commit(member, txn().set("ship", ship).padded_to(bytes));
        story.commit(member, txn().set(&list, listed));
        story.run_for(ms(50));
        let berth = story.submit(member, txn().set(&format!("berth{number}"), 1));
        let expected = if has_room { Outcome::Committed } else { Outcome::Failed(Failure::OutOfMemory) };
        assert_eq!(story.wait_for(berth).outcome, expected, "{number}");
    }
}

#[test]
fn deleting_everything_gives_the_disk_back() {
    let mut story = Story::with(small_log(Setup::new(3)));
    let (hub, member) = story.hub_and_member();
    let ships: Vec<_> = (0..100).map(|number| format!("ship{number}")).collect();
    ships.iter().for_each(|ship| _ = story.commit(hub, txn().set(ship, 1).padded_to(20_000)));
    let full = status(&story, member).disk_bytes;
    for some in ships.chunks(34) {
        story.commit(hub, some.iter().fold(txn(), |txn, ship| txn.set(ship, 0)));
    }
    story.run_for(ms(1000));
    assert!(status(&story, member).disk_bytes < full / 4);
    // The hub takes a few more epochs, a second later, to send the deleted objects home.
    story.run_for(ms(2000));
    let watermark = status(&story, hub).watermark;
    story.run_for(ms(1000));
    assert_eq!(status(&story, hub).watermark, watermark);
}

#[test]
fn a_restarted_member_vouches_for_nothing_that_it_has_not_read_back() {
    let mut story = Story::with(small_log(Setup::new(3)));
    let (hub, member) = story.hub_and_member();
    fill(&mut story, hub, 1000);
    story.run_for(ms(3000));
    (0..8).for_each(|_| story.rot(member));
    story.restart(member);
    story.settle();
    assert!(story.reached(Rare::AuditFoundDamage) > 0);

    story.wipe(hub);
    power_cycle(&mut story);
    expect_filled(&mut story, 1000);
}

/// Members that share a disk would otherwise stall it, by all removing many files in the same epoch.
#[test]
fn space_is_given_back_a_segment_at_a_time() {
    let mut story =
        Story::with(small_log(Setup::new(3)).with(|settings| settings.timing.epoch_interval = ms(5)));
    let (hub, member) = story.hub_and_member();
    let ships: Vec<_> = (0..100).map(|number| format!("ship{number}")).collect();
    ships.iter().for_each(|ship| _ = story.commit(hub, txn().set(ship, 1).padded_to(20_000)));
    let full = status(&story, member).disk_bytes;
    story.submit(hub, ships.iter().fold(txn(), |txn, ship| txn.set(ship, 0)));
    let mut sizes = vec![full];
    for _ in 0..30_000 {
        story.run_for(ms(1));
        sizes.push(status(&story, member).disk_bytes);
    }
    let largest_step = sizes.windows(2).map(|pair| pair[0].saturating_sub(pair[1])).max().unwrap();
    assert!(largest_step < full / 20, "{largest_step} of {full} bytes went at once");
    assert!(sizes[sizes.len() - 1] < full / 4);
}

#[test]
fn a_start_takes_no_new_segment() {
    let (mut story, node) = (Story::new(1), NodeId(0));
    for _ in 0..30 {
        story.commit(node, txn().add("berth", 1));
        power_cycle(&mut story);
    }
    story.expect("berth", 30);
    let segments = story.disk_bytes(node) / Setup::new(1).settings.limits.segment_bytes;
    assert!(segments <= 2, "one counter takes {segments} segments");
}

#[test]
fn one_hot_value_does_not_outrun_the_checkpoints_of_quiet_shards() {
    let setup = Setup::new(3).spread(3, 1).with(|settings| settings.cell_size = Some(1));
    let mut story = Story::with(setup.with(|settings| settings.limits.segment_bytes = 256 << 10));
    let root = story.view().root;
    assert!(story.view().shards.len() > 1);
    fill(&mut story, root, 5000);
    let (data, mut largest) = (5000 * 200 + 300_000, 0);
    for _ in 0..150 {
        story.commit(root, txn().add("berth", 1).padded_to(300_000));
        largest = largest.max(story.disk_bytes(root));
    }
    assert!(largest < 10 * data, "the log is {} times the data", largest / data);
}

#[test]
fn a_home_with_a_slow_disk_keeps_the_logs_of_the_others_short() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.segment_bytes = 256 << 10));
    let (hub, member) = story.hub_and_member();
    story.set_disk_trouble(hub, Some(harbor_sim::DiskTrouble::Slow(harbor_sim::ms(80))));
    let mut largest = 0;
    for _ in 0..1500 {
        story.commit(member, txn().add("berth", 1));
        largest = largest.max(story.disk_bytes(member));
    }
    assert_eq!(story.view().shards[0].home, hub);
    assert!(largest <= 8 * (256 << 10), "one counter takes {largest} bytes");
}

#[test]
fn logs_beside_a_slow_home_are_trimmed_after_a_burst_though_nothing_more_is_written() {
    let mut story = Story::with(small_log(Setup::new(3)));
    let (hub, member) = story.hub_and_member();
    story.set_disk_trouble(hub, Some(harbor_sim::DiskTrouble::Slow(harbor_sim::ms(300))));
    (0..120).for_each(|_| _ = story.commit(member, txn().add("berth", 1)));
    story.set_disk_trouble(hub, None);
    story.run_for(harbor_sim::ms(5000));
    assert!(story.disk_bytes(member) <= 400 << 10, "one counter takes {} bytes", story.disk_bytes(member));
}

#[test]
fn a_member_that_was_away_during_a_trim_trims_its_log() {
    let mut story = Story::with(small_log(Setup::new(3)));
    let (hub, member) = story.hub_and_member();
    let away = story.nodes().into_iter().find(|node| ![hub, member].contains(node)).unwrap();
    story.set_disk_trouble(hub, Some(harbor_sim::DiskTrouble::Slow(ms(300))));
    (0..120).for_each(|_| _ = story.commit(member, txn().add("berth", 1)));
    story.restart(away);
    story.set_disk_trouble(hub, None);
    story.run_for(ms(10_000));
    let idle_bytes = story.disk_bytes(away);
    story.commit(member, txn().add("berth", 1));
    story.run_for(ms(5000));
    assert!(story.disk_bytes(away) <= 400 << 10, "not even a write trims it");
    assert!(idle_bytes <= 400 << 10, "one counter takes {idle_bytes} bytes");
}

#[test]
fn a_member_that_was_cut_off_or_slow_during_a_trim_trims_its_log_and_the_cluster_rests() {
    let troubles: [fn(&mut Story, NodeId); 3] = [
        |story, away| _ = story.isolate(&[away]),
        |story, away| story.pause(away),
        |story, away| {
            let until = story.now() + ms(2000);
            story.set_disk_trouble(away, Some(harbor_sim::DiskTrouble::HungUntil(until)))
        },
    ];
    for (number, trouble) in troubles.into_iter().enumerate() {
        let mut story = Story::with(small_log(Setup::new(5)));
        let (hub, away) = (story.view().root, story.plain_members()[0]);
        story.set_disk_trouble(hub, Some(harbor_sim::DiskTrouble::Slow(ms(300))));
        (0..120).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
        trouble(&mut story, away);
        story.set_disk_trouble(hub, None);
        story.run_for(ms(2000));
        story.heal();
        story.resume(away);
        story.run_for(ms(10_000));
        let bytes = story.disk_bytes(away);
        assert!(bytes <= 400 << 10, "trouble {number}: one counter takes {bytes} bytes");
        let watermark = status(&story, hub).watermark;
        story.run_for(ms(10_000));
        assert_eq!(status(&story, hub).watermark, watermark, "trouble {number}");
    }
}

/// The other hub knows that all is durable, so the recovery logs nothing again.
#[test]
fn a_burst_is_trimmed_though_its_view_ends_and_the_next_has_no_write() {
    let mut story =
        Story::with(small_log(Setup::new(3).spread(3, 1)).with(|settings| settings.cell_size = Some(1)));
    let (slow, other) = (story.view().shards[0].home, story.view().shards[1].home);
    story.set_disk_trouble(slow, Some(harbor_sim::DiskTrouble::Slow(ms(60_000))));
    (0..150).for_each(|_| _ = story.commit(other, txn().add("berth", 1)));
    story.run_for(ms(10_000));
    assert!(story.roles(slow).is_empty());
    assert!(story.disk_bytes(other) <= 400 << 10, "one counter takes {} bytes", story.disk_bytes(other));
}

/// Each epoch takes a page on every disk, and with such segments another that opens the segment.
#[test]
fn a_checkpoint_for_a_member_that_catches_up_fills_its_pages() {
    const DATA: u64 = 2000 * 200;
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.segment_bytes = 8 << 10));
    let (hub, member) = story.hub_and_member();
    for stack in 0..20 {
        let fill = (0..100).fold(txn().padded_to(200), |txn, n| txn.set(&format!("crate{stack}/{n}"), 1));
        story.commit(hub, fill);
    }
    story.wipe(member);
    story.start(member);
    story.settle();
    let bytes = story.disk_bytes(member);
    assert!(bytes <= 4 * DATA, "one copy of {DATA} bytes takes {bytes}");
}
