//! What one node does with keys and results.

use crate::{Cluster, TIMEOUT, add, eventually, one_node, read};
use harbor::{
    Entry, Error, Failure, Harbor, MAX_OBJECT_BYTES, MAX_OBJECTS, Mode, Object, Result, Snapshot, Tx,
};
use std::collections::BTreeSet;
use std::sync::RwLock;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

fn all(snapshot: Snapshot) -> Vec<Entry> {
    snapshot.collect::<Result<Vec<_>>>().unwrap().concat()
}

#[test]
fn what_was_acknowledged_is_there_after_reopening() {
    let dir = tempfile::tempdir().unwrap();
    for round in 1..=3 {
        let harbor = Harbor::open(dir.path()).unwrap();
        assert_eq!(harbor.atomically(|tx| add(tx, "opened", 1)).unwrap(), round);
        assert!(Harbor::open(dir.path()).unwrap_err().to_string().contains("in use"));
    }
}

#[test]
fn an_error_or_a_panic_aborts_that_transaction_alone() {
    let cluster = one_node();
    let harbor = &cluster.nodes[0];
    let before = harbor.transaction().writes(["n"]).run_async(|tx| add(tx, "n", 1));
    let failed =
        harbor.transaction().run_async(|tx| add(tx, "n", 10).and(Err::<(), _>(Error::abort("no room"))));
    let panicked = harbor.transaction().run_async::<()>(|tx| add(tx, "n", 100).map(|_| panic!("on purpose")));
    harbor.transaction().submit(|tx| add(tx, "n", 1000), |_, _| panic!("in a callback, on purpose"));
    assert_eq!(failed.wait().unwrap_err().to_string(), "no room");
    assert!(matches!(panicked.wait(), Err(Error::Panicked(message)) if message == "on purpose"));
    before.wait().unwrap();
    eventually(|| read(harbor, "n") == Some(1001));
}

#[test]
fn a_body_sees_its_own_writes_across_discoveries() {
    let cluster = one_node();
    let seen = cluster.nodes[0].transaction().reads(["a"]).run(|tx| {
        add(tx, "gone", 5)?;
        tx.rollback();
        add(tx, "a", 1)?;
        tx.prefetch(["b", "c", "b"], Mode::Write)?;
        tx.set_raw("empty", "")?;
        tx.confirm()?;
        Ok((add(tx, "a", 1)?, tx.get_raw("empty")?.map(|value| value.len()), tx.delete_raw("gone")?))
    });
    assert_eq!(seen.unwrap(), (2, Some(0), false));
}

#[test]
fn a_wrong_type_and_each_size_limit_are_errors_that_change_nothing() {
    let cluster = one_node();
    let harbor = &cluster.nodes[0];
    harbor.atomically(|tx| tx.set(&Object::new("name"), &"Aurora".to_owned())).unwrap();
    assert!(
        matches!(harbor.atomically(|tx| add(tx, "name", 1)), Err(Error::Encoding { key, .. }) if key == "name")
    );

    let fill = |keys: usize, bytes: usize| {
        let keys: Vec<String> = (0..keys).map(|key| key.to_string()).collect();
        harbor
            .transaction()
            .writes(&keys)
            .run(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, vec![1; bytes])))
    };
    for (keys, bytes) in [(1, MAX_OBJECT_BYTES), (17, MAX_OBJECT_BYTES - 16), (MAX_OBJECTS + 1, 1)] {
        assert!(
            matches!(fill(keys, bytes), Err(Error::Failed(Failure::TooLarge))),
            "{keys} of {bytes} bytes"
        );
    }
    assert_eq!(all(harbor.snapshot()).len(), 1);
    fill(10, MAX_OBJECT_BYTES - 7).unwrap();
}

#[test]
fn the_librarys_own_objects_do_not_count_against_the_limit() {
    let mut cluster = one_node();
    let keys = Arc::new(Vec::from_iter((0..MAX_OBJECTS).map(|key| key.to_string())));
    let in_body = keys.clone();
    let fill = move |tx: &mut Tx| in_body.iter().try_for_each(|key| tx.set_raw(key, "x"));
    // Its first transaction also looks for an unfinished restore.
    cluster.nodes[0].halt();
    cluster.nodes[0] = Harbor::start(cluster.config.clone(), cluster.nodes[0].id()).unwrap();
    cluster.nodes[0].transaction().writes(keys.iter()).token("once").run(fill).unwrap();
}

