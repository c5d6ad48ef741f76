//! A short run of the independent audit: real processes under load and random faults, through the Redis
//! protocol. `scripts/audit.sh` runs the long one.

use std::time::Duration;

use harbor_audit::Episode::{self, *};
use harbor_audit::{Clients, History, Plan, audit};

#[test]
fn three_nodes_keep_every_promise() {
    run(3, &[Minority, Relay, Blackout, MajorityWiped, Flurry, Membership, Minority]);
}

#[test]
fn seven_nodes_keep_every_promise() {
    run(7, &[Minority, Flurry, Partition, Membership, Blackout, Relay, Minority]);
}

#[test]
fn four_nodes_keep_every_promise_when_they_start_without_one() {
    run(4, &[Blackout, Blackout, Blackout]);
}

#[test]
fn nine_nodes_keep_every_promise_in_a_partial_partition() {
    run(9, &[Halves]);
}

#[test]
fn five_nodes_keep_every_promise_to_scripts_that_chase() {
    run_with(5, Clients { chasers: 4, ..Clients::default() }, &[Minority, Flurry]);
}

#[test]
fn five_nodes_keep_every_promise_while_nobody_writes() {
    run(5, &[Lull, Lull]);
}

#[test]
fn five_nodes_keep_every_promise_to_blocking_pops_and_large_collections() {
    let further = Clients { queues: 6, collectors: 4, ..Clients::default() };
    let history = run_with(5, further, &[Minority, Flurry, Rolling, Blackout]);
    assert!(history.queue_calls.len() >= 100 && history.collection_calls.len() >= 100, "too little load");
}

#[test]
fn five_nodes_keep_every_promise_to_streams() {
    let history = run_with(5, Clients { streams: 2, ..Clients::default() }, &[Minority, Flurry, Blackout]);
    assert!(history.stream_calls.len() >= 100, "too little load");
}

#[test]
fn five_nodes_keep_every_promise_to_mirrors_of_the_feed() {
    let further = Clients { mirrors: 2, ..Clients::default() };
    let history = run_with(5, further, &[Minority, Blackout, Membership, Partition, Restores]);
    assert!(history.mirrors.len() == 2 && history.mirrors[0][0].len() >= 100, "too little load");
    assert!(history.hearings.iter().map(|it| it.ids.len()).sum::<usize>() >= 100, "too few messages");
}

/// Of the hard episodes and clients, those that ask nothing of the machine's speed.
#[test]
fn three_nodes_keep_every_promise_to_rude_clients_with_wrong_clocks_and_bad_disks() {
    let further = Clients { quitters: 2, repeaters: 2, ..Clients::default() };
    run_with(3, further, &[WrongClocks, AllDisksHung, FullDisks]);
}

/// The tick is long, so that the cell is busy by its measure on a slow machine too.
#[test]
fn five_nodes_keep_every_promise_while_their_cell_ticks() {
    let clients = Clients { mixed: 48, queues: 2, ..Clients::default() };
    run_crowded(5, clients, Some(20), false, &[Minority, Flurry, Lull, Rolling, Blackout, Membership]);
}

#[test]
fn five_nodes_keep_every_promise_while_keepers_write_for_them() {
    let clients = Clients { mixed: 8, ..Clients::default() };
    run_crowded(
        5,
        clients,
        None,
        true,
        &[Minority, Partition, Flurry, Rolling, Blackout, FullDisks, Membership],
    );
}

#[test]
fn seven_nodes_keep_every_promise_when_a_minoritys_stores_are_lost() {
    let clients = Clients { mixed: 8, ..Clients::default() };
    run_crowded(
        7,
        clients,
        None,
        true,
        &[LostStores, Minority, LostStores, LostStores, Membership, LostStores],
    );
}

fn run(nodes: usize, episodes: &[Episode]) {
    run_with(nodes, Clients::default(), episodes);
}

fn run_with(nodes: usize, further: Clients, episodes: &[Episode]) -> History {
    run_crowded(nodes, Clients { mixed: 8, ..further }, None, false, episodes)
}

fn run_crowded(
    nodes: usize,
    clients: Clients,
    tick_ms: Option<u16>,
    stores: bool,
    episodes: &[Episode],
) -> History {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan {
        program: env!("CARGO_BIN_EXE_harbor").into(),
        dir: dir.path().join("cluster"),
        nodes,
        clients,
        seed: nodes as u64,
        episodes: episodes.to_vec(),
        // This catches a node that never answers. The long audit, on a machine of its own, is strict.
        answer_within: Duration::from_secs(60),
        tick_ms,
        stores,
        cell_size: None,
        guests: Vec::new(),
    };
    let verdict = audit(&plan).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}\nLogs and history: {}", dir.keep().display());
    assert!(verdict.acknowledged() >= 100, "too little load to prove anything: {verdict}");
    verdict.history
}
