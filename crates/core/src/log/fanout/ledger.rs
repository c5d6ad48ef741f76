//! The size of the log on a member that keeps up, as a hub knows it from what it sends.
//!
//! The hub's own disk may hold far less: a slow one puts many epochs in one page, or misses them.

use crate::types::Epoch;
use crate::types::disk::ALIGN;
use std::collections::VecDeque;

#[derive(Default)]
pub(in crate::log) struct Ledger {
    /// The epochs of this view that are not trimmed yet, each with what it takes on a disk.
    epochs: VecDeque<(Epoch, u64)>,
    bytes: u64,
    /// What that was at the last epoch. A member hears of a trim only with the next.
    pub held_bytes: u64,
    /// The length of all blocks of all hubs since the view went live, before coding.
    pub logged: u64,
    /// What all epochs of this view have taken on a disk.
    pub written: u64,
}

impl Ledger {
    /// So many members share the pages of that epoch.
    pub(super) fn add(&mut self, epoch: Epoch, block_bytes: u64, fragment_bytes: u64, sharers: u64) {
        let on_disk = (fragment_bytes * sharers).max(1).next_multiple_of(ALIGN as u64) / sharers;
        self.epochs.push_back((epoch, on_disk));
        self.bytes += on_disk;
        self.written += on_disk;
        self.held_bytes = self.bytes;
        self.logged += block_bytes;
    }

    pub(super) fn trim(&mut self, log_start: Epoch) {
        while let Some((_, bytes)) = self.epochs.pop_front_if(|(epoch, _)| *epoch < log_start) {
            self.bytes -= bytes;
        }
    }

    pub fn log_bytes(&self) -> u64 {
        self.bytes
    }

    /// The log start that would free this many bytes.
    pub fn log_start_to_free(&self, bytes: u64) -> Epoch {
        let mut freed = 0;
        let trimmed = self.epochs.iter().take_while(|(_, weight)| {
            freed += weight;
            freed - weight < bytes
        });
        trimmed.last().map_or(Epoch(0), |(epoch, _)| epoch.next())
    }
}
