//! A body that loses runs to the clock, even under the priority token, while others write.

use crate::guests::{Balancer, addresses, with_guest_ports};
use crate::one_time::{Gate, cluster, now, store_until, viewer};
use crate::{Cluster, add, eventually, read};
use harbor::{Harbor, MAX_RETRIES, Mode, Result, Tx};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// The token's holder waits out what expires within a second.
const LIFE_MS: i64 = 1200;
const TOKEN_FROM: u32 = 7;

fn page(run: u32) -> String {
    format!("page {run}")
}

/// Meanwhile each node keeps writing the time to the pages, and counts. None of those writes may be lost.
fn beside_writers<T>(cluster: &Cluster, work: impl FnOnce() -> T) -> T {
    let (is_over, written) = (&AtomicBool::new(false), &AtomicU32::new(0));
    let result = std::thread::scope(|scope| {
        for (node, first) in cluster.nodes.iter().zip(0..) {
            let write = move |run| {
                let keys = [page(run), "count".into()];
                let body =
                    move |tx: &mut Tx| tx.set_raw(page(run), now().to_string()).and(add(tx, "count", 1));
                node.transaction().writes(keys).run(body).unwrap();
                written.fetch_add(1, SeqCst);
            };
            scope.spawn(move || (first..).take_while(|_| !is_over.load(SeqCst)).for_each(|n| write(n % 12)));
        }
        scopeguard::defer!(is_over.store(true, SeqCst));
        work()
    });
    assert_eq!(read(&cluster.nodes[0], "count"), Some(written.load(SeqCst).into()));
    result
}

/// In each of its first ten runs a body finds a lease alive, and discovers a new key once that has ended. Returns its retries.
fn outlive_leases(
    node: &Harbor,
    lease: impl Fn(&mut Tx, u32, i64) -> Result<Option<i64>> + Send + Sync + 'static,
) -> u8 {
    let (runs, (tell, told)) = (AtomicU32::new(0), mpsc::channel());
    let body = move |tx: &mut Tx| {
        let run = runs.fetch_add(1, SeqCst) + 1;
        let life = if run < TOKEN_FROM { 100 } else { LIFE_MS };
        let Some(expires) = lease(tx, run, life)?.filter(|_| run <= 10) else { return Ok(false) };
        eventually(|| now() > expires + 20);
        let written =
            tx.get_raw(page(run))?.map(|time| str::from_utf8(&time).unwrap().parse::<i64>().unwrap());
        Ok(written > Some(expires))
    };
    node.transaction().submit(body, move |outcome, trace| _ = tell.send((outcome, trace.retries)));
    let (saw_later_write, retries) = told.recv().unwrap();
    assert!(!saw_later_write.unwrap(), "it saw a lease, and a write from after that had ended");
    retries
}

fn own_lease(tx: &mut Tx, commits_early: bool, life: i64) -> Result<Option<i64>> {
    tx.prefetch(["lease", "mark"], Mode::Write)?;
    if commits_early {
        add(tx, "mark", 1).and_then(|_| tx.commit_retaining())?;
    }
    let expires = now() + life;
    store_until(tx, "lease", expires)?;
    Ok(tx.get_raw("lease")?.map(|_| expires))
}

#[test]
fn a_body_that_outlives_its_leases_has_8_retries_at_most_beside_writers() {
    for commits_early in [false, true] {
        let cluster = cluster();
        let lease = move |tx: &mut Tx, _, life| own_lease(tx, commits_early, life);
        let retries = beside_writers(&cluster, || outlive_leases(&cluster.nodes[1], lease));
        assert!(retries <= MAX_RETRIES, "{retries} retries");
    }
}

#[test]
fn a_guest_that_may_only_read_has_8_retries_at_most_though_it_outlives_leases() {
    let cluster = cluster();
    let (viewer, start) = (viewer(&cluster), now());
    let end = move |number: i64| start + 200 * number;
    let store = move |tx: &mut Tx| (0..300).try_for_each(|n| store_until(tx, &format!("lease {n}"), end(n)));
    cluster.nodes[0].transaction().writes((0..300).map(|n| format!("lease {n}"))).run(store).unwrap();
    let lease = move |tx: &mut Tx, _, life: i64| {
        // This takes it out of snapshots.
        tx.confirm()?;
        let number = (now() + life - start) / 200 + 1;
        Ok(tx.get_raw(format!("lease {number}"))?.map(|_| end(number)))
    };
    let retries = beside_writers(&cluster, || outlive_leases(&viewer, lease));
    harbor_known_bugs::expect_failure(1610, "retries", || {
        assert!(retries <= MAX_RETRIES, "{retries} retries")
    });
}

/// The charts are too large only once the lease has ended.
#[test]
fn the_tokens_holder_is_not_refused_for_what_has_grown_too_large_after_its_time() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, gate, runs) = (&cluster.nodes[0], Gate::default(), AtomicU32::new(0));
    let (in_body, charts) = (gate.clone(), || (0..70).map(|chart: u8| [chart]));
    let reader = node.transaction().writes(["lease"]).run_async(move |tx| {
        let run = runs.fetch_add(1, SeqCst) + 1;
        let life = if run < TOKEN_FROM { 100 } else { 2 * LIFE_MS };
        let expires = if run > TOKEN_FROM { None } else { own_lease(tx, false, life)? };
        expires.inspect(|expires| eventually(|| now() > expires + 20));
        if run < TOKEN_FROM {
            tx.get_raw(page(run))?;
        }
        in_body.pass();
        tx.prefetch(charts().filter(|_| expires.is_some()), Mode::Read)
    });
    gate.while_a_body_waits(|| {
        charts().for_each(|chart| node.atomically(move |tx| tx.set_raw(chart, vec![0; 1_000_000])).unwrap())
    });
    reader.wait().unwrap();
}

