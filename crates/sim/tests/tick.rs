//! A busy cell's tick.

use crate::cast;
use harbor_core::{NodeId, Rare, Time};
use harbor_sim::{Setup, Story, ms, txn};
use std::time::Duration;

const TICK: Duration = ms(8);
const TICKS_IN_AN_EPOCH: u32 = 4;

fn one_cell(tick: Duration) -> Story {
    let mut story = Story::with(Setup::new(7).with(|settings| {
        let (timing, epoch) = (&mut settings.timing, TICK * TICKS_IN_AN_EPOCH);
        (timing.tick, timing.epoch_interval, timing.longest_epoch_interval) = (tick, epoch, epoch);
    }));
    story.settle();
    assert_eq!(story.view().cells.len(), 1);
    story
}

/// Each of the nodes begins a transaction every millisecond, on an object of its own.
fn keep_busy(story: &mut Story, nodes: &[NodeId], ticks: u32) {
    for _ in 0..(TICK * ticks).as_millis() {
        for &node in nodes {
            let stack = format!("stack {node} at {:?}", story.now());
            story.submit(node, txn().add(&stack, 1));
        }
        story.run_for(ms(1));
    }
}

fn awaits_tick(story: &Story, node: NodeId) -> bool {
    story.node(node).unwrap().client().tick_by() != Time(0)
}

fn packets_sent(story: &Story, node: NodeId) -> u64 {
    story.node(node).unwrap().counters().packets_sent
}

#[test]
fn with_little_load_nothing_waits_for_a_tick() {
    let waits = [Duration::ZERO, TICK].map(|tick| {
        let mut story = one_cell(tick);
        let (_, member) = story.hub_and_member();
        let waits = Vec::from_iter((0..20).map(|number| {
            let ended = story.commit(member, txn().add(&format!("stack {number}"), 1));
            ended.ended_at - ended.submitted_at
        }));
        assert_eq!(story.reached(Rare::CellTicks), 0);
        waits
    });
    assert_eq!(waits[0], waits[1]);
}

#[test]
fn a_busy_hub_sends_each_member_one_packet_a_tick_with_its_fragments_among_them_and_one_more_for_laggards() {
    for (hurries, packets_a_tick) in [(false, 1), (true, 2)] {
        let mut story = one_cell(TICK);
        let ((hub, _), nodes) = (story.hub_and_member(), story.nodes());
        story.change_timing(hub, |timing| timing.hurries_laggards = hurries);
        keep_busy(&mut story, &nodes, 10);
        let (packets, ticks) = (packets_sent(&story, hub), story.reached(Rare::CellTicks));
        keep_busy(&mut story, &nodes, 100);
        let (packets, ticks) = (packets_sent(&story, hub) - packets, story.reached(Rare::CellTicks) - ticks);
        assert!((99..=101).contains(&ticks), "{ticks} ticks");
        // The standby is also sent each epoch's writes.
        let most =
            packets_a_tick * ticks * (nodes.len() as u64 - 1) + ticks / u64::from(TICKS_IN_AN_EPOCH) + 1;
        assert!(packets <= most, "{packets} packets in {ticks} ticks");
    }
}

#[test]
fn a_busy_hub_wakes_its_members_a_few_at_a_time_also_after_it_has_stood_still() {
    let mut story = Story::with(Setup { stores: true, ..Setup::new(24) }.with(|settings| {
        (settings.timing.tick, settings.timing.epoch_interval, settings.cell_size) = (TICK, TICK, Some(24));
    }));
    story.settle();
    let ((hub, _), nodes) = (story.hub_and_member(), story.nodes());
    keep_busy(&mut story, &nodes, 10);
    story.pause(hub);
    keep_busy(&mut story, &nodes, 3);
    story.resume(hub);
    keep_busy(&mut story, &nodes, 10);
    let promises = |story: &Story| {
        Vec::from_iter(nodes.iter().map(|&node| story.node(node).unwrap().client().tick_by()))
    };
    let woken = Vec::from_iter((0..16).map(|_| {
        let before = promises(&story);
        story.run_for(TICK / 8);
        before.iter().zip(promises(&story)).filter(|(old, new)| *old != new).count()
    }));
    assert!(woken.iter().sum::<usize>() >= nodes.len(), "{woken:?}");
    assert!(woken.iter().all(|&count| count <= nodes.len() / 3), "{woken:?}");
}

