//! Views that begin with something missing.

use super::*;
use harbor_core::Lane;
use harbor_core::MessageKind;
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::trouble::Trouble;
use harbor_core::views::Command;
use harbor_sim::{Outcome, ms};

fn some_node_says(story: &Story, holds: impl Fn(Trouble) -> bool) -> bool {
    let statuses = story.nodes().into_iter().filter_map(|node| story.node(node)).map(|node| node.status());
    statuses.flat_map(|status| [status.log.trouble, status.views.trouble]).flatten().any(holds)
}

#[test]
fn the_largest_minority_is_wiped_with_every_home_and_standby() {
    let mut story = Story::with(small_log(three_cells()));
    let view = story.view();
    fill(&mut story, view.root, 500);
    let mut doomed: Vec<_> =
        view.shards.iter().flat_map(|shard| [Some(shard.home), shard.standby]).flatten().collect();
    doomed.extend(story.plain_members().into_iter().take(view.f() - doomed.len()));
    doomed.iter().for_each(|&node| story.wipe(node));
    expect_filled(&mut story, 500);
    assert_eq!(story.reached(Rare::ShardRebuiltFromFragments), 3);
}

#[test]
fn a_new_standby_warms_up_under_load_and_can_take_over() {
    let mut story = Story::with(small_log(three_cells()));
    let client = story.view().shards[1].home;
    fill(&mut story, client, 1000);
    for _ in 0..3 {
        let home = story.view().shards[0].home;
        assert_ne!(home, client);
        story.kill(home);
        (0..100).for_each(|_| _ = story.commit(client, txn().add("berth", 1)));
        story.run_for(ms(1000));
    }
    assert_eq!(story.reached(Rare::ShardRebuiltFromFragments), 0);
    expect_filled(&mut story, 1000);
    story.expect("berth", 300);
}

#[test]
fn a_recovery_that_fails_at_any_step_leaves_no_trace() {
    for step in [MessageKind::RecoveryPlan, MessageKind::RecoveryFetch, MessageKind::RecoveryCarry] {
        let mut story = Story::with(three_cells());
        let view = story.view();
        let (client, hubs) =
            (story.plain_members()[0], view.cells.iter().map(|cell| cell.hub).collect::<Vec<_>>());
        fill(&mut story, client, 100);
        story.run_for(ms(100));
        // The epoch is on the disks, and no hub learns that it is durable.
        hubs.iter().for_each(|&hub| story.hold_from(hubs[2], hub, MessageKind::Counts));
        hubs.iter().for_each(|&hub| story.hold_from(hubs[1], hub, MessageKind::Counts));
        let booking = story.submit(client, txn().add("berth", 1).padded_to(3000));
        story.run_for(ms(30));
        story.kill(hubs[2]);
        story.run_until("there is a new view", |story| story.view().id > view.id);
        let (root, hub) = (story.view().root, story.view().cells[0].hub);
        story.heal();
        story.hold_from(root, hub, step);
        story.run_until("that step is held", |story| story.is_holding(root, hub));
        story.run_for(ms(30));
        story.kill(root);
        story.heal();
        story.expect_commit(booking);
        assert!(story.reached(Rare::ViewNeverWentLive) > 0);
        start_all(&mut story);
        story.settle();
        power_cycle(&mut story);
        expect_filled(&mut story, 100);
        story.expect("berth", 1);
    }
}

#[test]
fn the_data_follows_the_cluster_from_one_node_to_thirty_and_back_to_three() {
    let mut story = Story::with(small_log(Setup::new(1)));
    fill(&mut story, NodeId(0), 500);
    grow(&mut story, 2);
    grow(&mut story, 27);
    assert!(story.view().shards.len() > 1);
    expect_filled(&mut story, 500);
    power_cycle(&mut story);

    let leaving: Vec<_> = (0..27).map(NodeId).collect();
    story.command(NodeId(29), Command::Remove(leaving.clone()));
    await_members(&mut story, 3);
    leaving.iter().for_each(|&node| story.wipe(node));
    (27..30).map(NodeId).for_each(|node| story.restart(node));
    expect_filled(&mut story, 500);
}

