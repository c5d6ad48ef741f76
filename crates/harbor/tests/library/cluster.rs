//! Several nodes, joined by real sockets.

use crate::{Cluster, TIMEOUT, add, eventually, read};
use harbor::config::{Network, RoundTrips};
use harbor::internal::Fault;
use harbor::{Config, Error, Failure, Harbor, NodeId, Object, tls};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

#[test]
fn transfers_over_tls_and_delay_keep_their_sum_through_a_restart() {
    const ACCOUNTS: usize = 12;
    let mut cluster = Cluster::start(9, |config, dir| {
        config.nodes.iter_mut().for_each(|node| node.site = node.id.0 / 3);
        config.network =
            Some(Network { rtt_ms: RoundTrips { rack: 0.2, site: 0.5, wide: 2.0 }, jitter: 0.1 });
        config.tls = Some(tls::generate(config, &dir.path().join("tls")).unwrap());
    });
    let balances = |node: &Harbor| {
        let get = |tx: &mut harbor::Tx, account: usize| {
            Ok(tx.get(&Object::<i64>::new(account.to_string()))?.unwrap_or(0))
        };
        let body = move |tx: &mut harbor::Tx| {
            let balances =
                (0..ACCOUNTS).map(|account| get(tx, account)).collect::<harbor::Result<Vec<_>>>()?;
            assert_eq!(balances.iter().sum::<i64>(), 0);
            Ok(balances)
        };
        node.atomically(body).unwrap()
    };
    let (mut rng, mut expected, mut pending) = (fastrand::Rng::with_seed(5), vec![0; ACCOUNTS], Vec::new());
    for number in 0..900 {
        let (from, to) = (rng.usize(..ACCOUNTS), rng.usize(..ACCOUNTS));
        expected[from] -= number;
        expected[to] += number;
        let keys = [from.to_string(), to.to_string()];
        let declared = if number % 10 == 0 { 0 } else { 2 };
        let transaction = cluster.nodes[rng.usize(..9)].transaction().writes(&keys[..declared]);
        pending
            .push(transaction.run_async(move |tx| add(tx, &keys[0], -number).and(add(tx, &keys[1], number))));
    }
    balances(&cluster.nodes[4]);
    pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
    assert_eq!(balances(&cluster.nodes[8]), expected);
    cluster.restart_all();
    assert_eq!(balances(&cluster.nodes[0]), expected);
}

#[test]
fn signed_packets_go_around_dead_links() {
    let cluster = Cluster::start(4, |config, dir| {
        config.test_cluster = true;
        config.tls = Some(tls::generate(config, &dir.path().join("tls")).unwrap());
    });
    for node in &cluster.nodes {
        node.internal()
            .inject(Fault::Sever { nodes: vec![node.id()], from: vec![NodeId(node.id().0 ^ 1)] })
            .unwrap();
    }
    for node in &cluster.nodes {
        eventually(|| node.atomically(|tx| add(tx, "n", 1)).is_ok());
    }
}

#[test]
fn a_token_sent_to_every_node_at_once_takes_effect_once() {
    let cluster = Cluster::start(5, |_, _| {});
    let send = |node: &Harbor| {
        node.transaction().writes(["paid"]).token("invoice").run_async(|tx| add(tx, "paid", 30))
    };
    let pending: Vec<_> = cluster.nodes.iter().map(send).collect();
    pending.into_iter().for_each(|pending| assert_eq!(pending.wait().unwrap(), 30));
    assert_eq!(read(&cluster.nodes[2], "paid"), Some(30));
}

#[test]
fn an_isolated_node_answers_nothing_until_it_is_healed() {
    let cluster = Cluster::start(3, |config, _| {
        config.test_cluster = true;
        config.settings.give_up_after_ms = Some(3000.0);
    });
    let [alone, other, _] = &cluster.nodes[..] else { unreachable!() };
    alone.atomically(|tx| add(tx, "n", 1)).unwrap();
    alone.internal().inject(Fault::Isolate { nodes: vec![alone.id()] }).unwrap();
    eventually(|| other.transaction().token("second").run(|tx| add(tx, "n", 1)).is_ok());
    let stale = alone.atomically(|tx| tx.get(&Object::<i64>::new("n")));
    assert!(matches!(stale, Err(Error::Failed(Failure::Unavailable | Failure::Unknown))), "{stale:?}");
    alone.internal().inject(Fault::Heal).unwrap();
    eventually(|| alone.atomically(|tx| tx.get(&Object::<i64>::new("n"))).is_ok_and(|n| n == Some(2)));
}

