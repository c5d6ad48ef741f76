//! The marker of a flush disturbs some whom it does not concern. Each test is expected to fail.

use super::*;
use crate::{Config, MAX_OBJECT_BYTES, NodeConfig, NodeId, Pending};
use harbor_known_bugs::expect_failure;
use std::sync::atomic::{AtomicU16, AtomicU32};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

/// Far more than any step needs.
const AMPLE: Duration = Duration::from_secs(60);
/// A transaction that takes longer is taken to wait for something.
const PROMPT: Duration = Duration::from_secs(3);

/// Unless `adjust` says otherwise, neither a body nor a node runs out of time.
fn start(size: u16, adjust: impl FnOnce(&mut Config)) -> (Vec<Harbor>, Config, tempfile::TempDir) {
    // Each cluster has loopback addresses of its own.
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| fastrand::u16(61_000..65_000).into());
    let (dir, [high, low]) = (tempfile::tempdir().unwrap(), NEXT.fetch_add(1, SeqCst).to_be_bytes());
    let node = |id| NodeConfig {
        peer: Some(format!("127.{high}.{low}.{}:7100", id + 1)),
        guest: Some(format!("127.{high}.{low}.{}:8100", id + 1)),
        ..NodeConfig::new(NodeId(id), dir.path().join(format!("node-{id}")))
    };
    let mut config = Config::new((0..size).map(node).collect());
    config.settings.body_limit_ms = Some(AMPLE.as_millis() as f64);
    config.settings.give_up_after_ms = Some(AMPLE.as_millis() as f64);
    adjust(&mut config);
    let nodes = Vec::from_iter(config.nodes.iter().map(|it| Harbor::start(config.clone(), it.id).unwrap()));
    nodes.iter().for_each(|node| node.wait_until_serving(AMPLE).unwrap());
    (nodes, config, dir)
}

fn one_node() -> (Harbor, tempfile::TempDir) {
    let (mut nodes, _, dir) = start(1, |_| {});
    (nodes.remove(0), dir)
}

/// Has a body keep the keys of this transaction until the result is dropped.
fn occupy(transaction: Transaction) -> mpsc::Sender<()> {
    let ((begin, has_begun), (open, gate)) = (mpsc::channel(), mpsc::channel());
    let gate = parking_lot::Mutex::new(gate);
    let body = move |_: &mut Tx| {
        _ = begin.send(());
        _ = gate.lock().recv();
        Ok(())
    };
    transaction.submit(body, |_, _| {});
    has_begun.recv().unwrap();
    open
}

/// `None` if it has not ended by then.
fn within<T: Send + 'static>(span: Duration, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (tell, told) = mpsc::channel();
    std::thread::spawn(move || _ = tell.send(call()));
    told.recv_timeout(span).ok()
}

fn write(harbor: &Harbor, key: &'static str) -> Pending<()> {
    harbor.transaction().writes([key]).run_async(move |tx| tx.set_raw(key, "Aurora"))
}

fn is_prompt<T: Send + 'static>(pending: Pending<T>) -> bool {
    within(PROMPT, move || pending.wait().map(drop)).map(Result::unwrap).is_some()
}

