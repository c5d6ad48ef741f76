//! Views, restarts and membership, with real transactions. The log's tests have its side of the same traps.

use harbor_core::MessageKind;
use harbor_core::trouble::Trouble;
use harbor_core::views::Command;
use harbor_core::{Lane, NodeId};
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, txn};

fn port() -> Story {
    Story::with(Setup::new(60).spread(3, 2))
}

fn nodes(range: std::ops::Range<u16>) -> Vec<NodeId> {
    range.map(NodeId).collect()
}

fn views(story: &Story, node: NodeId) -> harbor_core::inspect::ViewStatus {
    story.node(node).expect("the node is up").status().views
}

fn await_members(story: &mut Story, count: usize) {
    story.run_until("the membership has changed", |story| {
        let view = story.view();
        view.members.len() == count && view.members.iter().any(|member| story.serves_newest(member.id))
    });
}

#[test]
fn trap_1_a_recovery_point_that_comes_after_a_newer_view_is_not_committed() {
    let mut story = port();
    let (leader, first) = (story.leader().unwrap(), story.view());
    story.commit(NodeId(59), txn().add("berth", 1));
    story.hold_from(first.root, leader, MessageKind::RecoveryPoint);
    story.kill(first.cells[3].hub);
    story.run_until("the root's recovery point is on its way", |story| story.is_holding(first.root, leader));
    let overtaken = story.view().id;
    story.run_until("the silent root is replaced", |story| story.view().id > overtaken);
    story.release(first.root, leader);
    story.commit(NodeId(59), txn().add("berth", 1));
    let first_point = story.view().previous.clone().expect("the first view had a recovery point");
    assert!(first_point.first_epoch.0 <= 1, "the overtaken view got a recovery point");
    story.expect("berth", 2);
}

#[test]
fn trap_2_a_rewound_node_enters_no_view_until_it_is_readmitted() {
    let mut story = Story::new(5);
    let (leader, hub, rewound) = (story.leader().unwrap(), story.view().root, NodeId(4));
    let old_disk = story.save_disk(rewound);
    // The old hub is cut off and goes on in its view, which the others seal.
    story.isolate(&[hub]);
    story.commit(leader, txn().set("berth", 1));
    story.rewind(rewound, old_disk);
    story.heal();
    story.isolate(&[hub, rewound]);
    story.start(rewound);
    let stale = story.submit(hub, txn().set("berth", 2));
    assert!(!story.happens_within(ms(10_000), |story| story.node(rewound).unwrap().view().is_some()));
    assert_ne!(story.outcome(stale), Some(Outcome::Committed));
    story.heal();
    story.settle();
    story.expect("berth", 1);
}

#[test]
fn trap_2_a_root_that_restarts_before_anyone_notices_loses_its_role() {
    let mut story = port();
    let first = story.view();
    story.commit(NodeId(9), txn().add("berth", 1));
    story.cut_power(first.root);
    story.start(first.root);
    // With no arrows, the root would fetch a second copy from the home.
    story.commit(NodeId(59), txn().add("berth", 1));
    assert!(story.view().id > first.id);
    story.expect("berth", 2);
}

#[test]
fn trap_3_a_cold_start_waits_for_the_only_disk_with_the_newest_view() {
    let mut story = Story::new(3);
    let (behind, witness, emptied) = (story.view().root, NodeId(2), story.leader().unwrap());
    story.kill(behind);
    story.commit(witness, txn().add("berth", 1));
    [witness, emptied].into_iter().for_each(|node| story.cut_power(node));
    story.wipe(emptied);
    [behind, emptied].into_iter().for_each(|node| story.start(node));
    assert!(!story.happens_within(ms(20_000), |story| views(story, behind).admitted));
    assert!(
        matches!(views(&story, behind).trouble, Some(Trouble::Waits { missing, .. }) if missing == [NodeId(2)])
    );
    story.start(witness);
    story.settle();
    story.expect("berth", 1);
}

#[test]
fn trap_4_the_moment_five_serve_two_of_the_first_three_may_be_lost() {
    for survivor in nodes(0..3) {
        let mut story = Story::new(3);
        // The survivor stores the order, as every member must, and nothing after it.
        let newcomers = vec![story.start_newcomer(0, 0), story.start_newcomer(0, 0)];
        nodes(3..5).into_iter().for_each(|node| story.kill(node));
        story.command(survivor, Command::Add(newcomers));
        story.run_for(ms(1000));
        story.isolate(&[survivor]);
        story.commit(NodeId((survivor.0 + 1) % 3), txn().add("berth", 1));
        nodes(3..5).into_iter().for_each(|node| story.start(node));
        await_members(&mut story, 5);
        nodes(0..3).into_iter().filter(|&node| node != survivor).for_each(|node| story.wipe(node));
        story.heal();
        assert_eq!(story.read_on(NodeId(3), "berth"), 1);
    }
}

