//! Loading and the census: many objects, in large transactions that are all in flight together.

use super::client::Client;
use crate::benchmark::clock::Clock;
use anyhow::Result;
use harbor_workload::Workload;
use std::ops::Range;
use std::sync::{Arc, mpsc};

const BATCH_OBJECTS: usize = 128;
const BATCH_BYTES: usize = 64 << 10;

/// How many objects go into one transaction.
pub fn batch(workload: &Workload) -> u32 {
    (BATCH_BYTES / workload.value_bytes[1].max(1)).clamp(1, BATCH_OBJECTS) as u32
}

/// Objects that exist are left alone, so a repeat, or a transaction that commits late, does no harm.
pub fn load(client: &Arc<Client>, objects: Range<u32>) -> Result<()> {
    in_batches(&client.workload, objects, |batch, answers| {
        let loader = client.clone();
        client.harbor.transaction().writes(batch.clone().map(|object| client.key(object))).submit(
            move |tx| {
                for object in batch.clone() {
                    if tx.get_raw_for_update(loader.key(object))?.is_none() {
                        tx.set_raw(loader.key(object), loader.generator.initial_value(object))?;
                    }
                }
                Ok(())
            },
            move |result, _| drop(answers.send(result)),
        );
        Ok(())
    })
}

pub fn census(client: &Arc<Client>, objects: Range<u32>, clock: Clock) -> Result<()> {
    in_batches(&client.workload, objects, |batch, answers| {
        client.submit(client.generator.census(batch, clock.now()), clock, move |result| {
            drop(answers.send(result))
        })
    })
}

/// Succeeds once every batch has committed.
fn in_batches(
    workload: &Workload,
    objects: Range<u32>,
    submit: impl Fn(Range<u32>, mpsc::Sender<harbor::Result<()>>) -> Result<()>,
) -> Result<()> {
    let (size, end) = (batch(workload), objects.end);
    let (sender, answers) = mpsc::channel();
    for first in objects.step_by(size as usize) {
        submit(first..end.min(first.saturating_add(size)), sender.clone())?;
    }
    drop(sender);
    Ok(answers.into_iter().collect::<harbor::Result<()>>()?)
}