#[test]
fn a_transaction_that_was_submitted_before_a_restore_does_not_see_part_of_it() {
    let (old, new) = (one_node(), one_node());
    old.nodes[0].atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
    let (harbor, gate) = (&new.nodes[0], Arc::new(RwLock::new(())));
    assert_eq!(read(harbor, "berth"), None);
    let (closed, in_body) = (gate.write().unwrap(), gate.clone());
    let early = harbor.transaction().run_async(move |tx| {
        drop(in_body.read());
        tx.get_raw("berth").map(|berth| berth.is_some())
    });
    let restore = harbor.admin().restore(1);
    restore.begin().unwrap();
    restore.write(all(old.nodes[0].admin().backup())).and_then(|()| restore.end_tokens()).unwrap();
    drop(closed);
    let answer = early.wait();
    assert!(matches!(answer, Err(Error::Restoring)), "{answer:?}");
}

#[test]
fn keys_whose_hashes_collide_keep_their_own_values() {
    // Found by Pollard's rho method, for a secret of zeros.
    let [a, b] =
        [0x2f12_bf31_9957_6961_u64, 0x3849_6e71_34c9_8ca6].map(|key| Object::<u8>::new(key.to_le_bytes()));
    let cluster =
        Cluster::start(1, |config, _| config.secret = toml::Value::from("0".repeat(32)).try_into().unwrap());
    let harbor = &cluster.nodes[0];
    assert_eq!(harbor.internal().object_id(&a), harbor.internal().object_id(&b));
    let apply = |change: fn(&mut Tx, &Object<u8>, &Object<u8>) -> Result<()>| {
        let (a, b) = (a.clone(), b.clone());
        let transaction = harbor.transaction().reads([&a]).writes([&b]);
        transaction.run(move |tx| change(tx, &a, &b).and_then(|()| Ok((tx.get(&a)?, tx.get(&b)?)))).unwrap()
    };
    assert_eq!(apply(|tx, a, _| tx.set(a, &1)), (Some(1), None));
    assert_eq!(apply(|tx, _, b| tx.set(b, &2)), (Some(1), Some(2)));
    assert_eq!(all(harbor.snapshot()).len(), 2);
    assert_eq!(apply(|tx, a, _| tx.delete(a).map(drop)), (None, Some(2)));
}

#[test]
fn a_future_wakes_its_executor() {
    struct Signal(mpsc::Sender<()>);
    impl Wake for Signal {
        fn wake(self: Arc<Self>) {
            self.0.send(()).unwrap();
        }
    }
    let cluster = one_node();
    let ((signal, woken), (release, gate)) = (mpsc::channel(), mpsc::channel::<()>());
    let gate = std::sync::Mutex::new(gate);
    let mut future = Box::pin(cluster.nodes[0].transaction().run_async(move |tx| {
        let _ = gate.lock().unwrap().recv();
        add(tx, "n", 4)
    }));
    let waker = Waker::from(Arc::new(Signal(signal)));
    assert!(future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
    drop(release);
    woken.recv_timeout(TIMEOUT).unwrap();
    assert!(matches!(future.as_mut().poll(&mut Context::from_waker(&waker)), Poll::Ready(Ok(4))));
}

/// Their callbacks may run on several threads, so `runtime/timers.rs` checks the order.
#[test]
fn timers_fire_and_never_early() {
    let cluster = one_node();
    let ((fired, log), start) = (mpsc::channel(), Instant::now());
    for micros in [30_000, 10_000, 10_200, 20_000] {
        let (when, fired) = (start + Duration::from_micros(micros), fired.clone());
        cluster.nodes[0].internal().at(when, move || fired.send((micros, Instant::now() >= when)).unwrap());
    }
    let log: Vec<_> = log.iter().take(4).collect();
    assert!(log.iter().all(|(_, on_time)| *on_time), "{log:?}");
}

#[test]
fn a_scan_finds_every_key_and_a_snapshot_ignores_later_writes() {
    let cluster = one_node();
    let harbor = &cluster.nodes[0];
    let keys: BTreeSet<Vec<u8>> = (0..5000).map(|key| format!("stack/{key}").into()).collect();
    let set_all = |value: &'static str| {
        let keys = keys.clone();
        harbor
            .transaction()
            .writes(&keys)
            .run(move |tx| keys.iter().try_for_each(|key| tx.set_raw(key, value)))
            .unwrap()
    };
    set_all("old");
    let (mut cursor, mut found) = (Some(0), BTreeSet::new());
    while let Some(page) = cursor.map(|cursor| harbor.scan(cursor, 100).unwrap()) {
        found.extend(page.entries.into_iter().map(|entry| entry.key));
        cursor = page.cursor;
    }
    assert_eq!(found, keys);

    let mut snapshot = harbor.snapshot();
    let first = snapshot.next().unwrap().unwrap();
    set_all("new");
    let rest = all(snapshot);
    assert!(!rest.is_empty() && first.len() + rest.len() == keys.len());
    assert!(first.iter().chain(&rest).all(|entry| entry.value == b"old"));
}

