//! What only an export and an import do to a stream. All other writers add entries at its end.

use super::{Group, NewId, RawStream, StreamHead, StreamId, keys, records};
use crate::error::Result;
use crate::tree::{Changes, Parts, Root};
use harbor_core::client::Mode;

impl StreamHead {
    pub(crate) fn of(root: &Root) -> Result<StreamHead> {
        records::parse(&root.schema).map(|(head, _)| head)
    }
}

impl RawStream {
    /// Stores these entries, whose ids rise, wherever those fall. It then has given out all ids up to `last_id` too.
    pub(crate) fn put(
        &mut self,
        parts: &mut dyn Parts,
        entries: &[(StreamId, Vec<u8>)],
        last_id: StreamId,
    ) -> Result<()> {
        self.create();
        let (past, new) = entries.split_at(entries.partition_point(|(id, _)| *id <= self.head().last_id));
        let olds = self.items(parts, &Vec::from_iter(past.iter().map(|(id, _)| *id)), Mode::Write)?;
        let differing = std::iter::zip(past, olds).filter(|((_, item), old)| old.as_deref() != Some(item));
        let changes =
            Changes::from_iter(differing.map(|((id, item), _)| (keys::entry(*id), Some(item.clone()))));
        if !changes.is_empty() {
            let before = self.length();
            self.0.insert(parts, changes)?;
            self.0.head.entries_added =
                self.head().entries_added.saturating_add((self.length() - before) as u64);
            self.forget_counts_of_groups(parts)?;
        }
        self.add(&Vec::from_iter(new.iter().map(|(id, item)| (NewId::Exactly(*id), item))))?
            .expect("their ids rise");
        self.0.head.last_id = self.head().last_id.max(last_id);
        Ok(())
    }

    /// After a change among the entries that they may have passed. A group's lag is then worked out afresh, or is unknown.
    pub(crate) fn forget_counts_of_groups(&mut self, parts: &mut dyn Parts) -> Result<()> {
        let mut counted = self.groups(parts)?.into_iter().filter(|group| group.entries_read.is_some());
        counted.try_for_each(|group| self.put_group(parts, &Group { entries_read: None, ..group }))
    }
}
