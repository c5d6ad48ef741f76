//! Bodies and callbacks that block, overrun, or pull the node from under themselves.

use crate::{Cluster, TIMEOUT, add, eventually, one_node, read};
use harbor::internal::share_thread;
use harbor::{Error, Failure, Harbor, MAX_BUSY_BODIES, MAX_RETRIES, Object, Pending, Transaction, Tx};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

#[test]
fn a_body_that_does_not_return_fails_alone_and_is_logged() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(400.0));
    let harbor = &cluster.nodes[0];
    let gate = Arc::new(RwLock::new(()));
    let (closed, in_body) = (gate.write().unwrap(), gate.clone());
    let stuck = harbor.transaction().writes(["berth"]).run_async(move |tx| {
        add(tx, "berth", 100)?;
        drop(in_body.read());
        Ok(())
    });
    assert_eq!(harbor.transaction().writes(["berth"]).run(|tx| add(tx, "berth", 1)).unwrap(), 1);
    assert!(matches!(stuck.wait(), Err(Error::Failed(Failure::TimeLimit))));
    drop(closed);
    assert_eq!(read(harbor, "berth"), Some(1));
    let slow = harbor.inspect().slow_transactions();
    assert!(slow.iter().any(|slow| slow.failure == Some(Failure::TimeLimit) && slow.keys == [b"berth"]));
}

#[test]
fn bodies_that_block_take_few_threads_and_those_go_away() {
    let cluster = Cluster::start(1, |config, _| {
        (config.settings.turn_deadline_ms, config.settings.body_limit_ms) = (Some(60_000.0), Some(60_000.0));
    });
    let harbor = &cluster.nodes[0];
    let (gate, blocked) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let closed = gate.write().unwrap();
    let block = |number: usize| {
        let (gate, blocked) = (gate.clone(), blocked.clone());
        harbor.transaction().writes([number.to_string()]).run_async(move |tx| {
            blocked.fetch_add(1, SeqCst);
            drop(gate.read());
            add(tx, &number.to_string(), 1)
        })
    };
    let mut pending: Vec<_> = (0..MAX_BUSY_BODIES - 1).map(block).collect();
    eventually(|| blocked.load(SeqCst) == MAX_BUSY_BODIES - 1);
    assert_eq!(harbor.atomically(|tx| add(tx, "other", 1)).unwrap(), 1);

    // Beyond the limit, bodies wait, and the loop goes on.
    pending.extend((MAX_BUSY_BODIES..700).map(block));
    eventually(|| blocked.load(SeqCst) == MAX_BUSY_BODIES);
    let (fired, timer) = mpsc::channel();
    harbor.internal().at(Instant::now(), move || fired.send(()).unwrap());
    timer.recv_timeout(TIMEOUT).unwrap();
    assert_eq!(harbor.inspect().usage().threads, MAX_BUSY_BODIES + 1);

    drop(closed);
    pending.into_iter().for_each(|pending| assert_eq!(pending.wait().unwrap(), 1));
    eventually(|| harbor.inspect().usage().threads <= 2);
}

#[test]
fn thousands_of_bodies_that_discover_the_same_keys_all_commit() {
    for size in [1, 3] {
        let cluster = Cluster::start(size, |_, _| {});
        let transfer = |node: &Harbor| {
            let (alice, bob) = (Object::<i64>::new("alice"), Object::<i64>::new("bob"));
            node.transaction().run_async(move |tx| {
                let (from, to) = (tx.get(&alice)?.unwrap_or(0), tx.get(&bob)?.unwrap_or(0));
                tx.set(&alice, &(from - 1))?;
                tx.set(&bob, &(to + 1))
            })
        };
        let pending: Vec<_> = cluster.nodes.iter().cycle().take(3000).map(transfer).collect();
        for (result, trace) in pending.into_iter().map(Pending::wait_traced) {
            assert!(result.is_ok() && trace.retries <= MAX_RETRIES, "{result:?}, {trace:?}");
        }
        assert_eq!(read(&cluster.nodes[0], "bob"), Some(3000));
    }
}

