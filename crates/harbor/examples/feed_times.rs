//! How many commits a cluster takes beside readers of the feed, and how long after its acknowledgement each is read.
//!
//!     feed_times URL WRITERS READERS SECONDS
//!
//! Each writer sets one of a million keys to 100 bytes, and waits for that. Four guests share the writers, and eight the
//! readers. With any readers, the cluster must watch the prefix `box:`. Each must get every commit once, in one order.

use futures_util::future::join_all;
use harbor::feed::{Change, Commits};
use harbor::{Harbor, Result};
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// A write's number, and when it was acknowledged or read.
type Times = Vec<(u64, Instant)>;
const LAST: &str = "box:last";

async fn write(guest: &Harbor, until: Instant) -> Result<Times> {
    let mut acknowledged = Times::new();
    while Instant::now() < until {
        let (key, number) = (format!("box:{}", fastrand::u32(..1_000_000)), fastrand::u64(..));
        let value = [&number.to_le_bytes()[..], &[0; 92]].concat();
        guest.transaction().writes([&key]).run_async(move |tx| tx.set_raw(&key, &value)).await?;
        acknowledged.push((number, Instant::now()));
    }
    Ok(acknowledged)
}

async fn read(mut commits: Commits) -> Result<Times> {
    let mut read = Times::new();
    while let Some(commit) = commits.next_async().await {
        match &commit?.changes[..] {
            [Change::Set { key, .. }] if key == LAST.as_bytes() => break,
            [Change::Set { value, .. }] => read.extend(
                value.bytes.first_chunk().map(|number| (u64::from_le_bytes(*number), Instant::now())),
            ),
            other => panic!("nobody has done {other:?}"),
        }
    }
    Ok(read)
}

/// Has one thread for each guest share `count` tasks.
fn spread<'a, F: Future<Output = Result<Times>>>(
    guests: &'a [Harbor],
    count: usize,
    task: impl Fn(&'a Harbor) -> F + Sync,
) -> Result<Vec<Times>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(guests.iter().enumerate().map(|(nth, guest)| {
            let (share, task) = ((nth..count).step_by(guests.len()), &task);
            scope.spawn(move || pollster::block_on(join_all(share.map(|_| task(guest)))))
        }));
        threads.into_iter().flat_map(|thread| thread.join().expect("no task panics")).collect()
    })
}

fn main() -> anyhow::Result<()> {
    let [url, writers, readers, seconds] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        anyhow::bail!("usage: feed_times URL WRITERS READERS SECONDS")
    };
    let (writers, readers, span) =
        (writers.parse()?, readers.parse()?, Duration::from_secs(seconds.parse()?));
    let guests = (0..12).map(|_| Harbor::connect(url)).collect::<Result<Vec<_>>>()?;
    let (start, until) = (guests[0].feed_position()?, Instant::now() + span);
    let (written, read) = std::thread::scope(|scope| {
        let reading =
            scope.spawn(|| spread(&guests[4..], readers, |guest| read(guest.changes("box:", start))));
        let written = spread(&guests[..4], writers, |guest| write(guest, until));
        guests[0].atomically(|tx| tx.set_raw(LAST, fastrand::u64(..).to_le_bytes()))?;
        Ok::<_, harbor::Error>((written?, reading.join().expect("no reader panics")?))
    })?;
    let acknowledged = HashMap::<_, _>::from_iter(written.into_iter().flatten());
    print!("{:.0} commits a second", acknowledged.len() as f64 / span.as_secs_f64());
    for times in &read {
        let is_alike = times.iter().map(|it| it.0).eq(read[0].iter().map(|it| it.0));
        anyhow::ensure!(
            is_alike && times.len() == acknowledged.len(),
            "a reader has not got each commit once"
        );
    }
    let mut delays = Vec::from_iter(read.iter().flatten().map(|(number, at)| *at - acknowledged[number]));
    delays.sort_unstable();
    for (name, share) in [("p50", 0.5), ("p99", 0.99), ("most", 1.0)].into_iter().filter(|_| readers > 0) {
        print!("; {name} {:.1?}", delays[((delays.len() - 1) as f64 * share) as usize]);
    }
    println!();
    Ok(())
}
