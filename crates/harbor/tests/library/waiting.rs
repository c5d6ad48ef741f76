//! `retry`, `or_else` and following a key.

use crate::{Cluster, TIMEOUT, add, eventually, one_node, read};
use harbor::internal::Fault;
use harbor::{Cancel, Envelope, Error, Failure, Harbor, Object, Pending, Procedure, Result, Tx};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

/// Takes one from a stock, which is deleted when it runs out.
fn take(tx: &mut Tx, key: &str) -> Result<i64> {
    let stock = Object::<i64>::new(key);
    match tx.get_for_update(&stock)? {
        None => tx.retry(),
        Some(1) => tx.delete(&stock).map(|_| 1),
        Some(left) => tx.set(&stock, &(left - 1)).map(|()| left),
    }
}

fn put(node: &Harbor, key: &'static str, amount: i64) {
    // A node that was halted or cut off a moment ago may still be missed.
    let token = fastrand::u128(..).to_le_bytes();
    eventually(|| node.transaction().token(token).run(move |tx| add(tx, key, amount)).is_ok());
}

fn waiting(nodes: &[Harbor]) -> usize {
    nodes.iter().map(|node| node.internal().status().waiting_txns).sum()
}

/// So many transactions, spread over the nodes. Returns once they all wait, with a count of their runs from then on.
fn start_waiters<T: Send + 'static>(
    nodes: &[Harbor],
    count: usize,
    body: fn(&mut Tx, usize) -> Result<T>,
) -> (Vec<Pending<T>>, Arc<AtomicUsize>) {
    let (runs, before) = (Arc::new(AtomicUsize::new(0)), waiting(nodes));
    let start = |number: usize| {
        let runs = runs.clone();
        nodes[number % nodes.len()].transaction().run_async(move |tx| {
            runs.fetch_add(1, SeqCst);
            body(tx, number)
        })
    };
    let pending = (0..count).map(start).collect();
    eventually(|| waiting(nodes) == before + count);
    runs.store(0, SeqCst);
    (pending, runs)
}

fn three_cells() -> Cluster {
    Cluster::start(6, |config, _| config.settings.cell_size = Some(2))
}

#[test]
fn one_item_runs_one_of_a_thousand_waiters_and_a_thousand_items_run_them_all() {
    let cluster = three_cells();
    let (pending, runs) = start_waiters(&cluster.nodes, 1000, |tx, _| take(tx, "jobs"));
    let sessions = || {
        let nodes = cluster.nodes.iter().map(Harbor::internal);
        Vec::from_iter(nodes.map(|node| (node.view().unwrap().id, node.counters().fencings)))
    };
    let first_sessions = sessions();
    put(&cluster.nodes[3], "jobs", 1);
    eventually(|| read(&cluster.nodes[1], "jobs").is_none() && waiting(&cluster.nodes) == 999);
    // On a machine so busy that a session was lost, its waiters have all run again.
    assert!(runs.load(SeqCst) <= 5 || sessions() != first_sessions, "{runs:?} bodies ran");
    put(&cluster.nodes[4], "jobs", 999);
    let mut taken = Vec::from_iter(pending.into_iter().map(|pending| pending.wait().unwrap()));
    taken.sort_unstable();
    assert_eq!(taken, Vec::from_iter([1].into_iter().chain(1..=999)));
}

#[test]
fn waiters_with_different_conditions_on_one_key_each_run_when_theirs_holds() {
    let cluster = three_cells();
    let (pending, _) = start_waiters(&cluster.nodes, 60, |tx, number| {
        // They take turns, youngest first.
        let turn = tx.get(&Object::<i64>::new("turn"))?.unwrap_or(0);
        if turn == 60 - number as i64 { add(tx, "turn", 1) } else { tx.retry() }
    });
    put(&cluster.nodes[0], "turn", 1);
    for (number, pending) in pending.into_iter().enumerate() {
        let (result, trace) = pending.wait_traced();
        assert_eq!(result.unwrap(), 61 - number as i64);
        assert!(trace.retries <= harbor::MAX_RETRIES);
    }
}

#[test]
fn or_else_undoes_the_first_and_waits_on_both() {
    let cluster = one_node();
    let node = &cluster.nodes;
    let moor = |tx: &mut Tx, _| {
        add(tx, "tries", 1)?;
        let north = |tx: &mut Tx| add(tx, "tries", 10).and(add(tx, "fee", 5)).and(take(tx, "north"));
        tx.or_else(|tx| north(tx).map(|_| "north"), |tx| take(tx, "south").map(|_| "south"))
    };
    let [first, second] = [(); 2].map(|()| start_waiters(node, 1, moor).0.remove(0));
    put(&node[0], "south", 1);
    assert_eq!(first.wait().unwrap(), "south");
    assert_eq!((read(&node[0], "tries"), read(&node[0], "fee")), (Some(1), None));
    put(&node[0], "north", 1);
    assert_eq!(second.wait().unwrap(), "north");
    assert_eq!((read(&node[0], "tries"), read(&node[0], "fee")), (Some(12), Some(5)));
    let fails = node[0].atomically(|tx| tx.or_else(|_| Err(Error::abort("no")), |_| Ok(())));
    assert!(matches!(fails, Err(Error::Aborted(_))));
}

