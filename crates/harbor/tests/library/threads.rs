//! More slow bodies than the node has cores or threads for.

use crate::{Cluster, TIMEOUT, add, eventually};
use harbor::internal::share_thread;
use harbor::{Error, Failure, Harbor, MAX_BUSY_BODIES, MAX_RETRIES, Pending, Tx};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::io::Write;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, RwLock, mpsc};
use std::time::{Duration, Instant};

fn compute_for(span: Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end = used() + span;
    while used() < end {}
}

/// A process has one place for these, so the tests share it.
static GILS: [Mutex<()>; 22] = [const { Mutex::new(()) }; 22];

fn locate_gils() {
    let range = GILS.as_ptr_range();
    harbor::internal::locate_interpreter_lock(range.start.addr()..range.end.addr());
}

fn yield_once() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    std::future::poll_fn(move |context| {
        context.waker().wake_by_ref();
        if std::mem::replace(&mut has_yielded, true) { ().into() } else { std::task::Poll::Pending }
    })
}

#[test]
fn a_body_is_not_charged_while_it_waits_for_a_core() {
    // The node's threads inherit this.
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu());
    sched_setaffinity(None, &one_core).unwrap();
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(400.0));
    let submit = |number: usize| {
        cluster.nodes[0].transaction().writes([number.to_string()]).run_async(move |tx| {
            compute_for(Duration::from_millis(60));
            tx.set_raw(number.to_string(), "planned")
        })
    };
    Vec::from_iter((0..MAX_BUSY_BODIES).map(submit)).into_iter().for_each(|pending| pending.wait().unwrap());
}

#[test]
fn a_body_is_charged_for_computing_and_for_sleeping_in_steps_however_short() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(400.0));
    let steps: [fn(&mut Tx, usize) -> harbor::Result<()>; 4] = [
        |tx, _| tx.check(),
        |tx, _| tx.check().map(|()| std::thread::sleep(Duration::from_millis(1))),
        |tx, number| tx.get_raw(number.to_string()).map(|_| compute_for(Duration::from_millis(1))),
        |tx, _| {
            std::thread::sleep(Duration::from_millis(1));
            tx.block_on(yield_once())
        },
    ];
    for step in steps {
        let result = cluster.nodes[0].atomically(move |tx| (0..).try_for_each(|number| step(tx, number)));
        assert!(matches!(result, Err(Error::Failed(Failure::TimeLimit))), "{result:?}");
    }
}

#[test]
fn a_body_is_charged_for_naps_between_its_discoveries() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(200.0));
    let result = cluster.nodes[0].atomically(|tx| {
        (0..500).try_for_each(|number| {
            std::thread::sleep(Duration::from_millis(20));
            tx.get_raw(number.to_string()).map(drop)
        })
    });
    assert!(matches!(result, Err(Error::Failed(Failure::TimeLimit))), "{result:?}");
}

#[test]
fn a_body_is_charged_for_its_work_between_wakings_on_a_node_that_polls_often() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(400.0));
    let node = &cluster.nodes[0];
    let body = |tx: &mut Tx| {
        for _ in 0..60 {
            compute_for(Duration::from_millis(20));
            tx.block_on(yield_once())?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let busy = scope.spawn(|| node.atomically(body));
        while !busy.is_finished() {
            _ = node.atomically(|_| Ok(()));
        }
        let result = busy.join().unwrap();
        assert!(matches!(result, Err(Error::Failed(Failure::TimeLimit))), "{result:?}");
    });
}