#[test]
fn damaged_disks_of_a_minority_cost_nothing() {
    for seed in 0..10 {
        let mut story = Story::with(small_log(Setup::new(5).seed(seed)));
        fill(&mut story, NodeId(0), 200);
        cut_all_power(&mut story);
        for _ in 0..5 {
            story.corrupt(NodeId(0));
            story.corrupt(NodeId(1));
        }
        start_all(&mut story);
        expect_filled(&mut story, 200);
    }
}

#[test]
fn with_too_many_disks_gone_it_refuses_to_serve() {
    let mut story = Story::new(3);
    let (hub, others) = hub_and_others(&story);
    fill(&mut story, hub, 40);
    story.run_for(ms(50));
    cut_all_power(&mut story);
    others.iter().for_each(|&node| story.wipe(node));
    start_all(&mut story);
    assert!(!story.happens_within(ms(10_000), |story| story.is_serving(hub)));
    assert!(some_node_says(&story, |it| matches!(it, Trouble::DisksLost { .. })), "{}", story.describe());
}

#[test]
fn a_rebuild_that_a_new_view_interrupts_goes_on_where_it_was() {
    let mut story = Story::with(small_log(three_cells()));
    fill(&mut story, NodeId(0), 2000);
    cut_all_power(&mut story);
    start_all(&mut story);
    let before = story.reached(Rare::ShardRebuiltFromFragments);
    story.run_until("all are rebuilding", |story| {
        story.reached(Rare::ShardRebuiltFromFragments) == before + 3
    });
    // The home gets the first batch of epochs, and not the second.
    let view = story.view();
    let (home, decoder) = (view.shards[0].home, view.cells[2].hub);
    story.hold_from(decoder, home, MessageKind::RecoveryUpdates);
    story.run_for(ms(25));
    assert!(story.is_holding(decoder, home) && !story.is_serving(view.root));
    story.break_link(view.root, home, harbor_core::Lane::Data);
    story.break_link(decoder, home, harbor_core::Lane::Data);
    story.heal();
    expect_filled(&mut story, 2000);
    assert!(story.reached(Rare::RebuildWentOnInLaterView) > 0);
}

#[test]
fn a_lone_node_does_not_serve_from_a_log_with_holes() {
    let mut story = Story::new(1);
    (1..=30).for_each(|number| {
        _ = story.commit(NodeId(0), txn().set(&format!("ship{number}"), 1).padded_to(3800))
    });
    (0..3).for_each(|_| story.rot(NodeId(0)));
    story.restart(NodeId(0));
    assert!(!story.happens_within(ms(5000), |story| story.is_serving(NodeId(0))));
    assert!(some_node_says(&story, |it| matches!(it, Trouble::Gap { .. })), "{}", story.describe());
}

#[test]
fn fragments_that_rot_under_running_nodes_are_fetched_from_others() {
    let mut story = Story::with(three_cells());
    let view = story.view();
    fill(&mut story, view.root, 400);
    story.run_for(ms(100));
    let (home, standby) = (view.shards[0].home, view.shards[0].standby.expect("the shard has a standby"));
    for node in story.nodes().into_iter().filter(|node| ![home, standby].contains(node)).take(3) {
        (0..10).for_each(|_| story.rot(node));
    }
    story.kill(home);
    story.kill(standby);
    await_view_after(&mut story, view.id);
    expect_filled(&mut story, 400);
    assert!(story.reached(Rare::FragmentRottedOnDisk) > 0);
}

#[test]
fn a_fetch_that_meets_rot_is_repeated_though_long_reports_keep_the_links_busy() {
    let mut story = Story::with(Setup::new(7).with(|settings| {
        settings.limits.segment_bytes = 16 << 10;
        settings.limits.window_bytes = 1024;
    }));
    let (_, others) = hub_and_others(&story);
    fill(&mut story, others[0], 2000);
    cut_all_power(&mut story);
    let rebuilt = story.reached(Rare::ShardRebuiltFromFragments);
    start_all(&mut story);
    story.run_until("it is rebuilding", |story| story.reached(Rare::ShardRebuiltFromFragments) > rebuilt);
    let (hub, _) = hub_and_others(&story);
    (0..10).for_each(|_| story.rot(hub));
    expect_filled(&mut story, 2000);
    assert!(story.reached(Rare::FetchTimedOut) > 0);
}

