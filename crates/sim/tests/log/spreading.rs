//! Large data is spread over all members, while they serve and with no rewrite of the log.

use super::{
    add, await_members, await_recoding, await_view_after, cut_all_power, expect_filled, feed, fill, grow,
    hub_and_others, power_cycle, small_log, status,
};
use harbor_core::views::Command;
use harbor_core::{NodeId, Rare};
use harbor_sim::{DiskTrouble, MachineModel, Outcome, Setup, Story, ms, named, txn};
use std::collections::BTreeSet;
use std::time::Duration;

const OBJECTS: i64 = 1000;

fn filled(setup: Setup) -> Story {
    let mut story = Story::with(setup.with(|settings| settings.spread_from = 150 * OBJECTS as u64));
    fill(&mut story, NodeId(0), OBJECTS);
    story
}

fn spread(setup: Setup) -> Story {
    let mut story = filled(setup);
    write_for(&mut story, ms(25_000));
    expect_even(&story);
    story
}

/// Returns the longest wait.
fn write_for(story: &mut Story, span: Duration) -> Duration {
    let (end, mut longest) = (story.now() + span, Duration::ZERO);
    while story.now() < end {
        let root = story.view().root;
        let ended = story.commit(root, txn().add("berth", 1));
        longest = longest.max(ended.ended_at - ended.submitted_at);
        story.run_for(ms(20));
    }
    longest
}

#[track_caller]
fn expect_even(story: &Story) {
    let view = story.view();
    for member in &view.members {
        let tables = (0..view.shards.len()).filter_map(|shard| story.node(member.id)?.table(shard));
        let share = tables.map(|(_, table)| table.len()).sum::<usize>() as f64 / OBJECTS as f64;
        assert!(
            (1.2..2.6).contains(&(share * view.members.len() as f64)),
            "node {} holds {share}",
            member.id
        );
    }
}

/// Whether any home had to copy a table or read it from the log, while its keys' transactions waited.
fn cold_moves(story: &Story) -> u64 {
    story.reached(Rare::HomeCopiedTable) + story.reached(Rare::ShardRebuiltFromFragments)
}

#[test]
fn data_spreads_as_it_grows_and_no_commit_waits_for_a_table() {
    for nodes in [3, 4, 5, 9] {
        let mut story = filled(Setup::new(nodes));
        let log_start = story.node(NodeId(0)).unwrap().holdings().log_start;
        assert!(write_for(&mut story, ms(25_000)) < ms(100));
        expect_even(&story);
        assert_eq!((cold_moves(&story), story.node(NodeId(0)).unwrap().holdings().log_start), (0, log_start));
        expect_filled(&mut story, OBJECTS);
        power_cycle(&mut story);
        expect_filled(&mut story, OBJECTS);
        write_for(&mut story, ms(2000));
        expect_even(&story);
    }
}

#[test]
fn data_spreads_though_clients_ask_for_a_view_every_second() {
    let mut story = filled(Setup::new(5));
    for _ in 0..8 {
        write_for(&mut story, ms(1000));
        let view = story.view();
        let mut policy = view.feed.policy.clone();
        policy.keep_ms += 1;
        story.command(view.root, Command::Feed(view.feed.revision + 1, policy));
    }
    write_for(&mut story, ms(1000));
    expect_even(&story);
    assert_eq!(cold_moves(&story), 0);
}

#[test]
fn tables_move_to_a_member_that_joins_and_from_one_that_leaves() {
    let mut story = spread(Setup::new(5));
    grow(&mut story, 1);
    await_recoding(&mut story);
    assert!(write_for(&mut story, ms(25_000)) < ms(100));
    expect_even(&story);
    let view = story.view();
    story.command(view.root, Command::Remove(vec![view.shards[0].home]));
    story.run_until("it has left", |story| story.view().members.len() == 5);
    assert!(write_for(&mut story, ms(25_000)) < ms(100));
    expect_even(&story);
    assert_eq!(cold_moves(&story), 0);
    expect_filled(&mut story, OBJECTS);
}

