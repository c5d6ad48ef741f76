//! The scheduler that admits in rounds.

use crate::cast::{cell, port};
use harbor_core::Rare;
use harbor_core::client::Failure;
use harbor_core::settings::Scheduler;
use harbor_sim::experiment::{setup_for, simulate};
use harbor_sim::{MachineModel, Outcome, Story, ms, named, txn};
use harbor_workload::Workload;

#[test]
fn a_storm_visits_each_member_about_once_with_no_retry() {
    let mut story = Story::with(port());
    let nodes = story.nodes().repeat(8);
    let ask = |(number, &node)| {
        (node, story.submit(node, txn().add("berth", 1).add(&format!("stack {number}"), 1)))
    };
    let mut order = Vec::new();
    for (node, ticket) in Vec::from_iter(nodes.iter().enumerate().map(ask)) {
        let ended = story.expect_commit(ticket);
        assert_eq!(ended.trace.retries, 0);
        order.push((ended.body.saw("berth"), node));
    }
    order.sort();
    let moves = order.windows(2).filter(|pair| pair[0].1 != pair[1].1).count();
    assert!(moves < 80, "{moves} moves for 60 members");
    assert!(story.reached(Rare::TourGoesOn) > 0);
}

#[test]
fn a_body_that_holds_one_hot_object_up_delays_no_other() {
    let mut story = Story::with(port());
    let (_, [alice]) = cell(&story, 0);
    let blocker = story.submit(alice, txn().add("north", 1).work(ms(180)));
    story.run_for(ms(10));
    let [_, south] = ["north", "south"].map(|berth| {
        Vec::from_iter(
            story.nodes().repeat(2).into_iter().map(|node| story.submit(node, txn().add(berth, 1))),
        )
    });
    south.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    assert_eq!(story.outcome(blocker), None);
    assert!(story.reached(Rare::LateTurnLeftBehind) > 0);
}

#[test]
fn a_backlog_of_long_bodies_stays_parked_and_is_withdrawn_once_it_is_given_up() {
    let mut story = Story::with(port());
    let nodes = story.nodes();
    let parked = |story: &Story| story.node(story.view().root).unwrap().sighting(named("crane")).parked.len();
    let lifts = Vec::from_iter((0..600).map(|number| {
        story.run_for(ms(1) / 2);
        story.submit(nodes[number * 23 % 60], txn().add("crane", 1).work(ms(10)).deadline_in(ms(500)))
    }));
    assert!(parked(&story) > 300, "{} are parked", parked(&story));
    let refusal = Outcome::Failed(Failure::DeadlineMissed);
    let committed = lifts.iter().filter(|&&ticket| story.wait_for(ticket).outcome != refusal).count();
    assert!(story.happens_within(ms(500), |story| parked(story) == 0), "{} are still parked", parked(&story));
    story.expect("crane", committed as i64);
}

#[test]
fn a_backlog_waits_in_the_lobby_and_is_withdrawn_from_there_too() {
    let mut story = Story::with(port().with(|settings| settings.limits.line = 10));
    let nodes = story.nodes();
    let moves = Vec::from_iter((0..3000).map(|number| {
        let [from, to] = [number % 499, 499 + number % 503].map(|stack| format!("stack {stack}"));
        let deadline = ms(if number % 2 == 0 { 15 } else { 60_000 });
        story.submit(nodes[number * 7 % 60], txn().add(&from, -1).add(&to, 1).deadline_in(deadline))
    }));
    let refusal = Outcome::Failed(Failure::DeadlineMissed);
    assert!(moves.iter().step_by(2).any(|&ticket| story.wait_for(ticket).outcome == refusal));
    moves.iter().skip(1).step_by(2).for_each(|&ticket| _ = story.expect_commit(ticket));
    assert!(story.reached(Rare::RequestWaitsInLobby) > 1000);
}

