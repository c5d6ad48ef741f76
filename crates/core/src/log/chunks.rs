//! A *chunk* is the notes that one hub accepted in one epoch. It is cut into *pieces*, each an object of its own.
//!
//! ```text
//! piece = epoch (8 bytes) | date (8) | cell (2) | number (2) | bytes of the chunk
//! chunk = (stamp | notes) ...
//! ```
//! A piece with no bytes is a *floor*: changes of that epoch, and perhaps of any before it, have been dropped.

use crate::types::client::MAX_OBJECT_BYTES;
use crate::types::feed::{Feed, FeedPosition, NotedCommit};
use crate::types::memory::OBJECT_OVERHEAD;
use crate::types::{CellId, Epoch, ObjectId, Value};
use std::collections::BTreeMap;

/// What a piece takes in its home's process, beside its bytes.
const PIECE_OVERHEAD: usize = 160;
const HEAD_BYTES: usize = 20;
const PIECE_BYTES: usize = MAX_OBJECT_BYTES - HEAD_BYTES;
/// A piece's id is made of these bits of its epoch, its cell and its number.
const EPOCH_BITS: u32 = 31;
const CELL_BITS: u32 = 12;
const NUMBER_BITS: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PieceHead {
    pub epoch: Epoch,
    cell: CellId,
    number: u16,
    pub date: i64,
}

/// That of a hub's open epoch.
#[derive(Default)]
pub(super) struct OpenChunk(Vec<u8>);

/// The pieces in one shard.
#[derive(Default)]
pub(super) struct ChunkIndex {
    /// Each with its weight.
    pieces: BTreeMap<(Epoch, ObjectId), u32>,
    floors: BTreeMap<(Epoch, ObjectId), u32>,
    /// As the shard counts them.
    pub bytes: u64,
}

impl PieceHead {
    pub fn of(piece: &[u8]) -> Option<PieceHead> {
        let (epoch, rest) = piece.split_first_chunk()?;
        let (date, rest) = rest.split_first_chunk()?;
        let (cell, rest) = rest.split_first_chunk()?;
        Some(PieceHead {
            epoch: Epoch(u64::from_le_bytes(*epoch)),
            date: i64::from_le_bytes(*date),
            cell: u16::from_le_bytes(*cell),
            number: u16::from_le_bytes(*rest.first_chunk()?),
        })
    }

    fn id(self) -> ObjectId {
        assert!(self.cell >> CELL_BITS == 0, "the feed has no ids for cell {}", self.cell);
        let epoch = self.epoch.0 % (1 << EPOCH_BITS);
        ObjectId::of_piece(
            (epoch << CELL_BITS | u64::from(self.cell)) << NUMBER_BITS | u64::from(self.number),
        )
    }

    pub fn with(self, bytes: &[u8]) -> Value {
        let (epoch, date) = (self.epoch.0.to_le_bytes(), self.date.to_le_bytes());
        [&epoch[..], &date, &self.cell.to_le_bytes(), &self.number.to_le_bytes(), bytes].concat()[..].into()
    }
}

impl OpenChunk {
    pub fn add(&mut self, stamp: u64, notes: &Value) {
        postcard::to_io(&(stamp, notes), &mut self.0).expect("a vector takes any write");
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last piece that has an id takes all that is left.
    pub fn close(&mut self, epoch: Epoch, cell: CellId, date: i64) -> Vec<(ObjectId, Value)> {
        let (chunk, mut pieces) = (std::mem::take(&mut self.0), Vec::new());
        let mut rest = &chunk[..];
        while !rest.is_empty() {
            let head = PieceHead { epoch, cell, number: pieces.len() as u16, date };
            let len =
                if head.number + 1 == 1 << NUMBER_BITS { rest.len() } else { rest.len().min(PIECE_BYTES) };
            pieces.push((head.id(), head.with(&rest[..len])));
            rest = &rest[len..];
        }
        pieces
    }
}

impl ChunkIndex {
    /// `weight` is what the shard counts for the piece.
    pub fn add(&mut self, object: ObjectId, epoch: Epoch, weight: usize) {
        self.bytes += weight as u64;
        self.list_for(weight).insert((epoch, object), weight as u32);
    }

    pub fn remove(&mut self, object: ObjectId, epoch: Epoch, weight: usize) {
        self.bytes -= weight as u64;
        self.list_for(weight).remove(&(epoch, object));
    }

    fn list_for(&mut self, weight: usize) -> &mut BTreeMap<(Epoch, ObjectId), u32> {
        if weight == HEAD_BYTES + OBJECT_OVERHEAD { &mut self.floors } else { &mut self.pieces }
    }

    /// The last epoch of which anything has been dropped.
    pub fn floor(&self) -> Option<Epoch> {
        self.floors.keys().next_back().map(|&(epoch, _)| epoch)
    }

    pub fn floors(&self) -> impl Iterator<Item = (Epoch, ObjectId)> {
        self.floors.keys().copied()
    }