#[test]
fn a_wait_ends_with_its_timeout_its_deadline_or_its_cancelling_and_changes_nothing() {
    let cluster = one_node();
    let (node, soon) = (&cluster.nodes[0], Duration::from_millis(30));
    let body = |tx: &mut Tx| add(tx, "trace", 1).and(take(tx, "jobs"));
    for timeout in [Duration::ZERO, soon] {
        let start = Instant::now();
        assert!(matches!(node.transaction().timeout(timeout).run(body), Err(Error::TimedOut)));
        assert!(start.elapsed() >= timeout);
    }
    let own_answer =
        node.transaction().timeout(soon).run(|tx| if tx.may_wait() { tx.retry() } else { Ok(7) });
    assert_eq!(own_answer.unwrap(), 7);
    let late = node.transaction().deadline(Instant::now() + soon).run(body);
    assert!(matches!(late, Err(Error::Failed(Failure::DeadlineMissed))));

    let cancel = Cancel::new();
    let shared = node.transaction().cancel_with(&cancel).run_async(body);
    let [alone, dropped] = [(); 2].map(|()| node.transaction().timeout(Duration::MAX).run_async(body));
    eventually(|| waiting(&cluster.nodes) == 3);
    cancel.cancel();
    alone.cancel();
    drop((dropped, node.transaction().run_async(body)));
    for cancelled in [shared, alone, node.transaction().cancel_with(&cancel).run_async(body)] {
        assert!(matches!(cancelled.wait(), Err(Error::Cancelled)));
    }
    eventually(|| waiting(&cluster.nodes) + node.internal().status().open_txns == 0);
    put(node, "jobs", 2);
    assert_eq!((read(node, "jobs"), read(node, "trace")), (Some(2), None));
    // Only waiting is cancelled.
    assert_eq!(node.transaction().cancel_with(&cancel).run(body).unwrap(), 2);
    assert!(matches!(node.atomically(|tx| tx.retry::<()>()), Err(Error::Aborted(_))));
}

#[test]
fn waiters_hold_no_place_and_do_not_delay_a_shutdown() {
    let cluster = Cluster::start(1, |config, _| config.settings.open_txns = Some(8));
    let (node, (answer, answers)) = (&cluster.nodes[0], std::sync::mpsc::channel());
    // More than a node holds of any other transactions.
    for number in 0..70_000 {
        let (key, answer) = (format!("berth/{number}"), answer.clone());
        let transaction = node.transaction().writes([&key]);
        transaction.submit(move |tx| take(tx, &key), move |result, _| answer.send(result).unwrap());
    }
    eventually(|| waiting(&cluster.nodes) == 70_000);
    put(node, "berth/5", 1);
    assert_eq!(answers.recv_timeout(TIMEOUT).unwrap().unwrap(), 1);
    node.shutdown().unwrap();
    for _ in 1..70_000 {
        assert!(matches!(answers.recv_timeout(TIMEOUT).unwrap(), Err(Error::Failed(Failure::Unavailable))));
    }
}

#[test]
fn a_procedure_with_a_token_waits_like_a_closure() {
    const TAKE: Procedure<String, i64> = Procedure::new("take");
    // With fewer, no call would move to the hub.
    let cluster = Cluster::start(5, |_, _| {});
    cluster.nodes.iter().for_each(|node| node.register(TAKE, |tx, key| take(tx, &key)).unwrap());
    let call = |number: usize| {
        let transaction = cluster.nodes[number % 5].transaction().writes(["jobs"]);
        transaction.token([number as u8 / 2]).call_async(TAKE, &"jobs".to_owned())
    };
    let pending = Vec::from_iter((0..40).map(call));
    eventually(|| waiting(&cluster.nodes) == 40);
    put(&cluster.nodes[0], "jobs", 21);
    let taken = Vec::from_iter(pending.into_iter().map(|pending| pending.wait().unwrap()));
    assert!(taken.chunks(2).all(|pair| pair[0] == pair[1]));
    assert_eq!(read(&cluster.nodes[1], "jobs"), Some(1));
}

