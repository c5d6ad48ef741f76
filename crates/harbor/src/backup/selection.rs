//! Some keys of a state, or of several, each with all the parts of its collection.

use crate::api::Entry;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::Key;
use crate::error::Result;
use crate::tree::memory::MemoryParts;
use crate::tree::{PartId, garbage, id_of};
use std::collections::BTreeSet;

/// A backup is the pages that it has [taken](KeySelection::take), and then its [garbage list](KeySelection::garbage_list).
#[derive(Default)]
pub(super) struct KeySelection {
    dropped: MemoryParts,
}

impl KeySelection {
    /// Roots and parts come in no order, so it reads the `state` twice. `is_wanted` is not asked of parts.
    pub fn take<P: Iterator<Item = Result<Vec<Entry>>>, W: Fn(Key) -> bool>(
        &mut self,
        state: &dyn Fn() -> Result<P>,
        is_wanted: W,
    ) -> Result<impl Iterator<Item = Result<Vec<Entry>>> + use<P, W>> {
        let (mut collections, mut lists) = (BTreeSet::new(), Vec::new());
        for page in state()? {
            for entry in page? {
                let id = id_of(entry.envelope.kind, &entry.value);
                collections.extend(id.filter(|_| is_wanted(entry.as_key())));
                lists.extend(
                    PartId::of(entry.as_key()).is_some_and(PartId::lists_garbage).then_some(entry.value),
                );
            }
        }
        // A collection's dropped parts come with it, and a sorted set still needs them.
        garbage::add_listed(&mut self.dropped, &lists, &collections)?;
        let is_kept = move |entry: &Entry| match PartId::of(entry.as_key()) {
            Some(part) => collections.contains(&part.collection()),
            None => is_wanted(entry.as_key()),
        };
        Ok(state()?.map(move |page| Ok(Vec::from_iter(page?.into_iter().filter(&is_kept)))))
    }

    pub fn garbage_list(self) -> Vec<Entry> {
        let entries = self.dropped.parts.into_iter().map(|(id, list)| Entry {
            key: id.key().name.into(),
            value: list.to_vec(),
            envelope: Envelope::default(),
            hidden: true,
        });
        entries.collect()
    }
}
