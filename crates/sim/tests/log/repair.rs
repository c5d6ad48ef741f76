//! A member makes its own fragments of what it lacks, and nobody else writes anything for that.

use super::*;
use harbor_core::planted::Bug;
use harbor_core::{MessageKind, Rare};
use harbor_sim::{DiskTrouble, ms};
use std::panic::catch_unwind;
use std::time::Duration;

const OBJECTS: i64 = 4000;
const SEGMENT_BYTES: u64 = 8 * ALIGN as u64;

/// One cell. Its k is 1 up to five nodes, 2 for eight, and 3 for twelve.
fn filled(nodes: usize, adjust: impl FnOnce(&mut Setup)) -> Story {
    let mut setup = small_log(Setup::new(nodes)).with(|settings| settings.cell_size = Some(nodes));
    adjust(&mut setup);
    let mut story = Story::with(setup);
    let root = story.view().root;
    fill(&mut story, root, OBJECTS);
    story.run_for(ms(1000));
    story
}

fn in_a_store_for_each_rack(setup: &mut Setup) {
    *setup = Setup { stores: true, ..setup.clone().spread(1, 3) };
}

/// Those that have no role, and do not lead.
fn idlers(story: &Story) -> Vec<NodeId> {
    let is_idle = |&node: &NodeId| !story.view().needs(node) && story.leader() != Some(node);
    story.nodes().into_iter().filter(is_idle).collect()
}

/// After `harm`, these nodes hold all that was durable before, and no other disk has been given a checkpoint.
fn expect_repair(story: &mut Story, nodes: &[NodeId], harm: impl FnOnce(&mut Story)) {
    let others = Vec::from_iter(story.nodes().into_iter().filter(|node| !nodes.contains(node)));
    let held = story.holdings(others[0]).unwrap();
    let (sizes, repaired) =
        (Vec::from_iter(others.iter().map(|&it| story.disk_bytes(it))), story.reached(Rare::EpochsRepaired));
    harm(story);
    story.settle();
    story.follow_stores();
    story.run_for(ms(100));
    assert!(story.reached(Rare::EpochsRepaired) > repaired);
    assert_eq!(story.reached(Rare::CheckpointHurriedForMember), 0);
    for &node in nodes {
        let holds = story.holdings(node).unwrap();
        assert_eq!(holds.log_start, held.log_start);
        assert!(held.epochs.keys().all(|epoch| holds.epochs.contains_key(epoch)), "node {node}");
    }
    for (&other, size) in others.iter().zip(sizes).filter(|(other, _)| story.is_up(**other)) {
        assert!(story.disk_bytes(other) <= size + 4 * SEGMENT_BYTES, "node {other}");
    }
}

fn wipe_and_repair(story: &mut Story, node: NodeId) {
    expect_repair(story, &[node], |story| {
        story.wipe(node);
        story.start(node);
    });
}

#[test]
fn all_data_outlasts_a_power_cut_though_every_disk_was_emptied_in_turn() {
    for (nodes, k) in [(3, 1), (8, 2), (12, 3)] {
        let mut story = filled(nodes, |_| {});
        assert_eq!(story.view().k, k);
        story.nodes().into_iter().for_each(|node| wipe_and_repair(&mut story, node));
        cut_all_power(&mut story);
        (0..(nodes as u16 - 1) / 2).for_each(|node| story.wipe(NodeId(node)));
        start_all(&mut story);
        expect_filled(&mut story, OBJECTS);
        assert_eq!(story.reached(Rare::FragmentRefuted), 0);
    }
}

#[test]
fn a_donors_fragment_is_no_use_in_place_of_ones_own() {
    let run = || {
        let mut story = filled(8, |setup| setup.settings.planted = Some(Bug::RepairWithDonorsIndex));
        story.nodes().into_iter().for_each(|node| wipe_and_repair(&mut story, node));
    };
    assert!(catch_unwind(run).is_err());
}

#[test]
fn a_member_that_was_away_holds_all_that_it_missed_before_it_has_caught_up() {
    for is_hub in [false, true] {
        let mut story = filled(5, |_| {});
        let node = if is_hub { story.view().root } else { idlers(&story)[0] };
        let other = *idlers(&story).last().unwrap();
        story.kill(node);
        (0..100).for_each(|_| _ = story.commit(other, txn().add("berth", 1)));
        story.run_for(ms(100));
        expect_repair(&mut story, &[node], |story| story.start(node));
    }
}

