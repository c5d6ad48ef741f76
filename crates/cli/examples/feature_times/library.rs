//! The features through the Rust library, as a guest.

use crate::orders::{PER_OWNER, order, orders, rows, rows_of};
use crate::timing::{BATCH, SETTLE, key, repeat, scattered, text, time};
use anyhow::{Context, Result};
use harbor::{Entry, Harbor, Map, Object, Procedure, Queue, Stream, Tx};
use std::time::{Duration, Instant};

pub fn run(url: &str, group: &str, n: u64) -> Result<()> {
    let harbor = Harbor::connect(url)?;
    match group {
        "keys" => all_keys(&harbor, n).and_then(|()| few_keys(&harbor, n)),
        "values" => values(&harbor, n),
        "undeclared" => undeclared(&harbor, n),
        "waiting" => waiting(&harbor, n / 100),
        "queue" => queue(&harbor, n),
        "map" => map(&harbor, n),
        "table" => table(&harbor, n),
        "stream" => stream(&harbor, n),
        "feed" => feed(&harbor, n),
        _ => anyhow::bail!("the library has no group {group}"),
    }
}

fn object(number: u64) -> Object<u64> {
    Object::new(key(number))
}

fn add(tx: &mut Tx, key: &str, amount: i64) -> harbor::Result<i64> {
    let sum = tx.get(&Object::<i64>::new(key))?.unwrap_or(0) + amount;
    tx.set(&Object::new(key), &sum).map(|()| sum)
}

fn transfer(tx: &mut Tx) -> harbor::Result<(i64, i64)> {
    Ok((add(tx, "from", -1)?, add(tx, "to", 1)?))
}

fn write_keys(tx: &mut Tx, n: u64, plus: u64) -> harbor::Result<()> {
    (0..n).try_for_each(|at| tx.set(&object(at), &(at + plus)))
}

fn sum_keys(tx: &mut Tx, n: u64) -> harbor::Result<Option<u64>> {
    (0..n).map(|at| tx.get(&object(at))).sum()
}

/// A walk also lists what the Redis layer keeps for itself.
fn ours(entries: &[Entry]) -> u64 {
    entries.iter().filter(|entry| !entry.key.starts_with(b"\xffharbor:")).count() as u64
}

fn all_keys(harbor: &Harbor, n: u64) -> Result<()> {
    let (keys, sum) = (Vec::from_iter((0..n).map(key)), (0..n).sum::<u64>());
    let write = |plus| harbor.transaction().writes(&keys).run(move |tx| write_keys(tx, n, plus));
    time("Write n keys at once", write, drop)?;
    write(0)?;
    let read = |_| harbor.transaction().reads(&keys).run(move |tx| sum_keys(tx, n));
    time("Read n keys at once", read, |_| Some(sum))?;
    let scan = |_| {
        let (mut next, mut found) = (Some(0), 0);
        while let Some(cursor) = next {
            let page = harbor.scan(cursor, 4096)?;
            (next, found) = (page.cursor, found + ours(&page.entries));
        }
        anyhow::Ok(found)
    };
    time("Scan n keys", scan, |_| n)?;
    let snapshot = |_| harbor.snapshot().map(|page| Ok(ours(&page?))).sum::<Result<u64>>();
    time("List n keys in one state", snapshot, |_| n)?;
    let dir = tempfile::tempdir()?;
    let backup = |_| harbor.admin().save_backup(dir.path().join("backup")).map(|contents| contents.keys);
    time("Back up n keys", backup, |_| n)
}