/// Two members are slow by turns, so that many epochs are on no more disks than a write quorum, to the last moment.
#[test]
fn a_change_to_an_even_number_of_members_logs_nothing_afresh_though_some_have_missed_epochs() {
    for (nodes, stores) in [(3, false), (5, false), (5, true), (7, false)] {
        let mut story = Story::with(small_log(Setup { stores, ..Setup::new(nodes) }));
        let (hub, others) = hub_and_others(&story);
        let absent = &others[others.len() - nodes / 2..];
        absent.iter().for_each(|&node| story.pause(node));
        fill(&mut story, hub, OBJECTS);
        story.run_for(ms(2000));
        absent.iter().for_each(|&node| story.resume(node));
        story.run_for(ms(2000));
        absent.iter().for_each(|&node| story.set_disk_trouble(node, Some(DiskTrouble::Slow(ms(10)))));
        add(&mut story, 1);
        while story.view().members.len() == nodes {
            story.submit(hub, txn().add("berth", 1));
            story.run_for(ms(1));
        }
        await_members(&mut story, nodes + 1);
        assert!(!status(&story, hub).earlier_members.is_empty(), "{nodes} members have logged it afresh");
        cut_all_power(&mut story);
        story.nodes().into_iter().take(nodes / 2).for_each(|node| story.wipe(node));
        let missing = story.nodes()[nodes / 2];
        story.nodes().into_iter().filter(|&node| node != missing).for_each(|node| story.start(node));
        expect_filled(&mut story, OBJECTS);
    }
}

#[test]
fn a_home_that_is_killed_gets_its_tables_back() {
    let mut story = spread(Setup::new(5));
    let view = story.view();
    story.kill(view.shards[0].home);
    await_view_after(&mut story, view.id);
    write_for(&mut story, ms(2000));
    story.start(view.shards[0].home);
    assert!(write_for(&mut story, ms(25_000)) < ms(100));
    assert_eq!((&story.view().shards, cold_moves(&story)), (&view.shards, 0));
    expect_filled(&mut story, OBJECTS);
}

#[test]
fn a_restarted_node_is_ready_only_when_no_table_has_yet_to_move() {
    let mut story = spread(Setup::new(5));
    let places = story.view().shards.clone();
    for node in story.nodes() {
        story.kill(node);
        story.run_for(ms(2000));
        story.start(node);
        story.run_until("it is ready", |story| !story.node(node).unwrap().status().views.awaits_standbys);
        assert_eq!(story.view().shards, places, "node {node}");
    }
    assert_eq!(cold_moves(&story), 0);
}

#[test]
fn a_lost_home_and_standby_rebuild_only_their_part_while_the_rest_serves() {
    let mut story = spread(Setup::new(6));
    let view = story.view();
    let lost = view.shards[0].clone();
    story.kill(lost.home);
    story.kill(lost.standby.unwrap());
    await_view_after(&mut story, view.id);
    expect_filled(&mut story, OBJECTS);
    assert_eq!(
        [Rare::ShardRebuiltInLiveView, Rare::ShardRebuiltFromFragments].map(|it| story.reached(it)),
        [16; 2]
    );
}

#[test]
fn the_memory_limit_counts_a_node_s_standbys_too_and_more_nodes_add_room() {
    let limit = 300 * OBJECTS as u64;
    let room = |nodes| {
        let setup =
            Setup::new(nodes).with(|it| (it.memory_limit, it.memory_reserve) = (Some(limit), limit / 8));
        let mut story = spread(setup);
        for number in 0.. {
            let ticket = story.submit(NodeId(0), txn().set(&format!("crate{number}"), 1).padded_to(500));
            if story.wait_for(ticket).outcome != Outcome::Committed {
                break;
            }
        }
        story.nodes().into_iter().map(|node| status(&story, node).object_bytes).sum::<u64>() as f64
            / limit as f64
    };
    let [three, six] = [3, 6].map(room);
    assert!((1.35..1.55).contains(&three) && (2.6..3.1).contains(&six), "{three} {six}");
}

/// One table is from before the split, and the others from after it.
#[test]
fn a_salvage_takes_tables_of_either_number_of_shards() {
    let mut story = filled(Setup::new(5));
    story.commit(NodeId(0), txn().set("berth", 1));
    let whole = story.save_tables(&[story.view().shards[0].home]);
    story.run_until("the shard splits", |story| story.view().shards.len() > 1);
    let splitting = story.save_tables(&story.nodes());
    write_for(&mut story, ms(25_000));
    let stacks = BTreeSet::from_iter((0..OBJECTS).map(|n| named(&format!("stack{n}"))));
    let mut mixed = story.save_tables(&[story.view().shards[0].home]);
    mixed.extend(whole);
    for (tables, is_one_state) in
        [(splitting, true), (story.save_tables(&story.nodes()), true), (mixed, false)]
    {
        let salvaged = story.salvage(&[], tables).unwrap();
        assert_eq!(salvaged.findings.gaps.is_empty(), is_one_state, "{:?}", salvaged.findings);
        assert!(stacks.is_subset(&salvaged.objects.iter().map(|&(object, _)| object).collect()));
    }
}

