//! The Rust client of `python/benchmarks/streams.py`.
//!
//!     stream_figures URL add STREAMS SECONDS    prints how many entries 256 producers add in a second, one to a transaction
//!     stream_figures URL work STREAMS SECONDS   the same for 256 workers, who each take an entry and then acknowledge it
//!     stream_figures URL fill KEY ENTRIES       adds so many entries to a stream, quickly

use harbor::{Harbor, Result, Stream};
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

const GUESTS: usize = 4;
const CLIENTS: usize = 256;
const BATCH: u64 = 50_000;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Job {
    job: String,
}

fn job() -> Job {
    Job { job: "x".repeat(40) }
}

async fn add(guest: &Harbor, stream: Stream<Job>) -> Result<bool> {
    guest.transaction().writes([stream.key()]).run_async(move |tx| stream.add(tx, &job())).await.map(|_| true)
}

/// False if none was left.
async fn work(guest: &Harbor, stream: Stream<Job>, name: String) -> Result<bool> {
    let (taker, finisher) = (stream.group("workers"), stream.group("workers"));
    let taken = guest.transaction().writes([&stream]).run_async(move |tx| taker.read(tx, &name, 1));
    let Some((id, taken)) = taken.await?.pop() else { return Ok(false) };
    let finished = guest.transaction().writes([&stream]).run_async(move |tx| finisher.acknowledge(tx, [id]));
    assert_eq!((taken, finished.await?), (job(), 1));
    Ok(true)
}

fn main() -> Result<()> {
    let [_, url, case, which, amount] = &Vec::from_iter(std::env::args())[..] else {
        panic!("see the usage")
    };
    let guests = (0..GUESTS).map(|_| Harbor::connect(url)).collect::<Result<Vec<_>>>()?;
    let amount: u64 = amount.parse().expect("it is a number");
    if case == "fill" {
        let stream = Stream::new(which);
        return (0..amount).step_by(BATCH as usize).try_for_each(|done| {
            let (stream, count) = (stream.clone(), BATCH.min(amount - done));
            guests[0].atomically(move |tx| stream.extend(tx, (0..count).map(|_| job())).map(drop))
        });
    }
    let streams = Vec::from_iter(
        (0..which.parse().expect("it is a number")).map(|n: u32| Stream::new(format!("s{n:012}"))),
    );
    let (began, span) = (Instant::now(), Duration::from_secs(amount));
    let client = async |guest: Harbor, stream: Stream<Job>, name: String, adds: bool| {
        let mut count = 0;
        while began.elapsed() < span
            && if adds {
                add(&guest, stream.clone()).await?
            } else {
                work(&guest, stream.clone(), name.clone()).await?
            }
        {
            count += 1;
        }
        Result::Ok(count)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it needs nothing");
    let clients = (0..CLIENTS).map(|n| {
        Box::pin(client(
            guests[n % GUESTS].clone(),
            streams[n / GUESTS % streams.len()].clone(),
            n.to_string(),
            case == "add",
        ))
    });
    let count = runtime.block_on(futures_util::future::join_all(clients)).into_iter().sum::<Result<u64>>()?;
    println!("{:.0}", count as f64 / began.elapsed().as_secs_f64());
    Ok(())
}