#[test]
fn dropped_snapshots_hold_up_no_other() {
    let cluster = one_node();
    let harbor = cluster.nodes[0].clone();
    harbor.atomically(|tx| (0..5000).try_for_each(|key| tx.set_raw(key.to_string(), "x"))).unwrap();
    // Any that were kept would be freed only by lying idle, for a minute each time that the room is full.
    let (tell, told) = mpsc::channel();
    std::thread::spawn(move || tell.send((0..64).all(|_| harbor.snapshot().next().unwrap().is_ok())));
    assert_eq!(told.recv_timeout(TIMEOUT), Ok(true));
}

#[test]
fn a_receipt_is_hidden_and_moves_with_a_backup() {
    let (old, new) = (one_node(), one_node());
    let pay =
        |harbor: &Harbor| harbor.transaction().token("invoice 7").run(|tx| add(tx, "paid", 30)).unwrap();
    let refused =
        old.nodes[0].transaction().token("invoice 7").run(|_| Err::<i64, _>(Error::abort("not yet")));
    assert!(refused.is_err());
    assert_eq!(pay(&old.nodes[0]), 30);
    assert_eq!((all(old.nodes[0].snapshot()).len(), all(old.nodes[0].admin().backup()).len()), (1, 2));
    let restore = new.nodes[0].admin().restore(1);
    restore.begin().unwrap();
    restore.write(all(old.nodes[0].admin().backup())).unwrap();
    restore.finish().unwrap();
    assert!(restore.write(all(old.nodes[0].admin().backup())).is_err(), "a late repeat was let in");
    assert_eq!((pay(&new.nodes[0]), read(&new.nodes[0], "paid")), (30, Some(30)));
}

#[test]
fn a_token_returns_its_first_result_or_an_error() {
    let cluster = one_node();
    let token = |name: &str| cluster.nodes[0].transaction().token(name);
    let ticket = || serde_json::json!({"seat": [7, null]});
    assert_eq!(token("json").run(move |_| Ok(ticket())).unwrap(), ticket());
    assert_eq!(token("json").run(|_| Ok(serde_json::Value::Null)).unwrap(), ticket());

    assert_eq!(token("price").run(|_| Ok(199u32)).unwrap(), 199);
    assert_eq!(token("price").run(|_| Ok(0i32)).unwrap(), 199);
    assert!(matches!(token("price").run(|_| Ok(0i8)), Err(Error::UnreadableResult { .. })));

    let unreadable = token("nested").run(|tx| add(tx, "paid", 30).map(|_| Some(None::<u8>)));
    assert!(matches!(unreadable, Err(Error::Encoding { .. })));
    assert_eq!(read(&cluster.nodes[0], "paid"), None);
}

/// These two share a list of receipts.
const NEIGHBOURS: [&str; 2] = ["t439", "t803"];

#[test]
fn a_token_has_room_for_its_result_whatever_its_neighbour_has() {
    for sizes in [[600_000, 600_001], [MAX_OBJECT_BYTES - 80, 10], [10, MAX_OBJECT_BYTES - 80]] {
        let (old, new) = (one_node(), one_node());
        let ask = |node: &Harbor, token, bytes| {
            node.transaction().token(token).run(move |_| Ok("x".repeat(bytes))).unwrap().len()
        };
        for (token, bytes) in NEIGHBOURS.into_iter().zip(sizes) {
            assert_eq!(ask(&old.nodes[0], token, bytes), bytes);
        }
        let restore = new.nodes[0].admin().restore(1);
        restore.begin().and_then(|()| restore.write(all(old.nodes[0].admin().backup()))).unwrap();
        restore.finish().unwrap();
        for node in [&old.nodes[0], &new.nodes[0]] {
            assert_eq!(NEIGHBOURS.map(|token| ask(node, token, 0)), sizes);
        }
    }
}

#[test]
fn results_that_were_spilled_leave_nothing_behind() {
    let cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(2.0));
    let harbor = &cluster.nodes[0];
    let pending =
        NEIGHBOURS.map(|token| harbor.transaction().token(token).run_async(|_| Ok("x".repeat(600_000))));
    pending.into_iter().for_each(|pending| drop(pending.wait().unwrap()));
    eventually(|| all(harbor.admin().backup()).is_empty());
}

#[test]
fn a_token_returns_its_first_result_though_its_keys_have_grown_too_large_to_fetch() {
    let (cluster, keys) = (one_node(), || (0..70).map(|key: u8| [key]));
    let node = &cluster.nodes[0];
    let send = |token| node.transaction().writes(keys()).token(token).run(|tx| add(tx, "sent", 1));
    assert_eq!(send("used").unwrap(), 1);
    keys().for_each(|key| node.atomically(move |tx| tx.set_raw(key, vec![0; 1_000_000])).unwrap());
    assert_eq!(send("used").unwrap(), 1);
    assert!(matches!(send("new"), Err(Error::Failed(Failure::TooLarge))));
    assert_eq!(read(node, "sent"), Some(1));
}

