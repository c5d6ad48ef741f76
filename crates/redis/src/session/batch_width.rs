//! How much of a pipeline goes into one transaction.
//!
//! A connection commits one transaction at a time, so a wide one does more for each wait for the disks. But two
//! transactions that share one key take turns with all their keys. A few dozen wide pipelines thereby form a single
//! queue, and the cluster runs one body at a time. So a connection that waits for others takes fewer keys.
//!
//! It counts distinct keys: commands that repeat a hot key cost nobody anything by going together.

use crate::limits;
use harbor::Trace;

/// Fewer would lose more by commits than they could gain by overlapping.
const LEAST_KEYS: usize = 32;

pub struct BatchWidth {
    keys: usize,
}

impl Default for BatchWidth {
    fn default() -> BatchWidth {
        BatchWidth { keys: limits::BATCH_SIZE }
    }
}

impl BatchWidth {
    /// A transaction takes no further job once it has this many.
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// Learns from a transaction that had this many keys.
    pub fn note(&mut self, keys: usize, trace: &Trace) {
        // Fetching many keys takes a while even when nobody else wants them.
        let waited = trace.directory + trace.wait_queue + trace.travel;
        let held_up = trace.contended && waited > trace.body + trace.log;
        if held_up && keys > LEAST_KEYS {
            self.keys = (keys.min(self.keys) * 3 / 4).max(LEAST_KEYS);
        } else if !held_up && keys >= self.keys {
            self.keys = (self.keys + self.keys / 8).min(limits::BATCH_SIZE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_batch_narrows_while_it_waits_for_others_and_widens_again() {
        let alone =
            Trace { travel: Duration::from_millis(9), log: Duration::from_millis(2), ..Trace::default() };
        let in_line = Trace { contended: true, ..alone };
        let mut batch_width = BatchWidth::default();
        (0..20).for_each(|_| batch_width.note(batch_width.keys(), &in_line));
        assert_eq!(batch_width.keys(), LEAST_KEYS);
        (0..50).for_each(|_| batch_width.note(1, &alone));
        assert_eq!(batch_width.keys(), LEAST_KEYS, "single commands say nothing of wide ones");
        (0..50).for_each(|_| batch_width.note(batch_width.keys(), &alone));
        assert_eq!(batch_width.keys(), limits::BATCH_SIZE);
    }
}