#[test]
fn trap_19_a_wiped_node_has_no_vote_until_it_is_readmitted() {
    let mut story = Story::new(3);
    let (leader, behind, wiped) = (story.leader().unwrap(), story.view().root, NodeId(2));
    story.isolate(&[behind]);
    story.commit(leader, txn().add("berth", 1));
    story.wipe(wiped);
    story.heal();
    story.isolate(&[leader]);
    story.start(wiped);
    // Two of three are together, and neither knows of the write.
    assert!(!story.happens_within(ms(20_000), |story| views(story, behind).leader == Some(behind)));
    assert!(!views(&story, wiped).admitted);
    story.heal();
    story.settle();
    story.expect("berth", 1);
}

#[test]
fn trap_20_two_of_three_restart_with_any_gap_between_them() {
    for (gap, first, second) in (0..40).map(|n| (ms(n * 5), NodeId(n as u16 % 3), NodeId((n as u16 + 1) % 3)))
    {
        let mut story = Story::with(Setup::new(3).seed(gap.as_millis() as u64));
        story.commit(first, txn().add("berth", 1));
        story.wipe(first);
        story.start(first);
        story.run_for(gap);
        story.restart(second);
        story.settle();
        story.expect("berth", 1);
    }
}

#[test]
fn two_sites_that_cannot_reach_each_other_all_serve_through_the_third() {
    let mut story = port();
    story.partition(&nodes(20..40), &nodes(40..60));
    for node in nodes(0..60) {
        // Until a view is assigned around the cut, a node may refuse.
        let commits = (0..3).any(|_| {
            let ticket = story.submit(node, txn().read("berth"));
            story.wait_for(ticket).outcome == Outcome::Committed
        });
        assert!(commits, "node {node}");
    }
}

#[test]
fn hubs_that_reach_too_few_members_lose_their_roles() {
    let mut story = port();
    let holders: Vec<NodeId> = story.view().holders.keys().copied().collect();
    let leader = story.leader().unwrap();
    let others: Vec<NodeId> = story.plain_members().into_iter().filter(|&node| node != leader).collect();
    story.partition_one_way(&others, &holders);
    story.submit(leader, txn().read("berth"));
    story.run_for(ms(30_000));
    story.commit(leader, txn().add("berth", 1));
}

#[test]
fn a_leader_whose_disk_hangs_gives_way() {
    let mut story = Story::new(5);
    let leader = story.leader().unwrap();
    story.set_disk_trouble(leader, Some(DiskTrouble::Slow(ms(600_000))));
    let hub = story.view().root;
    story.kill(hub);
    story.commit(NodeId(4), txn().add("berth", 1));
    assert_ne!(views(&story, NodeId(4)).leader, Some(leader));
}

#[test]
fn broken_control_links_and_clock_jumps_end_no_view() {
    let mut story = port();
    let (leader, first) = (story.leader().unwrap(), story.view().id);
    for (step, node) in nodes(0..60).into_iter().enumerate() {
        if node != leader {
            story.break_link(leader, node, Lane::Control);
        }
        story.jump_clock(node, if step % 2 == 0 { 3_600_000_000 } else { -1_000_000 });
        story.run_for(ms(70));
    }
    story.run_for(ms(5000));
    assert_eq!((story.view().id, story.leader()), (first, Some(leader)));
}

#[test]
fn a_rolling_restart_refuses_nothing_on_other_nodes() {
    let mut story = Story::with(Setup::new(9).spread(3, 1));
    let mut expected = 0;
    for node in nodes(0..9) {
        let others = nodes(0..9).into_iter().filter(|&other| other != node);
        let tickets: Vec<_> = others.map(|other| story.submit(other, txn().add("berth", 1))).collect();
        story.command(node, Command::StepDown);
        story.run_until("it has handed over", |story| story.roles(node).is_empty());
        story.restart(node);
        expected += tickets.len() as i64;
        tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
        story.settle();
    }
    story.expect("berth", expected);
}

