//! Faults and guests that still cost more than they should. Each test is expected to fail.

use harbor_core::NodeId;
use harbor_core::client::Failure;
use harbor_core::line::Rights;
use harbor_core::quorum::{largest_minority, may_keep_code, write_quorum};
use harbor_known_bugs::expect_failure;
use harbor_sim::{DiskTrouble, Outcome, Setup, Story, ms, txn};
use std::collections::BTreeSet;
use std::time::Duration;

const HOUR: Duration = Duration::from_hours(1);

fn seated_guest(story: &mut Story, rights: Rights) -> NodeId {
    let guest = story.start_guest(0, 0, rights);
    story.run_until("the guest serves", |story| story.serves_newest(guest));
    guest
}

/// The others fall into thirds that do not reach each other.
fn leave_between(story: &mut Story, node: NodeId) {
    let others = Vec::from_iter(story.nodes().into_iter().filter(|&other| other != node));
    for thirds in [1, 2] {
        let (these, those) = others.split_at(others.len() * thirds / 3);
        story.partition(these, those);
    }
}

#[test]
fn an_epoch_that_keeps_its_code_outlasts_all_that_an_even_cluster_may_start_without() {
    let (old, new, k) = (5, 6, 2);
    let (lost, missing) = (largest_minority(new), 1);
    let is_readable = !may_keep_code(old, 0, new, 0) || write_quorum(old, k) - lost - missing >= k;
    assert!(is_readable, "too few fragments are left");
}

#[test]
fn a_node_whose_large_writes_failed_does_not_say_that_it_serves_once_it_is_idle() {
    let (mut story, [client, other]) = (Story::new(2), [0, 1].map(NodeId));
    story.lose_large_packets(client, other);
    story.lose_large_packets(other, client);
    let commits = |story: &mut Story| {
        let chart = story.submit(client, txn().add("chart", 1).padded_to(3000));
        story.happens_within(ms(300_000), |story| story.outcome(chart).is_some());
        story.outcome(chart) == Some(Outcome::Committed)
    };
    commits(&mut story);
    story.run_for(ms(30_000));
    let (claims, commits) = (story.is_serving(client), commits(&mut story));
    assert_eq!(claims, commits, "its word does not hold");
}

#[test]
fn an_idle_hub_that_could_commit_with_a_node_whose_reads_hang_says_that_it_serves() {
    let mut story = Story::new(3);
    let (hub, member) = story.hub_and_member();
    let third = story.nodes().into_iter().find(|id| ![hub, member].contains(id)).unwrap();
    (0..40).for_each(|n| _ = story.commit(hub, txn().set(&format!("crate {n}"), 1).padded_to(900_000)));
    story.set_disk_trouble(member, Some(DiskTrouble::Slow(ms(2))));
    story.restart(member);
    story.run_until("it audits its log", |story| {
        let status = story.node(member).unwrap().status();
        status.views.admitted && !status.log.loading
    });
    story.run_for(ms(100));
    let hung = DiskTrouble::SlowReadsUntil(story.now() + HOUR, HOUR);
    story.set_disk_trouble(member, Some(hung));
    story.kill(third);
    story.run_for(ms(15_000));
    let claims = story.is_serving(hub);
    story.commit(hub, txn().add("berth", 1));
    assert!(claims, "it denied that it serves");
}

#[test]
fn the_data_stays_spread_though_only_the_leader_reaches_everybody() {
    let mut story = Story::with(Setup::new(24).spread(3, 1));
    let homes = |story: &Story| BTreeSet::from_iter(story.view().shards.iter().map(|shard| shard.home)).len();
    assert!(homes(&story) > 1);
    let leader = story.leader().unwrap();
    leave_between(&mut story, leader);
    story.nodes().into_iter().for_each(|node| _ = story.submit(node, txn().add("berth", 1)));
    story.run_for(ms(15_000));
    expect_failure(1219, "one node", || assert!(homes(&story) > 1, "one node has all the data"));
}

#[test]
fn the_last_in_line_is_soon_elected_if_only_it_reaches_a_majority() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(127) });
    let last = story.plain_members().into_iter().rfind(|&node| Some(node) != story.leader()).unwrap();
    leave_between(&mut story, last);
    let booking = story.submit(last, txn().add("berth", 1));
    let outcome = story.wait_for(booking).outcome;
    assert_eq!(outcome, Outcome::Committed, "it refused");
}