fn await_held_up(harbor: &Harbor, count: usize) {
    let began = Instant::now();
    while harbor.internal().status().waiting_txns < count {
        assert!(began.elapsed() < AMPLE, "nobody is held up");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn other_database() -> Database {
    Database::new(1).unwrap()
}

/// The flush cannot end until the result is dropped, since a body has one of its keys.
fn endless_flush(harbor: &Harbor, what: Flushed) -> mpsc::Sender<()> {
    let key = || other_database().stored_name("south".into());
    harbor.atomically(move |tx| tx.set_stored(key(), Some((Envelope::default(), b"Cygnus")))).unwrap();
    let closing = about_to_commit(harbor);
    let holder = occupy(harbor.transaction().exempt().writes([key()]));
    commit(harbor, closing, what, &Cancel::new(), || Ok(())).unwrap();
    holder
}

#[test]
fn bug_3132_the_end_of_a_flush_makes_no_writer_wait_for_a_slow_body() {
    let (harbor, _dir) = one_node();
    let deletion = endless_flush(&harbor, Flushed::Database(other_database()));
    let flushing = Marker::transaction(&harbor, Mode::Read).run(read_any_marker).unwrap().unwrap();
    let _slow = occupy(harbor.transaction().writes(["berth"]));
    drop(deletion);
    let (flusher, began) = (harbor.clone(), Instant::now());
    std::thread::spawn(move || finish(&flusher, flushing));
    let mut writes =
        std::iter::repeat_with(|| write(&harbor, "tide")).take_while(|_| began.elapsed() < PROMPT);
    let go_on = writes.all(is_prompt);
    expect_failure(3132, "waits", || assert!(go_on, "a writer of another key waits"));
}

/// The body that has the berth stands for one on another node, which was let in first.
#[test]
fn bug_3133_after_a_hold_up_nobody_waits_for_the_keys_of_another() {
    let (harbor, _dir) = one_node();
    let closing = about_to_commit(&harbor);
    let [_first, second] = [("berth", 1), ("tide", 2)].map(|(key, count)| {
        let pending = write(&harbor, key);
        await_held_up(&harbor, count);
        pending
    });
    let _slow = occupy(harbor.transaction().exempt().writes(["berth"]));
    ending(&harbor, Mode::Write).submit(move |tx| remove(tx, closing), |_, _| {});
    let goes_on = is_prompt(second);
    expect_failure(3133, "waits", || assert!(goes_on, "a writer of another key waits"));
}

/// In each of its first two runs it discovers many keys, and one more once its lease has ended.
fn outlive_two_leases(harbor: &Harbor, reader: &'static str) -> Pending<()> {
    let runs = Arc::new(AtomicU32::new(0));
    harbor.transaction().run_async(move |tx| {
        let run = runs.fetch_add(1, SeqCst);
        if run < 2 {
            tx.prefetch(
                (0..40).map(|page| format!("{reader} {run}/{page}")).chain(["lease".into()]),
                Mode::Write,
            )?;
            let envelope = Envelope { expires: Some(tx.unix_millis() + 100), ..Envelope::default() };
            tx.set_stored("lease", Some((envelope, b"mine"))).and_then(|()| tx.get_raw("lease"))?;
            std::thread::sleep(Duration::from_millis(150));
            tx.get_raw(format!("{reader} {run}/last"))?;
        }
        Ok(())
    })
}

#[test]
fn bug_3134_a_reader_of_expiring_keys_does_not_wait_for_the_flush_of_another_database() {
    let (harbor, _dir) = one_node();
    outlive_two_leases(&harbor, "before").wait().unwrap();
    let _deletion = endless_flush(&harbor, Flushed::Database(other_database()));
    let goes_on = is_prompt(outlive_two_leases(&harbor, "beside"));
    expect_failure(3134, "waits", || assert!(goes_on, "it waits for the flush"));
}

#[test]
fn bug_3137_a_read_that_was_held_up_may_be_of_any_size() {
    let (harbor, _dir) = one_node();
    let page = |page: u32| (0..4000).map(move |line| format!("line {page}/{line}"));
    let report = move |tx: &mut Tx| (0..15).try_for_each(|number| tx.prefetch(page(number), Mode::Read));
    harbor.atomically(report).unwrap();
    let closing = about_to_commit(&harbor);
    let reading = harbor.transaction().run_async(report);
    await_held_up(&harbor, 1);
    ending(&harbor, Mode::Write).run(move |tx| remove(tx, closing)).unwrap();
    let outcome = reading.wait();
    expect_failure(3137, "TooLarge", || assert!(outcome.is_ok(), "{outcome:?}"));
}

#[test]
fn bug_3140_a_node_that_is_cut_off_gives_up_a_flush_as_soon_as_a_transaction() {
    let (nodes, _, _dir) = start(3, |config| config.settings.give_up_after_ms = None);
    // A busy machine may refuse it, or leave it in doubt. Nothing below needs the marker.
    _ = close(&nodes[0], &Cancel::new());
    nodes[1..].iter().for_each(Harbor::halt);
    let (alone, limit) = (nodes[0].clone(), nodes[0].runtime().timing.give_up_after);
    let outcome = within(limit + PROMPT, move || announce(&alone));
    nodes[0].halt();
    expect_failure(3140, "still tries", || assert!(outcome.is_some(), "it still tries"));
}

#[test]
fn bug_3181_a_value_of_the_largest_size_is_stored_during_a_flush() {
    let (harbor, _dir) = one_node();
    let store = |tx: &mut Tx| tx.set_raw("chart", vec![7; MAX_OBJECT_BYTES - "chart".len() - 6]);
    harbor.atomically(store).unwrap();
    let _deletion = endless_flush(&harbor, Flushed::Keys);
    let outcome = harbor.atomically(store);
    expect_failure(3181, "TooLarge", || assert!(outcome.is_ok(), "{outcome:?}"));
}

/// A body that has the marker's object, and writes nothing, stands for the rebuild of its shard.
#[test]
fn bug_4112_a_new_guest_needs_no_object_but_its_own_where_no_marker_was_ever_written() {
    let (nodes, config, _dir) = start(1, |_| {});
    write(&nodes[0], "berth").wait().unwrap();
    let _rebuild = occupy(Marker::transaction(&nodes[0], Mode::Write));
    write(&nodes[0], "berth").wait().unwrap();
    let url = format!("harbor://{}", config.nodes[0].guest.as_ref().unwrap());
    let outcome = within(PROMPT, move || write(&Harbor::connect(&url)?, "berth").wait());
    expect_failure(4112, "waits", || assert!(outcome.map(Result::unwrap).is_some(), "the guest waits"));
}

#[test]
fn bug_4209_a_listing_does_not_wait_until_a_flush_has_deleted_every_key() {
    let (harbor, _dir) = one_node();
    let (_deletion, lister) = (endless_flush(&harbor, Flushed::Keys), harbor.clone());
    let count = within(PROMPT, move || lister.count_keys()).map(Result::unwrap);
    expect_failure(4209, "waits", || assert_eq!(count, Some(0), "it waits for the flush"));
}
