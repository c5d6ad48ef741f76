//! One state and one time explain all that a run or a listing sees of keys that expire.

use crate::guests::{addresses, with_guest_ports};
use crate::{Cluster, eventually};
use harbor::config::{Role, User};
use harbor::{Envelope, Harbor, Mode, Queue, Result, Tx};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

const HOUR: Duration = Duration::from_secs(3600);

pub fn cluster() -> Cluster {
    Cluster::start(3, |config, dir| {
        with_guest_ports(config, dir);
        config.users = vec![User::new("viewer", "look", Role::ReadOnly)];
        config.settings.body_limit_ms = Some(60_000.0);
    })
}

pub fn viewer(cluster: &Cluster) -> Harbor {
    Harbor::connect(&format!("harbor://viewer:look@{}", addresses(&cluster.config).join(","))).unwrap()
}

pub fn now() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

pub fn store_until(tx: &mut Tx, key: &str, expires: i64) -> Result<()> {
    tx.set_stored(key, Some((Envelope { expires: Some(expires), ..Envelope::default() }, b"mine")))
}

/// Gives `attempt` an expiry, and a later one for as long as it says that the machine was too slow.
fn in_time(attempt: impl Fn(i64) -> bool) {
    assert!((0..8).any(|doublings| attempt(now() + (300 << doublings))), "it was never in time");
}

/// Stops bodies until the test lets them go on.
#[derive(Clone, Default)]
pub struct Gate(Arc<[AtomicBool; 2]>);

impl Gate {
    pub fn pass(&self) {
        self.0[0].store(true, SeqCst);
        eventually(|| self.0[1].load(SeqCst));
    }

    pub fn while_a_body_waits<T>(&self, work: impl FnOnce() -> T) -> T {
        eventually(|| self.0[0].load(SeqCst));
        let result = work();
        self.0[1].store(true, SeqCst);
        result
    }
}

#[test]
fn no_run_sees_a_hold_without_details_that_last_a_millisecond_longer() {
    let cluster = cluster();
    let (node, orphans) = (&cluster.nodes[0], Arc::new(AtomicU32::new(0)));
    for round in 0..20 {
        let (expires, counted, details) = (now() + 50, orphans.clone(), format!("details {round}"));
        let keys = ["hold".to_string(), details.clone()];
        let store =
            move |tx: &mut Tx| keys.iter().zip(expires..).try_for_each(|(key, at)| store_until(tx, key, at));
        node.atomically(store).unwrap();
        let wait_until = |time: i64| std::thread::sleep(Duration::from_millis((time - now()).max(0) as u64));
        let key = details.clone();
        let audit = node.transaction().writes(["hold"]).run_async(move |tx| {
            let has_hold = tx.get_raw("hold")?.is_some();
            wait_until(expires + 5);
            counted.fetch_add((has_hold && tx.get_raw(&key)?.is_none()).into(), SeqCst);
            Ok(())
        });
        wait_until(expires + 2);
        node.transaction().writes([&details]).run(move |tx| tx.get_raw(&details)).unwrap();
        audit.wait().unwrap();
    }
    assert_eq!(orphans.load(SeqCst), 0);
}

#[test]
fn no_body_panics_over_a_state_that_never_was() {
    let cluster = cluster();
    let node = &cluster.nodes[0];
    in_time(|expires| {
        node.atomically(move |tx| store_until(tx, "hold", expires).and(store_until(tx, "details", expires)))
            .unwrap();
        let gate = Gate::default();
        let in_body = gate.clone();
        let audit = node.transaction().writes(["hold"]).run_async(move |tx| {
            let has_hold = tx.get_raw("hold")?.is_some();
            in_body.pass();
            assert_eq!(tx.get_raw("details")?.is_some(), has_hold);
            Ok(())
        });
        let was_in_time = gate.while_a_body_waits(|| {
            let was_in_time = now() <= expires;
            eventually(|| now() > expires + 20);
            node.atomically(|tx| tx.get_raw("details")).unwrap();
            was_in_time
        });
        audit.wait().unwrap();
        was_in_time
    });
}

