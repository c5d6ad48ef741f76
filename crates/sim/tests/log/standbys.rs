//! Nothing waits for a standby, so its loss ends no view. When it is back it catches up by itself.

use super::{await_view_after, expect_filled, fill, three_cells};
use harbor_core::views::Command;
use harbor_core::{Lane, NodeId, Rare};
use harbor_sim::{Setup, Story, ms, txn};

/// The standby of the first shard is struck, misses some writes, and comes back. Then it must take over.
fn outlives(strike: impl Fn(&mut Story, NodeId, NodeId), mend: impl Fn(&mut Story, NodeId)) -> Story {
    // Small windows, so that a link that is not read soon has a backlog.
    let mut story = Story::with(three_cells().with(|settings| settings.limits.window_bytes = 64 << 10));
    let view = story.view();
    let (home, standby) = (view.shards[0].home, view.shards[0].standby.expect("the shard has a standby"));
    assert!(!view.needs(standby));
    let berth = story.name_at(home, "berth");
    fill(&mut story, home, 400);

    strike(&mut story, home, standby);
    for _ in 0..300 {
        let ended = story.commit(home, txn().add(&berth, 1).padded_to(1000));
        assert!(ended.ended_at - ended.submitted_at < ms(50));
        story.run_for(ms(20));
    }
    mend(&mut story, standby);
    story.run_for(ms(1000));
    story.commit(home, txn().add(&berth, 1));
    story.run_for(ms(1000));
    assert_eq!(story.view().id, view.id);

    story.kill(home);
    await_view_after(&mut story, view.id);
    assert_eq!((story.home_of(&berth), story.reached(Rare::ShardRebuiltFromFragments)), (standby, 0));
    expect_filled(&mut story, 400);
    story.expect(&berth, 301);
    story
}

#[test]
fn a_standby_is_killed() {
    outlives(|story, _, standby| story.kill(standby), |story, standby| story.start(standby));
}

#[test]
fn a_standby_is_asked_to_stop() {
    let stop = |story: &mut Story, _, standby| {
        story.command(standby, Command::StepDown);
        story.run_for(ms(500));
        story.kill(standby);
    };
    outlives(stop, |story, standby| story.start(standby));
}

#[test]
fn a_standby_loses_some_updates() {
    let lose = |story: &mut Story, home, standby| story.hold(home, standby, Lane::Data);
    outlives(lose, |story, standby| {
        let home = story.view().shards[0].home;
        story.break_link(home, standby, Lane::Data)
    });
}

#[test]
fn a_home_keeps_no_endless_backlog_for_a_paused_standby() {
    let story = outlives(|story, _, standby| story.pause(standby), |story, standby| story.resume(standby));
    assert!(story.reached(Rare::StandbyBeganAgain) > 0, "it was sent every update");
}

/// The new view uses the numbers of epochs that reached no disk. The standby still has their updates.
#[test]
fn a_standby_that_misses_the_start_of_a_view_applies_no_epoch_that_its_recovery_dropped() {
    for dropped in 1..=12 {
        let mut story = Story::with(three_cells());
        let view = story.view();
        let shard = view.shards.iter().find(|shard| shard.home != view.root).unwrap();
        let (home, standby) = (shard.home, shard.standby.expect("the shard has a standby"));
        let [berth, crane] = ["berth", "crane"].map(|prefix| story.name_at(home, prefix));
        story.commit(home, txn().set(&berth, 1));
        story.run_for(ms(1000));

        let links = view.cells.iter().flat_map(|cell| cell.members.iter().map(|&member| (cell.hub, member)));
        let links = Vec::from_iter(links.filter(|(hub, member)| hub != member));
        links.iter().for_each(|&(hub, member)| story.hold(hub, member, Lane::Data));
        let tickets = Vec::from_iter((0..dropped).map(|_| {
            story.run_for(ms(10));
            story.submit(home, txn().add(&crane, 1))
        }));
        story.run_for(ms(10));
        story.hold(home, standby, Lane::Data);
        story.kill(view.root);
        story.run_until("there is a new view", |story| story.view().id > view.id);
        story.run_for(ms(20));
        links.iter().for_each(|&(hub, member)| story.release(hub, member));
        tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
        story.commit(home, txn().set(&berth, 2));
        story.break_link(home, standby, Lane::Data);
        story.run_for(ms(2000));

        let view = story.view();
        story.kill(home);
        await_view_after(&mut story, view.id);
        assert_eq!(story.home_of(&berth), standby);
        story.expect(&berth, 2);
        story.expect(&crane, dropped);
    }
}

/// Each of the two that stay is a hub and the other's standby, so commits and pages share one link.
#[test]
fn no_commit_waits_behind_a_whole_table_on_its_way_to_a_standby() {
    let mut setup = Setup::new(3).spread(3, 1).with(|settings| settings.limits.window_bytes = 2 << 10);
    let round_trip = ms(20);
    (setup.network.wide_rtt, setup.settings.timing.widest_rtt) = (round_trip, round_trip);
    let mut story = Story::with(setup);
    let (view, writer, leaver) = (story.view(), NodeId(0), NodeId(2));
    for n in 0..400 {
        story.commit(writer, txn().set(&format!("crate{n}"), 1).padded_to(1000));
    }
    story.command(writer, Command::Remove(vec![leaver]));
    await_view_after(&mut story, view.id);
    for _ in 0..50 {
        let ended = story.commit(writer, txn().add("berth", 1));
        let took = ended.ended_at - ended.submitted_at;
        assert!(took < 20 * round_trip, "a commit took {took:?}, and a table needs over 100 round trips");
    }
}

/// Each node is stopped as soon as the one before would answer `/ready`.
#[test]
fn a_rolling_restart_that_waits_for_each_node_rebuilds_no_shard() {
    let mut story = Story::with(Setup::new(3).with(|settings| settings.limits.window_bytes = 16 << 10));
    fill(&mut story, NodeId(0), 8000);
    let is_ready = |story: &Story, node| {
        let status = story.node(node).unwrap().status();
        status.serving && status.counts() && !status.views.awaits_standbys
    };
    for node in story.nodes().into_iter().cycle().take(6) {
        story.command(node, Command::StepDown);
        story.run_until("it has handed over", |story| {
            !story.view().needs(node)
                && story.leader().is_some_and(|it| it != node && story.serves_newest(it))
        });
        story.restart(node);
        story.run_until("it is ready", |story| {
            assert!(
                story
                    .nodes()
                    .into_iter()
                    .all(|it| it == node || !story.node(it).unwrap().status().views.awaits_standbys)
            );
            is_ready(story, node)
        });
        assert!(story.nodes().into_iter().all(|it| !super::status(&story, it).copying));
    }
    assert_eq!(story.reached(Rare::ShardRebuiltFromFragments), 0);
    expect_filled(&mut story, 400);
}