    /// Oldest first.
    pub fn pieces_from(&self, first: Epoch) -> impl Iterator<Item = (Epoch, ObjectId)> {
        self.pieces.range((first, ObjectId(0))..).map(|(&piece, _)| piece)
    }

    /// Oldest first, with what each adds to [`ChunkIndex::kept_bytes`].
    pub fn kept(&self) -> impl Iterator<Item = ((Epoch, ObjectId), u64)> {
        self.pieces
            .iter()
            .map(|(&piece, &weight)| (piece, u64::from(weight) + (PIECE_OVERHEAD - OBJECT_OVERHEAD) as u64))
    }

    pub fn split(self, children: usize, child_of: impl Fn(ObjectId) -> usize) -> Vec<ChunkIndex> {
        let mut indexes = Vec::from_iter(std::iter::repeat_with(ChunkIndex::default).take(children));
        for ((epoch, object), weight) in self.pieces.into_iter().chain(self.floors) {
            indexes[child_of(object)].add(object, epoch, weight as usize);
        }
        indexes
    }

    /// What the pieces take in their home's process, but for the floors.
    pub fn kept_bytes(&self) -> u64 {
        let floors = self.floors.len() * (HEAD_BYTES + OBJECT_OVERHEAD);
        self.bytes - floors as u64 + (self.pieces.len() * (PIECE_OVERHEAD - OBJECT_OVERHEAD)) as u64
    }
}

/// Whether the ids of that epoch are halfway to being used again, which takes weeks. Nothing of it is then read or kept.
pub(super) fn is_ancient(epoch: Epoch, open: Epoch) -> bool {
    open.0.saturating_sub(epoch.0) >> (EPOCH_BITS - 1) > 0
}

/// The commits of these pieces, in their order. They must be all the pieces of their epochs. `opening` is the view's first.
pub(super) fn commits_in(feed: &Feed, opening: Epoch, pieces: &[Value], through: Epoch) -> Vec<NotedCommit> {
    let headed = pieces.iter().filter_map(|piece| Some((PieceHead::of(piece)?, &piece[HEAD_BYTES..])));
    let mut pieces = Vec::from_iter(headed.filter(|(head, _)| head.epoch <= through));
    pieces.sort_unstable_by_key(|&(head, _)| head);
    let mut commits = Vec::new();
    for of_epoch in pieces.chunk_by(|(one, _), (next, _)| one.epoch == next.epoch) {
        let mut stamped = Vec::new();
        for of_cell in of_epoch.chunk_by(|(one, _), (next, _)| one.cell == next.cell) {
            let chunk = Vec::from_iter(of_cell.iter().map(|&(_, bytes)| bytes)).concat();
            let mut rest = &chunk[..];
            while let Ok(((stamp, notes), after)) = postcard::take_from_bytes::<(u64, Value)>(rest) {
                stamped.push((stamp, of_cell[0].0.date, notes));
                rest = after;
            }
        }
        // It is stable, so cells break ties.
        stamped.sort_by_key(|&(stamp, ..)| stamp);
        let (epoch, count) = (of_epoch[0].0.epoch, stamped.len() as u32);
        let end = feed.end_of(epoch, opening);
        commits.extend(stamped.into_iter().zip(1..).map(|((_, date, notes), behind)| {
            // The reader of an epoch's last commit needs nothing more of it, though it may be dropped.
            let position = if behind == count { end } else { FeedPosition { epoch, commits: behind, ..end } };
            NotedCommit { position, date, notes }
        }));
    }
    commits
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn commits_come_by_epoch_stamp_and_cell_however_their_chunks_were_cut() {
        let mut pieces = Vec::new();
        let notes = |tag: u8| Value::from(&vec![tag; if tag == 1 { 3 * PIECE_BYTES } else { 9 }][..]);
        for (epoch, cell, stamped) in
            [(8, 0, &[(1, 4)][..]), (7, 1, &[(5, 0), (6, 2)]), (7, 0, &[(6, 1), (9, 3)])]
        {
            let mut chunk = OpenChunk::default();
            stamped.iter().for_each(|&(stamp, tag)| chunk.add(stamp, &notes(tag)));
            pieces.extend(chunk.close(Epoch(epoch), cell, 0));
        }
        assert_eq!(BTreeSet::from_iter(pieces.iter().map(|piece| piece.0)).len(), 6);
        assert!(pieces.iter().all(|(id, piece)| id.is_piece() && piece.len() <= MAX_OBJECT_BYTES));
        let pieces = Vec::from_iter(pieces.into_iter().rev().map(|(_, piece)| piece));
        let commits = commits_in(&Feed::default(), Epoch(1), &pieces, Epoch(7));
        assert!(commits.iter().map(|commit| commit.notes.clone()).eq((0..4).map(notes)));
        let places = Vec::from_iter(commits.iter().map(|it| (it.position.epoch.0, it.position.commits)));
        assert_eq!(places, [(7, 1), (7, 2), (7, 3), (8, 0)]);
    }
}
