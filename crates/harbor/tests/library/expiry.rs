//! Keys that expire, and tokens that are forgotten.

use crate::{Cluster, add, eventually, one_node};
use harbor::{Entry, Envelope, Harbor, Tx};
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

fn stored(node: &Harbor) -> usize {
    let count = |pages: harbor::Snapshot| pages.map(|page| page.unwrap().len()).sum();
    count(node.admin().backup())
}

fn store_expired(tx: &mut Tx, key: &str) -> harbor::Result<()> {
    tx.set_stored(key, Some((Envelope { expires: Some(1), ..Envelope::default() }, b"mine")))
}

#[test]
fn a_token_is_forgotten_at_once_by_a_node_that_was_down_for_its_retention() {
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.5));
    for night in 1..=2 {
        let invoice = cluster.nodes[0].transaction().token("nightly").run(|tx| add(tx, "invoices", 1));
        assert_eq!(invoice.unwrap(), night);
        cluster.nodes[0].halt();
        std::thread::sleep(Duration::from_millis(600));
        cluster.restart_all();
    }
}

#[test]
fn receipts_are_freed_though_their_writers_have_restarted() {
    let mut cluster = Cluster::start(3, |config, _| config.settings.token_retention_s = Some(0.5));
    for node in &cluster.nodes {
        node.transaction().token(node.id().to_string()).run(|_| Ok(1)).unwrap();
    }
    cluster.restart_all();
    eventually(|| stored(&cluster.nodes[0]) == 0);
}

#[test]
fn expired_keys_are_freed_with_no_redis_port() {
    let cluster = one_node();
    cluster.nodes[0].atomically(|tx| store_expired(tx, "lease")).unwrap();
    eventually(|| stored(&cluster.nodes[0]) == 0);
}

/// Walks while the key "lease" is stored as expired, and a transaction that gives it `value` has yet to commit.
fn walk_while_written(walk: fn(&Harbor) -> Vec<Entry>, value: &'static str) -> Vec<Entry> {
    let (cluster, gate) = (one_node(), Arc::new(RwLock::new(())));
    let (node, (tell, told)) = (&cluster.nodes[0], mpsc::channel());
    let (closed, in_body) = (gate.write().unwrap(), gate.clone());
    // It holds the key from before its expiry until after.
    let renewal = node.transaction().writes(["lease"]).run_async(move |tx| {
        store_expired(tx, "lease").and_then(|()| tx.commit_retaining())?;
        _ = tell.send(());
        drop(in_body.read());
        tx.set_raw("lease", value)
    });
    told.recv().unwrap();
    let found = std::thread::scope(|scope| {
        let walk = scope.spawn(|| walk(node));
        // A walk that does not wait for the renewal gets time to end.
        std::thread::sleep(Duration::from_millis(100));
        drop(closed);
        walk.join().unwrap()
    });
    renewal.wait().unwrap();
    found
}

fn scan(node: &Harbor) -> Vec<Entry> {
    node.scan(0, 100).unwrap().entries
}

fn snapshot(node: &Harbor) -> Vec<Entry> {
    node.snapshot().flat_map(Result::unwrap).collect()
}

#[test]
fn a_scan_lists_a_key_whose_renewal_has_yet_to_commit() {
    assert_eq!(walk_while_written(scan, "mine").len(), 1);
}

#[test]
fn a_walk_never_lists_the_expired_value_of_a_key_that_is_written_anew() {
    let values =
        |walk| Vec::from_iter(walk_while_written(walk, "yours").into_iter().map(|entry| entry.value));
    assert_eq!([scan, snapshot].map(values), [[b"yours"]; 2]);
}

#[test]
fn a_lease_that_ended_before_a_write_is_gone_for_a_body_that_waited_for_that_write() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, (tell, told)) = (&cluster.nodes[0], mpsc::channel());
    let store_lease = |tx: &mut Tx| {
        let expires = tx.unix_millis() + 300;
        tx.set_stored("lease", Some((Envelope { expires: Some(expires), ..Envelope::default() }, b"mine")))?;
        Ok(expires)
    };
    let expires = node.atomically(store_lease).unwrap();
    let gate = Arc::new(RwLock::new(()));
    let (closed, in_body) = (gate.write().unwrap(), gate.clone());
    let reader = node.transaction().writes(["lease"]).run_async(move |tx| {
        let has_lease = tx.get_raw("lease")?.is_some();
        _ = tell.send(());
        drop(in_body.read());
        Ok((has_lease, tx.get_raw("later")?.is_some()))
    });
    told.recv().unwrap();
    eventually(|| node.atomically(|tx| Ok(tx.unix_millis())).unwrap() > expires + 50);
    node.atomically(|tx| tx.set_raw("later", "1")).unwrap();
    drop(closed);
    assert_eq!(reader.wait().unwrap(), (false, true));
}