/// The longest wait among 2,000 writes in a second, once the data is spread.
fn longest_wait_under_load(mut setup: Setup) -> Duration {
    let (nodes, timeout) = (setup.settings.members.len(), setup.settings.timing.suspect_after);
    (setup.thorough, setup.settings.spread_from) = (false, 20_000);
    let mut story = Story::with(setup);
    fill(&mut story, NodeId(0), 500);
    for _ in 0..12 {
        story.commit(NodeId(0), txn().add("berth", 1));
        story.run_for(10 * timeout);
    }
    assert!(story.view().is_spread());
    let tickets = Vec::from_iter((0..2000).map(|n| {
        story.run_for(Duration::from_micros(500));
        story.submit(NodeId((n * 11 % nodes) as u16), txn().add(&format!("stack{}", n % 500), 1))
    }));
    let waits = tickets.into_iter().map(|ticket| {
        let ended = story.expect_commit(ticket);
        ended.ended_at - ended.submitted_at
    });
    waits.max().unwrap()
}

#[test]
fn bug_2400_the_hubs_of_spread_data_do_not_swamp_three_machines() {
    for nodes in [12, 24] {
        let wait = longest_wait_under_load(Setup::new(nodes).spread(1, 3).on(MachineModel::QUIET));
        assert!(wait < ms(40), "{wait:?} on {nodes} nodes");
    }
}

#[test]
fn bug_2400_nor_do_they_with_short_timeouts_and_no_batching() {
    let mut setup = Setup { machines: Some(MachineModel::QUIET), ..Setup::new(56).spread(1, 3) };
    (setup.settings.timing.suspect_after, setup.settings.timing.give_up_after) = (ms(63), ms(886));
    let wait = longest_wait_under_load(setup);
    assert!(wait < ms(150), "{wait:?}");
}

#[test]
fn a_standby_of_spread_data_is_no_hub_and_its_loss_ends_no_view() {
    let mut story = spread(Setup::new(12));
    let view = story.view();
    let is_spare = |node: &NodeId| !view.needs(*node);
    let spares = BTreeSet::from_iter(view.shards.iter().filter_map(|shard| shard.standby).filter(is_spare));
    assert!(spares.len() >= 4, "{spares:?}");
    story.cut_power(*spares.last().unwrap());
    write_for(&mut story, ms(1000));
    assert_eq!(story.view().id, view.id);
}

#[test]
fn bug_3036_writes_return_soon_after_a_home_whose_shard_overfilled_another() {
    let limit = 100 * OBJECTS as u64;
    let setup = Setup::new(3).with(|it| {
        (it.cell_size, it.memory_limit, it.memory_reserve) = (Some(1), Some(limit), limit / 8);
    });
    let mut story = filled(setup);
    let takes_a_write = |story: &mut Story| {
        let ticket = story.submit(NodeId(0), txn().set("crate", 1));
        story.wait_for(ticket).outcome == Outcome::Committed
    };
    story.kill(NodeId(2));
    story.run_for(ms(5000));
    assert!(!takes_a_write(&mut story), "two shards are over the limit");
    story.start(NodeId(2));
    story.run_for(ms(15_000));
    assert!(takes_a_write(&mut story) && story.view().shards.len() == 3, "{:?}", story.view().shards);
}

#[test]
fn bug_3172_spread_homes_together_keep_as_many_changes_as_the_feed_is_told_to() {
    let mut story = spread(feed::with_many_notes(Setup::new(5)));
    let node = story.view().root;
    feed::watch_all(
        &mut story,
        node,
        harbor_core::feed::FeedPolicy { keep_bytes: 1 << 20, ..Default::default() },
    );
    harbor_known_bugs::expect_failure(3172, "the reader is refused", || {
        for _ in 0..10 {
            let before = feed::present(&mut story, node);
            story.commit(node, txn().add("moves", 1));
            story.run_for(ms(1500));
            let asked = feed::ask(&mut story, node, "", Some(before));
            assert_eq!(feed::page(&mut story, node, asked).0.len(), 1);
        }
    });
}