/// With no standstills it waits for three commits, and one more may be counted late.
#[test]
fn a_quick_writer_is_not_overtaken_again_and_again_between_standstills() {
    let is_overtaken = waits_for_more_commits_than(4, 4, |_| std::thread::sleep(Duration::from_millis(2500)));
    harbor_known_bugs::expect_failure(1764, "overtaken", || assert!(!is_overtaken, "it was overtaken"));
}

/// It may lose its place three times and then queue with the token, and each time wait for three slow writers.
#[test]
fn standstills_do_not_starve_a_quick_writer() {
    // None can begin while the quick writer has the token.
    let until_a_standstill = |begun: &AtomicU32| {
        let (before, end) = (begun.load(SeqCst), now() + 4000);
        eventually(|| begun.load(SeqCst) > before || now() > end);
    };
    assert!(!waits_for_more_commits_than(4 * 3 + 1, 2, until_a_standstill), "it has starved");
}

/// The slow writers are at the hub, so after each standstill one of them has the berth before the guest has asked again.
/// They `dawdle`, with a count of the standstills that have begun.
fn waits_for_more_commits_than(most: u32, tries: u32, dawdle: fn(&AtomicU32)) -> bool {
    let cluster = Cluster::start(1, |config, dir| {
        with_guest_ports(config, dir);
        config.settings.body_limit_ms = Some(60_000.0);
    });
    let distant = Balancer::with_delay(addresses(&cluster.config), Duration::from_millis(20));
    let (node, guest) =
        (&cluster.nodes[0], Harbor::connect(&format!("harbor://{}", distant.address)).unwrap());
    let (is_over, standstills, commits) = (&AtomicBool::new(false), &AtomicU32::new(0), &AtomicU32::new(0));
    let repeat = |work: &dyn Fn(), count: &AtomicU32| {
        while !is_over.load(SeqCst) {
            work();
            count.fetch_add(1, SeqCst);
        }
    };
    let begun = &Arc::new(AtomicU32::new(0));
    let outlive = |worker: u8| {
        let begun = begun.clone();
        let lease = move |tx: &mut Tx, run, life| {
            begun.fetch_add(u32::from(run > TOKEN_FROM), SeqCst);
            // So the standstill outlasts a slow body that began after the last.
            std::thread::sleep(Duration::from_millis(if run > TOKEN_FROM { 1500 } else { 0 }));
            let (key, expires) = (format!("lease {worker}"), now() + life);
            tx.prefetch([&key], Mode::Write).and_then(|()| store_until(tx, &key, expires))?;
            let lease = tx.get_raw(&key)?.map(|_| expires);
            // The pages are soon cached, and would then cost no run.
            eventually(|| now() > expires + 20);
            tx.get_raw(format!("{key} until {expires}")).map(|_| lease)
        };
        outlive_leases(node, lease);
    };
    let write_slowly = || {
        let begun = begun.clone();
        let slow = move |tx: &mut Tx| add(tx, "berth", 1).inspect(|_| dawdle(&begun));
        node.transaction().writes(["berth"]).run(slow).unwrap();
    };
    std::thread::scope(|scope| {
        scopeguard::defer!(is_over.store(true, SeqCst));
        (0..4).for_each(|worker| _ = scope.spawn(move || repeat(&|| outlive(worker), standstills)));
        (0..3).for_each(|_| _ = scope.spawn(move || repeat(&write_slowly, commits)));
        eventually(|| standstills.load(SeqCst) > 0);
        (0..tries).any(|_| {
            let (before, (tell, told)) = (commits.load(SeqCst), mpsc::channel());
            let quick = |tx: &mut Tx| add(tx, "berth", 1);
            guest.transaction().writes(["berth"]).submit(quick, move |_, trace| _ = tell.send(trace.retries));
            loop {
                if let Ok(retries) = told.recv_timeout(Duration::from_millis(100)) {
                    assert!(retries < 6, "it is said to have had the retries that it has skipped");
                    return false;
                } else if commits.load(SeqCst) - before > most {
                    return true;
                }
            }
        })
    })
}

/// The body begins before the standstill and ends in it, and the standstill's run writes its key.
#[test]
fn a_body_that_keeps_to_its_declared_keys_is_not_run_again_for_a_standstill() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0));
    let (node, [lease_runs, runs]) = (&cluster.nodes[0], [(); 2].map(|()| Arc::new(AtomicU32::new(0))));
    let (latest, begun) = (lease_runs.clone(), runs.clone());
    let lease = move |tx: &mut Tx, run, life| {
        latest.store(run, SeqCst);
        eventually(|| run < TOKEN_FROM || begun.load(SeqCst) > 0);
        if run > TOKEN_FROM {
            add(tx, "berth", 1)?;
        }
        own_lease(tx, false, life)
    };
    std::thread::scope(|scope| {
        scope.spawn(|| outlive_leases(node, lease));
        eventually(|| lease_runs.load(SeqCst) >= TOKEN_FROM);
        let (latest, runs) = (lease_runs.clone(), runs.clone());
        let declared = move |tx: &mut Tx| {
            runs.fetch_add(1, SeqCst);
            eventually(|| latest.load(SeqCst) > TOKEN_FROM);
            add(tx, "berth", 1)
        };
        node.transaction().writes(["berth"]).run(declared).unwrap();
    });
    assert_eq!(read(node, "berth"), Some(2));
    harbor_known_bugs::expect_failure(1965, "run again", || {
        assert!(runs.load(SeqCst) == 1, "it was run again")
    });
}