#[test]
fn an_idle_member_is_promised_no_tick_and_an_idle_cell_has_none() {
    let mut story = one_cell(TICK);
    let (busy, idle) = (story.plain_members()[0], story.plain_members()[1]);
    keep_busy(&mut story, &[busy], 10);
    assert!(awaits_tick(&story, busy) && !awaits_tick(&story, idle));
    story.commit(idle, txn().add("berth", 1));
    story.run_for(TICK * 12);
    let ticks = story.reached(Rare::CellTicks);
    story.run_for(TICK * 100);
    assert_eq!(story.reached(Rare::CellTicks), ticks);
    assert!(!awaits_tick(&story, busy) && !awaits_tick(&story, idle));
}

#[test]
fn a_member_that_does_not_answer_delays_nobody_s_tick() {
    let mut story = one_cell(TICK);
    let (mut nodes, late) = (story.nodes(), story.plain_members()[0]);
    keep_busy(&mut story, &nodes, 10);
    story.pause(late);
    nodes.retain(|&node| node != late);
    let ticks = story.reached(Rare::CellTicks);
    keep_busy(&mut story, &nodes, 20);
    assert!(story.reached(Rare::CellTicks) - ticks >= 19);
}

#[test]
fn a_member_that_has_lost_its_hub_counts_on_no_tick() {
    let mut story = one_cell(TICK);
    let (hub, member) = story.hub_and_member();
    keep_busy(&mut story, &[member], 10);
    assert!(awaits_tick(&story, member));
    story.kill(hub);
    story.run_for(TICK);
    assert!(!awaits_tick(&story, member));
    story.commit(member, txn().add("berth", 1));
}

/// Six cells in three sites, all of them busy, and their hubs.
fn busy_port() -> (Story, Vec<NodeId>) {
    let mut story = Story::with(cast::port().with(|settings| {
        let (timing, epoch) = (&mut settings.timing, TICK * TICKS_IN_AN_EPOCH);
        (timing.tick, timing.epoch_interval, timing.longest_epoch_interval) = (TICK, epoch, epoch);
    }));
    story.settle();
    let hubs = Vec::from_iter(story.view().hubs());
    keep_busy(&mut story, &hubs, 40);
    (story, hubs)
}

/// How far apart the hubs' next looks at their sockets are, at most, if they look once in each `span`.
fn skew(story: &Story, hubs: &[NodeId], span: Duration) -> Duration {
    let phases = Vec::from_iter(hubs.iter().map(|&hub| {
        let wait = story.node(hub).unwrap().next_look(story.clock(hub)) - story.clock(hub);
        assert!(!wait.is_zero() && wait <= span, "hub {hub} looks in {wait:?}");
        wait
    }));
    let gaps = phases.iter().flat_map(|one| phases.iter().map(|other| one.abs_diff(*other)));
    gaps.map(|gap| gap.min(span - gap)).max().unwrap()
}

#[test]
fn busy_hubs_fall_into_step_though_their_clocks_differ() {
    let (story, hubs) = busy_port();
    assert!(hubs.windows(2).all(|pair| story.clock(pair[0]) != story.clock(pair[1])));
    assert!(skew(&story, &hubs, TICK / 8) < TICK / 64);
}

#[test]
fn all_hubs_take_the_length_of_the_tick_from_the_root() {
    let (mut story, hubs) = busy_port();
    let root = story.view().root;
    story.change_timing(root, |timing| timing.tick = TICK * 2);
    keep_busy(&mut story, &hubs, 4);
    let ticks = story.reached(Rare::CellTicks);
    keep_busy(&mut story, &hubs, 100);
    let ticks = (story.reached(Rare::CellTicks) - ticks) / hubs.len() as u64;
    assert!((49..=51).contains(&ticks), "{ticks} ticks");
}