#[test]
fn no_wake_up_is_lost_when_each_other_node_restarts_in_turn() {
    let mut cluster = Cluster::start(3, |_, _| {});
    for victim in 0..3 {
        let (stays, writes) =
            (cluster.nodes[(victim + 1) % 3].clone(), &cluster.nodes[(victim + 2) % 3].clone());
        let (pending, _) = start_waiters(&[stays], 10, |tx, _| take(tx, "jobs"));
        let (lost, _) = start_waiters(&cluster.nodes[victim..=victim], 1, |tx, _| take(tx, "jobs"));
        cluster.nodes[victim].halt();
        put(writes, "jobs", 10);
        pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
        for lost in lost {
            assert!(matches!(lost.wait(), Err(Error::Failed(Failure::Unavailable))));
        }
        cluster.nodes[victim] =
            Harbor::start(cluster.config.clone(), cluster.config.nodes[victim].id).unwrap();
        cluster.nodes[victim].wait_until_serving(TIMEOUT).unwrap();
        eventually(|| cluster.nodes[victim].internal().status().log.caught_up);
        assert_eq!(read(writes, "jobs"), None);
    }
}

#[test]
fn only_a_node_that_is_cut_off_gives_its_waiters_up() {
    let cluster = Cluster::start(3, |config, _| {
        config.test_cluster = true;
        config.settings.give_up_after_ms = Some(3000.0);
    });
    let (mut pending, _) = start_waiters(&cluster.nodes, 3, |tx, _| take(tx, "jobs"));
    let alone = &cluster.nodes[2];
    alone.internal().inject(Fault::Isolate { nodes: vec![alone.id()] }).unwrap();
    assert!(matches!(pending.pop().unwrap().wait(), Err(Error::Failed(Failure::Unavailable))));
    put(&cluster.nodes[0], "jobs", 2);
    pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
}

#[test]
fn a_follower_sees_creation_changes_deletion_and_expiry_in_order() {
    let cluster = three_cells();
    let (writer, tide) = (&cluster.nodes[0], Object::<i64>::new("tide"));
    let (mut blocking, mut asynchronous) =
        (cluster.nodes[5].follow(&tide), cluster.nodes[3].follow_raw(&tide));
    assert_eq!(blocking.next().unwrap().unwrap(), None);
    assert!(matches!(blocking.next_within(Duration::from_millis(20)), Some(Err(Error::TimedOut))));
    std::thread::scope(|scope| {
        scope.spawn(|| (0..100).for_each(|_| put(writer, "tide", 1)));
        let mut last = None;
        while last != Some(100) {
            let next = blocking.next_within(TIMEOUT).unwrap().unwrap();
            assert!(next > last, "{next:?} after {last:?}");
            last = next;
        }
    });
    assert_eq!(&*pollster::block_on(asynchronous.next_async()).unwrap().unwrap().unwrap(), b"100");

    writer.atomically(|tx| tx.set_raw("tide", "high")).unwrap();
    assert!(matches!(blocking.next(), Some(Err(Error::Encoding { .. }))));
    writer.atomically(|tx| tx.delete_raw("tide")).unwrap();
    assert_eq!(blocking.next().unwrap().unwrap(), None);
    assert_eq!(pollster::block_on(asynchronous.next_async()).unwrap().unwrap(), None);

    let expiring = |tx: &mut Tx| {
        let envelope = Envelope { expires: Some(tx.unix_millis() + 300), ..Envelope::default() };
        tx.set_stored("tide", Some((envelope, b"5")))
    };
    writer.atomically(expiring).unwrap();
    // On a slow machine it may be gone before it is seen.
    if blocking.next_within(Duration::ZERO).unwrap().is_ok() {
        assert_eq!(blocking.next().unwrap().unwrap(), None);
    }
    cluster.nodes[5].halt();
    assert!(blocking.next().unwrap().is_err() && blocking.next().is_none());
}

#[test]
fn a_waking_counts_the_time_that_the_run_took() {
    const WAIT: Duration = Duration::from_secs(8);
    let cluster = crate::one_time::cluster();
    let (node, began) = (&cluster.nodes[0], std::time::Instant::now());
    node.atomically(|tx| tx.set_raw("lease", "mine").and(tx.expire_after("lease", WAIT))).unwrap();
    let waiters = ["lease", "berth"].map(|key| {
        node.transaction().writes([key]).run_async(move |tx| {
            let left = WAIT.saturating_sub(began.elapsed());
            match key {
                "lease" if tx.get_raw(key)?.is_none() => return Ok(()),
                "berth" if left.is_zero() => return Ok(()),
                "berth" => tx.wake_after(left),
                _ => {}
            }
            std::thread::sleep(left.saturating_sub(Duration::from_millis(500)));
            tx.retry()
        })
    });
    waiters.into_iter().for_each(|waiter| waiter.wait().unwrap());
    assert!(began.elapsed() < WAIT * 18 / 10, "it waited twice");
}
