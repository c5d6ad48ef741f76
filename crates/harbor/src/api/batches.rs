//! Work on more objects than one transaction may take.

use crate::error::{Error, Result};
use harbor_core::client::Failure;
use std::ops::Range;

const LARGEST_BATCH: usize = 1000;
/// Up to so many keys are swept one by one, so that none waits for a slow body that holds another.
pub(super) const FEW_KEYS: usize = 256;

/// The places of each batch in turn. Only trying tells how large their objects are, so one that is too large is halved.
pub(crate) struct Batches {
    left: Range<usize>,
    size: usize,
}

impl Batches {
    pub fn new(items: usize, size: usize) -> Batches {
        Batches { left: 0..items, size }
    }

    /// The same again, until it is done or halved.
    pub fn current(&self) -> Option<Range<usize>> {
        Some(self.left.start..self.left.start + self.len()).filter(|batch| !batch.is_empty())
    }

    /// Returns how many items it had.
    pub fn done(&mut self) -> usize {
        let done = self.len();
        self.left.start += done;
        done
    }

    /// Returns false if it has only one item.
    pub fn halve(&mut self) -> bool {
        let half = self.len() / 2;
        self.size = half.max(1);
        half > 0
    }

    fn len(&self) -> usize {
        self.size.min(self.left.len())
    }
}

/// `run` commits one batch, and returns a result for each of its items.
pub(crate) fn in_batches<I: Clone, T>(items: &[I], run: impl Fn(Vec<I>) -> Result<Vec<T>>) -> Result<Vec<T>> {
    let (mut results, mut batches) = (Vec::new(), Batches::new(items.len(), LARGEST_BATCH));
    while let Some(batch) = batches.current() {
        match run(items[batch].to_vec()) {
            Err(Error::Failed(Failure::TooLarge)) if batches.halve() => {}
            done => {
                results.extend(done?);
                batches.done();
            }
        }
    }
    Ok(results)
}