#[test]
fn a_body_that_is_kept_from_running_does_not_keep_the_priority_token_for_ever() {
    locate_gils();
    let cluster = Cluster::start(1, |config, _| {
        (config.settings.turn_deadline_ms, config.settings.body_limit_ms) = (Some(50.0), Some(200.0));
    });
    let (node, runs, (began, beginnings)) = (&cluster.nodes[0], AtomicUsize::new(0), mpsc::channel());
    // One for each run.
    let held = Vec::from_iter(GILS[..10].iter().map(|gil| gil.lock().unwrap()));
    let starved = node.transaction().writes(["berth"]).run_async(move |tx| {
        let gil = &GILS[runs.fetch_add(1, SeqCst)];
        began.send(()).unwrap();
        drop(gil.lock());
        add(tx, "berth", 1)
    });
    // Each run lasts until a rival has changed what it read.
    let mut lost = 0;
    for (_gil, ()) in held.into_iter().zip(beginnings) {
        let rival = node.transaction().writes(["berth"]).deadline(Instant::now() + TIMEOUT);
        lost = rival.run(|tx| add(tx, "berth", 1)).expect("the rival was shut out");
    }
    // Nor does it come back for the token without end.
    assert!(lost <= MAX_RETRIES.into(), "it has lost {lost} runs");
    assert!(matches!(starved.wait(), Err(Error::Failed(Failure::TimeLimit))));
}

#[test]
fn a_body_that_was_kept_from_running_in_run_after_run_commits_in_the_end() {
    locate_gils();
    let cluster = Cluster::start(1, |config, _| {
        (config.settings.turn_deadline_ms, config.settings.body_limit_ms) = (Some(50.0), Some(200.0));
    });
    let (node, runs, (began, beginnings)) = (&cluster.nodes[0], AtomicUsize::new(0), mpsc::channel());
    let held = Vec::from_iter(GILS[12..].iter().map(|gil| gil.lock().unwrap()));
    let starved = node.transaction().writes(["berth"]).run_async(move |tx| {
        let gil = GILS.get(12 + runs.fetch_add(1, SeqCst));
        _ = began.send(());
        drop(gil.map(Mutex::lock));
        add(tx, "berth", 1)
    });
    for (_gil, ()) in held.into_iter().zip(beginnings) {
        node.transaction().writes(["berth"]).run(|tx| add(tx, "berth", 1)).unwrap();
    }
    let outcome = starved.wait();
    harbor_known_bugs::expect_failure(1226, "TimeLimit", || assert!(outcome.is_ok(), "{outcome:?}"));
}

#[test]
fn a_body_that_is_kept_from_running_does_not_keep_cached_objects_for_ever() {
    locate_gils();
    let cluster = Cluster::start(1, |config, _| {
        (config.settings.turn_deadline_ms, config.settings.body_limit_ms) = (Some(50.0), Some(200.0));
    });
    let (node, (began, beginnings)) = (&cluster.nodes[0], mpsc::channel());
    let write = || node.transaction().writes(["berth"]).deadline(Instant::now() + TIMEOUT);
    eventually(|| {
        write().run(|tx| add(tx, "berth", 1)).unwrap();
        node.internal().counters().local_commits > 0
    });
    let _held = GILS[10].lock().unwrap();
    let _starved = node.transaction().writes(["berth"]).run_async(move |tx| {
        _ = began.send(());
        drop(GILS[10].lock());
        add(tx, "berth", 1)
    });
    beginnings.recv().unwrap();
    write().run(|tx| add(tx, "berth", 1)).expect("the rival was shut out");
}

#[test]
fn a_body_that_gets_a_share_of_the_gil_meets_no_time_limit_under_the_priority_token() {
    let cluster = Cluster::start(1, |config, _| {
        (config.settings.turn_deadline_ms, config.settings.body_limit_ms) = (Some(20.0), Some(200.0));
    });
    locate_gils();
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    let (node, gil, is_done) = (&cluster.nodes[0], &GILS[11], AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                let held = gil.lock();
                std::thread::sleep(Duration::from_millis(80));
                drop(held);
                // The body gets its share, however late its thread wakes.
                while !IS_TAKEN.swap(false, SeqCst) && !is_done.load(SeqCst) {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        });
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                node.transaction().writes(["berth"]).run(|tx| add(tx, "berth", 1)).unwrap();
            }
        });
        scopeguard::defer!(is_done.store(true, SeqCst));
        // A run takes 1.6 s, of which 80 ms are its own.
        let starved = node.atomically(move |tx| {
            let count = add(tx, "berth", 1)?;
            for _ in 0..20 {
                drop(gil.lock());
                IS_TAKEN.store(true, SeqCst);
                compute_for(Duration::from_millis(4));
                tx.check()?;
            }
            Ok(count)
        });
        starved.unwrap();
    });
}

