//! What a transaction has done to a stream's entries. Its groups are left out.

use super::Piece;
use crate::encoding::bytes::Bytes;
use crate::encoding::notes::EditNote;
use crate::tree::node::Node;
use crate::tree::root::stream_in;
use crate::tree::stream::keys::ENTRY;
use crate::tree::stream::records;

/// What is known of a stream on one side of a transaction.
#[derive(Default)]
pub(super) struct StreamDiff {
    /// Each with the place of its first record among the stream's entries, which is negative if that is none of them.
    leaves: Vec<(isize, Node)>,
    length: usize,
    /// Whether some entries are not in those leaves.
    has_unread: bool,
    /// Format 31 has lost them, and told no reader. So no edit leads on from what a reader has.
    has_lost_records: bool,
}

impl StreamDiff {
    /// From its root, and from what is held of its tree.
    pub fn side(root: &Bytes, tree: Vec<Piece>) -> Option<StreamDiff> {
        let stored = stream_in(root);
        let (head, recent) = records::parse(&stored).ok()?;
        let (mut older, of_groups) = (head.older, recent.search(&[ENTRY]).0);
        let sizes = tree.iter().map(|piece| match piece {
            Piece::Leaf(leaf) => Some(leaf.len()),
            Piece::Unread(unread) => unread.count,
        });
        let count = sizes.sum::<Option<usize>>().unwrap_or(older.count());
        let has_lost_records = count != older.count();
        if has_lost_records {
            // As `Records::recount` does, which takes all of the tree here.
            let entries = tree.iter().map(|piece| match piece {
                Piece::Leaf(leaf) => Some(leaf.len() - leaf.search(&[ENTRY]).0),
                Piece::Unread(_) => None,
            });
            let left = entries.sum::<Option<usize>>().filter(|_| records::is_unsure(&stored))?;
            older.entries = older.entries.min(left);
        }
        let (mut place, mut leaves, mut has_unread) =
            (older.entries as isize - count as isize, Vec::new(), false);
        for piece in tree {
            match piece {
                Piece::Leaf(leaf) => {
                    leaves.push((place, leaf.clone()));
                    place += leaf.len() as isize;
                }
                Piece::Unread(unread) => {
                    place = unread.count.map_or(older.entries as isize, |count| place + count as isize);
                    has_unread |= place > 0;
                }
            }
        }
        let length = older.entries + recent.len() - of_groups;
        leaves.push((older.entries as isize - of_groups as isize, recent));
        Some(StreamDiff { leaves, length, has_unread, has_lost_records })
    }

    pub fn is_whole(&self) -> bool {
        !self.has_unread
    }

    /// Entries go unread only by trimming, so all that are gone and unknown were at the front.
    pub fn edits_to<'a>(&'a self, new: &'a StreamDiff) -> Option<Vec<EditNote<'a>>> {
        if self.has_lost_records {
            return None;
        }
        let (mut gone, mut added, mut later) = (Vec::new(), Vec::new(), new.entries().peekable());
        for (place, id, item) in self.entries() {
            added.extend(std::iter::from_fn(|| later.next_if(|&(_, other, _)| other < id)));
            if later.next_if(|&(_, other, same)| other == id && same == item).is_none() {
                gone.push((place, id));
            }
        }
        added.extend(later);
        let mut trimmed = (self.length + added.len()).checked_sub(gone.len() + new.length)?;
        gone.retain(|&(place, _)| {
            let is_at_front = place <= trimmed;
            trimmed += usize::from(is_at_front);
            !is_at_front
        });
        let front = EditNote::Splice { from_back: false, skipped: 0, removed: trimmed, items: Vec::new() };
        let mut edits = Vec::from_iter((trimmed > 0).then_some(front));
        edits.extend(gone.into_iter().map(|(_, id)| EditNote::Remove(id.into())));
        edits.extend(added.into_iter().map(|(_, id, item)| EditNote::Put(id.into(), item.into())));
        Some(edits)
    }

    /// Each with its place, its id and its item.
    fn entries(&self) -> impl Iterator<Item = (usize, &[u8], &[u8])> {
        let records = self.leaves.iter().flat_map(|(first, leaf)| (*first..).zip(leaf.iter()));
        records.filter_map(|(place, (key, item))| {
            Some((place.try_into().ok()?, key.strip_prefix(&[ENTRY])?, item))
        })
    }
}
