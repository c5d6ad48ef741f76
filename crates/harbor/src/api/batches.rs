//! Work on more objects than one transaction may take.

use crate::error::{Error, Result};
use harbor_core::client::Failure;

const LARGEST_BATCH: usize = 1000;
/// Up to so many keys are swept one by one, so that none waits for a slow body that holds another.
pub(super) const FEW_KEYS: usize = 256;

/// `run` commits one batch, and returns a result for each of its items. Only trying tells how large their objects are,
/// so a batch that is too large is halved.
pub(crate) fn in_batches<I: Clone, T>(items: &[I], run: impl Fn(Vec<I>) -> Result<Vec<T>>) -> Result<Vec<T>> {
    let (mut results, mut left, mut size) = (Vec::new(), items, LARGEST_BATCH);
    while !left.is_empty() {
        let (batch, rest) = left.split_at(size.min(left.len()));
        match run(batch.to_vec()) {
            Err(Error::Failed(Failure::TooLarge)) if batch.len() > 1 => size = batch.len() / 2,
            done => {
                results.extend(done?);
                left = rest;
            }
        }
    }
    Ok(results)
}
