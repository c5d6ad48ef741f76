//! Keys that expire, and tokens that are forgotten.

use crate::{Cluster, add, eventually, one_node};
use harbor::{Entry, Envelope, Harbor, Tx};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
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
fn a_new_token_outlasts_a_restart_though_an_earlier_stop_is_old() {
    let retention = Duration::from_secs(3);
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(3.0));
    cluster.restart_all();
    let slow = move |tx: &mut Tx| add(tx, "invoices", 1).inspect(|_| std::thread::sleep(retention * 11 / 10));
    let start = std::time::Instant::now();
    assert_eq!(cluster.nodes[0].transaction().writes(["invoices"]).token("late").run(slow).unwrap(), 1);
    cluster.restart_all();
    let repeat = cluster.nodes[0].transaction().token("late").run(|tx| add(tx, "invoices", 1)).unwrap();
    assert!(repeat == 1 || start.elapsed() > retention * 21 / 10);
}

#[test]
fn a_restored_token_is_not_judged_by_the_stops_of_its_new_node() {
    let (source, dir) = (one_node(), tempfile::tempdir().unwrap());
    source.nodes[0].transaction().token("paid").run(|_| Ok(1)).unwrap();
    source.nodes[0].admin().save_backup(dir.path().join("backup")).unwrap();
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(2.0));
    cluster.nodes[0].halt();
    std::thread::sleep(Duration::from_millis(2100));
    cluster.restart_all();
    let start = std::time::Instant::now();
    cluster.nodes[0].admin().restore_backup(dir.path().join("backup"), false).unwrap();
    let repeat = cluster.nodes[0].transaction().token("paid").run(|_| Ok(2)).unwrap();
    assert!(repeat == 1 || start.elapsed() > Duration::from_secs(2));
}

#[test]
fn a_nightly_token_is_forgotten_though_its_node_notes_nothing_as_it_stops() {
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.2));
    let nights = Vec::from_iter((0..10).map(|night| {
        let answer = cluster.nodes[0].transaction().token("nightly").run(move |_| Ok(night)).unwrap();
        cluster.nodes[0].halt();
        // Nothing may rest on such a note.
        _ = std::fs::remove_file(cluster.nodes[0].config().nodes[0].data_dir.join("stops"));
        std::thread::sleep(Duration::from_millis(250));
        cluster.restart_all();
        answer
    }));
    assert_eq!(nights, Vec::from_iter(0..10), "a night did not run");
}

#[test]
fn a_nightly_token_is_forgotten_though_it_was_restored() {
    let (source, dir) = (one_node(), tempfile::tempdir().unwrap());
    source.nodes[0].transaction().token("nightly").run(|_| Ok(0)).unwrap();
    source.nodes[0].admin().save_backup(dir.path().join("backup")).unwrap();
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.2));
    cluster.nodes[0].admin().restore_backup(dir.path().join("backup"), false).unwrap();
    for night in 1..5 {
        let answer = cluster.nodes[0].transaction().token("nightly").run(move |_| Ok(night)).unwrap();
        assert!(night == 1 || answer == night, "night {night} did not run");
        cluster.nodes[0].halt();
        std::thread::sleep(Duration::from_millis(250));
        cluster.restart_all();
    }
}

#[test]
fn a_restored_token_is_forgotten_by_a_node_that_starts_a_term_after_the_restore() {
    let (source, dir) = (one_node(), tempfile::tempdir().unwrap());
    source.nodes[0].transaction().token("nightly").run(|_| Ok(0)).unwrap();
    source.nodes[0].admin().save_backup(dir.path().join("backup")).unwrap();
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.2));
    cluster.nodes[0].admin().restore_backup(dir.path().join("backup"), false).unwrap();
    cluster.nodes[0].halt();
    std::thread::sleep(Duration::from_millis(250));
    cluster.restart_all();
    assert_eq!(cluster.nodes[0].transaction().token("nightly").run(|_| Ok(1)).unwrap(), 1, "it did not run");
}

#[test]
fn a_nightly_token_is_forgotten_though_it_commits_as_its_node_shuts_down() {
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.2));
    for night in 0..5 {
        let slow = move |_: &mut Tx| Ok(night).inspect(|_| std::thread::sleep(Duration::from_millis(20)));
        let answer = cluster.nodes[0].transaction().token("nightly").run_async(slow);
        cluster.nodes[0].shutdown().unwrap();
        assert_eq!(answer.wait().unwrap(), night);
        std::thread::sleep(Duration::from_millis(250));
        cluster.restart_all();
    }
}

/// It is never up for long enough that its sweeper rests and comes again.
#[test]
fn a_token_is_forgotten_by_a_node_that_is_nearly_always_down() {
    let mut cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.5));
    let invoice =
        |node: &Harbor| node.transaction().token("nightly").run(|tx| add(tx, "invoices", 1)).unwrap();
    assert_eq!(invoice(&cluster.nodes[0]), 1);
    let is_forgotten = (0..40).any(|_| {
        cluster.nodes[0].halt();
        std::thread::sleep(Duration::from_millis(600));
        cluster.restart_all();
        std::thread::sleep(Duration::from_millis(100));
        invoice(&cluster.nodes[0]) == 2
    });
    assert!(is_forgotten);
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

