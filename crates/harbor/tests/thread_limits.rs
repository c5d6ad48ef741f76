//! More paused bodies than there are threads for. The limits are the process's, so these tests have one to themselves.

use harbor::{Harbor, MAX_BUSY_BODIES, MAX_KEPT_THREADS, MAX_RETRIES, Object, Pending, Tx};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

fn add(tx: &mut Tx, key: &str) -> harbor::Result<u64> {
    let key = Object::<u64>::new(key);
    let sum = tx.get(&key)?.unwrap_or(0) + 1;
    tx.set(&key, &sum).map(|()| sum)
}

fn eventually(holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "it never came true");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Every fourth declares the key that the others discover.
fn contend(harbor: &Harbor, bodies: usize) {
    let submit = |number: usize| match number % 4 {
        0 => harbor.transaction().writes(["berth"]).run_async(|tx| add(tx, "berth")),
        _ => harbor.transaction().run_async(move |tx| add(tx, &number.to_string()).and(add(tx, "berth"))),
    };
    let mut sums = Vec::new();
    for (sum, trace) in Vec::from_iter((0..bodies).map(submit)).into_iter().map(Pending::wait_traced) {
        assert!(trace.retries <= MAX_RETRIES, "{trace:?}");
        sums.push(sum.unwrap());
    }
    sums.sort_unstable();
    assert!(sums.into_iter().eq(1..=bodies as u64));
}

#[test]
fn runs_beyond_the_bound_on_threads_wait_to_start_and_hold_no_object() {
    let (_alone, dir) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let (harbor, paused) = (Harbor::open(dir.path()).unwrap(), Arc::new(AtomicUsize::new(0)));
    let wake_at = Instant::now() + Duration::from_secs(10);
    let sleep = |_| {
        let paused = paused.clone();
        harbor.transaction().run_async(move |tx| {
            paused.fetch_add(1, SeqCst);
            tx.sleep(wake_at.saturating_duration_since(Instant::now()))
        })
    };
    let sleepers = Vec::from_iter((0..MAX_KEPT_THREADS + 500).map(sleep));
    eventually(|| paused.load(SeqCst) >= MAX_KEPT_THREADS - MAX_BUSY_BODIES || Instant::now() > wake_at);
    let declared = harbor.transaction().writes(["crane"]).run_async(|tx| add(tx, "crane"));
    // SAFETY: it sets no thread-local.
    let sharing = unsafe { harbor::internal::share_thread(harbor.transaction()) };
    sharing.writes(["crane"]).run(|tx| add(tx, "crane")).unwrap();
    let threads = harbor.inspect().usage().threads;
    assert!(threads.abs_diff(MAX_KEPT_THREADS) <= MAX_BUSY_BODIES, "{threads} threads");
    contend(&harbor, 3000);
    assert_eq!(declared.wait_traced().1.retries, 0);
    sleepers.into_iter().for_each(|sleeper| sleeper.wait().unwrap());
    eventually(|| harbor.inspect().usage().threads <= 2);
}

#[test]
fn a_backlog_of_bodies_that_discover_their_keys_waits_without_threads() {
    let (_alone, dir) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let (harbor, most) = (Harbor::open(dir.path()).unwrap(), Arc::new(AtomicUsize::new(0)));
    let submit = |number: usize| {
        let (node, most) = (harbor.clone(), most.clone());
        // Every third declares the first of its keys.
        let keys = ["box", "berth", "crane"].map(|kind| format!("{kind} {number}"));
        let declared = keys.iter().take(number.is_multiple_of(3).into());
        harbor.transaction().writes(declared).run_async(move |tx| {
            keys.iter().try_for_each(|key| add(tx, key).map(drop))?;
            most.fetch_max(node.inspect().usage().threads, SeqCst);
            Ok(())
        })
    };
    Vec::from_iter((0..3000).map(submit)).into_iter().for_each(|it| it.wait().unwrap());
    assert!(most.load(SeqCst) <= 120, "{most:?} threads");
}

#[test]
#[cfg(feature = "simulation")]
fn every_body_commits_though_only_a_few_threads_can_be_had() {
    let _alone = ONE_AT_A_TIME.lock();
    for workers in [1, 2, 20] {
        let dir = tempfile::tempdir().unwrap();
        let harbor = Harbor::open(dir.path()).unwrap();
        let _taken = leave_threads_for(&harbor, workers);
        contend(&harbor, 400);
        assert!(harbor.inspect().usage().threads <= workers + 2);
    }
}

/// A large writer that has dropped its run gets its share of the write budget, and then needs a thread again.
#[test]
#[cfg(feature = "simulation")]
fn a_run_that_has_no_thread_keeps_no_budget_from_those_that_have_the_threads() {
    let (_alone, dir) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let harbor = Harbor::open(dir.path()).unwrap();
    let _taken = leave_threads_for(&harbor, 2);
    let ended = Arc::new(AtomicUsize::new(0));
    let submit = |key: String, is_large: bool| {
        let ended = ended.clone();
        let body = move |tx: &mut Tx| {
            tx.get_raw(&key)?;
            if is_large {
                return (0..8).try_for_each(|part| tx.set_raw(format!("{key}/{part}"), vec![1; 1_000_000]));
            }
            tx.set_raw(&key, vec![1; 20_000])?;
            tx.commit_retaining()
        };
        harbor
            .transaction()
            .submit(body, move |result, _| _ = ended.fetch_add(result.is_ok().into(), SeqCst));
    };
    (0..30).for_each(|number| submit(format!("ship{number}"), true));
    for number in 0..1000 {
        submit(format!("crate{number}"), false);
        std::thread::sleep(Duration::from_millis(2));
    }
    eventually(|| ended.load(SeqCst) == 1030);
}

/// The allowance of mappings stands in for a limit on tasks, which does not bind root. A refusal takes the same path.
#[cfg(feature = "simulation")]
fn leave_threads_for(harbor: &Harbor, workers: usize) -> impl Sized + use<> {
    eventually(|| harbor.inspect().usage().threads <= 2);
    let mut taken = Vec::from_iter(std::iter::from_fn(|| harbor::internal::simulation::Stack::new().ok()));
    // A worker takes as much as three stacks.
    taken.truncate(taken.len() - 3 * (workers + 1 - harbor.inspect().usage().threads));
    taken
}