#[test]
fn a_backlog_of_long_bodies_keeps_nobody_else_in_the_lobby() {
    let mut story = Story::with(port().with(|settings| settings.limits.line = 10));
    let nodes = story.nodes();
    for number in 0..600 {
        story.run_for(ms(1) / 2);
        story.submit(nodes[number * 23 % 60], txn().add("crane", 1).work(ms(10)));
    }
    assert!(story.node(story.view().root).unwrap().sighting(named("crane")).parked.len() > 300);
    let ended = story.commit(nodes[7], txn().add("gate", 1));
    assert!(ended.ended_at - ended.submitted_at < ms(50), "{:?}", ended.ended_at - ended.submitted_at);
}

/// The share of what is offered in the last second that is acknowledged in it, on twelve harsh hosts.
fn share_held(seed: u64, scheduler: Scheduler, window: usize, rate: u32, pick: &str) -> f64 {
    let file = format!(
        r#"
        name = "harsh"
        nodes = 48
        objects = 50000
        value_bytes = [16, 16]
        warmup_s = 0.5
        duration_s = 3
        network = {{ sites = 3, racks_per_site = 4, rtt_ms = {{ rack = 0.2, site = 0.5, wide = 4 }}, jitter = 0.1 }}
        stream = [{{ name = "plan", rate = {rate}, writes = [2, 4], pick = [{pick}] }}]
        "#
    );
    let workload = Workload::parse(&file).unwrap();
    let setup = setup_for(&workload, seed).on(MachineModel::HARSH).with(|settings| {
        (settings.scheduler, settings.limits.window, settings.cell_size) = (scheduler, window, Some(4));
        // No link of these hosts stalls by itself.
        settings.timing.reroute_after = None;
    });
    let report = simulate(&workload, setup, &mut |_| {});
    assert!(report.verified, "{report}");
    report.streams["plan"].seconds[2].acknowledged as f64 / f64::from(rate)
}

/// One second of one seed has a tenth more or less, by where its stalls fall.
#[test]
fn on_harsh_hosts_rounds_hold_a_peak_that_arrival_order_does_not() {
    let peak = "{ share = 0.4, range = [0, 500], zipf = 0.6 }, { share = 0.6, range = [500, 50000] }";
    let mean =
        |scheduler| (1..=4).map(|seed| share_held(seed, scheduler, 600, 6000, peak)).sum::<f64>() / 4.0;
    let [rounds, fifo] = [Scheduler::Rounds, Scheduler::Fifo].map(mean);
    assert!(rounds > 0.85 && fifo < 0.6, "{rounds} against {fifo}");
}

/// Windows of this size would let two thirds through, if they did not stretch.
#[test]
fn on_harsh_hosts_the_window_does_not_cap_the_rate() {
    let share = share_held(1, Scheduler::Rounds, 4, 3000, "{ share = 1, range = [0, 50000] }");
    assert!(share > 0.85, "{share}");
}

/// These machines can commit about 87,000 a second. The directory could hold a second's worth, and all of that would be late.
#[test]
fn twice_the_load_with_short_deadlines_commits_most_of_what_the_machines_can() {
    let file = r#"
        name = "overload"
        nodes = 60
        objects = 300_000
        value_bytes = [64, 192]
        warmup_s = 0
        duration_s = 3
        network = { sites = 3, racks_per_site = 2, rtt_ms = { rack = 0.2, site = 0.5, wide = 4 }, jitter = 0.1 }
        stream = [{ name = "plan", rate = 160_000, deadline_s = 0.5, writes = [2, 8], pick = [
            { share = 0.4, range = [0, 50_000], zipf = 0.6 }, { share = 0.6, range = [50_000, 300_000] }] }]
        "#;
    let workload = Workload::parse(file).unwrap();
    let setup = setup_for(&workload, 1).on(MachineModel::SLOW).with(|settings| settings.cell_size = Some(10));
    let report = simulate(&workload, setup, &mut |_| {});
    let seconds = &report.streams["plan"].seconds;
    assert!(report.verified && seconds[1].acknowledged + seconds[2].acknowledged > 2 * 62_000, "{seconds:?}");
}
