//! Procedures, on clusters of one cell. A test that needs the hub to stay where it is runs [`alone`].

use super::{Cluster, add, alone, eventually, one_node, read};
use harbor::{Error, Failure, Harbor, Pending, Procedure};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// Adds to the berth, and returns the sum and the node that ran it.
const BOOK: Procedure<i64, (i64, u16)> = Procedure::new("book");

fn register_book(node: &Harbor) {
    let id = node.id().0;
    node.register(BOOK, move |tx, amount| Ok((add(tx, "berth", amount)?, id))).unwrap();
}

fn book(node: &Harbor, amount: i64) -> Pending<(i64, u16)> {
    node.transaction().writes(["berth"]).call_async(BOOK, &amount)
}

/// The hub, and the others. Each has committed something, so it knows that no restore is under way.
fn cast(cluster: &Cluster) -> (Harbor, Vec<Harbor>) {
    cluster.nodes.iter().for_each(|node| _ = read(node, "nothing"));
    let hub = cluster.nodes[0].internal().view().unwrap().cells[0].hub;
    let (mut hubs, members): (Vec<_>, _) = cluster.nodes.iter().cloned().partition(|node| node.id() == hub);
    (hubs.remove(0), members)
}

/// Makes calls, each time several at once, until one of them shows what is wanted. Which ones move is up to Harbor.
fn call_until<T>(call: impl Fn() -> Pending<T>, mut is_wanted: impl FnMut(harbor::Result<T>) -> bool) {
    let start = Instant::now();
    while Vec::from_iter((0..8).map(|_| call()))
        .into_iter()
        .map(|it| is_wanted(it.wait()))
        .filter(|&is| is)
        .count()
        == 0
    {
        assert!(start.elapsed() < super::TIMEOUT, "it never happened");
    }
}

#[test]
fn calls_that_meet_move_to_the_hub_and_each_counts_once() {
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        cluster.nodes.iter().for_each(register_book);
        let (hub, members) = cast(&cluster);
        let (mut sums, next) = (Vec::new(), AtomicUsize::new(0));
        call_until(
            || book(&members[next.fetch_add(1, SeqCst) % 4], 1),
            |result| {
                let (sum, ran_on) = result.unwrap();
                sums.push(sum);
                ran_on == hub.id().0 && sums.len() > 500
            },
        );
        sums.sort_unstable();
        assert_eq!(sums, Vec::from_iter(1..=sums.len() as i64));
        let (done, answer) = mpsc::channel();
        members[0].transaction().submit_call(BOOK, &0, move |result, _| done.send(result).unwrap());
        assert_eq!(answer.recv().unwrap().unwrap().0, sums.len() as i64);
    });
}

#[test]
fn each_call_counts_once_when_the_hub_dies_under_load() {
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        cluster.nodes.iter().for_each(register_book);
        let (hub, members) = cast(&cluster);
        let stop = AtomicBool::new(false);
        let sums: Vec<i64> = std::thread::scope(|scope| {
            let caller = |node: &Harbor| {
                let mut sums = Vec::new();
                while !stop.load(SeqCst) {
                    let calls = Vec::from_iter((0..20).map(|_| book(node, 1)));
                    sums.extend(calls.into_iter().map(|call| call.wait().unwrap().0));
                }
                sums
            };
            let callers = Vec::from_iter(members.iter().map(|node| scope.spawn(move || caller(node))));
            {
                scopeguard::defer!(stop.store(true, SeqCst));
                scopeguard::defer!(hub.halt());
                eventually(|| hub.internal().counters().hosted_calls > 200);
            }
            callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
        });
        assert_eq!(BTreeSet::from_iter(sums.iter().copied()), BTreeSet::from_iter(1..=sums.len() as i64));
        assert_eq!(read(&members[0], "berth"), Some(sums.len() as i64));
    });
}

#[test]
fn a_token_makes_a_call_safe_to_send_again_wherever_it_ran() {
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        cluster.nodes.iter().for_each(register_book);
        let (hub, members) = cast(&cluster);
        let send = |node: &Harbor, token: usize| {
            node.transaction().writes(["berth"]).token(token.to_string()).call_async(BOOK, &1)
        };
        let (mut results, next) = (Vec::new(), AtomicUsize::new(0));
        call_until(
            || send(&members[next.load(SeqCst) % 2], next.fetch_add(1, SeqCst)),
            |result| {
                results.push(result.unwrap());
                results.last().unwrap().1 == hub.id().0
            },
        );
        for (token, first) in results.iter().enumerate() {
            assert_eq!(send(&members[0], token).wait().unwrap(), *first);
        }
        assert_eq!(read(&hub, "berth"), Some(results.len() as i64));
    });
}

