//! Bugs that random runs found, retold as stories: a seed's fate changes with every change to the protocol.

use harbor_core::NodeId;
use harbor_core::client::Failure;
use harbor_core::views::Command;
use harbor_sim::{Outcome, Setup, Story, ms, txn};
use std::time::Duration;

#[test]
fn a_clock_that_jumps_back_stops_no_timer() {
    let mut story = Story::with(Setup::new(5).with(|settings| settings.timing.link_interval = ms(1)));
    let (hub, member) = story.hub_and_member();
    story.commit(member, txn().add("berth", 1));
    story.jump_clock(hub, -3_600_000_000);
    let booking = story.submit(member, txn().add("berth", 1));
    assert!(story.happens_within(ms(50), |story| story.outcome(booking).is_some()));
    story.expect("berth", 2);
}

/// Newcomers enter the next view while the old one still serves.
fn all_have_left(story: &Story, old: harbor_core::ViewId) -> bool {
    story.nodes().into_iter().all(|id| story.node(id).unwrap().view().is_some_and(|view| view.id > old))
}

#[test]
fn a_long_change_of_membership_leaves_nobody_in_doubt() {
    let give_up_after = ms(500);
    let mut setup = Setup::new(3);
    setup.disk.sync = ms(20);
    let mut story = Story::with(setup.with(|settings| {
        settings.timing.give_up_after = give_up_after;
        settings.limits.segment_bytes = 8192;
    }));
    for batch in 0..60 {
        let load = (0..100).fold(txn(), |load, number| load.set(&format!("stack {batch} {number}"), 1));
        story.commit(NodeId(0), load.padded_to(2000));
    }
    // With two at once, the whole state is logged afresh.
    let (old_view, newcomers) = (story.view().id, [(); 2].map(|()| story.start_newcomer(0, 0)));
    story.command(NodeId(0), Command::Add(newcomers.into()));
    story.run_until("the change begins", |story| all_have_left(story, old_view));
    let booking = story.submit(NodeId(0), txn().add("berth", 1));
    let ended = story.expect_commit(booking);
    assert!(
        ended.ended_at - ended.submitted_at > 2 * give_up_after,
        "the change was too quick to show anything"
    );
}

#[test]
fn the_only_member_that_stays_may_crash_at_any_moment_of_a_shrink() {
    for delay in (0..15_000).step_by(250) {
        let mut story = Story::new(5);
        let stays = NodeId(4);
        story.commit(stays, txn().add("berth", 1));
        story.command(stays, Command::Remove((0..4).map(NodeId).collect()));
        story.run_until("the change begins", |story| story.view().members.len() == 1);
        story.run_for(Duration::from_micros(delay));
        story.kill(stays);
        story.run_for(ms(1000));
        story.start(stays);
        story.run_until("it serves", |story| story.serves_newest(stays));
        assert_eq!(story.read_on(stays, "berth"), 1);
    }
}

#[test]
fn deaf_candidates_do_not_keep_the_majority_from_an_election() {
    for size in [15, 47, 120] {
        let mut story = Story::with(Setup::new(size).spread(3, 2));
        story.run_for(ms(1000));
        // The leader, and the plain members that are first in line to succeed it.
        let (mut deaf, view) = (story.plain_members(), story.view());
        deaf.sort_by_key(|&id| {
            let cell = &view.cells[view.cell_of(id).unwrap()];
            (story.leader() != Some(id), cell.members.iter().position(|&member| member == id))
        });
        deaf.truncate((size - 1) / 2);
        let others: Vec<_> = story.nodes().into_iter().filter(|id| !deaf.contains(id)).collect();
        story.partition_one_way(&others, &deaf);
        story.commit(others[0], txn().add("berth", 1));
    }
}