fn few_keys(harbor: &Harbor, n: u64) -> Result<()> {
    const ADD: Procedure<i64, i64> = Procedure::new("add");
    let writing = |key: &str| harbor.transaction().writes([key]);
    let count = |round| round as i64 + 1;
    let read = |round| harbor.transaction().reads([key(round % n)]).run(move |tx| tx.get(&object(round % n)));
    time("Read one key of n", read, |round| Some(round % n))?;
    time("Add to a counter", |_| writing("count").run(|tx| add(tx, "count", 1)), count)?;
    let both = |_| harbor.transaction().writes(["from", "to"]).run(transfer);
    time("Read and write two keys", both, |round| (-count(round), count(round)))?;
    harbor.register(ADD, |tx, amount| add(tx, "called", amount))?;
    time("Call a procedure or script", |_| writing("called").call(ADD, &1), count)?;
    let once = |_| writing("once").token(fastrand::u128(..).to_string()).run(|tx| add(tx, "once", 1));
    time("Add with a token", once, count)?;
    let hold = |round| {
        writing(&key(round % n)).run(move |tx| {
            tx.set(&object(round % n), &round)?;
            tx.expire_after(key(round % n), Duration::from_secs(3600))
        })
    };
    time("Set with an expiry", hold, |_| true)?;
    let hot = |_| {
        (0..n / BATCH as u64).try_fold(0, |most, _| {
            let open = Vec::from_iter((0..BATCH).map(|_| writing("hot").run_async(|tx| add(tx, "hot", 1))));
            open.into_iter().try_fold(most, |most, pending| pending.wait().map(|sum| sum.max(most)))
        })
    };
    time("Add n times, 100 in flight", hot, |round| count(round) * n as i64)
}

fn values(harbor: &Harbor, n: u64) -> Result<()> {
    let value = || Object::<String>::new("value");
    let write =
        |round| harbor.transaction().writes([value()]).run(move |tx| tx.set(&value(), &text(n, round)));
    time("Write 10n bytes", write, drop)?;
    write(0)?;
    let read = |_| harbor.transaction().reads([value()]).run(move |tx| tx.get(&value()));
    time("Read 10n bytes", read, |_| Some(text(n, 0)))
}

fn undeclared(harbor: &Harbor, n: u64) -> Result<()> {
    let keys = Vec::from_iter((0..n).map(key));
    harbor.transaction().writes(&keys).run(move |tx| write_keys(tx, n, 0))?;
    time("Read n undeclared keys", |_| harbor.atomically(move |tx| sum_keys(tx, n)), |_| Some((0..n).sum()))?;
    let write = |round| harbor.atomically(move |tx| write_keys(tx, n, round + 1).and(tx.get(&object(n - 1))));
    time("Write n undeclared keys", write, |round| Some(n + round))
}

fn waiting(harbor: &Harbor, waiters: u64) -> Result<()> {
    let jobs = || Queue::<u64>::new("jobs");
    repeat("Hand items to n/100 waiters", |_| {
        let take = |_| harbor.transaction().run_async(move |tx| jobs().take_front(tx));
        let open = Vec::from_iter((0..waiters).map(take));
        std::thread::sleep(SETTLE);
        let began = Instant::now();
        harbor.atomically(move |tx| (0..waiters).try_for_each(|job| jobs().push_back(tx, &job)))?;
        let sum = open.into_iter().map(|pending| pending.wait()).sum::<harbor::Result<u64>>()?;
        assert_eq!(sum, (0..waiters).sum::<u64>());
        Ok(began.elapsed())
    })?;
    let mut followers = Vec::from_iter((0..waiters).map(|_| harbor.follow(&object(0))));
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    let mut all_see = || {
        let seen = futures_util::future::join_all(followers.iter_mut().map(|follow| follow.next_async()));
        runtime.block_on(seen).into_iter().flatten().collect::<harbor::Result<Vec<_>>>()
    };
    all_see()?;
    let change = |round| {
        harbor.transaction().writes([key(0)]).run(move |tx| tx.set(&object(0), &round))?;
        all_see()
    };
    time("Show a change to n/100 followers", change, |round| vec![Some(round); waiters as usize])?;
    drop(followers);
    let mut subscribers =
        (0..waiters).map(|_| harbor.subscribe(["news"])).collect::<harbor::Result<Vec<_>>>()?;
    let tell = |round| {
        harbor.atomically(move |tx| tx.publish("news", &round))?;
        let heard = runtime
            .block_on(futures_util::future::join_all(subscribers.iter_mut().map(|it| it.next_async())));
        heard
            .into_iter()
            .flatten()
            .map(|message| message?.value.decode())
            .collect::<harbor::Result<Vec<u64>>>()
    };
    time("Send a message to n/100 subscribers", tell, |round| vec![round; waiters as usize])?;
    subscribers.truncate(1);
    let flood = |_| {
        for first in (0..waiters * 100).step_by(BATCH) {
            harbor.atomically(move |tx| {
                (first..first + BATCH as u64).try_for_each(|n| tx.publish("news", &n))
            })?;
        }
        subscribers[0]
            .by_ref()
            .take(waiters as usize * 100)
            .map(|it| it?.value.decode())
            .collect::<harbor::Result<Vec<u64>>>()
    };
    time("Send n messages to one subscriber", flood, |_| Vec::from_iter(0..waiters * 100))
}

