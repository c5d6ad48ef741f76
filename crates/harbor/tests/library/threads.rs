//! More slow bodies than the node has cores or threads for.

use crate::{Cluster, TIMEOUT};
use harbor::{Error, Failure, MAX_BUSY_BODIES, Tx};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

fn compute_for(span: Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end = used() + span;
    while used() < end {}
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
            let mut has_yielded = false;
            tx.block_on(std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                if std::mem::replace(&mut has_yielded, true) { ().into() } else { std::task::Poll::Pending }
            }))
        },
    ];
    for step in steps {
        let result = cluster.nodes[0].atomically(move |tx| (0..).try_for_each(|number| step(tx, number)));
        assert!(matches!(result, Err(Error::Failed(Failure::TimeLimit))), "{result:?}");
    }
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
        node.internal().at(Instant::now(), Duration::ZERO, move || fired.send(()).unwrap());
        timer.recv_timeout(TIMEOUT).unwrap();
    }
    assert!(left.swap(0, SeqCst) > 0, "the node was deaf until its slow bodies had run out");
    pending.into_iter().for_each(|pending| pending.wait().unwrap());
}