#[test]
fn a_disk_that_is_put_back_or_damaged_is_repaired() {
    let mut story = filled(8, |setup| setup.settings.scrub_every = ms(2000));
    let (hub, node) = (story.view().root, idlers(&story)[0]);
    let old = story.save_disk(node);
    (0..50).for_each(|_| _ = story.commit(hub, txn().add("berth", 1).padded_to(1000)));
    expect_repair(&mut story, &[node], |story| {
        story.rewind(node, old);
        story.start(node);
    });
    expect_repair(&mut story, &[node], |story| {
        (0..20).for_each(|_| story.rot(node));
        story.run_for(ms(6000));
    });
    assert!(status(&story, node).damaged_batches > 0 && !status(&story, node).is_damaged);
}

#[test]
fn a_repair_goes_on_through_power_cuts_and_changes_of_view() {
    for seed in 0..10 {
        let mut story = filled(8, |setup| setup.seed = seed);
        let (hub, node) = (story.view().root, idlers(&story)[0]);
        expect_repair(&mut story, &[node, hub], |story| {
            story.wipe(node);
            for held in [20, 60, 100] {
                story.start(node);
                story.run_until("it has got on", |story| story.holdings(node).unwrap().epochs.len() > held);
                assert!(!story.is_caught_up(node));
                story.cut_power(node);
            }
            story.start(node);
            story.run_until("it has got on", |story| story.holdings(node).unwrap().epochs.len() > 140);
            story.restart(hub);
        });
        power_cycle(&mut story);
        expect_filled(&mut story, OBJECTS);
    }
}

#[test]
fn donors_that_are_dead_or_out_of_reach_or_slow_are_passed_over() {
    let mut story = filled(12, |_| {});
    let (view, idlers) = (story.view().id, idlers(&story));
    story.kill(idlers[1]);
    story.set_disk_trouble(idlers[2], Some(DiskTrouble::Slow(ms(300))));
    idlers[3..7].iter().for_each(|&donor| story.hold_from(donor, idlers[0], MessageKind::Repair));
    story.wipe(idlers[0]);
    story.start(idlers[0]);
    assert!(story.happens_within(ms(4000), |story| story.is_caught_up(idlers[0])));
    assert_eq!((story.view().id, story.reached(Rare::CheckpointHurriedForMember)), (view, 0));
}

/// The homes still have the data in memory.
#[test]
fn a_checkpoint_catches_up_a_member_that_no_donor_can_help() {
    let mut story = filled(3, |_| {});
    let (hub, node) = (story.view().root, idlers(&story)[0]);
    let ship = 0x1234_5678_9abc_i64;
    story.commit(hub, txn().set("ship", ship));
    fill(&mut story, hub, 200);
    story.wipe(node);
    for donor in story.nodes().into_iter().filter(|&donor| donor != node) {
        story.rot_copies_of(donor, &ship.to_le_bytes());
    }
    story.start(node);
    story.settle();
    assert!(story.reached(Rare::RepairFails) > 0);
    power_cycle(&mut story);
    story.expect("ship", ship);
}

#[test]
fn a_checkpoint_catches_up_many_members_of_a_cluster_with_little_data() {
    let mut story = Story::with(small_log(three_cells()));
    let (hub, nodes) = (story.view().root, idlers(&story));
    (0..12).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
    nodes[..5].iter().for_each(|&node| story.wipe(node));
    nodes[..5].iter().for_each(|&node| story.start(node));
    story.settle();
    assert!(story.reached(Rare::CheckpointHurriedForMember) > 0);
}

#[test]
fn a_member_that_owes_nothing_repairs_what_it_has_missed_only_if_that_is_little() {
    for (missed, repairs) in [(8, true), (64, false)] {
        let mut story = filled(12, |_| {});
        let (hub, away) = (story.view().root, idlers(&story)[0]);
        story.kill(away);
        story.run_for(ms(200));
        (0..missed).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
        story.start(away);
        story.settle();
        assert_eq!(story.reached(Rare::EpochsRepaired) > 0, repairs, "after {missed} epochs");
        assert_eq!(story.reached(Rare::CheckpointHurriedForMember), 0);
    }
}

/// Each store has two members of six, which is a minority.
#[test]
fn members_whose_store_is_lost_or_put_back_keep_their_repairs_in_their_own_files() {
    for is_emptied in [true, false] {
        let mut story = filled(6, in_a_store_for_each_rack);
        let olds = Vec::from_iter((0..6).map(|node| story.save_store(NodeId(node))));
        let hub = story.view().root;
        (0..20).for_each(|_| _ = story.commit(hub, txn().add("berth", 1)));
        story.run_for(ms(1000));
        let mut stores = Vec::from_iter(story.nodes().into_iter().map(|node| story.sharers(node)));
        stores.sort_by_key(|sharers| (sharers.contains(&hub), sharers[0]));
        stores.dedup();
        for sharers in &stores[..2] {
            let old = if is_emptied { Default::default() } else { olds[usize::from(sharers[0].0)].clone() };
            expect_repair(&mut story, sharers, |story| {
                story.rewind_store(sharers[0], old);
                sharers.iter().for_each(|&node| story.start(node));
            });
        }
        cut_all_power(&mut story);
        story.wipe_store(hub);
        start_all(&mut story);
        expect_filled(&mut story, OBJECTS);
        story.expect("berth", 20);
    }
}