/// Runs a body with a clone of a collection's handle, which remembers where things were.
fn on<C: Clone + Send + Sync + 'static, T: Send + 'static>(
    harbor: &Harbor,
    collection: &C,
    body: impl Fn(&C, &mut Tx) -> harbor::Result<T> + Send + Sync + 'static,
) -> harbor::Result<T> {
    let collection = collection.clone();
    harbor.atomically(move |tx| body(&collection, tx))
}

fn queue(harbor: &Harbor, n: u64) -> Result<()> {
    let (items, queue) = (Vec::from_iter(0..n), Queue::<u64>::new(key(0)));
    let load = |round| {
        let queue = Queue::<u64>::new(key(round));
        items.chunks(BATCH).map(Vec::from).try_for_each(|batch| {
            on(harbor, &queue, move |queue, tx| batch.iter().try_for_each(|item| queue.push_back(tx, item)))
        })
    };
    time("Queue: load n", load, drop)?;
    time(
        "Queue: read all n",
        |_| on(harbor, &queue, |queue, tx| queue.range(tx, 0..usize::MAX)),
        |_| items.clone(),
    )?;
    let turn = |round| {
        on(harbor, &queue, move |queue, tx| queue.push_back(tx, &(n + round)))?;
        on(harbor, &queue, Queue::pop_front)
    };
    time("Queue: push, then pop", turn, Some)
}

fn map(harbor: &Harbor, n: u64) -> Result<()> {
    let (order, map) = (scattered(n), Map::<u64, u64>::new(key(0)));
    let place = |round: u64| order[(round % n) as usize].min(n - 10);
    let entries = |first, count| Vec::from_iter((first..first + count).map(|at| (2 * at, at)));
    let load = |round| {
        let map = Map::<u64, u64>::new(key(round));
        order.chunks(BATCH).map(Vec::from).try_for_each(|batch| {
            on(harbor, &map, move |map, tx| map.extend(tx, batch.iter().map(|&at| (2 * at, at))).map(drop))
        })
    };
    time("Map: load n", load, drop)?;
    let load_singly = |round| {
        let map = Map::<u64, u64>::new(format!("singly:{round}"));
        order.chunks(BATCH).map(Vec::from).try_for_each(|batch| {
            on(harbor, &map, move |map, tx| {
                batch.iter().try_for_each(|at| map.insert(tx, &(2 * at), at).map(drop))
            })
        })
    };
    time("Map: load n, a call for each", load_singly, drop)?;
    let range = |first: u64, limit| on(harbor, &map, move |map, tx| map.range(tx, 2 * first.., limit));
    time("Map: read all n", |_| range(0, usize::MAX), |_| entries(0, n))?;
    time("Map: read a range of 10", |round| range(place(round), 10), |round| entries(place(round), 10))?;
    let get = |at: u64| on(harbor, &map, move |map, tx| map.get(tx, &(2 * at)));
    time("Map: read one", |round| get(place(round)), |round| Some(place(round)))?;
    let turn = |round| {
        let odd = 2 * place(round) + 1;
        on(harbor, &map, move |map, tx| map.insert(tx, &odd, &round))?;
        on(harbor, &map, move |map, tx| map.remove(tx, &odd))
    };
    time("Map: add, then remove", turn, Some)
}