#[test]
fn a_run_with_an_old_value_does_not_find_a_renewed_lease_gone() {
    let cluster = cluster();
    let node = &cluster.nodes[0];
    for reader in [&viewer(&cluster), &cluster.nodes[1]] {
        reader.atomically(|tx| tx.get_raw("berth")).unwrap();
        in_time(|expires| {
            node.atomically(move |tx| store_until(tx, "lease", expires)).unwrap();
            let (gate, (tell, told)) = (Gate::default(), mpsc::channel());
            let in_body = gate.clone();
            let look = reader.transaction().run_async(move |tx| {
                tx.prefetch(["lease"], Mode::Read)?;
                in_body.pass();
                tx.get_raw("lease").map(|lease| _ = tell.send(lease.is_some()))
            });
            let was_renewed = gate.while_a_body_waits(|| {
                let was_renewed = node.atomically(|tx| tx.expire_after("lease", HOUR)).unwrap();
                eventually(|| now() > expires);
                was_renewed
            });
            look.wait().unwrap();
            assert!(!was_renewed || told.try_iter().all(|found| found), "a run found it gone");
            was_renewed
        });
    }
}

#[test]
fn a_viewer_that_discovers_a_lease_waits_for_its_renewal() {
    let cluster = cluster();
    let (node, viewer) = (&cluster.nodes[0], viewer(&cluster));
    viewer.atomically(|tx| tx.get_raw("berth")).unwrap();
    in_time(|expires| {
        node.atomically(move |tx| store_until(tx, "lease", expires)).unwrap();
        let (gate, has_answer) = (Gate::default(), Arc::new(AtomicBool::new(false)));
        let (in_body, answered) = (gate.clone(), has_answer.clone());
        let renewal = node.transaction().writes(["lease"]).run_async(move |tx| {
            in_body.pass();
            tx.expire_after("lease", HOUR)
        });
        let look = gate.while_a_body_waits(|| {
            eventually(|| now() > expires);
            let look = move |tx: &mut Tx| {
                tx.prefetch(["lease"], Mode::Read)?;
                tx.get_raw("lease").inspect(|_| answered.store(true, SeqCst))
            };
            let look = viewer.transaction().reads(["berth"]).run_async(look);
            // One that does not wait gets time to answer.
            eventually(|| has_answer.load(SeqCst) || now() > expires + 500);
            look
        });
        let was_renewed = renewal.wait().unwrap();
        assert_eq!(look.wait().unwrap().is_some(), was_renewed);
        was_renewed
    });
}

#[test]
fn what_a_viewer_has_found_gone_is_gone_by_any_clock() {
    let cluster = cluster();
    let (node, viewer) = (&cluster.nodes[0], viewer(&cluster));
    let store = |tx: &mut Tx| {
        (0..2000).try_for_each(|_| Queue::new("large").push_back(tx, &"crane".repeat(20)).map(drop))?;
        tx.expire_after("large", Duration::ZERO).and(store_until(tx, "small", 1000))
    };
    node.atomically(store).unwrap();
    for key in ["large", "small"] {
        eventually(|| viewer.atomically(move |tx| tx.time_to_live(key)).unwrap().is_none());
        let left = node.atomically(move |tx| tx.get_stored(key)).unwrap();
        assert!(left.is_none_or(|(envelope, _)| envelope.has_expired(1)), "a slow clock would find {key}");
    }
}

#[test]
fn a_lifetime_counts_from_the_call_under_the_priority_token() {
    let cluster = cluster();
    let (runs, lifetime) = (AtomicU32::new(0), Duration::from_millis(200));
    let excess = cluster.nodes[0].transaction().pinned().writes(["hold", "lease"]).run(move |tx| {
        if runs.fetch_add(1, SeqCst) < 2 {
            // It loses a run to the clock.
            let expires = tx.unix_millis() + 5;
            store_until(tx, "hold", expires).and_then(|()| tx.get_raw("hold"))?;
            eventually(|| now() > expires + 20);
            tx.get_raw(format!("page {expires}"))?;
        }
        tx.set_raw("lease", "mine").and_then(|()| tx.expire_after("lease", lifetime))?;
        assert!(tx.get_raw("lease")?.is_some());
        Ok(tx.get_stored("lease")?.and_then(|(envelope, _)| envelope.expires).unwrap() - now() - 200)
    });
    assert!(*excess.as_ref().unwrap() <= 0, "{excess:?}");
}

