//! One epoch at a hub: every hub's fragments for this cell, and who has stored them.

use crate::context::Context;
use crate::log::{block, code};
use crate::types::messages::CellFragments;
use serde_bytes::ByteBuf;
use std::sync::Arc;

/// What a block's length takes in a batch, at most.
const LENGTH_BYTES: usize = 5;

pub(super) struct EpochSlot {
    /// By the cell of the hub that sent them.
    pub cell_fragments: Vec<Option<CellFragments>>,
    pub missing: usize,
    /// With k = 1, every member's fragment batch.
    pub common: Option<Arc<ByteBuf>>,
    /// By member.
    pub stored: Vec<bool>,
    /// How many of those are true.
    pub heard: u16,
    /// Only while a hub counts: the members whose packs are marked, but who have not spoken since.
    pub unheard: u16,
    pub count: u16,
    pub told: u16,
}

impl EpochSlot {
    pub fn new(hubs: usize, members: usize) -> EpochSlot {
        let (cell_fragments, stored) = (vec![None; hubs], vec![false; members]);
        EpochSlot {
            cell_fragments,
            missing: hubs,
            common: None,
            stored,
            heard: 0,
            unheard: 0,
            count: 0,
            told: 0,
        }
    }

    pub fn block_lens(&self) -> impl Iterator<Item = usize> + Clone {
        self.cell_fragments.iter().flatten().map(|cell| cell.block_len as usize)
    }

    pub fn is_same_for_all(&self, k: usize) -> bool {
        self.block_lens().all(|len| code::is_replicated(len, k))
    }

    /// Of any member's batch, at most.
    pub fn batch_bytes(&self, k: usize) -> usize {
        self.block_lens().map(|len| LENGTH_BYTES + code::fragment_len(len, k)).sum()
    }

    pub fn add_batch(&self, bytes: &mut Vec<u8>, member: usize, k: usize) {
        for cell_fragments in self.cell_fragments.iter().flatten() {
            let block_len = cell_fragments.block_len as usize;
            let len = code::fragment_len(block_len, k);
            let start = if code::is_replicated(block_len, k) { 0 } else { member * len };
            block::pack(bytes, block_len, &cell_fragments.fragments[start..][..len]);
        }
    }

    pub fn batch(&mut self, cx: &mut Context, member: usize, k: usize) -> Arc<ByteBuf> {
        let mut batch = Vec::with_capacity(self.batch_bytes(k));
        self.add_batch(&mut batch, member, k);
        cx.note_copied(batch.len());
        let batch = Arc::new(ByteBuf::from(batch));
        self.common = (k == 1).then(|| batch.clone());
        batch
    }
}