fn table(harbor: &Harbor, n: u64) -> Result<()> {
    let (keys, table, owners) = (scattered(n), orders(&key(0)), n / PER_OWNER);
    repeat("Table: load n", |round| {
        let table = orders(&key(round));
        harbor.build_indexes(&table)?;
        let began = Instant::now();
        for batch in keys.chunks(BATCH).map(|batch| rows(batch.iter().copied())) {
            on(harbor, &table, move |table, tx| table.extend(tx, &batch))?;
        }
        Ok(began.elapsed())
    })?;
    let all = |_| on(harbor, &table, |table, tx| table.range(..).rows(tx));
    time("Table: read all n", all, |_| rows(0..n))?;
    let owned =
        |round| on(harbor, &table, move |table, tx| table.by("by owner").equal(round % owners).rows(tx));
    time("Table: read 10 by an index", owned, |round| rows_of(round % owners))?;
    let get = |round| on(harbor, &table, move |table, tx| table.get(tx, &(round % n)));
    time("Table: read one", get, |round| Some(order(round % n)))?;
    let turn = |round| {
        on(harbor, &table, move |table, tx| table.insert(tx, &(n + round), &order(n + round)))?;
        on(harbor, &table, move |table, tx| table.remove_all(tx, [n + round]))
    };
    time("Table: add, then remove", turn, |_| 1)
}

fn stream(harbor: &Harbor, n: u64) -> Result<()> {
    let (items, stream) = (Vec::from_iter(0..n), Stream::<u64>::new(key(0)));
    let load = |round| {
        let stream = Stream::<u64>::new(key(round));
        items
            .chunks(BATCH)
            .map(Vec::from)
            .try_for_each(|batch| on(harbor, &stream, move |stream, tx| stream.extend(tx, &batch).map(drop)))
    };
    time("Stream: load n", load, drop)?;
    let all = |_| {
        let entries = on(harbor, &stream, |stream, tx| stream.range(tx, .., usize::MAX));
        entries.map(|entries| Vec::from_iter(entries.into_iter().map(|(_, item)| item)))
    };
    time("Stream: read all n", all, |_| items.clone())?;
    let group = stream.group("workers");
    let turn = |round| {
        on(harbor, &stream, move |stream, tx| stream.add(tx, &(n + round)))?;
        let (id, item) = on(harbor, &group, |group, tx| group.read(tx, "worker", 1))?[0];
        on(harbor, &group, move |group, tx| group.acknowledge(tx, [id])).map(|count| (item, count))
    };
    time("Stream: add, deliver, acknowledge", turn, |round| (round, 1))
}

fn feed(harbor: &Harbor, n: u64) -> Result<()> {
    let start = harbor.feed_position()?;
    for first in (0..n).step_by(BATCH) {
        let batch = first..first + BATCH as u64;
        let transaction = harbor.transaction().writes(batch.clone().map(key));
        transaction.run(move |tx| batch.clone().try_for_each(|at| tx.set(&object(at), &at)))?;
    }
    let all = |_| {
        let commits = harbor.changes("key:", start).take(n as usize / BATCH);
        commits.map(|commit| Ok(commit?.changes.len() as u64)).sum::<Result<u64>>()
    };
    time("Feed: read n changes", all, |_| n)?;
    let mut commits = harbor.changes("key:", harbor.feed_position()?);
    let change = |round| {
        let at = round % n;
        harbor.transaction().writes([key(at)]).run(move |tx| tx.set(&object(at), &(n + round)))?;
        anyhow::Ok(commits.next().context("the feed has ended")??.changes[0].key().map(Vec::from))
    };
    time("Feed: write, then read the change", change, |round| Some(key(round % n).into()))
}
