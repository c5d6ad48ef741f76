//! Bodies that discover their objects, between distant sites: a conflict among neighbours stays among them.

use crate::cast::{cell, port};
use harbor_core::client::MAX_RETRIES;
use harbor_core::{NodeId, Rare};
use harbor_sim::experiment::{setup_for, simulate};
use harbor_sim::{Story, Ticket, Txn, ms, txn};
use harbor_workload::{Report, Workload};

const WIDE_MS: u64 = 36;
const LINKS: usize = 20;

/// `far-yards.toml` on a fifth of its nodes. The stream `at hand` declares its objects, and shows what the log costs.
fn far_yards(streams: &str, faults: &str) -> Report {
    let file = format!(
        r#"
        name = "test"
        nodes = 18
        objects = 30_000
        value_bytes = [16, 64]
        warmup_s = 0
        duration_s = 5
        fault = [{faults}]
        stream = [
            {{ name = "at hand", rate = 300, writes = [1, 1], pick = [{{ share = 1, range = [9_000, 9_018], affinity = "node" }}] }},
            {streams}
        ]
        network = {{ sites = 3, racks_per_site = 2, rtt_ms = {{ rack = 0.2, site = 0.5, wide = {WIDE_MS} }}, jitter = 0.1 }}
        "#
    );
    let workload = Workload::parse(&file).unwrap();
    let setup = setup_for(&workload, 1).with(|settings| settings.cell_size = Some(3));
    let report = simulate(&workload, setup, &mut |_| {});
    assert!(report.verified, "{report}");
    assert!(report.streams.values().all(|stream| stream.refused + stream.unanswered == 0), "{report}");
    assert_eq!(report.counters.get(Rare::BodyResortsToPriorityToken.text()), None, "{report}");
    report
}

fn chains(more: &str, picks: &str) -> String {
    format!("{{ writes = [3, 8], access = 'discovered', {more}, pick = [{picks}] }},")
}

fn own_yards(affinity: &str) -> String {
    let pick = format!("{{ share = 1, range = [0, 5_400], affinity = '{affinity}' }}");
    chains("name = 'chain', rate = 5_000", &pick)
}

#[track_caller]
fn expect_calm_from(second: usize, factor: f64, report: &Report) {
    let at_hand = report.streams["at hand"].seconds.last().unwrap().p99_ms.unwrap();
    for second in &report.streams["chain"].seconds[second..] {
        assert!(second.p99_ms.unwrap() <= at_hand * factor, "{second:?}, against {at_hand} ms\n{report}");
    }
}

#[test]
fn chains_through_the_objects_of_a_node_a_rack_or_a_site_recover_from_a_cold_start() {
    for affinity in ["node", "rack", "site"] {
        expect_calm_from(2, 1.5, &far_yards(&own_yards(affinity), ""));
    }
}

#[test]
fn local_chains_come_through_a_view_change() {
    for affinity in ["node", "site"] {
        let report = far_yards(&own_yards(affinity), "{ at_s = 1, do = 'kill', target = 'role:root' }");
        assert!(report.view_changes > 0);
        expect_calm_from(4, 1.5, &report);
    }
}

#[test]
fn local_chains_come_through_a_move_to_another_site() {
    let pick = |range| format!("{{ share = 1, range = {range}, affinity = 'node' }}");
    let before =
        chains("name = 'before', rate = 3_400, from_nodes = [0, 12], stop_s = 2", &pick("[1_800, 7_200]"));
    let after =
        chains("name = 'chain', rate = 3_400, from_nodes = [6, 18], start_s = 2", &pick("[0, 5_400]"));
    expect_calm_from(4, 1.5, &far_yards(&(before + &after), ""));
}

/// The slowest hundredth fetch two objects from afar, one after the other. That takes as long as the log twice.
#[test]
fn a_few_distant_objects_do_not_spread_their_delay() {
    let picks =
        "{ share = 0.95, range = [0, 5_400], affinity = 'node' }, { share = 0.05, range = [10_000, 30_000] }";
    expect_calm_from(2, 3.5, &far_yards(&chains("name = 'chain', rate = 5_000", picks), ""));
}

/// Also a cell in another site than the root.
fn far_port() -> (Story, usize) {
    far_port_of(0)
}

fn far_port_of(seed: u64) -> (Story, usize) {
    let mut setup = port().seed(seed);
    (setup.network.wide_rtt, setup.settings.timing.widest_rtt) = (ms(WIDE_MS), ms(WIDE_MS));
    let story = Story::with(setup);
    let site_of = |node| story.member(node).site;
    let view = story.view();
    let far = view.cells.iter().position(|cell| site_of(cell.hub) != site_of(view.root)).unwrap();
    (story, far)
}

/// Slowly discovers its links, after the tide.
fn chaser(start: Txn) -> Txn {
    (0..LINKS).fold(start, |body, link| body.work(ms(2)).read(&format!("link {link}")))
}

fn writing_chaser() -> Txn {
    chaser(txn().discover().add("tide", 1_000_000))
}

