//! Which of a stream's recent records stay in its root at a spill: those that its groups will soon need, within bounds.

use super::id::StreamId;
use super::keys::{self, ENTRY, GROUP, PENDING};
use crate::tree::node::Node;
use std::ops::Range;

/// A spill is asked for each time that the root has gained so many bytes which could go.
const STEP_BYTES: usize = 4 << 10;
/// Beyond so many bytes of groups' records, the older half goes.
const GROUPS_BYTES: usize = 64 << 10;
/// Entries that a group has yet to deliver stay, if they have no more.
const UNDELIVERED_BYTES: usize = 32 << 10;

pub(super) struct Staying {
    /// Of groups and consumers.
    names: bool,
    pending_after: StreamId,
    entries_after: StreamId,
}

impl Staying {
    pub const NONE: Staying =
        Staying { names: false, pending_after: StreamId::MAX, entries_after: StreamId::MAX };

    /// A group that has not come to `last_older` reads from the tree anyway.
    pub fn of(recent: &Node, last_older: StreamId) -> Staying {
        // A group's record begins with the id that it has delivered last.
        let places =
            within(recent, GROUP..GROUP + 1).filter_map(|(_, group)| postcard::from_bytes(group).ok());
        let after = places.filter(|place: &StreamId| *place >= last_older).min().unwrap_or(StreamId::MAX);
        let undelivered =
            bytes(within(recent, ENTRY..ENTRY + 1).filter(|(key, _)| StreamId::ending(key) > after));
        let entries_after = if undelivered <= UNDELIVERED_BYTES { after } else { StreamId::MAX };

        let (names, pending) = (bytes(within(recent, 0..PENDING)), bytes(within(recent, PENDING..ENTRY)));
        if names + pending <= GROUPS_BYTES {
            return Staying { names: true, pending_after: StreamId::ZERO, entries_after };
        }
        let room = (GROUPS_BYTES / 2).checked_sub(names);
        let mut ids =
            Vec::from_iter(within(recent, PENDING..PENDING + 1).map(|(key, _)| StreamId::ending(key)));
        ids.sort_unstable();
        let kept = ids.len() * room.unwrap_or(GROUPS_BYTES / 2) / pending.max(1);
        let pending_after = ids.iter().rev().nth(kept).copied().unwrap_or_default();
        let staying = Staying { names: room.is_some(), pending_after, entries_after };
        // Their names may differ greatly in length.
        let is_within_bounds =
            bytes(within(recent, 0..ENTRY).filter(|(key, _)| staying.has(key))) <= GROUPS_BYTES;
        if is_within_bounds { staying } else { Staying { pending_after: StreamId::MAX, ..staying } }
    }

    pub fn has(&self, key: &[u8]) -> bool {
        keys::id_in(key).map_or(self.names, |id| {
            id > if key[0] == ENTRY { self.entries_after } else { self.pending_after }
        })
    }
}

/// How full a root is.
pub(super) fn steps(recent: &Node) -> usize {
    recent.size().saturating_sub(bytes(within(recent, 0..ENTRY)).min(GROUPS_BYTES)) / STEP_BYTES
}

fn within(recent: &Node, sections: Range<u8>) -> impl Iterator<Item = (&[u8], &[u8])> {
    let before = recent.iter().take_while(move |(key, _)| key.first() < Some(&sections.end));
    before.filter(move |(key, _)| key.first() >= Some(&sections.start))
}

fn bytes<'a>(records: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> usize {
    records.map(|(key, value)| key.len() + value.len() + 2).sum()
}