#[test]
fn a_viewers_snapshot_lists_no_expired_key() {
    let cluster = cluster();
    let (node, viewer) = (&cluster.nodes[0], viewer(&cluster));
    let store = |tx: &mut Tx| {
        (0..2000).try_for_each(|_| Queue::new("large").push_back(tx, &"crane".repeat(20)).map(drop))?;
        tx.expire_after("large", Duration::ZERO).and(store_until(tx, "small", 1000))?;
        tx.set_raw("berth", "Aurora").map(|()| now())
    };
    let stored = node.atomically(store).unwrap();
    eventually(|| now() > stored);
    assert_eq!(Vec::from_iter(viewer.snapshot().flat_map(Result::unwrap).map(|entry| entry.key)), [b"berth"]);
}

#[test]
fn keys_that_expire_together_are_in_no_listing_though_they_fill_many_pages() {
    let cluster = cluster();
    let node = &cluster.nodes[0];
    let envelope = Envelope { expires: Some(1000), ..Envelope::default() };
    for (keys, bytes) in [(9000, 1), (50, 100_000)] {
        let value = vec![0; bytes];
        let keys = Vec::from_iter((0..keys).map(|key: u32| key.to_string()));
        let transaction = node.transaction().writes(&keys);
        transaction
            .run(move |tx| keys.iter().try_for_each(|key| tx.set_stored(key, Some((envelope, &value)))))
            .unwrap();
        assert_eq!(node.snapshot().flat_map(Result::unwrap).count(), 0);
    }
}

/// Each write makes a key that expires a millisecond later, so some have always just expired.
#[test]
fn listings_of_a_busy_cache_answer_with_the_state_of_one_time() {
    let cluster = cluster();
    let (viewer, is_over, writes) = (viewer(&cluster), &AtomicBool::new(false), &AtomicU32::new(0));
    let expired = std::thread::scope(|scope| {
        for node in cluster.nodes.iter().cycle().take(12) {
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    let key = format!("hold {}", writes.fetch_add(1, SeqCst));
                    node.transaction()
                        .writes([&key])
                        .run(move |tx| store_until(tx, &key, now() + 1))
                        .unwrap();
                }
            });
        }
        let expired = [&cluster.nodes[2], &viewer].into_iter().cycle().take(20).map(|lister| {
            let before = writes.load(SeqCst);
            eventually(|| writes.load(SeqCst) > before + 50);
            let asked = now();
            let entries = lister.snapshot().collect::<Result<Vec<_>>>()?.concat();
            let ends = || entries.iter().filter_map(|entry| entry.envelope.expires);
            let latest = ends().map(|end| end - 1).fold(asked, i64::max);
            lister.internal().count_keys().map(|_| ends().filter(|&end| end < latest).count())
        });
        let expired: Result<Vec<_>> = expired.collect();
        is_over.store(true, SeqCst);
        expired
    });
    assert_eq!(
        expired.unwrap(),
        [0; 20],
        "so many had expired before the call, or before another was written"
    );
}

#[test]
fn a_body_discovers_a_thousand_keys_of_a_busy_cache_within_its_retries() {
    let cluster = cluster();
    let (is_over, writes, (tell, told)) = (&AtomicBool::new(false), &AtomicU32::new(0), mpsc::channel());
    let key = |number| format!("hold {number}");
    let store = move |tx: &mut Tx, number| store_until(tx, &key(number), now() + fastrand::i64(1..10_000));
    let fill = move |tx: &mut Tx| (0..1000).try_for_each(|number| store(tx, number));
    cluster.nodes[0].transaction().writes((0..1000).map(key)).run(fill).unwrap();
    let (alive, retries) = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                cluster.nodes[0].atomically(move |tx| store(tx, 1000)).unwrap();
                writes.fetch_add(1, SeqCst);
            }
        });
        eventually(|| writes.load(SeqCst) > 20);
        let count =
            move |tx: &mut Tx| (0..1000).map(|at| Ok(u32::from(tx.get_raw(key(at))?.is_some()))).sum();
        cluster.nodes[1]
            .transaction()
            .submit(count, move |alive: Result<u32>, trace| _ = tell.send((alive, trace.retries)));
        let outcome = told.recv().unwrap();
        is_over.store(true, SeqCst);
        outcome
    });
    assert!(alive.unwrap() > 0 && retries <= harbor::MAX_RETRIES, "{retries} retries");
}