#[test]
fn only_a_test_cluster_obeys_faults() {
    let cluster = crate::one_node();
    assert!(
        cluster.nodes[0].internal().inject(Fault::Heal).unwrap_err().to_string().contains("test_cluster")
    );
}

#[test]
fn a_rolling_restart_under_load_refuses_nothing_on_other_nodes() {
    let mut cluster = Cluster::start(5, |_, _| {});
    let mut committed = 0;
    for index in 0..5 {
        let (leaving, staying) = (cluster.nodes[index].clone(), cluster.nodes[(index + 2) % 5].clone());
        let restarted = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let load = scope.spawn(|| {
                let commits = std::iter::repeat_with(|| {
                    staying.transaction().writes(["n"]).run(|tx| add(tx, "n", 1)).unwrap()
                });
                1 + commits.take_while(|_| !restarted.load(SeqCst)).count() as i64
            });
            let end_load = scopeguard::guard((), |()| restarted.store(true, SeqCst));
            let open: Vec<_> = (0..50)
                .map(|_| leaving.transaction().writes(["n"]).run_async(|tx| add(tx, "n", 1)))
                .collect();
            let outcome =
                leaving.shutdown().and_then(|()| Harbor::start(cluster.config.clone(), leaving.id()));
            let outcome = outcome.and_then(|node| node.wait_until_serving(TIMEOUT).map(|()| node));
            drop(end_load);
            cluster.nodes[index] = outcome.unwrap();
            open.into_iter().for_each(|pending| _ = pending.wait().unwrap());
            committed += 50 + load.join().unwrap();
        });
        assert!(matches!(leaving.atomically(|_| Ok(())), Err(Error::Failed(Failure::Unavailable))));
        eventually(|| cluster.nodes[index].internal().status().log.caught_up);
    }
    assert_eq!(read(&cluster.nodes[0], "n"), Some(committed));
}

#[test]
fn a_hot_object_is_named_by_a_node_that_waits_for_it() {
    let cluster = Cluster::start(3, |config, _| config.settings.turn_deadline_ms = Some(4000.0));
    let gate = Arc::new(RwLock::new(()));
    let closed = gate.write().unwrap();
    let wait = |node: &Harbor| {
        let gate = gate.clone();
        node.transaction().writes(["berth/4"]).run_async(move |tx| {
            drop(gate.read());
            add(tx, "berth/4", 1)
        })
    };
    let pending: Vec<_> = cluster.nodes.iter().map(wait).collect();
    let named = |node: &Harbor| {
        node.internal().hot_objects(3).iter().any(|(_, key)| key.as_deref() == Some(b"berth/4"))
    };
    eventually(|| cluster.nodes.iter().any(named));
    assert!(cluster.nodes.iter().any(|node| !node.internal().sighting("berth/4").wait_queue.is_empty()));
    drop(closed);
    pending.into_iter().for_each(|pending| _ = pending.wait().unwrap());
}

#[test]
fn a_node_of_another_cluster_says_why_it_cannot_serve() {
    let cluster = Cluster::start(3, |_, _| {});
    cluster.nodes[2].halt();
    let mut foreign = Config::new(cluster.config.nodes.clone());
    assert!(matches!(Harbor::start(foreign.clone(), NodeId(2)), Err(Error::DataDir(_))));
    foreign.nodes[2].data_dir = cluster.dir.path().join("fresh");
    let stranger = Harbor::start(foreign, NodeId(2)).unwrap();
    let why = || stranger.wait_until_serving(Duration::ZERO).unwrap_err().to_string();
    eventually(|| why().contains("belongs to cluster"));
}

#[test]
fn a_watcher_is_told_of_the_present_view_and_the_next() {
    let cluster = Cluster::start(3, |_, _| {});
    let first = cluster.nodes[0].internal().view().unwrap();
    let (tell, told) = std::sync::mpsc::channel();
    let root = usize::from(first.root.0);
    cluster.nodes[(root + 1) % 3].internal().watch_views(move |view, _| _ = tell.send(view.root));
    assert_eq!(told.recv_timeout(TIMEOUT), Ok(first.root));
    cluster.nodes[root].halt();
    while told.recv_timeout(TIMEOUT).unwrap() == first.root {}
}

