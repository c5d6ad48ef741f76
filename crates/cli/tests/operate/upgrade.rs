//! Replacing the program within one format, and the backups of every format.

use crate::support::{Bank, Cluster, Samples, eventually, expect, in_repository, signal};
use harbor::{Format, Harbor};
use rustix::process::Signal;
use std::sync::atomic::Ordering::SeqCst;

const NODES: u16 = 5;

/// As the runbook has it. `--nocapture` shows how long the other nodes' clients waited.
#[test]
fn nodes_of_one_format_are_replaced_one_by_one_and_no_other_refuses_anything() {
    let cluster = Cluster::up(&format!("--nodes {NODES}"));
    let samples = Samples::write(&cluster.resp_address(0), "before");
    let mut bank = Bank::open(&cluster, 0..NODES);
    for node in 0..NODES {
        let others = || bank.tellers().iter().filter(|teller| teller.node != node);
        let take_stock = || {
            bank.wait_for_progress();
            let longest = others().map(|teller| teller.longest_wait_ms.swap(0, SeqCst)).max();
            (others().map(|teller| teller.failures()).sum::<i64>(), longest.unwrap())
        };
        let (before, _) = take_stock();
        let pid = cluster.nodes()[usize::from(node)]["pid"].as_u64().unwrap();
        signal(pid, Signal::TERM);
        let program = format!("/proc/{pid}/exe");
        eventually(|| expect(std::fs::read_link(&program).is_err(), || format!("node {node} runs on")));
        cluster.run(&format!("cluster start --node {node}"));
        cluster.wait_until_healthy();
        let (after, longest_wait_ms) = take_stock();
        assert_eq!(after, before, "transfers failed while node {node} was replaced");
        println!("node {node}: the longest wait was {longest_wait_ms} ms");
        samples.check(&cluster.resp_address(node));
    }
    bank.close_and_audit(&cluster, 0);
}

/// A value may lie untouched through any number of upgrades, and a backup on a shelf.
#[test]
fn the_backup_and_the_values_of_every_format_are_still_read() {
    let scratch = tempfile::tempdir().unwrap();
    let open = |name: &str| {
        let harbor = Harbor::open(scratch.path().join(name)).unwrap();
        let listener = harbor::listen("127.0.0.1:0").unwrap();
        (
            listener.local_addr().unwrap().to_string(),
            harbor_redis::serve_on(&harbor, listener).unwrap(),
            harbor,
        )
    };
    let (address, _server, fresh) = open("fresh");
    Samples::write(&address, "pinned").write_typed(&fresh);
    Samples("pinned").write_in_databases(&address);
    for format in (Format::FIRST.0..=Format::NEWEST.0).map(Format) {
        let file = in_repository(&format!("formats/{format}.backup"));
        if format == Format::NEWEST && !file.exists() {
            fresh.admin().save_backup(&file).unwrap();
            panic!("format {format} is new, so {} has been written; commit it", file.display());
        }
        let (address, _server, restored) = open(&format.to_string());
        assert_eq!(restored.admin().restore_backup(&file, false).unwrap().format, format);
        if format == Format::NEWEST {
            assert_eq!(Samples::bytes_in(&fresh), Samples::bytes_in(&restored), "see formats/README.md");
        }
        Samples("pinned").check(&address);
        Samples("pinned").check_typed(&restored, format);
        if format >= Format(31) {
            Samples("pinned").check_in_databases(&address);
        }
    }
}