#[test]
fn a_lease_that_has_ended_is_gone_for_a_body_that_needs_another_turn_to_commit() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let node = &cluster.nodes[0];
    let expires = node.atomically(|tx| Ok(tx.unix_millis() + 300)).unwrap();
    node.atomically(move |tx| store_until(tx, "lease", expires)).unwrap();
    let had_lease = node.transaction().reads(["lease", "berth"]).run(move |tx| {
        let has_lease = tx.get_raw("lease")?.is_some();
        eventually(|| tx.unix_millis() > expires + 50);
        tx.set_raw("berth", "mine").map(|()| has_lease)
    });
    assert!(!had_lease.unwrap());
}

fn store_until(tx: &mut Tx, key: &str, expires: i64) -> harbor::Result<()> {
    tx.set_stored(key, Some((Envelope { expires: Some(expires), ..Envelope::default() }, b"mine")))
}

#[test]
fn a_declared_body_is_not_run_again_because_a_key_that_it_reads_has_expired() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, runs) = (&cluster.nodes[0], Arc::new(AtomicU32::new(0)));
    for round in 0..10 {
        // The first keeps the sweeper from the lease, and the last takes the berth if the reader lets go of it.
        let (gate, counted) = (Arc::new(RwLock::new(())), runs.clone());
        let (closed, in_body) = (gate.write().unwrap(), gate.clone());
        let first = node.transaction().writes(["lease", "berth"]).run_async(move |tx| {
            drop(in_body.read());
            store_expired(tx, "lease")
        });
        let reader = node.transaction().reads(["lease"]).writes(["berth"]).run_async(move |tx| {
            counted.fetch_add(1, SeqCst);
            tx.get_raw("lease").and_then(|_| add(tx, "berth", 1))
        });
        let last = node.transaction().writes(["berth"]).run_async(|tx| add(tx, "berth", 1));
        drop(closed);
        first.wait().and(reader.wait()).and(last.wait()).unwrap();
        assert_eq!(runs.load(SeqCst), round + 1);
    }
}

#[test]
fn a_reader_of_keys_that_expire_one_after_another_does_not_wait_for_the_last() {
    let cluster = Cluster::start(3, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let keys = || (0..9000).map(|number| format!("session {number}"));
    let store = move |tx: &mut Tx| {
        let now = tx.unix_millis();
        keys().zip(0..).try_for_each(|(key, number)| store_until(tx, &key, now + 3 * number))
    };
    cluster.nodes[0].transaction().writes(keys()).run(store).unwrap();
    let last = cluster.nodes[1].transaction().reads(keys()).run(|tx| tx.get_raw("session 8999"));
    assert!(last.unwrap().is_some());
}

/// In each of its first ten runs a body reads a lease with so long to live, and then discovers a new key too late.
/// Returns its runs, and the retries in its trace.
fn outlive_leases(life_ms: i64) -> (u32, u32) {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, runs, (tell, told)) = (&cluster.nodes[0], AtomicU32::new(0), mpsc::channel());
    let body = move |tx: &mut Tx| {
        let (run, began) = (runs.fetch_add(1, SeqCst) + 1, tx.unix_millis());
        // This fixes the run's time. However slow the machine, a long lease then ends well after that.
        store_until(tx, "lease", i64::MAX).and_then(|()| tx.get_raw("lease"))?;
        let expires = if life_ms > 1000 { tx.unix_millis() } else { began } + life_ms;
        store_until(tx, "lease", expires)?;
        let has_lease = tx.get_raw("lease")?.is_some();
        assert!(
            has_lease || tx.unix_millis() > expires || tx.is_abandoned(),
            "the lease was gone before its time"
        );
        if run < 10 {
            eventually(|| tx.unix_millis() > expires + 20);
            tx.get_raw(format!("page {run}"))?;
        }
        Ok(run)
    };
    node.transaction().writes(["lease"]).submit(body, move |run, trace| _ = tell.send((run, trace.retries)));
    let (runs, retries) = told.recv().unwrap();
    (runs.unwrap(), retries.into())
}

#[test]
fn a_body_whose_keys_keep_expiring_while_it_waits_has_8_retries_at_most_and_all_are_counted() {
    let (runs, retries) = outlive_leases(50);
    assert!(runs <= retries + 1 && retries <= 8, "{runs} runs, and {retries} retries");
}

#[test]
fn a_body_whose_keys_keep_expiring_has_8_retries_at_most_though_each_run_takes_a_second() {
    let (runs, retries) = outlive_leases(1010);
    assert!(runs <= retries + 1, "{runs} runs, and {retries} retries");
    assert!(retries <= 8, "too many retries");
}
