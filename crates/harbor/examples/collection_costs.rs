//! What an operation on a queue or a map costs, at a hundred items and at a million, on one durable node.
//!
//! Each is a transaction of its own, which declares nothing. Every answer is checked.

use harbor::{Harbor, Map, Queue, Result, Tx};
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const SIZES: [u64; 2] = [100, 1_000_000];
const OPERATIONS: [&str; 5] = ["push", "pop", "insert", "remove", "range of 10"];
/// So many of one operation, and then as many of its opposite, so that a collection stays near its size.
const BURST: u64 = 20;

/// The queue holds consecutive numbers. The map holds the even numbers below twice its size.
#[derive(Clone)]
struct Collections {
    size: u64,
    queue: Queue<u64>,
    map: Map<u64, u64>,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    elapsed: Duration,
    processor: Duration,
}

fn main() -> Result<()> {
    let dir = tempfile::tempdir().expect("there is a folder for temporary files");
    let harbor = Harbor::open(dir.path())?;
    let all = SIZES.map(|size| Collections::fill(&harbor, size).expect("it fits"));
    println!("Microseconds an operation, at {SIZES:?} items: elapsed, and of the process's processor time");
    for in_flight in [1, BURST as usize] {
        for round in 1..=3 {
            let (mut costs, bursts) = ([[Cost::default(); 2]; 5], 20 * in_flight.min(10) as u64);
            for _ in 0..bursts {
                for (size, collections) in all.iter().enumerate() {
                    for (operation, cost) in collections.bursts(&harbor, in_flight)?.into_iter().enumerate() {
                        costs[operation][size].elapsed += cost.elapsed;
                        costs[operation][size].processor += cost.processor;
                    }
                }
            }
            println!("{in_flight} at a time, round {round}");
            let micros = |span: Duration| span.as_secs_f64() * 1e6 / (bursts * BURST) as f64;
            let compare = |small, large| format!("{small:7.1} {large:7.1} ({:.2} times)", large / small);
            for (name, [small, large]) in OPERATIONS.iter().zip(costs) {
                let elapsed = compare(micros(small.elapsed), micros(large.elapsed));
                println!(
                    "  {name:12} {elapsed}  {}",
                    compare(micros(small.processor), micros(large.processor))
                );
            }
        }
    }
    Ok(())
}

impl Collections {
    fn fill(harbor: &Harbor, size: u64) -> Result<Collections> {
        let all = Collections {
            size,
            queue: Queue::new(format!("queue/{size}")),
            map: Map::new(format!("map/{size}")),
        };
        for first in (0..size).step_by(5000) {
            let Collections { queue, map, .. } = all.clone();
            harbor.atomically(move |tx| {
                (first..size.min(first + 5000))
                    .try_for_each(|n| queue.push_back(tx, &n).and(map.insert(tx, &(2 * n), &n).map(drop)))
            })?;
        }
        Ok(all)
    }

    /// One burst of each operation.
    fn bursts(&self, harbor: &Harbor, in_flight: usize) -> Result<[Cost; 5]> {
        let queue = self.queue.clone();
        let front = harbor.atomically(move |tx| queue.front(tx))?.expect("it is not empty");
        let mut evens = std::collections::BTreeSet::new();
        while evens.len() < BURST as usize {
            evens.insert(2 * fastrand::u64(..self.size - 10));
        }
        let mut evens = Vec::from_iter(evens);
        fastrand::shuffle(&mut evens);
        let time =
            |body: fn(&Collections, &mut Tx, u64) -> Result<u64>, inputs: &[u64]| -> Result<(Cost, u64)> {
                let (began, used, mut open, mut sum) = (Instant::now(), processor_time(), VecDeque::new(), 0);
                for &input in inputs {
                    let this = self.clone();
                    open.push_back(harbor.transaction().run_async(move |tx| body(&this, tx, input)));
                    if open.len() == in_flight {
                        sum += open.pop_front().expect("one is open").wait()?;
                    }
                }
                sum += open.into_iter().map(|pending| pending.wait()).sum::<Result<u64>>()?;
                Ok((Cost { elapsed: began.elapsed(), processor: processor_time() - used }, sum))
            };
        // Within a burst, the pushes may come in any order.
        let first = front - front % BURST;
        let pushed = Vec::from_iter(first + self.size..first + self.size + BURST);
        let timed = [
            time(|this, tx, item| this.queue.push_back(tx, &item).map(|()| 0), &pushed)?,
            time(|this, tx, _| Ok(this.queue.pop_front(tx)?.unwrap_or(0)), &pushed)?,
            time(|this, tx, even| this.map.insert(tx, &(even + 1), &even).map(u64::from), &evens)?,
            time(|this, tx, even| Ok(this.map.remove(tx, &(even + 1))?.unwrap_or(0)), &evens)?,
            time(
                |this, tx, even| Ok(this.map.range(tx, even.., 10)?.iter().map(|(_, value)| value).sum()),
                &evens,
            )?,
        ];
        let sum: u64 = evens.iter().sum();
        assert_eq!(
            timed.map(|(_, sum)| sum),
            [0, (first..first + BURST).sum(), BURST, sum, 5 * sum + 45 * BURST]
        );
        Ok(timed.map(|(cost, _)| cost))
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}