#[test]
fn a_member_that_died_while_joining_is_not_counted_as_a_lost_disk() {
    let mut story = Story::new(3);
    fill(&mut story, NodeId(0), 40);
    add(&mut story, 2);
    story.run_until("they are being added", |story| story.view().members.len() == 5);
    story.cut_power(NodeId(4));
    await_members(&mut story, 5);

    cut_all_power(&mut story);
    story.wipe(NodeId(0));
    story.wipe(NodeId(1));
    start_all(&mut story);
    expect_filled(&mut story, 40);
}

/// Keeps back all that the node says to a hub, or lets it through again.
fn mute(story: &mut Story, node: NodeId, is_mute: bool) {
    for other in story.nodes().into_iter().filter(|&other| other != node) {
        if is_mute { story.hold(node, other, Lane::Data) } else { story.release(node, other) }
    }
}

/// Adds members, until they serve. No hub hears from the last one, which is returned.
fn grow_by_a_mute_member(story: &mut Story, more: u16) -> NodeId {
    let members = story.nodes().len() + usize::from(more);
    add(story, more);
    let late = NodeId(members as u16 - 1);
    mute(story, late, true);
    story.run_until("the change is done", |story| {
        story.view().members.len() == members && story.serves_newest(story.view().root)
    });
    let view = story.view();
    story.update_configs(&view.members);
    late
}

#[test]
fn a_new_member_that_no_hub_has_greeted_is_not_counted_as_a_lost_disk() {
    for restarts in 0..3 {
        let mut story = Story::new(3);
        fill(&mut story, NodeId(0), 40);
        let late = grow_by_a_mute_member(&mut story, 1);
        story.run_for(ms(20));
        for _ in 0..restarts {
            story.restart(late);
            story.run_until("it is in the view", |story| story.node(late).unwrap().view().is_some());
        }
        (0..3).for_each(|node| story.cut_power(NodeId(node)));
        story.wipe(NodeId(0));
        (0..3).for_each(|node| story.start(NodeId(node)));
        let view = story.view().id;
        story.run_until("there is a new view", |story| story.view().id > view);
        mute(&mut story, late, false);
        expect_filled(&mut story, 40);
    }
}

#[test]
fn a_member_that_never_reported_counts_as_a_lost_disk_though_it_is_started_twice() {
    let mut story = Story::new(3);
    let late = grow_by_a_mute_member(&mut story, 2);
    mute(&mut story, late, false);
    story.settle();
    let (view, (hub, others)) = (story.view(), hub_and_others(&story));
    let (spared, doomed) = (&others[..2], [hub, others[2]]);
    spared.iter().take(5 - view.write_quorum()).for_each(|&id| story.hold_from(hub, id, MessageKind::Store));
    story.commit(hub, txn().set("berth", 1).padded_to(3000));

    // It gets Raft's log again, but its disk is not marked.
    story.wipe(late);
    story.start(late);
    mute(&mut story, late, true);
    story.run_until("it is in the view", |story| story.node(late).unwrap().view().is_some());
    assert_eq!(story.view().id, view.id);
    cut_all_power(&mut story);
    doomed.into_iter().for_each(|node| story.wipe(node));
    spared.iter().for_each(|&id| story.break_link(hub, id, Lane::Data));
    story.heal();
    start_all(&mut story);
    if story.happens_within(ms(10_000), |story| story.is_serving(hub)) {
        story.expect("berth", 1);
    }
    assert!(
        some_node_says(&story, |it| matches!(it, Trouble::DisksLost { lost, members: 5 } if lost.len() == 3)),
        "{}",
        story.describe()
    );
}

#[test]
fn clients_are_not_held_for_ever_by_a_recovery_that_stands_still() {
    let mut story = Story::new(3);
    let hub = story.view().cells[0].hub;
    let others: Vec<_> = story.nodes().into_iter().filter(|&node| node != hub).collect();
    // An epoch that only may be durable, which the next view must carry.
    others.iter().for_each(|&node| story.hold_from(node, hub, MessageKind::Stored));
    story.submit(hub, txn().add("berth", 1));
    story.run_until("the epoch is on the disks", |story| {
        others.iter().all(|&node| story.is_holding(node, hub))
    });
    let view = story.view().id;
    story.kill(hub);
    story.run_until("both are in the next view", |story| {
        others
            .iter()
            .all(|&node| story.node(node).and_then(|node| node.view()).is_some_and(|new| new.id > view))
    });
    story.set_disk_trouble(others[0], Some(harbor_sim::DiskTrouble::Slow(ms(600_000))));
    let held = story.submit(others[1], txn().add("crane", 1));
    assert!(story.happens_within(ms(12_000), |story| story.outcome(held).is_some()));
    assert_eq!(story.outcome(held), Some(Outcome::Failed(Failure::Unavailable)));
}

