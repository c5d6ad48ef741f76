//! A hub codes its block, and sends each hub the fragments for that hub's cell.

use super::code::{self, Coder};
use crate::context::Context;
use crate::types::messages::{CellFragments, ToFanout};
use crate::types::view::View;

pub(super) struct Scatter {
    coder: Coder,
    /// For each cell, which fragment each of its members keeps.
    indexes: Vec<Vec<usize>>,
}

impl Scatter {
    pub fn new(view: &View) -> Scatter {
        let index =
            |id| view.members.binary_search_by_key(id, |member| member.id).expect("cells hold members");
        let indexes = view.cells.iter().map(|cell| cell.members.iter().map(index).collect()).collect();
        Scatter { coder: Coder::default(), indexes }
    }

    /// Sends each hub `heading`, filled with its cell's fragments of the block.
    pub fn send(&mut self, cx: &mut Context, view: &View, heading: &CellFragments, block: &[u8]) {
        let block_len = u32::try_from(block.len()).expect("an epoch's writes are bounded");
        let len = code::fragment_len(block.len(), view.k);
        let coded = (!code::is_replicated(block.len(), view.k))
            .then(|| self.coder.encode(block, view.k, view.members.len()));
        for (cell, indexes) in view.cells.iter().zip(&self.indexes) {
            let fragments = coded.map_or_else(
                || block.to_vec(),
                |all| indexes.iter().map(|index| &all[index * len..][..len]).collect::<Vec<_>>().concat(),
            );
            let cell_fragments = CellFragments { block_len, fragments: fragments.into(), ..*heading };
            cx.send_now(cell.hub, ToFanout::CellFragments(cell_fragments));
        }
    }
}
