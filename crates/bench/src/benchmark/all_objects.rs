//! Has many nodes load, or read, all the objects. Whoever is free takes the next range, and a range that
//! fails goes to another node.

use super::agent::{self, Request};
use super::phase::Phase;
use crate::launcher::LocalCluster;
use anyhow::Result;
use futures_util::future::try_join_all;
use harbor::NodeId;
use harbor_workload::Workload;
use std::cell::Cell;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Together these bound the objects in flight, and so the memory that loading takes beyond what it stores.
const MOST_WORKERS: usize = 64;
const BATCHES_IN_A_RANGE: u32 = 8;
const RANGE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long nothing at all may succeed.
const TIMEOUT: Duration = Duration::from_secs(60);

pub fn visit_all_objects(
    name: &str,
    cluster: &LocalCluster,
    workload: &Workload,
    nodes: &[NodeId],
    request: impl Fn(Range<u32>) -> Request,
) -> Result<()> {
    anyhow::ensure!(!nodes.is_empty(), "no node is left");
    let phase = Phase::begin(format!("{name} {} objects", workload.objects), Some(workload.objects.into()));
    let size = BATCHES_IN_A_RANGE * agent::batch(workload);
    let (next_object, turn, last_success) = (Cell::new(0), Cell::new(0), Cell::new(Instant::now()));
    let worker = async |_| {
        while next_object.get() < workload.objects {
            let end = next_object.get().saturating_add(size).min(workload.objects);
            let range = next_object.replace(end)..end;
            loop {
                // A large prime step spreads neighbouring ranges over the cells.
                let node = nodes[turn.replace(turn.get() + 1) * 65_537 % nodes.len()];
                match agent::ask::<()>(cluster, node, request(range.clone()), RANGE_TIMEOUT).await {
                    Ok(()) => break,
                    Err(error) if last_success.get().elapsed() > TIMEOUT => {
                        return Err(error.context(format!("nothing has committed for {TIMEOUT:?}")));
                    }
                    Err(error) => phase.note(format!("{error:#}")),
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            last_success.set(Instant::now());
            phase.advance(range.len() as u64);
        }
        Ok(())
    };
    cluster.block_on(try_join_all((0..MOST_WORKERS.min(2 * nodes.len())).map(worker)))?;
    phase.end();
    Ok(())
}
