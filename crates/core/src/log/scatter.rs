//! A hub codes its block, and sends each hub the fragments for that hub's cell.
//!
//! The fragments are N / k times the block's size, so those of a large block take several polls.

use super::code::{self, Coder, ENCODE_STRIP};
use crate::context::Context;
use crate::types::messages::{CellFragments, ToFanout};
use crate::types::view::View;
use std::collections::VecDeque;

pub(super) struct Scatter {
    coder: Coder,
    /// For each fragment, its member's cell, and its place in that cell.
    places: Vec<Option<(usize, usize)>>,
    /// The blocks that have yet to be sent, each with its heading.
    queue: VecDeque<(CellFragments, Vec<u8>)>,
    /// Each cell's fragments of the first of those, and how much of every fragment is done.
    fragments: Vec<Vec<u8>>,
    done: usize,
}

impl Scatter {
    pub fn new(view: &View) -> Scatter {
        let mut places = vec![None; view.members.len()];
        for (cell, members) in view.cells.iter().map(|cell| &cell.members).enumerate() {
            for (place, id) in members.iter().enumerate() {
                let index = view.members.binary_search_by_key(id, |member| member.id);
                places[index.expect("cells hold members")] = Some((cell, place));
            }
        }
        Scatter { coder: Coder::default(), places, queue: VecDeque::new(), fragments: Vec::new(), done: 0 }
    }

    /// Sends each hub `heading`, filled with its cell's fragments of the block.
    pub fn send(&mut self, cx: &mut Context, view: &View, heading: CellFragments, mut block: Vec<u8>) {
        super::block::seal(&mut block, heading.epoch);
        cx.note_copied(block.len());
        self.queue.push_back((heading, block));
        self.resume(cx, view);
    }

    /// Goes on with what the last poll left undone.
    pub fn resume(&mut self, cx: &mut Context, view: &View) {
        while self.code_first(cx, view)
            && let Some((heading, block)) = self.queue.pop_front()
        {
            let block_len = u32::try_from(block.len()).expect("an epoch's writes are bounded");
            for (cell, fragments) in view.cells.iter().zip(self.fragments.drain(..)) {
                let cell_fragments = CellFragments { block_len, fragments: fragments.into(), ..heading };
                cx.send_now(cell.hub, ToFanout::CellFragments(cell_fragments));
            }
            self.done = 0;
        }
    }

    /// Returns whether the first block's fragments are complete.
    fn code_first(&mut self, cx: &mut Context, view: &View) -> bool {
        let Some((_, block)) = self.queue.front() else { return false };
        let (len, is_replicated) =
            (code::fragment_len(block.len(), view.k), code::is_replicated(block.len(), view.k));
        if self.fragments.is_empty() {
            let copies = view.cells.iter().map(|cell| if is_replicated { 1 } else { cell.members.len() });
            self.fragments.extend(copies.map(|copies| vec![0; copies * len]));
        }
        while self.done < len && cx.may_copy() {
            let (start, end) = (self.done, len.min(self.done + ENCODE_STRIP));
            if is_replicated {
                self.fragments
                    .iter_mut()
                    .for_each(|copy| copy[start..end].copy_from_slice(&block[start..end]));
                cx.note_copied((end - start) * self.fragments.len());
            } else {
                let put = |index: usize, strip: &[u8]| {
                    let Some((cell, place)) = self.places[index] else { return };
                    self.fragments[cell][place * len + start..][..strip.len()].copy_from_slice(strip);
                };
                self.coder
                    .encode_strip(block, (view.k, self.places.len()), start, put)
                    .expect("the code supports any cluster's size");
                cx.note_copied((end - start) * self.places.len());
            }
            self.done = end;
        }
        self.done == len
    }
}