#[test]
fn a_hub_that_is_late_delays_no_other_hub_s_steps() {
    let (mut story, mut hubs) = busy_port();
    story.pause(hubs.pop().unwrap());
    let ticks = |story: &Story| story.reached(Rare::CellTicks);
    let before = ticks(&story);
    keep_busy(&mut story, &hubs, 20);
    assert!(ticks(&story) - before >= 19 * hubs.len() as u64);
}

#[test]
fn bug_440_a_tick_that_is_shorter_than_the_clock_can_tell_hangs_nobody() {
    let mut story = one_cell(TICK);
    let (hub, _) = story.hub_and_member();
    keep_busy(&mut story, &[hub], 10);
    for node in story.nodes() {
        story.change_timing(node, |timing| timing.tick = Duration::from_nanos(500));
    }
    let tickets =
        Vec::from_iter((0..100).map(|number| story.submit(hub, txn().add(&format!("stack {number}"), 1))));
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
}

#[test]
fn a_busy_cell_has_one_last_tick_when_the_root_ends_them() {
    let (mut story, hubs) = busy_port();
    let root = story.view().root;
    story.change_timing(root, |timing| timing.tick = Duration::ZERO);
    keep_busy(&mut story, &hubs, 2);
    let ticks = story.reached(Rare::CellTicks);
    keep_busy(&mut story, &hubs, 10);
    assert_eq!(story.reached(Rare::CellTicks), ticks);
    assert!(!hubs.iter().any(|&hub| awaits_tick(&story, hub)));
}

#[test]
fn a_cell_keeps_a_tick_only_while_it_fills_its_share_of_the_cores() {
    for (busy_gap, ticks) in [(ms(2), true), (ms(1) / 2, false)] {
        let mut story = one_cell(TICK);
        let nodes = story.nodes();
        nodes.iter().for_each(|&node| story.change_timing(node, |timing| timing.busy_gap = busy_gap));
        keep_busy(&mut story, &nodes, 20);
        assert_eq!(story.reached(Rare::CellTicks) > 0, ticks, "{busy_gap:?}");
    }
}

#[test]
fn a_hub_with_little_load_sleeps_through_no_packet() {
    let mut story = one_cell(TICK);
    let (hub, member) = story.hub_and_member();
    story.commit(member, txn().add("berth", 1));
    assert_eq!(story.node(hub).unwrap().next_look(story.clock(hub)), story.clock(hub));
}

#[test]
fn between_machines_the_root_sends_a_busy_hub_two_packets_a_tick() {
    let [every_look, every_fourth] = [1, 4].map(|looks| {
        let (mut story, hubs) = busy_port();
        for node in story.nodes() {
            story.change_timing(node, |timing| timing.directory_looks = looks);
        }
        let root = story.view().root;
        let before = packets_sent(&story, root);
        keep_busy(&mut story, &hubs, 20);
        (packets_sent(&story, root) - before) as f64 / 20.0 / hubs.len() as f64
    });
    assert!(every_look > 3.5 && every_fourth < 3.0, "{every_look} and {every_fourth}");
}

#[test]
fn epochs_that_are_slow_to_become_durable_last_several_ticks() {
    let [quick, slow] = [ms(1), ms(25)].map(|sync| {
        let mut setup = Setup { stores: true, ..Setup::new(7) }.with(|settings| {
            let timing = &mut settings.timing;
            (timing.tick, timing.packed_epoch_interval) = (TICK, Some(TICK));
            (timing.epoch_interval, timing.longest_epoch_interval) = (TICK * 4, TICK * 4);
        });
        setup.disk.sync = sync;
        let mut story = Story::with(setup);
        story.settle();
        let ((hub, _), nodes) = (story.hub_and_member(), story.nodes());
        let watermark = |story: &Story| story.node(hub).unwrap().status().log.watermark.0;
        keep_busy(&mut story, &nodes, 100);
        let before = watermark(&story);
        keep_busy(&mut story, &nodes, 60);
        watermark(&story) - before
    });
    assert!(quick >= 58 && slow <= 33, "{quick} and {slow} epochs in 60 ticks");
}
