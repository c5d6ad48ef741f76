//! Promises about locks, sick links and backlogs that were found broken. Where a bug is still open, its test is expected to fail.

mod backlogs;
mod older;
mod rebuilds;
mod spreading;
mod standstills;
mod views;

use harbor_core::views::Command;
use harbor_core::{Lane, NodeId, Settings};
use harbor_known_bugs::expect_failure;
use harbor_sim::experiment::{setup_for, simulate};
use harbor_sim::{MachineModel, Outcome, Setup, Story, Txn, ms, txn};
use harbor_workload::Workload;
use rayon::prelude::*;
use std::time::Duration;

fn story(change: impl FnOnce(&mut Settings)) -> Story {
    Story::with(Setup::new(3).with(change))
}

/// How long it takes to commit.
fn time_of(story: &mut Story, node: NodeId, body: Txn) -> Duration {
    let ended = story.commit(node, body);
    ended.ended_at - ended.submitted_at
}

/// Gives the feed an order, which takes a planned change of view.
fn ask_for_view(story: &mut Story) {
    let view = story.view();
    let mut policy = view.feed.policy.clone();
    policy.keep_ms += 1;
    story.command(view.root, Command::Feed(view.feed.revision + 1, policy));
}

#[test]
fn locked_reads_stay_locked_while_the_body_discovers_another_key() {
    let mut story = story(|_| {});
    let billing =
        story.submit(NodeId(1), txn().read("rate").work(ms(50)).discover().read("ship").work(ms(50)));
    story.run_for(ms(20));
    story.commit(NodeId(2), txn().add("rate", 1));
    let billing = story.expect_commit(billing);
    let seen = (billing.runs, billing.body.saw("rate"));
    assert_eq!(seen, (1, 0), "it was overtaken");
}

#[test]
fn locked_reads_stay_locked_while_the_body_discovers_a_key_that_is_in_use() {
    let mut story = story(|_| {});
    story.submit(NodeId(0), txn().add("ship", 1).work(ms(500)));
    let billing =
        story.submit(NodeId(1), txn().read("rate").work(ms(50)).discover().read("ship").work(ms(50)));
    story.run_for(ms(20));
    story.commit(NodeId(2), txn().add("rate", 1));
    let billing = story.expect_commit(billing);
    let seen = (billing.runs, billing.body.saw("rate"));
    expect_failure(901, "overtaken", || assert_eq!(seen, (1, 0), "it was overtaken"));
}

#[test]
fn a_majority_serves_beside_several_nodes_whose_data_connections_keep_being_reset() {
    serves_beside_resets(Setup::new(15));
}

#[test]
fn a_majority_serves_beside_such_nodes_on_other_seeds() {
    (1..=100).into_par_iter().for_each(|seed| serves_beside_resets(Setup::new(15).seed(seed)));
}

fn serves_beside_resets(setup: Setup) {
    let seed = setup.seed;
    let mut story = Story::with(Setup { thorough: false, ..setup });
    let (nodes, mut sick, mut tickets) = (story.nodes(), Vec::new(), Vec::new());
    for step in 0..12_000 {
        // The worst case: the sick minority are those that get the role one after another.
        let hub = story.view().cells[0].hub;
        if sick.len() < 7 && !sick.contains(&hub) {
            sick.push(hub);
        }
        for &node in &sick {
            nodes
                .iter()
                .filter(|&&peer| peer != node)
                .for_each(|&peer| story.break_link(node, peer, Lane::Data));
        }
        if step == 0 {
            tickets.extend(nodes.iter().map(|&node| (node, story.submit(node, txn().add("berth", 1)))));
        }
        story.run_for(ms(1));
    }
    tickets
        .retain(|(node, ticket)| !sick.contains(node) && story.outcome(*ticket) != Some(Outcome::Committed));
    assert_eq!(tickets, [], "sound nodes refused, on seed {seed}");
}

/// `experiments/peak/backlog.toml` in small, on machines that lose a third of their time. Returns the last second's p99.
fn p99_ms_after_a_rush_of(burst: u32) -> f64 {
    let keys = "writes = [2, 8], \
        pick = [{ share = 0.4, range = [0, 500], zipf = 0.6 }, { share = 0.6, range = [500, 50000] }]";
    let file = format!(
        r#"
        name = "backlog"
        nodes = 18
        objects = 50000
        value_bytes = [64, 192]
        warmup_s = 0.5
        duration_s = 6
        network = {{ sites = 3, racks_per_site = 2, rtt_ms = {{ rack = 0.2, site = 0.5, wide = 4 }}, jitter = 0.1 }}
        stream = [{{ name = "plan", rate = 1000, {keys} }}, {{ name = "rush", burst = {burst}, start_s = 2, {keys} }}]
        "#
    );
    let workload = Workload::parse(&file).unwrap();
    let setup = setup_for(&workload, 1).on(MachineModel { stolen: 0.3, ..MachineModel::NOISY });
    let report = simulate(&workload, setup, &mut |_| {});
    assert_eq!(report.violation, None);
    report.streams["plan"].seconds.last().unwrap().p99_ms.unwrap_or(f64::INFINITY)
}

#[test]
fn the_hottest_objects_work_off_a_backlog_though_hosts_steal_time() {
    let (calm, rushed) = rayon::join(|| p99_ms_after_a_rush_of(1), || p99_ms_after_a_rush_of(500));
    expect_failure(530, "backlog stays", || {
        assert!(rushed < 1.5 * calm, "the backlog stays: {rushed} ms, and {calm} ms with no rush");
    });
}