fn bring_links(story: &mut Story, node: NodeId) {
    story.commit(
        node,
        (0..LINKS).fold(txn().add("tide", 0), |body, link| body.add(&format!("link {link}"), 1)),
    );
}

/// Each of `rivals` submits that body every 2 ms, until the chase has committed. Returns its retries.
fn chase_against(story: &mut Story, chase: Ticket, rivals: &[NodeId], body: &Txn) -> u8 {
    let (mut tickets, start) = (Vec::new(), story.now());
    while !story.happens_within(ms(2), |story| story.outcome(chase).is_some()) {
        assert!(story.now() - start < ms(20_000), "the chase never ends");
        tickets.extend(rivals.iter().map(|&rival| story.submit(rival, body.clone())));
    }
    tickets.into_iter().for_each(|ticket| _ = story.expect_commit(ticket));
    story.expect_commit(chase).trace.retries
}

fn writer() -> Txn {
    txn().add("tide", 1)
}

#[test]
fn neither_a_holder_nor_the_neighbours_who_wait_for_it_go_to_the_root() {
    for start in [txn().discover().add("tide", 1_000_000), txn().discover().read("tide")] {
        let (mut story, far) = far_port();
        let (_, [alice, bob]) = cell(&story, far);
        bring_links(&mut story, alice);
        let chase = story.submit(alice, chaser(start));
        assert_eq!(chase_against(&mut story, chase, &[bob], &writer()), 2);
        assert!(story.reached(Rare::WriterWaitsForReservation) > 0);
        assert!(story.expect_commit(chase).trace.directory < ms(WIDE_MS));
    }
}

#[test]
fn reservations_hold_in_a_cluster_with_one_hub() {
    let mut story = Story::new(5);
    let chase = story.submit(NodeId(1), writing_chaser());
    assert_eq!(chase_against(&mut story, chase, &[NodeId(2), NodeId(3)], &writer()), 2);
}

/// It loses a second run only if a neighbour's request comes just before its own, with which it first reserves.
#[test]
fn a_holder_keeps_its_neighbours_out_while_it_fetches_from_afar_and_no_longer() {
    let retries = Vec::from_iter((0..12).map(|seed| {
        let (mut story, far) = far_port_of(seed);
        let (_, [alice, bob]) = cell(&story, far);
        story.commit(bob, writer());
        let chase = story.submit(
            alice,
            (0..5).fold(txn().add("tide", 1).discover(), |body, n| body.add(&format!("far {n}"), 1)),
        );
        let retries = chase_against(&mut story, chase, &[bob], &writer());
        let waits = story.reached(Rare::WriterWaitsForReservation);
        story.expect("far 4", 1);
        story.commit(bob, writer());
        assert_eq!(story.reached(Rare::WriterWaitsForReservation), waits);
        retries
    }));
    let took = |count| retries.iter().filter(|&&it| it == count).count();
    assert!(took(1) >= 4 && took(1) + took(2) == retries.len(), "{retries:?}");
}

#[test]
fn a_holder_that_dies_while_its_request_is_above_leaves_no_reservation_below() {
    let (mut story, far) = far_port();
    let ((_, [alice, bob]), (_, [carol])) = (cell(&story, far), cell(&story, far ^ 1));
    story.commit(bob, writer());
    story.submit(alice, writing_chaser());
    let mut writes = Vec::new();
    while !story.happens_within(ms(2), |story| story.reached(Rare::WriterWaitsForReservation) > 20) {
        writes.extend([bob, carol].map(|node| story.submit(node, writer())));
    }
    story.kill(alice);
    writes.iter().for_each(|&ticket| _ = story.expect_commit(ticket));
    story.expect("tide", 1 + writes.len() as i64);
}

#[test]
fn a_slow_body_on_its_own_objects_needs_no_token_against_a_distant_crowd() {
    let mut story = Story::with(port());
    let ((_, [alice]), (_, [bob]), (_, [carol])) = (cell(&story, 0), cell(&story, 3), cell(&story, 5));
    bring_links(&mut story, alice);
    let chase = story.submit(alice, writing_chaser());
    assert!(chase_against(&mut story, chase, &[bob, carol], &writer()) > 2);
    assert_eq!(story.reached(Rare::BodyResortsToPriorityToken), 0);
}

/// A member on a slow link gets no reservations, and so ends at the token.
#[test]
fn the_tokens_holder_outranks_those_whom_its_hub_reserves_for() {
    let mut story = Story::with(port());
    let (_, [alice, bob, carol]) = cell(&story, 0);
    story.slow(alice, ms(20));
    let chase = story.submit(alice, writing_chaser());
    let rival = txn().add("tide", 1).discover().add("buoy", 1).add("beacon", 1);
    assert!(chase_against(&mut story, chase, &[bob, carol], &rival) <= MAX_RETRIES);
    assert!(story.reached(Rare::RequestWaitsForTokenHolder) > 0);
    assert!(story.reached(Rare::WriterWaitsForReservation) > 0);
}