/// A future that is ready once it is opened.
#[derive(Default)]
struct Door(Mutex<(bool, Vec<Waker>)>);

impl Door {
    fn wait(&self) -> impl Future<Output = ()> {
        std::future::poll_fn(|context| {
            let mut state = self.0.lock().unwrap();
            state.1.push(context.waker().clone());
            if state.0 { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    fn waiters(&self) -> usize {
        self.0.lock().unwrap().1.len()
    }

    fn open(&self) {
        let (_, wakers) = std::mem::replace(&mut *self.0.lock().unwrap(), (true, Vec::new()));
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// A transaction whose body keeps no thread while it is paused, like those of Redis and Python.
fn sharing(harbor: &Harbor) -> Transaction<'_> {
    // SAFETY: no body of this file sets a thread-local.
    unsafe { share_thread(harbor.transaction()) }
}

#[test]
fn bodies_that_wait_for_a_future_hold_no_seat_and_those_that_share_hold_no_thread() {
    for shares in [true, false] {
        let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
        let (harbor, door) = (&cluster.nodes[0], Arc::new(Door::default()));
        let enter = |_| {
            let (door, transaction) =
                (door.clone(), if shares { sharing(harbor) } else { harbor.transaction() });
            transaction.run_async(move |tx| tx.block_on(door.wait()).and_then(|()| add(tx, "n", 1)))
        };
        let pending: Vec<_> = (0..1000).map(enter).collect();
        eventually(|| door.waiters() == 1000);
        let threads = harbor.inspect().usage().threads;
        assert!(if shares { threads <= MAX_BUSY_BODIES + 1 } else { threads > 1000 }, "{threads} threads");
        door.open();
        pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
        assert_eq!(read(harbor, "n"), Some(1000));
        eventually(|| harbor.inspect().usage().threads <= 2);
    }
}

#[test]
fn paused_bodies_go_on_only_as_seats_come_free() {
    let cluster = Cluster::start(1, |config, _| {
        (config.settings.turn_deadline_ms, config.settings.body_limit_ms) = (Some(60_000.0), Some(60_000.0));
    });
    let (harbor, door, gate) = (&cluster.nodes[0], Arc::new(Door::default()), Arc::new(RwLock::new(())));
    let (closed, blocked) = (gate.write().unwrap(), Arc::new(AtomicUsize::new(0)));
    let enter = |_| {
        let (door, gate, blocked) = (door.clone(), gate.clone(), blocked.clone());
        harbor.transaction().run_async(move |tx| {
            tx.block_on(door.wait())?;
            Ok((blocked.fetch_add(1, SeqCst), gate.read().is_ok()))
        })
    };
    let pending: Vec<_> = (0..200).map(enter).collect();
    eventually(|| door.waiters() == 200);
    door.open();
    eventually(|| blocked.load(SeqCst) >= MAX_BUSY_BODIES);
    let (fired, timer) = mpsc::channel();
    harbor.internal().at(Instant::now(), move || fired.send(()).unwrap());
    timer.recv_timeout(TIMEOUT).unwrap();
    // The poller may have had one of its own.
    assert!(blocked.load(SeqCst) <= MAX_BUSY_BODIES + 1);
    drop(closed);
    pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
}

#[test]
fn a_body_that_waits_past_the_limit_or_past_its_node_is_wound_up() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(400.0));
    let (harbor, door, (ended, ends)) = (&cluster.nodes[0], Arc::new(Door::default()), mpsc::channel());
    let in_body = door.clone();
    let wait = move |tx: &mut Tx| tx.block_on(in_body.wait()).inspect_err(|_| ended.send(()).unwrap());
    assert!(matches!(harbor.atomically(wait.clone()), Err(Error::Failed(Failure::TimeLimit))));
    ends.recv_timeout(TIMEOUT).unwrap();

    let pending = harbor.transaction().run_async(wait);
    eventually(|| door.waiters() == 2);
    harbor.halt();
    pending.wait().unwrap_err();
    ends.recv_timeout(TIMEOUT).unwrap();
}

#[test]
fn a_body_whose_thread_is_taken_for_ever_starts_over_on_another() {
    let cluster = one_node();
    let (harbor, door, gate) = (&cluster.nodes[0], Arc::new(Door::default()), Arc::new(RwLock::new(())));
    let (closed, threads) = (gate.write().unwrap(), Arc::new(Mutex::new(Vec::new())));
    // The leader may change at any time, so it may take several tries to get both on one thread.
    loop {
        let (in_body, noted, before) = (door.clone(), threads.clone(), threads.lock().unwrap().len());
        *door.0.lock().unwrap() = Default::default();
        let victim = sharing(harbor).run_async(move |tx| {
            noted.lock().unwrap().push(std::thread::current().id());
            tx.block_on(in_body.wait())
        });
        eventually(|| door.waiters() == 1);
        let (home, gate, (tell, told)) = (threads.lock().unwrap()[before], gate.clone(), mpsc::channel());
        harbor.internal().at(Instant::now(), move || {
            let shares = std::thread::current().id() == home;
            tell.send(shares).unwrap();
            drop(shares.then(|| gate.read()));
        });
        let shares = told.recv_timeout(TIMEOUT).unwrap();
        door.open();
        victim.wait().unwrap();
        if shares {
            break;
        }
    }
    drop(closed);
}

#[test]
fn a_body_can_neither_submit_nor_wait_for_its_node() {
    let cluster = one_node();
    let harbor = cluster.nodes[0].clone();
    let errors = cluster.nodes[0].atomically(move |tx| {
        // Suspension must not make it forget where it is.
        add(tx, "outer", 1)?;
        let inner = |tx: &mut Tx| add(tx, "inner", 1);
        Ok([
            harbor.atomically(inner).err(),
            harbor.transaction().run_async(inner).wait().err(),
            harbor.transaction().token("once").run(inner).err(),
            harbor.scan(0, 10).err(),
            harbor.snapshot().next().and_then(Result::err),
        ])
    });
    errors.unwrap().iter().for_each(|error| assert!(matches!(error, Some(Error::Nested)), "{error:?}"));
    assert_eq!(read(&cluster.nodes[0], "inner"), None);
}

#[test]
fn a_callback_may_submit_but_not_wait() {
    let cluster = one_node();
    let (harbor, (answer, answered)) = (cluster.nodes[0].clone(), mpsc::channel());
    let increment = |tx: &mut Tx| add(tx, "n", 1);
    cluster.nodes[0].transaction().submit(increment, move |_, _| {
        answer.send(harbor.atomically(increment)).unwrap();
        harbor.transaction().submit(increment, move |result, _| answer.send(result).unwrap());
    });
    assert!(matches!(answered.recv_timeout(TIMEOUT), Ok(Err(Error::WouldBlockNode))));
    assert!(matches!(answered.recv_timeout(TIMEOUT), Ok(Ok(2))));
}

#[test]
fn a_callback_may_hold_the_last_handle() {
    let dir = tempfile::tempdir().unwrap();
    let (harbor, (let_go, dropped)) = (Harbor::open(dir.path()).unwrap(), mpsc::channel());
    let (last, (go, ready)) = (harbor.clone(), mpsc::channel());
    harbor.internal().at(Instant::now(), move || {
        ready.recv().map(|()| drop(last)).unwrap();
        let_go.send(()).unwrap();
    });
    drop(harbor);
    go.send(()).unwrap();
    dropped.recv_timeout(TIMEOUT).unwrap();
    Harbor::open(dir.path()).unwrap();
}

#[test]
fn halting_answers_every_transaction_and_never_denies_a_commit() {
    let mut cluster = one_node();
    let harbor = cluster.nodes[0].clone();
    let submit = |key: usize| harbor.transaction().run_async(move |tx| add(tx, &key.to_string(), 1));
    let mut pending: Vec<_> = (0..2000).map(submit).collect();
    eventually(|| harbor.internal().counters().committed > 0);
    pending.extend((2000..3000).map(submit));
    harbor.halt();
    pending.push(submit(3000));
    cluster.restart_all();
    let stored = cluster.nodes[0].snapshot().flat_map(Result::unwrap).map(|entry| entry.key);
    let stored: std::collections::BTreeSet<_> = stored.collect();
    for (key, result) in pending.into_iter().map(|pending| pending.wait()).enumerate() {
        if !result.as_ref().is_err_and(Error::is_unknown) {
            assert_eq!(stored.contains(key.to_string().as_bytes()), result.is_ok(), "{key}: {result:?}");
        }
    }
}

#[test]
fn an_idle_node_falls_asleep_for_good() {
    let cluster = one_node();
    let harbor = &cluster.nodes[0];
    harbor.atomically(|tx| add(tx, "n", 1)).unwrap();
    eventually(|| {
        let before = harbor.inspect().usage().wakeups;
        std::thread::sleep(Duration::from_secs(1));
        harbor.inspect().usage().wakeups == before
    });
}

#[test]
fn a_flood_with_slow_callbacks_is_pushed_back_on_its_sender() {
    let cluster = one_node();
    let (sender, waiting) = (std::thread::current().id(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..150_000 {
        let waiting = waiting.clone();
        assert!(waiting.fetch_add(1, SeqCst) < 100_000);
        let done = move |_, _| {
            if std::thread::current().id() != sender {
                std::thread::sleep(Duration::from_micros(20));
            }
            waiting.fetch_sub(1, SeqCst);
        };
        cluster.nodes[0].transaction().submit(|_| Ok(()), done);
    }
}

/// Each discovery makes us go over all objects so far, which here takes a hundred times as long as the body runs.
#[test]
fn a_body_is_not_charged_for_the_work_of_its_discoveries() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(100.0));
    let transaction = cluster.nodes[0].transaction().reads((0..9000).map(|key| format!("declared {key}")));
    transaction.run(|tx| (0..900).try_for_each(|key| tx.get_raw(key.to_string()).map(drop))).unwrap();
}

/// The guess is by a hash of the call and the body's type, and two may share a counter. Other types hash otherwise.
#[test]
fn an_undeclared_object_that_is_read_and_then_written_takes_one_trip() {
    // A payment takes one for each of its two objects.
    let expected = [vec![2; 20], vec![1, 1, 2]].concat();
    if count_trips::<0>() != expected {
        assert_eq!(count_trips::<1>(), expected);
    }
}

/// Of 20 payments, and of three looks at a notice. Each `TYPES` gives the bodies other types.
fn count_trips<const TYPES: u8>() -> Vec<u64> {
    let (cluster, mut counts) = (Cluster::start(3, |_, _| {}), Vec::new());
    let trips = |node: &Harbor| node.internal().counters().times(harbor_core::Rare::BodyAsksForMoreObjects);
    // One line of code, which serves a writer and a reader.
    fn balance(tx: &mut Tx, key: &str) -> harbor::Result<i64> {
        Ok(tx.get(&Object::new(key))?.unwrap_or(0))
    }
    let (node, tariff) = (&cluster.nodes[1], Object::<i64>::new("tariff"));
    node.transaction().writes([&tariff]).run(move |tx| tx.set(&tariff, &7)).unwrap();
    for number in 0..20 {
        let before = trips(node);
        let pay = move |tx: &mut Tx| {
            let (key, due) = (format!("account {number}"), tx.get(&Object::<i64>::new("tariff"))?.unwrap());
            let left = balance(tx, &key)? - due;
            tx.set(&Object::new(key), &left)
        };
        node.atomically(pay).unwrap();
        counts.push(trips(node) - before);
        let audit = |tx: &mut Tx| (0..5).map(|n| balance(tx, &format!("account {n}"))).sum();
        assert_eq!(node.atomically::<i64>(audit).unwrap(), -7 * (number + 1).min(5));
    }
    // A call that has only been reading fetches a copy, so that a write after all takes a second trip.
    for (number, writes) in [false, false, true].into_iter().enumerate() {
        let (before, key) = (trips(node), Object::<i64>::new(format!("notice {number}")));
        let look =
            move |tx: &mut Tx| if tx.get(&key)?.is_none() && writes { tx.set(&key, &1) } else { Ok(()) };
        node.atomically(look).unwrap();
        counts.push(trips(node) - before);
    }
    counts
}