/// It expires at once.
fn write_page(node: &Harbor) -> harbor::Trace {
    let (outcome, trace) =
        node.transaction().run_async(|tx| store_until(tx, "page", now() + 1)).wait_traced();
    outcome.map(|()| trace).unwrap()
}

/// All that a hush or a sweep can add to. Its body and its commit take as long as the machine does.
fn wait_for_objects(trace: harbor::Trace) -> Duration {
    trace.directory + trace.wait_queue + trace.travel
}

#[test]
fn the_sweeper_keeps_no_expired_key_from_its_writer_while_a_slow_body_holds_another() {
    let cluster = Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(120_000.0));
    let (node, gate) = (&cluster.nodes[0], Gate::default());
    let in_body = gate.clone();
    let slow = node.transaction().writes(["job"]).run_async(move |tx| {
        store_until(tx, "job", now() + 100).and_then(|()| tx.commit_retaining()).map(|()| in_body.pass())
    });
    gate.while_a_body_waits(|| {
        write_page(node);
        let has_queue = |key: &str| !node.internal().sighting(key).wait_queue.iter().all(|turn| turn.running);
        eventually(|| has_queue("job") || !node.internal().sighting("job").parked.is_empty());
        let write = node.transaction().writes(["page"]).deadline(Instant::now() + crate::TIMEOUT / 4);
        write.run(|tx| tx.set_raw("page", "new")).expect("it has waited for the slow body");
    });
    slow.wait().unwrap();
}

#[test]
fn one_listing_beside_slow_bodies_holds_a_writer_up_for_four_seconds_at_most() {
    const MOST: Duration = Duration::from_secs(4);
    let cluster = cluster();
    let (is_over, stores, mut held) = (&AtomicBool::new(false), &AtomicU32::new(0), Duration::ZERO);
    std::thread::scope(|scope| {
        for (worker, node) in (0..12).zip(cluster.nodes.iter().cycle()) {
            let work = move |tx: &mut Tx| {
                std::thread::sleep(Duration::from_millis(3000 + 125 * worker));
                store_until(tx, &format!("job {worker}"), now() + 100)
            };
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    node.transaction().writes([format!("job {worker}")]).run(work).unwrap();
                    stores.fetch_add(1, SeqCst);
                }
            });
        }
        eventually(|| stores.load(SeqCst) >= 12);
        let (listing, began) = (scope.spawn(|| cluster.nodes[1].internal().count_keys().unwrap()), now());
        while !listing.is_finished() && held <= MOST && now() < began + 40_000 {
            let trace = write_page(&cluster.nodes[0]);
            held += wait_for_objects(trace).saturating_sub(Duration::from_millis(50));
            // The machine has made a slow body of it, and a listing may hold those up for longer.
            if trace.body > Duration::from_millis(250) {
                break;
            }
        }
        is_over.store(true, SeqCst);
    });
    assert!(held <= MOST, "held up for {held:?}");
}

/// Whether a listing ends while they go on. Each worker calls `work` again and again, with a new key.
fn listing_ends_beside(node: &Harbor, workers: u32, work: impl Fn(u32, String) + Sync) -> bool {
    let (is_over, rounds, work) = (&AtomicBool::new(false), &AtomicU32::new(0), &work);
    std::thread::scope(|scope| {
        for worker in 0..workers {
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    work(worker, format!("job {}", rounds.fetch_add(1, SeqCst)));
                }
            });
        }
        scopeguard::defer!(is_over.store(true, SeqCst));
        eventually(|| rounds.load(SeqCst) >= 2 * workers);
        let (listing, began) = (scope.spawn(|| node.internal().count_keys().unwrap()), now());
        eventually(|| listing.is_finished() || now() > began + 25_000);
        listing.is_finished()
    })
}