#[test]
fn a_long_copy_of_a_table_leaves_nobody_in_doubt_unless_cut_off() {
    for is_cut_off in [false, true] {
        let mut setup = Setup::new(9).spread(3, 1);
        (setup.network.rack_rtt, setup.network.site_rtt) = (ms(4), ms(4));
        let mut story = Story::with(setup.with(|settings| {
            settings.cell_size = Some(3);
            settings.timing.give_up_after = ms(1000);
            settings.limits.segment_bytes = 8192;
        }));
        for batch in 0..60 {
            let load = (0..100).fold(txn(), |load, number| load.set(&format!("stack {batch} {number}"), 1));
            story.commit(NodeId(0), load.padded_to(2000));
        }
        // More members mean more shards, and each new home copies its share from the old ones.
        let old_view = story.view().id;
        let newcomers = (0..9).map(|number| story.start_newcomer(number % 3, 1)).collect();
        story.command(NodeId(0), Command::Add(newcomers));
        story.run_until("the change begins", |story| all_have_left(story, old_view));
        let (view, leader) = (story.view(), story.leader().unwrap());
        let cell =
            view.cells.iter().find(|cell| !cell.members.contains(&leader) && cell.members[0].0 < 9).unwrap();
        let booking = story.submit(cell.members[0], txn().add("berth", 1));
        if is_cut_off {
            story.run_for(ms(500));
            story.isolate(&cell.members);
            assert!(story.happens_within(ms(2500), |story| story.outcome(booking).is_some()));
            assert_eq!(story.outcome(booking), Some(Outcome::Failed(Failure::Unavailable)));
        } else {
            story.expect_commit(booking);
        }
    }
}

#[test]
fn exactly_half_of_a_cluster_commits_nothing() {
    let mut story = Story::new(4);
    let (hub, member) = story.hub_and_member();
    story.commit(member, txn().add("berth", 1));
    story.isolate(&[hub, member]);
    let booking = story.submit(member, txn().add("berth", 1));
    story.run_until("it gives up", |story| story.outcome(booking).is_some());
    assert!(matches!(story.outcome(booking), Some(Outcome::Failed(_))));
}

#[test]
fn a_run_of_views_that_never_open_leaves_nobody_in_doubt() {
    let mut story = Story::with(Setup::new(60).spread(3, 2));
    let (member, began) = (NodeId(59), story.now());
    let booking = story.submit(member, txn().add("berth", 1));
    while story.now() - began < ms(12_000) {
        let view = story.view();
        story.pause(view.root);
        story.run_until("the root is replaced", |story| story.view().id > view.id);
        story.resume(view.root);
    }
    assert_eq!(story.outcome(booking), None);
    story.expect_commit(booking);
}

#[test]
fn a_body_is_not_charged_for_the_time_that_its_node_takes_to_start_it() {
    let mut setup = Setup::new(3);
    setup.loop_time = ms(2);
    let mut story = Story::with(setup.with(|settings| {
        (settings.timing.turn_deadline, settings.timing.body_limit) = (ms(10), ms(49));
    }));
    let (_, member) = story.hub_and_member();
    for number in 0..40 {
        // Other inputs keep the node busy, so that the body starts only at the next turn of its loop.
        story.submit(member, txn().read("tide"));
        let body = txn().discover().work(Duration::from_micros(48_900)).set(&format!("berth {number}"), 1);
        let booking = story.submit(member, body);
        while story.outcome(booking).is_none() {
            story.submit(member, txn().read("tide"));
            story.run_for(Duration::from_micros(700 + 13 * number));
        }
        story.expect_commit(booking);
    }
}

/// One home is full, and its news of that comes late in the new view.
#[test]
fn a_view_change_lets_no_backlog_past_the_memory_limit() {
    let refused = Outcome::Failed(Failure::OutOfMemory);
    for slow_cell in 0..3 {
        let mut story =
            Story::with(Setup::new(30).spread(3, 1).with(|settings| settings.memory_limit = Some(4000)));
        let members = story.plain_members();
        let mut fill = (0..).map(|number| txn().add(&format!("box {number}"), 1));
        for body in fill.by_ref() {
            let ticket = story.submit(members[0], body);
            if story.wait_for(ticket).outcome == refused {
                break;
            }
        }
        story.run_for(ms(500));
        let (root, hub) = (story.view().root, story.view().cells[slow_cell].hub);
        story.slow(hub, ms(20));
        story.kill(root);
        let backlog =
            Vec::from_iter(members.iter().zip(fill).map(|(&member, body)| story.submit(member, body)));
        backlog.into_iter().for_each(|ticket| assert_eq!(story.wait_for(ticket).outcome, refused));
    }
}