#[test]
fn scripts_get_as_many_threads_as_other_bodies_and_still_leave_them_some() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(600_000.0));
    let (node, gate, blocked) = (&cluster.nodes[0], Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let _closed = gate.write().unwrap();
    let block = |transaction: harbor::Transaction| {
        let (gate, blocked) = (gate.clone(), blocked.clone());
        transaction.run_async(move |_| Ok((blocked.fetch_add(1, SeqCst), gate.read().is_ok())))
    };
    let _scripts = Vec::from_iter((0..100).map(|_| block(node.transaction().rationed())));
    eventually(|| blocked.load(SeqCst) == MAX_BUSY_BODIES);
    node.atomically(|_| Ok(())).unwrap();
    assert_eq!(blocked.load(SeqCst), MAX_BUSY_BODIES);
}

#[test]
fn scripts_that_wait_for_their_ration_keep_no_hot_object_from_others() {
    const SCRIPTS: u64 = 100;
    let cluster = Cluster::start(3, |config, _| config.settings.body_limit_ms = Some(600_000.0));
    let (node, other, gate) = (&cluster.nodes[2], &cluster.nodes[1], Arc::new(RwLock::new(())));
    let (closed, blocked) = (gate.write().unwrap(), Arc::new(AtomicUsize::new(0)));
    let block = |_| {
        let (gate, blocked) = (gate.clone(), blocked.clone());
        node.transaction().rationed().run_async(move |_| {
            blocked.fetch_add(1, SeqCst);
            drop(gate.read());
            Ok(0)
        })
    };
    let mut pending = Vec::from_iter((0..MAX_BUSY_BODIES).map(block));
    eventually(|| blocked.load(SeqCst) >= MAX_BUSY_BODIES);
    let revocations = || cluster.nodes.iter().map(|node| node.internal().counters().revocations).sum::<u64>();
    let book = |node: &Harbor| node.transaction().writes(["berth"]).run(|tx| add(tx, "berth", 1)).unwrap();
    // Only such turns are revoked, and so counted, if they are kept.
    let script =
        |_| node.transaction().rationed().revocable().writes(["berth"]).run_async(|tx| add(tx, "berth", 1));
    let before = revocations();
    pending.extend((0..SCRIPTS).map(script));
    std::thread::scope(|scope| {
        let rivals = [node, other].map(|node| scope.spawn(move || (0..5).for_each(|_| _ = book(node))));
        // Plain bodies, which pass the scripts.
        while !rivals.iter().all(|rival| rival.is_finished()) {
            node.atomically(|_| Ok(())).unwrap();
        }
    });
    let revoked = revocations() - before;
    drop(closed);
    pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
    assert!(revoked < SCRIPTS / 2, "{revoked} turns were kept until they were revoked");
}

#[test]
fn a_node_hears_and_answers_while_each_poller_in_turn_is_lost_to_a_slow_body() {
    // They last for 16 s at least, and the rest of the test for about one.
    const BODIES: usize = 8000;
    let cluster = Cluster::start(3, |_, _| {});
    let (node, left) = (&cluster.nodes[2], Arc::new(AtomicUsize::new(BODIES)));
    node.atomically(|_| Ok(())).unwrap();
    let submit = |_| {
        let left = left.clone();
        node.transaction().run_async(move |_| {
            if left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok() {
                std::thread::sleep(Duration::from_millis(30));
            }
            Ok(())
        })
    };
    let pending = Vec::from_iter((0..BODIES).map(submit));
    for _ in 0..50 {
        // The one needs the sockets, and the other a callback. Neither has a body.
        while node.scan(0, 1).is_err() && left.load(SeqCst) > 0 {}
        let (fired, timer) = mpsc::channel();
        node.internal().at(Instant::now(), move || fired.send(()).unwrap());
        timer.recv_timeout(TIMEOUT).unwrap();
    }
    assert!(left.swap(0, SeqCst) > 0, "the node was deaf until its slow bodies had run out");
    pending.into_iter().for_each(|pending| pending.wait().unwrap());
}

