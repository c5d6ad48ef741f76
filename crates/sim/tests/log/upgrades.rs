//! The format rises under load, and a fault strikes at some moment of that.

use super::{cut_all_power, expect_filled, fill, power_cycle, small_log, start_all, three_cells};
use harbor_core::client::Failure;
use harbor_core::views::Command;
use harbor_core::{Format, Rare};
use harbor_sim::{Outcome, Story, ms, txn};

const OBJECTS: i64 = 200;

/// Until a checkpoint has ended, so that the log holds objects that nobody has written lately.
fn await_checkpoint(story: &mut Story) {
    let before = story.reached(Rare::CheckpointFinished);
    while story.reached(Rare::CheckpointFinished) < before + story.view().shards.len() as u64 {
        story.commit(story.view().root, txn().add("churn", 1).padded_to(2000));
    }
}

fn upgrade_through(fault: impl Fn(&mut Story)) {
    for seed in 0..12 {
        let old =
            small_log(three_cells()).seed(seed).with(|settings| settings.newest_format = Format::OLDEST);
        let mut story = Story::with(old);
        let nodes = story.nodes();
        fill(&mut story, nodes[0], OBJECTS);
        await_checkpoint(&mut story);
        story.install_build(Format::NEWEST);
        power_cycle(&mut story);
        assert_eq!(story.view().format, Format::OLDEST);

        let mut tickets = Vec::new();
        for step in 0..30 {
            tickets.extend(nodes.iter().map(|&node| story.submit(node, txn().add("berth", 1))));
            if step == 2 {
                story.command(nodes[7], Command::Upgrade(Format::NEWEST));
            }
            if step == 2 + 2 * seed {
                fault(&mut story);
            }
            story.run_for(ms(3));
        }
        start_all(&mut story);
        let outcomes = Vec::from_iter(tickets.into_iter().map(|ticket| story.wait_for(ticket).outcome));
        let count = |wanted: &[Outcome]| outcomes.iter().filter(|it| wanted.contains(it)).count() as i64;
        let (sure, in_doubt) =
            (count(&[Outcome::Committed]), count(&[Outcome::Lost, Outcome::Failed(Failure::Unknown)]));
        story.settle();
        let applied = story.read_on(nodes[0], "berth");
        assert!(
            (sure..=sure + in_doubt).contains(&applied),
            "seed {seed}: {applied} of {sure} and {in_doubt}"
        );

        // The fault may have lost the order.
        story.command(nodes[7], Command::Upgrade(Format::NEWEST));
        story.run_until("the format has risen", |story| story.view().format == Format::NEWEST);
        // First from a log of both formats, and then from the new one's checkpoints.
        for _ in 0..2 {
            power_cycle(&mut story);
            expect_filled(&mut story, OBJECTS);
            story.expect("berth", applied);
            await_checkpoint(&mut story);
        }
    }
}

#[test]
fn the_leader_is_killed() {
    upgrade_through(|story| {
        let leader = story.leader().expect("there is a leader");
        story.kill(leader);
    });
}

#[test]
fn a_home_and_its_standby_lose_their_disks() {
    upgrade_through(|story| {
        let shard = story.view().shards[0].clone();
        for node in shard.standby.into_iter().chain([shard.home]) {
            story.kill(node);
            story.wipe(node);
        }
    });
}

#[test]
fn the_power_fails() {
    upgrade_through(cut_all_power);
}