#[test]
fn a_call_that_cannot_be_made_says_why() {
    let cluster = one_node();
    let node = &cluster.nodes[0];
    let problem = |result: harbor::Result<()>| match result {
        Err(error @ Error::Procedure { .. }) => error.to_string(),
        other => panic!("{other:?}"),
    };
    assert_eq!(
        problem(book(node, 1).wait().map(drop)),
        "the procedure \"book\": it is not registered on this node"
    );
    register_book(node);
    assert!(problem(node.register(BOOK, |_, _| Ok((0, 0)))).contains("registered already"));
    let mistyped = Procedure::<String, ()>::new("book");
    assert!(problem(node.transaction().call(mistyped, &"one".into())).contains("other types"));
    let lossy = Procedure::<Option<Option<u8>>, ()>::new("lossy");
    node.register(lossy, |_, _| Ok(())).unwrap();
    assert!(problem(node.transaction().call(lossy, &Some(None))).contains("its arguments cannot be sent"));
    let late = node.transaction().deadline(Instant::now()).call(BOOK, &1);
    assert!(matches!(late, Err(Error::Failed(Failure::DeadlineMissed))));
    assert_eq!(read(node, "berth"), None);
    node.halt();
    assert!(matches!(book(node, 1).wait(), Err(Error::Failed(Failure::Unavailable))));
}

#[test]
fn a_hub_of_another_version_changes_no_answer_silently() {
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        let (hub, members) = cast(&cluster);
        let (other_args, other_result) =
            (Procedure::<i64, i64>::new("args"), Procedure::<i64, i64>::new("result"));
        for node in &members {
            register_book(node);
            node.register(other_args, |tx, amount| add(tx, "berth", amount)).unwrap();
            node.register(other_result, |tx, amount| add(tx, "berth", amount)).unwrap();
        }
        hub.register(Procedure::<(u8, u8), i64>::new("args"), |_, _| Ok(-1)).unwrap();
        hub.register(Procedure::new("result"), |tx, amount: i64| Ok((add(tx, "berth", amount)?, true)))
            .unwrap();
        let calls = AtomicUsize::new(0);
        let caller = || members[calls.fetch_add(1, SeqCst) % 2].transaction().writes(["berth"]);
        let has_reached = |rare| hub.internal().counters().times(rare) > 0;
        call_until(
            || caller().call_async(BOOK, &1),
            |result| result.is_ok() && has_reached(harbor_core::Rare::HostRefusesProcedure),
        );
        call_until(
            || caller().call_async(other_args, &1),
            |sum| sum.unwrap() > 0 && has_reached(harbor_core::Rare::HostedCallGoesHome),
        );
        call_until(
            || caller().call_async(other_result, &1),
            |sum| matches!(sum, Err(Error::UnreadableResult { .. })),
        );
        assert_eq!(read(&hub, "berth"), Some(calls.load(SeqCst) as i64));
    });
}

#[test]
fn a_hub_that_would_only_carry_an_argument_sends_the_call_home() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Older {
        hours: i64,
    }
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Newer {
        #[serde(skip_serializing_if = "Option::is_none")]
        minutes: Option<i64>,
        #[serde(flatten)]
        other: harbor::OtherFields,
    }
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        let ((hub, members), stay) = (cast(&cluster), Procedure::<Older, i64>::new("stay"));
        let book = |tx: &mut harbor::Tx, minutes| add(tx, "berth", minutes).map(|_| minutes);
        members.iter().for_each(|node| node.register(stay, move |tx, it| book(tx, it.hours * 60)).unwrap());
        hub.register(Procedure::new("stay"), move |tx, it: Newer| book(tx, it.minutes.unwrap_or(0))).unwrap();
        let calls = AtomicUsize::new(0);
        let caller = || members[calls.fetch_add(1, SeqCst) % 2].transaction().writes(["berth"]);
        call_until(
            || caller().call_async(stay, &Older { hours: 3 }),
            |minutes| {
                assert_eq!(minutes.unwrap(), 180);
                hub.internal().counters().times(harbor_core::Rare::HostedCallGoesHome) > 0
            },
        );
    });
}