/// Has so many bodies block until the gate opens, and waits until all are given up.
fn block(node: &Harbor, gate: &Arc<RwLock<()>>, bodies: usize) {
    let submit = |_| {
        let gate = gate.clone();
        node.transaction().deadline(Instant::now() + TIMEOUT).run_async(move |_| {
            drop(gate.read());
            Ok(())
        })
    };
    for result in Vec::from_iter((0..bodies).map(submit)).into_iter().map(Pending::wait) {
        assert!(matches!(result, Err(Error::Failed(Failure::TimeLimit))), "{result:?}");
    }
}

#[test]
fn bodies_that_were_given_up_leave_the_pool_and_a_node_that_has_too_many_says_so() {
    let cluster = Cluster::start(1, |config, _| {
        config.settings.body_limit_ms = Some(100.0);
        config.nodes[0].metrics = config.nodes[0].peer.as_ref().map(|peer| peer.replace(":7100", ":7200"));
    });
    let passes = |path: &str| {
        let mut stream = TcpStream::connect(cluster.config.nodes[0].metrics.as_ref().unwrap()).unwrap();
        write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.1 200")
    };
    let (node, gate) = (&cluster.nodes[0], Arc::new(RwLock::new(())));
    let closed = gate.write().unwrap();
    block(node, &gate, MAX_BUSY_BODIES);
    let plain = node.transaction().deadline(Instant::now() + TIMEOUT).run(|tx| add(tx, "berth", 1));
    assert_eq!(plain.unwrap(), 1);
    eventually(|| passes("/health") && passes("/ready"));

    block(node, &gate, 256);
    eventually(|| !passes("/health") && !passes("/ready"));
    drop(closed);
    eventually(|| passes("/health") && passes("/ready") && node.inspect().usage().threads <= 2);

    // Callbacks cannot be given up, but they stop a node as well.
    let closed = gate.write().unwrap();
    for _ in 0..=MAX_BUSY_BODIES {
        let gate = gate.clone();
        node.internal().at(Instant::now(), move || drop(gate.read()));
    }
    eventually(|| !passes("/health") && !passes("/ready"));
    drop(closed);
    eventually(|| passes("/health") && passes("/ready"));
}

thread_local!(static SCOPE: Cell<Option<usize>> = const { Cell::new(None) });

/// A crate such as `scoped-tls` keeps a pointer where this keeps a number.
fn discover_in_scope(tx: &mut Tx, number: usize) -> harbor::Result<bool> {
    let outer = SCOPE.replace(Some(number));
    let found = tx.get_raw(number.to_string());
    let inner = SCOPE.replace(outer);
    assert_eq!((outer, inner), (None, Some(number)), "a body found itself in another body's scope");
    found.map(|_| true)
}

#[test]
fn the_scopes_of_a_thread_local_nest_across_a_discovery() {
    let cluster = Cluster::start(1, |_, _| {});
    let submit = |number| cluster.nodes[0].transaction().run_async(move |tx| discover_in_scope(tx, number));
    for pending in Vec::from_iter((0..100).map(submit)) {
        assert!(pending.wait().unwrap());
    }
}

#[test]
fn neither_a_callback_nor_a_body_that_shares_threads_enters_a_paused_body_s_scope() {
    let cluster = Cluster::start(3, |_, _| {});
    let (node, (answer, answers)) = (&cluster.nodes[2], mpsc::channel());
    for number in 0..3000 {
        let answer = answer.clone();
        let done = move |result: harbor::Result<bool>, _| answer.send((result, SCOPE.get())).unwrap();
        let look = move |tx: &mut Tx| {
            let before = SCOPE.get();
            tx.get_raw(number.to_string()).map(|_| (before, SCOPE.get()) == (None, None))
        };
        match number % 3 {
            // SAFETY: it sets no scope.
            0 => unsafe { share_thread(node.transaction()) }.submit(look, done),
            _ => node.transaction().submit(move |tx| discover_in_scope(tx, number), done),
        }
    }
    answers.iter().take(3000).for_each(|answer| assert!(matches!(answer, (Ok(true), None)), "{answer:?}"));
}