#[test]
fn clients_are_not_held_for_ever_by_views_that_all_fail() {
    let mut story = Story::new(5);
    let (nodes, end, mut held) = (story.nodes(), story.now() + ms(60_000), None);
    while held.is_none_or(|held| story.outcome(held).is_none()) {
        assert!(story.now() < end, "the client still waits in {:?}", story.view().id);
        let view = story.view();
        story.pause(view.root);
        story.run_until("the view has ended", |story| story.view().id > view.id);
        story.resume(view.root);
        // Every member joins the next, and no report gets through.
        story.heal();
        story.run_for(std::time::Duration::from_micros(50));
        let hub = story.view().root;
        nodes
            .iter()
            .filter(|&&node| node != hub)
            .for_each(|&node| story.hold_from(node, hub, MessageKind::RecoveryReport));
        story.run_for(ms(300));
        held.get_or_insert_with(|| story.submit(nodes[0], txn().add("berth", 1)));
    }
    assert_eq!(story.outcome(held.unwrap()), Some(Outcome::Failed(Failure::Unavailable)));
    story.heal();
    story.settle();
    story.expect("berth", 0);
}

#[test]
fn a_copy_is_given_up_though_its_restarted_source_keeps_the_link_busy_with_reports() {
    let mut story = Story::with(Setup::new(5).spread(2, 3).with(|settings| {
        settings.limits.segment_bytes = 8 << 10;
        settings.limits.window_bytes = 1024;
    }));
    let (view, shard) = (story.view().id, story.view().shards[0].clone());
    let (home, source) = (shard.standby.unwrap(), shard.home);
    fill(&mut story, home, 2000);
    // With one holder of the table removed and the other restarted, a new home must copy it from the first.
    story.command(home, Command::Remove(vec![source]));
    story.run_until("the change begins", |story| story.view().id > view);
    let view = story.view().id;
    story.restart(home);
    story.run_until("another home is chosen", |story| story.view().id > view);
    let new_home = story.view().shards[0].home;
    story.hold_from(new_home, source, harbor_core::MessageKind::CopyRequest);
    story.run_until("the copy is under way", |story| story.is_holding(new_home, source));
    story.restart(source);
    story.release(new_home, source);
    assert!(story.happens_within(ms(20_000), |story| story.reached(Rare::TableSourceFellSilent) > 0));
    expect_filled(&mut story, 2000);
}

#[test]
fn an_epoch_that_takes_long_to_read_is_waited_for() {
    for nodes in [1, 3] {
        let mut setup = Setup::new(nodes);
        setup.disk.read_megabyte = harbor_sim::ms(700);
        let mut story = Story::with(setup);
        let hub = story.view().cells[0].hub;
        let large = (0..12).fold(txn(), |txn, n| txn.set(&format!("stack{n}"), 7));
        story.commit(hub, large.padded_to(1_000_000));
        // So that the start reads another segment.
        story.commit(hub, txn().set("berth", 1));
        power_cycle(&mut story);
        story.expect("stack11", 7);
    }
}

/// The hub dies, and the only other holder of the last epoch has rot in it. Only fresh reports can end that recovery.
#[test]
fn an_unreadable_tail_is_given_up_though_reports_are_longer_than_a_packet() {
    use harbor_sim::ms;
    let mut story = Story::with(Setup::new(5).with(|settings| {
        (settings.limits.segment_bytes, settings.limits.window_bytes) = (16 << 10, 1024);
    }));
    let (hub, member) = story.hub_and_member();
    (0..300).for_each(|n| _ = story.commit(hub, txn().set(&format!("stack{n}"), 1).padded_to(2000)));
    let others = Vec::from_iter(story.nodes().into_iter().filter(|id| ![hub, member].contains(id)));
    others.iter().for_each(|&id| story.hold_from(hub, id, harbor_core::MessageKind::Store));
    story.submit(hub, txn().set("berth", 1));
    story.run_for(ms(20));
    (0..5000).for_each(|_| story.rot(member));
    story.cut_power(hub);
    others.iter().for_each(|&id| story.break_link(hub, id, harbor_core::Lane::Data));
    // One member is late, so the plan is made with the rotten one's report.
    let (view, late) = (story.view().id, story.plain_members()[1]);
    story.slow(late, ms(40));
    story.run_for(ms(2000));
    story.heal();
    story.run_until("a later view serves", |story| story.view().id > view && story.serves_newest(others[0]));
    story.expect("stack0", 1);
}

