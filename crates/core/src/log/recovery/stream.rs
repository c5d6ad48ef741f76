//! One old shard's log, put together again from fragments in whatever order they arrive.

use crate::log::block::Block;
use crate::log::code::Row;
use crate::log::{block, code};
use crate::types::Epoch;
use crate::types::messages::Plan;
use crate::types::recovery_point::{History, RecoveryPoint};
use std::collections::BTreeMap;

pub(super) struct FragmentStream {
    /// The first epoch that has not been rebuilt.
    pub next: Epoch,
    arrived: BTreeMap<Epoch, Fragments>,
}

struct Fragments {
    block_len: usize,
    /// How many rebuild the block.
    enough: usize,
    rows: Vec<Row>,
}

/// Checksummed fragments that do not add up to a block.
pub(super) struct Garbled;

impl FragmentStream {
    pub fn new(next: Epoch) -> FragmentStream {
        FragmentStream { next, arrived: BTreeMap::new() }
    }

    /// Takes the fragments of the member at `index`, of the epochs from `first` on.
    pub fn add(&mut self, history: &History, plan: &Plan, index: usize, first: Epoch, mut batch: &[u8]) {
        for epoch in (first.0..=plan.last.0).map(Epoch) {
            let Some(k) = history.view_span_of(epoch).map(|view_span| view_span.k) else { return };
            let Some((block_len, fragment)) = block::unpack(&mut batch, k) else { return };
            if epoch < self.next {
                continue;
            }
            let enough = if code::is_replicated(block_len, k) { 1 } else { k };
            let have = self.arrived.entry(epoch).or_insert(Fragments { block_len, enough, rows: Vec::new() });
            if !have.suffice()
                && have.block_len == block_len
                && have.rows.iter().all(|row| row.index != index)
            {
                have.rows.push(Row { index, bytes: fragment.to_vec() });
            }
        }
    }

    /// The next blocks that can be rebuilt, in order. Those from the same members are decoded in one call.
    pub fn rebuild(&mut self, previous: &RecoveryPoint, plan: &Plan) -> Result<Vec<(Epoch, Block)>, Garbled> {
        let mut ready: Vec<(Epoch, Fragments)> = Vec::new();
        while self.arrived.get(&self.next).is_some_and(Fragments::suffice) {
            ready.extend(self.arrived.remove_entry(&self.next));
            self.next = plan.first_kept(self.next.next());
        }
        let (replicated, coded): (Vec<_>, Vec<_>) = ready.iter().partition(|(_, have)| have.enough == 1);
        let mut blocks = Vec::with_capacity(ready.len());
        for (epoch, have) in replicated {
            blocks.push((*epoch, block::decode(&have.rows[0].bytes).ok_or(Garbled)?));
        }
        for group in coded.chunk_by(|a, b| a.1.indexes().eq(b.1.indexes())) {
            let rows = group[0].1.indexes().enumerate().map(|(row, index)| {
                let fragments: Vec<&[u8]> = group.iter().map(|(_, have)| &have.rows[row].bytes[..]).collect();
                Row { index, bytes: fragments.concat() }
            });
            let lens: Vec<usize> = group.iter().map(|(_, have)| have.block_len).collect();
            let decoded = code::decode(rows.collect(), &lens, previous.members.len()).map_err(|_| Garbled)?;
            for ((epoch, _), bytes) in group.iter().zip(decoded) {
                blocks.push((*epoch, block::decode(&bytes).ok_or(Garbled)?));
            }
        }
        blocks.sort_unstable_by_key(|&(epoch, _)| epoch);
        Ok(blocks)
    }
}

impl Fragments {
    fn suffice(&self) -> bool {
        self.rows.len() == self.enough
    }

    fn indexes(&self) -> impl Iterator<Item = usize> {
        self.rows.iter().map(|row| row.index)
    }
}