#[test]
fn a_slow_minority_with_the_leader_in_it_gives_up_the_lead_and_gets_no_roles() {
    let mut story = Story::with(Setup::new(9).spread(3, 1));
    story.run_for(ms(10_000));
    let (leader, hub) = (story.leader().unwrap(), story.view().cells[1].hub);
    let mut slow = vec![leader];
    slow.extend(story.nodes().into_iter().filter(|&id| id != leader && id != hub).take(3));
    slow.iter().for_each(|&id| story.slow(id, ms(225)));
    story.run_until("a quick node leads", |story| story.leader().is_some_and(|id| !slow.contains(&id)));
    story.run_for(ms(3000));
    let before = story.view().id;
    story.restart(hub);
    story.run_until("the next view is assigned", |story| story.view().id > before);
    assert!(slow.iter().all(|id| !story.view().holders.contains_key(id)), "{}", story.describe());
    let quick = story.nodes().into_iter().find(|id| !slow.contains(id) && *id != hub).unwrap();
    story.commit(quick, txn().add("berth", 1));
}

#[test]
fn a_delayed_command_does_not_undo_a_later_one() {
    for ends_with_it in [true, false] {
        let mut story = Story::new(7);
        let (leader, straggler) = (story.leader().unwrap(), NodeId(3));
        let nodes = match ends_with_it {
            true => Vec::from_iter((4..7).map(|id| story.member(NodeId(id)).clone())),
            false => vec![story.start_newcomer(0, 0)],
        };
        let (remove, add) =
            (Command::Remove(nodes.iter().map(|node| node.id).collect()), Command::Add(nodes));
        let (first, second) = if ends_with_it { (remove, add) } else { (add, remove) };
        // A removal can be taken back only while it waits, here for a majority of those who would stay.
        let down = [0, 1, 2].map(NodeId).into_iter().filter(|&id| ends_with_it && id != leader);
        let down = Vec::from_iter(down.take(2));
        down.iter().for_each(|&id| story.kill(id));
        story.run_for(ms(3000));
        // The operator gets no answer from one node, and asks another.
        story.hold(straggler, leader, Lane::Control);
        story.command(straggler, first.clone());
        story.command(leader, first.clone());
        if ends_with_it {
            story.run_for(ms(100));
            story.command(leader, second);
            story.run_for(ms(100));
        } else {
            // Nobody joins until the leader hears that the straggler has stored the order.
            story.run_until("the order is logged", |story| {
                views(story, leader).membership.joining == [NodeId(7)]
            });
            story.command(leader, second);
            story.run_until("it is taken back", |story| {
                views(story, leader).membership.removed == [NodeId(7)]
            });
        }
        story.release(straggler, leader);
        down.iter().for_each(|&id| story.start(id));
        story.run_for(ms(5000));
        assert_eq!(story.view().members.len(), 7, "after a late {first:?}");
    }
}

#[test]
fn after_a_view_change_the_oldest_transactions_go_first_and_a_slow_one_holds_nobody_long() {
    let mut story = Story::with(Setup::new(9).spread(3, 1).with(|s| s.limits.window = 1));
    let (hub, member) = story.hub_and_member();
    story.pause(hub);
    let mut submit = |body| {
        story.run_for(ms(10));
        story.submit(member, body)
    };
    let mut bookings = Vec::from_iter((0..20).map(|n| submit(txn().add(&format!("berth {n}"), 1))));
    submit(txn().work(ms(4000)).add("crane", 1));
    bookings.push(submit(txn().add("tug", 1)));
    let ends = Vec::from_iter(bookings.into_iter().map(|booking| {
        let ended = story.expect_commit(booking);
        assert!(ended.ended_at - ended.submitted_at < ms(1000));
        ended.ended_at
    }));
    assert!(ends.is_sorted() && ends[19] - ends[0] > ms(20), "they went all at once: {ends:?}");
}

#[test]
fn a_follower_learns_that_its_clock_stood_still_however_often_the_leader_has_stalled() {
    let mut story = Story::new(5);
    let (leader, follower) = (story.leader().unwrap(), story.plain_members()[0]);
    for _ in 0..40 {
        story.pause(leader);
        story.run_for(ms(200));
        story.resume(leader);
        story.run_for(ms(200));
    }
    assert_eq!((story.leader(), story.node(follower).unwrap().absences()), (Some(leader), 0));
    story.pause(follower);
    story.run_for(ms(2000));
    story.jump_clock(follower, -2_000_000);
    story.resume(follower);
    story.run_until("it knows that it was away", |story| story.node(follower).unwrap().absences() > 0);
}

#[test]
fn the_leader_of_two_learns_that_its_clock_stood_still() {
    let mut story = Story::new(2);
    let leader = story.leader().unwrap();
    story.run_for(ms(2000));
    assert_eq!(story.node(leader).unwrap().absences(), 0);
    story.pause(leader);
    story.run_for(ms(2000));
    story.jump_clock(leader, -2_000_000);
    story.resume(leader);
    story.run_until("it knows that it was away", |story| story.node(leader).unwrap().absences() > 0);
    assert_eq!(story.leader(), Some(leader));
}