/// Each operation takes over two timeouts, however little it reads.
#[test]
fn a_long_read_is_waited_for_though_each_piece_is_slow() {
    for nodes in [1, 3] {
        let mut story = Story::new(nodes);
        let hub = story.view().cells[0].hub;
        story.commit(hub, txn().set("stack0", 7).set("stack1", 7).padded_to(900_000));
        cut_all_power(&mut story);
        let slow = harbor_sim::DiskTrouble::Slow(harbor_sim::ms(1000));
        story.nodes().into_iter().for_each(|id| story.set_disk_trouble(id, Some(slow)));
        start_all(&mut story);
        story.run_until("the log is recovered", |story| story.is_serving(hub));
        story.nodes().into_iter().for_each(|id| story.set_disk_trouble(id, None));
        story.expect("stack1", 7);
    }
}

/// A start looks at each of 400 segments. On the slow disks that takes 20 s.
#[test]
fn transactions_wait_for_a_long_load_of_the_log() {
    for (nodes, slow) in [(1, 1), (3, 3), (3, 2), (5, 2), (3, 1)] {
        let mut story =
            Story::with(Setup::new(nodes).with(|settings| settings.limits.segment_bytes = 8 << 10));
        let all = story.nodes();
        (0..400).for_each(|n| _ = story.commit(all[0], txn().set(&format!("stack{n}"), 1).padded_to(4000)));
        cut_all_power(&mut story);
        let trouble = harbor_sim::DiskTrouble::Slow(harbor_sim::ms(50));
        all.iter().rev().take(slow).for_each(|&id| story.set_disk_trouble(id, Some(trouble)));
        start_all(&mut story);
        let tickets = Vec::from_iter(all.iter().map(|&id| story.submit(id, txn().add("berth", 1))));
        story.run_until("all have loaded", |story| all.iter().all(|&id| !status(story, id).loading));
        all.iter().for_each(|&id| story.set_disk_trouble(id, None));
        tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    }
}

#[test]
fn transactions_do_not_wait_for_a_load_that_hangs() {
    let (mut story, node) = (Story::new(3), NodeId(0));
    cut_all_power(&mut story);
    start_all(&mut story);
    story.run_until("one loads", |story| status(story, NodeId(1)).loading);
    let hung = harbor_sim::DiskTrouble::HungUntil(story.now() + harbor_sim::ms(600_000));
    [1, 2].into_iter().for_each(|id| story.set_disk_trouble(NodeId(id), Some(hung)));
    let ticket = story.submit(node, txn().add("berth", 1));
    assert_ne!(story.wait_for(ticket).outcome, harbor_sim::Outcome::Committed);
}

/// As when a load takes more memory than the machine has, and a supervisor starts the node again.
#[test]
fn transactions_do_not_wait_for_ever_for_nodes_that_die_in_each_load() {
    for (nodes, waiter) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2), (5, 4)] {
        let mut story =
            Story::with(Setup::new(nodes).with(|settings| settings.limits.segment_bytes = 8 << 10));
        let waiter = NodeId(waiter);
        (0..400).for_each(|n| _ = story.commit(waiter, txn().set(&format!("stack{n}"), 1).padded_to(4000)));
        cut_all_power(&mut story);
        let loaders = Vec::from_iter(story.nodes().into_iter().filter(|&id| id != waiter));
        let trouble = harbor_sim::DiskTrouble::Slow(harbor_sim::ms(50));
        loaders.iter().for_each(|&id| story.set_disk_trouble(id, Some(trouble)));
        start_all(&mut story);
        let ticket = story.submit(waiter, txn().add("berth", 1));
        for &id in loaders.iter().cycle().take(20 * loaders.len()) {
            story.run_for(harbor_sim::ms(6000) / loaders.len() as u32);
            story.kill(id);
            story.start(id);
        }
        assert!(story.outcome(ticket).is_some(), "node {waiter} of {nodes} still waits after two minutes");
        loaders.iter().for_each(|&id| story.set_disk_trouble(id, None));
        story.settle();
    }
}