/// Each body holds a key that has expired, for so long.
fn listing_ends_beside_bodies_of(millis: u64) -> bool {
    let cluster = cluster();
    let start = now();
    listing_ends_beside(&cluster.nodes[1], 12, |worker, key| {
        eventually(|| now() >= start + millis as i64 * i64::from(worker) / 12);
        let transaction = cluster.nodes[worker as usize % 3].transaction().writes([&key]);
        let work = transaction.run(move |tx| {
            store_until(tx, &key, now() + 1).and_then(|()| tx.commit_retaining())?;
            std::thread::sleep(Duration::from_millis(millis));
            store_until(tx, &key, now() + 1)
        });
        work.unwrap();
    })
}

#[test]
fn a_listing_ends_though_slow_bodies_hold_ever_new_keys_as_they_expire() {
    assert!(listing_ends_beside_bodies_of(2000));
}

#[test]
fn a_listing_ends_though_such_bodies_outlast_the_longest_hush() {
    let ends = listing_ends_beside_bodies_of(6000);
    assert!(ends, "it starves");
}

#[test]
fn a_listing_ends_though_hushed_writers_have_all_the_places_of_its_node() {
    let cluster = Cluster::start(1, |config, _| config.settings.open_txns = Some(8));
    let node = &cluster.nodes[0];
    assert!(listing_ends_beside(node, 64, |_, key| {
        node.transaction().writes([&key]).run(move |tx| store_until(tx, &key, now() - 1)).unwrap()
    }));
}

/// The charts are too large only once the pass has expired, and then the body does not want them.
#[test]
fn a_body_is_not_refused_for_what_has_grown_too_large_after_its_time() {
    let charts = || (0..70).map(|chart: u8| [chart]);
    for mode in [Mode::Write, Mode::Read] {
        in_time(|expires| {
            let (cluster, gate) = (
                Cluster::start(1, |config, _| config.settings.body_limit_ms = Some(60_000.0)),
                Gate::default(),
            );
            let (node, in_body) = (&cluster.nodes[0], gate.clone());
            node.atomically(move |tx| store_until(tx, "pass", expires)).unwrap();
            let transaction = if mode == Mode::Write {
                node.transaction().writes(["pass"])
            } else {
                node.transaction().reads(["pass"])
            };
            let reader = transaction.run_async(move |tx| {
                let has_pass = tx.get_raw("pass")?.is_some();
                in_body.pass();
                tx.prefetch(charts().filter(|_| has_pass), Mode::Read).map(|()| has_pass)
            });
            eventually(|| gate.0[0].load(SeqCst));
            let was_in_time = now() < expires;
            eventually(|| now() > expires + 20);
            charts()
                .for_each(|chart| node.atomically(move |tx| tx.set_raw(chart, vec![0; 1_000_000])).unwrap());
            gate.0[1].store(true, SeqCst);
            assert!(!reader.wait().unwrap());
            was_in_time
        });
    }
}

/// The reader's clock moves by too little for any timer to notice.
#[test]
fn a_reader_is_told_no_time_to_live_of_a_lease_that_was_renewed_a_moment_before() {
    let (cluster, gate, runs) = (cluster(), Gate::default(), Arc::new(AtomicU32::new(0)));
    let (node, in_body, counted) = (&cluster.nodes[0], gate.clone(), runs.clone());
    let lease_for = |hours: u32, key: &'static str| {
        node.atomically(move |tx| tx.set_raw(key, "mine").and(tx.expire_after(key, hours * HOUR))).unwrap();
    };
    for renewed in ["lease", "other"] {
        lease_for(1, "lease");
        gate.0.iter().for_each(|flag| flag.store(false, SeqCst));
        let (in_body, counted) = (in_body.clone(), counted.clone());
        let reader = node.transaction().reads(["lease", "other"]).run_async(move |tx| {
            let start = tx.unix_millis();
            tx.simulate(move || start + 1, fastrand::Rng::new());
            counted.fetch_add(1, SeqCst);
            in_body.pass();
            tx.get_raw("other").and(tx.time_to_live("lease"))
        });
        gate.while_a_body_waits(|| lease_for(100, renewed));
        let is_renewed = reader.wait().unwrap() > Some(2 * HOUR);
        assert_eq!(
            (is_renewed, runs.swap(0, SeqCst)),
            if renewed == "lease" { (true, 2) } else { (false, 1) }
        );
    }
}