#[test]
fn expired_receipts_leave_nothing_behind() {
    let cluster = Cluster::start(1, |config, _| config.settings.token_retention_s = Some(0.2));
    let harbor = &cluster.nodes[0];
    let pending: Vec<_> =
        (0..600).map(|token| harbor.transaction().token(token.to_string()).run_async(|_| Ok(1))).collect();
    pending.into_iter().for_each(|pending| assert_eq!(pending.wait().unwrap(), 1));
    eventually(|| all(harbor.admin().backup()).is_empty());
    assert_eq!(harbor.transaction().token("0").run(|_| Ok(2)).unwrap(), 2);
}

/// A reused file still holds old values, some of which begin where a record of the log could.
#[test]
fn a_value_cannot_pass_for_a_record_on_disk() {
    let tail = [99u32, 16].map(u32::to_le_bytes).concat();
    let record_of_another_version =
        [&b"HbLg"[..], &crc32fast::hash(&tail).to_le_bytes(), &tail, b" "].concat();
    let forgeries = record_of_another_version.repeat(30_000);
    let mut cluster = one_node();
    for forgeries in std::iter::repeat_n(forgeries, 60) {
        cluster.nodes[0].atomically(move |tx| tx.set_raw("upload", &forgeries)).unwrap();
    }
    for restarts in 1..=3 {
        cluster.restart_all();
        assert_eq!(cluster.nodes[0].atomically(|tx| add(tx, "restarts", 1)).unwrap(), restarts);
    }
}

#[test]
fn what_a_body_commits_in_mid_run_is_seen_by_it_and_outlasts_its_failure() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let failed = node.transaction().writes(["mark", "cargo"]).run(|tx| {
        add(tx, "mark", 1)?;
        tx.commit_retaining()?;
        add(tx, "cargo", 1)?;
        Err::<(), _>(Error::abort(add(tx, "mark", 10)?.to_string()))
    });
    assert_eq!(failed.unwrap_err().to_string(), "11");
    assert_eq!((read(node, "mark"), read(node, "cargo")), (Some(1), None));
}

#[test]
fn a_reader_waits_for_no_writer_unless_it_locks_its_keys() {
    let cluster = Cluster::start(3, |config, _| config.settings.turn_deadline_ms = Some(60_000.0));
    let (berth, gate) = (Object::<i64>::new("berth"), Arc::new(RwLock::new(())));
    cluster.nodes[0].atomically(|tx| add(tx, "berth", 1)).unwrap();
    let (closed, for_writer, (began, has_begun)) = (gate.write().unwrap(), gate.clone(), mpsc::channel());
    let writer = cluster.nodes[0].transaction().writes([&berth]).run_async(move |tx| {
        _ = began.send(());
        drop(for_writer.read());
        add(tx, "berth", 1)
    });
    has_begun.recv_timeout(TIMEOUT).unwrap();
    let look = move |tx: &mut Tx| tx.get(&berth);
    let locking = cluster.nodes[1].transaction().reads(["berth"]).lock_reads().run_async(look.clone());
    assert_eq!(cluster.nodes[1].transaction().reads(["berth"]).run(look).unwrap(), Some(1));
    drop(closed);
    assert_eq!((writer.wait().unwrap(), locking.wait().unwrap()), (2, Some(2)));
}

/// With a token whose neighbour has a result of a megabyte, it reads and writes so many values of 1 MiB, less a little.
fn beside_a_large_receipt(reads: u8, writes: u8) -> Result<()> {
    let cluster = one_node();
    let (node, value) = (&cluster.nodes[0], || vec![0; MAX_OBJECT_BYTES - 1000]);
    (0..reads).for_each(|key| node.atomically(move |tx| tx.set_raw([key], value())).unwrap());
    node.transaction().token(NEIGHBOURS[0]).run(|_| Ok("x".repeat(1_000_000))).unwrap();
    let keys = (0..reads.max(writes)).map(|key| [key]);
    node.transaction().writes(keys).token(NEIGHBOURS[1]).run(move |tx| {
        (0..reads).try_for_each(|key| tx.get_raw([key]).map(drop))?;
        (0..writes).try_for_each(|key| tx.set_raw([key], value()))
    })
}

#[test]
fn the_receipt_of_a_neighbour_leaves_room_for_all_that_may_be_written() {
    beside_a_large_receipt(0, 16).unwrap();
    assert!(matches!(beside_a_large_receipt(0, 17), Err(Error::Failed(Failure::TooLarge))));
}

#[test]
fn the_receipt_of_a_neighbour_leaves_room_for_all_that_may_be_read() {
    beside_a_large_receipt(63, 1).unwrap();
    beside_a_large_receipt(64, 1).unwrap();
}