#[test]
fn a_call_knows_that_its_timeout_is_up_however_many_others_move() {
    alone(|| {
        let (cluster, join) = (Cluster::start(5, |_, _| {}), Procedure::<(), bool>::new("join"));
        for node in &cluster.nodes {
            register_book(node);
            node.register(join, |tx, ()| add(tx, "berth", 1).map(|_| tx.may_wait())).unwrap();
        }
        let ((hub, members), mut moved) = (cast(&cluster), 0);
        let hasty = |node: &Harbor| {
            node.transaction().writes(["berth"]).timeout(Duration::ZERO).call_async(join, &())
        };
        let start = Instant::now();
        while moved < 100 {
            assert!(start.elapsed() < super::TIMEOUT, "too few calls moved");
            for (booking, joining) in Vec::from_iter(members.iter().map(|node| (book(node, 1), hasty(node))))
            {
                moved += usize::from(booking.wait().unwrap().1 == hub.id().0);
                assert!(!joining.wait().unwrap(), "it was told that it may wait");
            }
        }
    });
}

#[test]
fn an_error_or_a_panic_at_the_hub_reaches_the_caller_as_a_closures_would() {
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        let (hub, members) = cast(&cluster);
        let (fail, runs_at_hub) = (Procedure::<bool, ()>::new("fail"), Arc::new(AtomicUsize::new(0)));
        for node in &cluster.nodes {
            let (is_hub, runs_at_hub) = (node.id() == hub.id(), runs_at_hub.clone());
            let body = move |tx: &mut harbor::Tx, panics| {
                runs_at_hub.fetch_add(is_hub.into(), SeqCst);
                add(tx, "berth", 1)?;
                if panics {
                    std::panic::resume_unwind(Box::new("aground"))
                } else {
                    Err(Error::abort(std::fmt::Error))
                }
            };
            node.register(fail, body).unwrap();
        }
        for panics in [false, true] {
            runs_at_hub.store(0, SeqCst);
            call_until(
                || members[fastrand::usize(..2)].transaction().writes(["berth"]).call_async(fail, &panics),
                |result| {
                    match result {
                        Err(Error::Panicked(message)) if panics => assert_eq!(message, "aground"),
                        Err(Error::Aborted(reason)) if !panics => assert!(reason.is::<std::fmt::Error>()),
                        other => panic!("{other:?}"),
                    }
                    runs_at_hub.load(SeqCst) > 0
                },
            );
        }
        assert_eq!(read(&hub, "berth"), None);
    });
}

#[test]
fn procedures_that_hang_at_the_hub_take_only_a_few_of_its_threads() {
    alone(|| {
        let cluster = Cluster::start(5, |_, _| {});
        let (hub, members) = cast(&cluster);
        let hanging =
            Vec::from_iter((0..40).map(|n| Procedure::<String, ()>::new(format!("hang {n}").leak())));
        let (hung, gate) = (Arc::new(AtomicUsize::new(0)), Arc::new(std::sync::RwLock::new(())));
        let closed = gate.write().unwrap();
        for (node, &procedure) in
            cluster.nodes.iter().flat_map(|node| hanging.iter().map(move |it| (node, it)))
        {
            let (is_hub, hung, gate) = (node.id() == hub.id(), hung.clone(), gate.clone());
            let body = move |tx: &mut harbor::Tx, key: String| {
                if is_hub {
                    hung.fetch_add(1, SeqCst);
                    drop(gate.read());
                }
                add(tx, &key, 1).map(drop)
            };
            node.register(procedure, body).unwrap();
        }
        let calls = AtomicUsize::new(0);
        for &procedure in &hanging {
            let call = || {
                members[calls.fetch_add(1, SeqCst) % 2]
                    .transaction()
                    .writes(["berth"])
                    .call_async(procedure, &"berth".into())
            };
            let troubles = || {
                let counters = hub.internal().counters();
                counters.times(harbor_core::Rare::HostedRunIsLate)
                    + counters.times(harbor_core::Rare::HostRefusesProcedure)
            };
            let before = troubles();
            call_until(call, |result| result.map(|()| troubles() > before).unwrap());
        }
        assert_eq!(hung.load(SeqCst), harbor::MAX_BUSY_BODIES / 4);
        // The hub's own node still has threads.
        assert_eq!(read(&hub, "berth"), Some(calls.load(SeqCst) as i64));
        drop(closed);
        std::thread::sleep(Duration::from_millis(50));
        assert_eq!(read(&hub, "berth"), Some(calls.load(SeqCst) as i64));
    });
}