#[test]
fn a_member_in_a_store_whose_directory_is_emptied_is_repaired_from_packs() {
    let mut story = filled(9, in_a_store_for_each_rack);
    for node in idlers(&story) {
        wipe_and_repair(&mut story, node);
    }
    power_cycle(&mut story);
    expect_filled(&mut story, OBJECTS);
}

/// Those epochs are coded for other members than the view's.
#[test]
fn epochs_from_before_a_change_of_members_are_repaired_in_their_own_code() {
    let mut story = filled(8, |_| {});
    // An epoch of the checkpoint then takes as long as several hauls of the repair.
    let node = idlers(&story)[1];
    let slow = Vec::from_iter(story.nodes().into_iter().filter(|&other| other != node));
    slow.iter().for_each(|&other| story.set_disk_trouble(other, Some(DiskTrouble::SlowSegments(ms(20)))));
    let first = story.holdings(node).unwrap().log_start;
    let (leader, leaver) = (story.leader().unwrap(), idlers(&story)[0]);
    story.command(leader, Command::Remove(vec![leaver]));
    story.run_until("it has left", |story| story.view().members.len() == 7 && story.serves_newest(node));
    story.kill(leaver);
    story.wipe(node);
    story.start(node);
    story.run_until("it has caught up", |story| story.is_caught_up(node));
    assert!(story.holdings(node).unwrap().epochs.contains_key(&first), "the checkpoint came first");
    slow.iter().for_each(|&other| story.set_disk_trouble(other, None));
    let members = story.view().members.clone();
    members.iter().for_each(|member| story.cut_power(member.id));
    members.iter().for_each(|member| story.start(member.id));
    story.run_until("it serves", |story| story.serves_newest(node));
    assert_eq!(story.read_on(node, "stack7"), 8);
    assert_eq!(story.reached(Rare::FragmentRefuted), 0);
}

/// New epochs come all the while. If they shared segments with the old ones, none would be free until all were trimmed.
#[test]
fn a_repaired_log_takes_little_more_of_the_disk_than_any_other_as_it_is_trimmed() {
    let mut story = filled(3, |_| {});
    let (hub, node) = (story.view().root, idlers(&story)[0]);
    (0..2).for_each(|_| fill(&mut story, hub, OBJECTS));
    story.wipe(node);
    story.set_disk_trouble(node, Some(DiskTrouble::Slow(Duration::from_micros(500))));
    story.start(node);
    while !story.is_caught_up(node) {
        story.commit(hub, txn().add("berth", 1));
    }
    story.set_disk_trouble(node, None);
    let mut peaks = [0; 2];
    for _ in 0..60 {
        fill(&mut story, hub, 200);
        peaks = [0, 1].map(|it| peaks[it].max(story.disk_bytes([node, hub][it])));
    }
    assert_eq!(story.reached(Rare::CheckpointHurriedForMember), 0);
    assert!(peaks[0] < peaks[1] * 5 / 4, "{peaks:?}");
}

/// The log is not trimmed meanwhile, so all of it is from before the disks were emptied.
#[test]
fn damage_to_a_repaired_disk_does_not_count_as_its_loss() {
    let mut story = filled(3, |setup| setup.settings.scrub_every = ms(2000));
    let (hub, others) = hub_and_others(&story);
    let ships = [0x1234_5678_9abc_i64, 0x2345_6789_abcd];
    for ship in ships {
        story.commit(hub, txn().set(&format!("ship{ship}"), ship));
        (0..20).for_each(|_| _ = story.commit(hub, txn().add("berth", 1).padded_to(1000)));
    }
    others.iter().for_each(|&node| wipe_and_repair(&mut story, node));
    for (&node, ship) in others.iter().zip(ships) {
        story.hold_from(hub, node, MessageKind::Store);
        story.rot_copies_of(node, &ship.to_le_bytes());
    }
    story.run_until("both find it", |story| others.iter().all(|&node| status(story, node).is_damaged));
    story.restart(hub);
    story.heal();
    story.expect("berth", 40);
}
