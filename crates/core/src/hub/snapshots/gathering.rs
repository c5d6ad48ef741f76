//! Readers whose values are more than their homes send at once.
//!
//! A home tells the sizes of what it withholds. The reader waits for that much room at its hub, holding nothing. Then it
//! gets a snapshot that is kept, and the hub *gathers* the rest of that by follow-ups, each of which brings a value or more.
//!
//! Invariant: those that gather have a window of bytes between them, and one reader's more. None has over twice its room.

use super::{SnapshotReader, Snapshots};
use crate::context::Context;
use crate::table::Map;
use crate::types::client::Want;
use crate::types::{Epoch, ObjectId, Rare, Value};

impl Snapshots {
    /// For a reader of so many `bytes`, of which only some are among the `values`.
    pub(super) fn gather(
        &mut self,
        cx: &mut Context,
        reader: SnapshotReader,
        bytes: usize,
        as_of: Epoch,
        values: &Map<ObjectId, Value>,
    ) {
        // Its values may have grown since it was given its room.
        if reader.gathers * 2 < bytes || !self.kept.renew(cx, as_of) {
            cx.reached(Rare::ReaderIsLeftShort);
            return self.left_short.push_back((reader, bytes));
        }
        let own = |want: &Want| Some((want.object, values.get(&want.object)?.clone()));
        let values = reader.asked.request.wants.iter().filter_map(own).collect();
        self.follow_up(cx, reader, as_of, values);
    }

    pub(super) fn share_out_room_to_gather(&mut self, cx: &Context) {
        if self.left_short.is_empty() {
            return;
        }
        let under_way = self.taken.iter().chain(&self.follow_ups).flat_map(|snapshot| &snapshot.readers);
        let readers =
            under_way.map(|(reader, _)| reader).chain(&self.waiting).chain(&self.waiting_follow_ups);
        let mut taken: usize = readers.map(|reader| reader.gathers).sum();
        while let Some((reader, bytes)) =
            self.left_short.pop_front_if(|_| taken < cx.settings.limits.window_bytes)
        {
            taken += bytes;
            self.line_up(SnapshotReader { gathers: bytes, ..reader });
        }
    }
}

/// `None` if a home does not have one of them.
pub(super) fn size_of_all(
    wants: &[Want],
    values: &Map<ObjectId, Value>,
    withheld: &Map<ObjectId, u32>,
) -> Option<usize> {
    let size = |object| {
        values.get(object).map(|value| value.len()).or_else(|| Some(*withheld.get(object)? as usize))
    };
    wants.iter().map(|want| size(&want.object)).sum()
}