#[test]
fn a_wrong_mtu_pauses_commits_only_at_first() {
    let mut story = Story::with(Setup { thorough: false, ..Setup::new(3) });
    for (a, b) in [(0, 1), (1, 2), (2, 0)] {
        story.lose_large_segments(NodeId(a), NodeId(b));
        story.lose_large_segments(NodeId(b), NodeId(a));
    }
    let pauses_in = |seconds| {
        let is_paused = |_: &u32| {
            let chart = story.submit(NodeId(0), txn().add("chart", 1).padded_to(5000));
            story.run_for(ms(1000));
            story.outcome(chart) != Some(Outcome::Committed)
        };
        (0..seconds).filter(is_paused).count()
    };
    let [_, later] = [120, 900].map(pauses_in);
    assert_eq!(later, 0, "they were paused again");
}

#[test]
fn a_waiter_outlasts_a_stall_though_its_item_came_late_in_it() {
    let mut story = Story::new(5);
    let (hub, _) = story.hub_and_member();
    let pop = story.submit(hub, txn().take("jobs"));
    story.run_for(ms(1000));
    story.isolate(&[hub]);
    story.submit(hub, txn().add("berth", 1));
    story.run_for(ms(7000));
    story.submit(hub, txn().add("jobs", 1));
    story.run_for(ms(2000));
    story.heal();
    let outcome = story.wait_for(pop).outcome;
    assert_ne!(outcome, Outcome::Failed(Failure::Unknown));
}

#[test]
fn an_indirect_heartbeat_counts_only_with_its_senders_key() {
    let anothers: fn(NodeId) -> NodeId = |node| NodeId(node.0 + 1);
    let mut story = Story::with(Setup { key_of: Some(anothers), ..Setup::new(9) });
    let (leader, node) = (story.leader().unwrap(), story.plain_members()[0]);
    let is_down = |story: &Story| story.node(leader).unwrap().status().views.down.contains(&node);
    let [alone, beside_others] = [story.nodes(), vec![leader]].map(|mut cut_from| {
        cut_from.retain(|&other| other != node);
        let start = story.now();
        story.partition(&[node], &cut_from);
        story.happens_within(ms(10_000), is_down);
        let took = story.now() - start;
        story.heal();
        story.run_for(ms(30_000));
        took
    });
    assert!(beside_others < alone + ms(500), "its timeout was put off from {alone:?} to {beside_others:?}");
}

#[test]
fn a_read_only_guest_does_not_hush_the_writers_for_seconds() {
    let mut story = Story::new(3);
    let viewer = seated_guest(&mut story, Rights::Read);
    story.hush(viewer, HOUR);
    story.run_for(ms(50));
    let ended = story.commit(NodeId(0), txn().add("berth", 1));
    let wait = ended.ended_at - ended.submitted_at;
    assert!(wait < ms(1000), "held up for {wait:?}");
}

#[test]
fn a_read_only_guests_hush_holds_up_a_newcomer_at_the_same_time_as_the_others() {
    let mut story = Story::new(3);
    let viewer = seated_guest(&mut story, Rights::Read);
    let (mut writers, mut tickets) = (vec![NodeId(0)], Vec::new());
    for step in 0..800 {
        if step == 400 {
            writers.push(seated_guest(&mut story, Rights::ReadWrite));
        }
        story.hush(viewer, HOUR);
        story.run_for(ms(100));
        tickets.push(Vec::from_iter(writers.iter().map(|&at| story.submit(at, txn().add("berth", 1)))));
    }
    let mut is_held = |ticket: &_| {
        let ended = story.expect_commit(*ticket);
        ended.ended_at - ended.submitted_at > ms(3000)
    };
    assert!(tickets[400..].iter().any(|both| both.iter().all(&mut is_held)), "they were never held together");
}

#[test]
fn read_only_guests_that_keep_asking_get_a_long_hush_in_the_end_but_little_of_the_time() {
    let mut story = Story::new(3);
    let viewers = [(); 2].map(|()| seated_guest(&mut story, Rights::Read));
    let (start, mut waits) = (story.now(), Vec::new());
    while story.now() - start < ms(66_000) {
        story.hush(viewers[waits.len() % 2], HOUR);
        story.run_for(ms(100));
        let ended = story.commit(NodeId(0), txn().add("berth", 1));
        waits.push(ended.ended_at - ended.submitted_at);
    }
    waits.retain(|&wait| wait > ms(100));
    let all: Duration = waits.iter().sum();
    assert!(all < ms(8000) && waits.iter().any(|&wait| wait > ms(3500)), "{waits:?}");
}
