//! From members' fragment batches back to the blocks that they were made of.

use super::block;
use super::code::{self, Row};
use crate::types::recovery_point::RecoveryPoint;
use crate::types::{Epoch, NodeId};

/// What some members hold of the same epochs.
pub(super) struct Fragments {
    /// Their code: any k of so many members.
    k: usize,
    coded_for: usize,
    /// The blocks of each epoch.
    epochs: Vec<Vec<Block>>,
    /// From each member: the fragments of all coded blocks.
    rows: Vec<Row>,
}

#[derive(PartialEq)]
enum Block {
    Replicated(Vec<u8>),
    Coded { len: usize },
}

impl Fragments {
    /// One member's batch of each epoch from `first` on, all in one view span of `point`.
    pub fn of<'a>(
        point: &RecoveryPoint,
        member: NodeId,
        first: Epoch,
        batches: impl IntoIterator<Item = &'a [u8]>,
    ) -> Option<Fragments> {
        let (index, k) = (point.place_of(member, first)?, point.history.view_span_of(first)?.k);
        let mut bytes = Vec::new();
        let epochs = batches.into_iter().map(|batch| unpack(batch, k, &mut bytes)).collect::<Option<_>>()?;
        Some(Fragments { k, coded_for: point.coded_for(first), epochs, rows: vec![Row { index, bytes }] })
    }

    /// Takes other members' fragments of the same blocks, as far as they are needed.
    pub fn add(&mut self, other: Fragments) {
        for row in other.rows {
            let is_new = self.rows.iter().all(|known| known.index != row.index);
            if !self.are_enough() && is_new && self.epochs == other.epochs {
                self.rows.push(row);
            }
        }
    }

    /// Takes further epochs, so that one call decodes them all. They are handed back unless the same members hold them.
    pub fn append(&mut self, other: Fragments) -> Result<(), Fragments> {
        if (self.k, self.coded_for) != (other.k, other.coded_for) || !self.members().eq(other.members()) {
            return Err(other);
        }
        self.epochs.extend(other.epochs);
        self.rows.iter_mut().zip(other.rows).for_each(|(row, more)| row.bytes.extend(more.bytes));
        Ok(())
    }

    pub fn are_enough(&self) -> bool {
        self.rows.len() == self.k || self.rows[0].bytes.is_empty()
    }

    /// The size of all the blocks.
    pub fn bytes(&self) -> usize {
        let len = |block: &Block| match block {
            Block::Replicated(bytes) => bytes.len(),
            Block::Coded { len } => *len,
        };
        self.epochs.iter().flatten().map(len).sum()
    }

    /// The blocks of each epoch, from [enough](Fragments::are_enough) members.
    pub fn decode(self) -> Option<Vec<Vec<Vec<u8>>>> {
        let len_if_coded = |block: &Block| if let Block::Coded { len } = block { Some(*len) } else { None };
        let lens: Vec<usize> = self.epochs.iter().flatten().filter_map(len_if_coded).collect();
        let decoded =
            if lens.is_empty() { Vec::new() } else { code::decode(self.rows, &lens, self.coded_for).ok()? };
        let mut decoded = decoded.into_iter();
        let mut bytes_of =
            |block| if let Block::Replicated(bytes) = block { Some(bytes) } else { decoded.next() };
        self.epochs.into_iter().map(|blocks| blocks.into_iter().map(&mut bytes_of).collect()).collect()
    }

    fn members(&self) -> impl Iterator<Item = usize> {
        self.rows.iter().map(|row| row.index)
    }
}

/// The blocks in a fragment batch. The fragments of those that are coded go on the end of `row`.
fn unpack(mut batch: &[u8], k: usize, row: &mut Vec<u8>) -> Option<Vec<Block>> {
    let mut blocks = Vec::new();
    while !batch.is_empty() {
        let (len, fragment) = block::unpack(&mut batch, k)?;
        if code::is_replicated(len, k) {
            blocks.push(Block::Replicated(fragment.to_vec()));
        } else {
            row.extend_from_slice(fragment);
            blocks.push(Block::Coded { len });
        }
    }
    Some(blocks)
}