#[test]
fn an_isolated_hub_serves_no_stale_scan() {
    let cluster = Cluster::start(3, |config, _| {
        config.test_cluster = true;
        config.settings.give_up_after_ms = Some(3000.0);
    });
    let hub = usize::from(cluster.nodes[0].internal().view().unwrap().cells[0].hub.0);
    let (alone, other) = (&cluster.nodes[hub], &cluster.nodes[(hub + 1) % 3]);
    alone.atomically(|tx| tx.set_raw("berth", "Aurora")).unwrap();
    alone.internal().inject(Fault::Isolate { nodes: vec![alone.id()] }).unwrap();
    eventually(|| other.atomically(|tx| tx.set_raw("berth", "Borealis")).is_ok());
    let stale = alone.scan(0, 100);
    assert!(matches!(stale, Err(Error::Failed(Failure::Unavailable))), "{stale:?}");
    alone.internal().inject(Fault::Heal).unwrap();
    eventually(|| alone.scan(0, 100).is_ok_and(|page| page.entries[0].value == b"Borealis"));
}

const TICK: Duration = Duration::from_millis(20);

fn ticking_cluster() -> Cluster {
    Cluster::start(3, |config, _| {
        config.test_cluster = true;
        (config.settings.link_interval_ms, config.settings.epoch_interval_ms) = (Some(20.0), Some(80.0));
    })
}

fn keep_busy(member: &Harbor, numbers: std::ops::Range<u32>) -> Vec<harbor::Pending<i64>> {
    Vec::from_iter(numbers.map(|number| {
        std::thread::sleep(Duration::from_micros(250));
        let key = number.to_string();
        member.transaction().writes([&key]).run_async(move |tx| add(tx, &key, 1))
    }))
}

#[test]
fn a_callback_that_blocks_does_not_hold_up_a_ticking_member() {
    let cluster = ticking_cluster();
    let is_plain = |node: &&Harbor| !node.internal().view().unwrap().holders.contains_key(&node.id());
    let member = cluster.nodes.iter().find(is_plain).unwrap();
    let ((entered, has_entered), (release, released)) = (mpsc::channel(), mpsc::channel::<()>());
    let mut pending = keep_busy(member, 0..500);
    let block = move |_, _| {
        entered.send(()).unwrap();
        _ = released.recv_timeout(Duration::from_secs(60));
    };
    member.transaction().writes(["berth"]).submit(|tx| add(tx, "berth", 1), block);
    for number in (500..).take_while(|_| has_entered.try_recv().is_err()) {
        pending.extend(keep_busy(member, number..number + 1));
    }
    pending.into_iter().for_each(|pending| assert_eq!(pending.wait().unwrap(), 1));
    assert_eq!(member.atomically(|tx| add(tx, "berth", 1)).unwrap(), 2);
    release.send(()).expect("the callback still blocks");
}

#[test]
fn submissions_wake_nobody_while_a_tick_is_coming_and_do_not_wait_for_one_that_is_lost() {
    let cluster = ticking_cluster();
    let is_hub = |node: &&Harbor| node.internal().view().unwrap().is_hub(node.id());
    let member = cluster.nodes.iter().find(|node| !is_hub(node)).unwrap();
    let mut pending = keep_busy(member, 0..500);
    let (began, wakeups) = (Instant::now(), member.inspect().usage().wakeups);
    pending.extend(keep_busy(member, 500..3500));
    let (ticks, wakeups) =
        (began.elapsed().div_duration_f64(TICK), member.inspect().usage().wakeups - wakeups);
    assert!((wakeups as f64) < 8.0 * ticks, "{wakeups} wake-ups in {ticks} ticks");

    member.internal().inject(Fault::Isolate { nodes: vec![member.id()] }).unwrap();
    let cut_off = member.transaction().writes(["berth"]).deadline(Instant::now() + TICK * 5);
    assert!(matches!(cut_off.run(|tx| add(tx, "berth", 1)), Err(Error::Failed(Failure::DeadlineMissed))));
    member.internal().inject(Fault::Heal).unwrap();
    pending.into_iter().for_each(|pending| assert_eq!(pending.wait().unwrap(), 1));
}
