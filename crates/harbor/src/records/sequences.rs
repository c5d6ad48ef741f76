//! An import's batches for a queue and for a stream. Programs take from those and add to them meanwhile.

use super::wanted::{Existing, Wanted};
use crate::api::Harbor;
use crate::api::load::LOAD_BATCH;
use crate::body::{Object, Tx};
use crate::collections::{Item, Queue, Stream, StreamId};
use crate::error::{Error, Result};
use crate::tree::stream::Group;
use harbor_core::client::{Failure, Mode};
use ring::digest::{Context, SHA256};
use std::sync::{Arc, OnceLock};

/// How the key begins that has an import's place in a queue.
pub(super) const PLACE: &str = "harbor:import:";

/// A queue that workers take from does not show how far an import has come. So each batch stores that under a key of
/// its own, which is named by the queue and its items. The import deletes that key at its very end.
pub(super) struct QueueLoad {
    queue: Queue<Item>,
    place: Object<usize>,
}

#[derive(Clone)]
pub(super) struct StreamLoad {
    stream: Stream<Item>,
    /// The id that the exported stream had given out last.
    last_id: StreamId,
    /// Where its groups were as an overwrite began.
    groups: Arc<OnceLock<Vec<Group>>>,
}

impl QueueLoad {
    pub fn new(name: &[u8], items: &[Wanted]) -> QueueLoad {
        let mut digest = Context::new(&SHA256);
        for part in std::iter::once(name.to_vec()).chain(items.iter().map(|it| it.item.to_stored())) {
            digest.update(&(part.len() as u64).to_le_bytes());
            digest.update(&part);
        }
        let place = Object::new(format!("{PLACE}{}", hex::encode(&digest.finish().as_ref()[..16])));
        QueueLoad { queue: Queue::new(name), place }
    }

    pub fn place_key(&self) -> &[u8] {
        self.place.as_ref()
    }

    /// How many of the items have been stored, if a run that has not finished has stored any.
    fn place(&self, tx: &mut Tx) -> Result<Option<usize>> {
        tx.get(&self.place)
    }

    /// Whether an earlier run has begun it. That fails if nothing is left of its items, for a queue that workers have
    /// emptied looks just like one that was deleted.
    pub fn was_begun(&self, tx: &mut Tx, first: &Wanted) -> Result<bool> {
        match self.place(tx)? {
            Some(done) if self.queue.is_empty(tx)? => Err(first.unfit(format!(
                "an earlier run has added {done} of its items, and that queue is empty now. If it was deleted, \
                 --overwrite adds all again. If workers have taken them, remove the first {done} from the file"
            ))),
            place => Ok(place.is_some()),
        }
    }

    /// How many of these items, which follow `start` others, are in their places. It fails if another is in one.
    pub fn count_present(&self, tx: &mut Tx, start: usize, items: &[Wanted]) -> Result<usize> {
        let olds = self.queue.range(tx, start..start + items.len())?;
        std::iter::zip(items, &olds).try_for_each(|(it, old)| it.agrees_with(old))?;
        Ok(olds.len())
    }

    pub fn begin_anew(&self, tx: &mut Tx) -> Result<()> {
        self.queue.clear(tx).and_then(|()| tx.delete(&self.place).map(drop))
    }

    /// Adds those of these items that no run has added.
    pub fn add(&self, tx: &mut Tx, start: usize, items: &[Wanted]) -> Result<()> {
        let done = match self.place(tx)? {
            Some(done) => done,
            None => (start + self.count_present(tx, start, items)?).min(self.queue.len(tx)?),
        };
        let passed_over = done
            .checked_sub(start)
            .ok_or_else(|| items[0].unfit("somebody has taken from that queue meanwhile"))?;
        if passed_over < items.len() {
            self.queue.extend(tx, items[passed_over..].iter().map(|it| &it.item))?;
            tx.set(&self.place, &(start + items.len()))?;
        }
        Ok(())
    }
}

impl StreamLoad {
    pub fn new(name: &[u8], items: &[Wanted], last_id: Option<StreamId>) -> StreamLoad {
        let last_id = last_id.max(items.last().map(Wanted::id)).unwrap_or_default();
        StreamLoad { stream: Stream::new(name), last_id, groups: Arc::default() }
    }

    /// Returns the stream's last id.
    pub fn begin_overwrite(&self, harbor: &Harbor) -> Result<StreamId> {
        let stream = self.stream.clone();
        let look = move |tx: &mut Tx| Ok((stream.last_id(tx)?, stream.groups(tx)?));
        let (last, groups) = harbor.transaction().reads([&self.stream]).run(look)?;
        self.groups.get_or_init(|| groups);
        Ok(last)
    }

    /// A group that has gone on to a writer's entry would never deliver those that are put before it.
    fn check_none_is_passed(&self, tx: &mut Tx, items: &[Wanted]) -> Result<()> {
        let stream = self.stream.open(tx)?;
        for then in self.groups.get().into_iter().flatten() {
            let Some(now) = stream.group(tx, &then.name, Mode::Read)? else { continue };
            let is_passed = |it: &&Wanted| then.last_delivered < it.id() && it.id() <= now.last_delivered;
            let passed = Vec::from_iter(items.iter().filter(is_passed));
            let olds = stream.items(tx, &Vec::from_iter(passed.iter().map(|it| it.id())), Mode::Read)?;
            if let Some((it, _)) = std::iter::zip(passed, olds).find(|(_, old)| old.is_none()) {
                return Err(it.unfit(format!(
                    "the group {:?} has gone past it meanwhile, and would never deliver it. Stop its workers, set it \
                     back to before this entry, and run this again",
                    crate::words::key(&now.name)
                )));
            }
        }
        Ok(())
    }

    /// How many of these entries the stream has come past. It fails unless it has each of those.
    pub fn count_present(&self, tx: &mut Tx, items: &[Wanted]) -> Result<usize> {
        let last = self.stream.last_id(tx)?;
        let past = &items[..items.partition_point(|it| it.id() <= last)];
        let olds =
            self.stream.open(tx)?.items(tx, &Vec::from_iter(past.iter().map(Wanted::id)), Mode::Read)?;
        for (it, old) in std::iter::zip(past, olds) {
            let lacking = || {
                it.unfit(format!(
                    "that stream has come to {last} without it. --overwrite replaces all its entries"
                ))
            };
            let (kind, bytes) = old.as_deref().and_then(Item::parse).ok_or_else(lacking)?;
            it.agrees_with(&Item { kind, bytes: bytes.into() })?;
        }
        Ok(past.len())
    }

    /// An entry that the stream has too is never missing from it, however the import ends.
    pub fn add(&self, tx: &mut Tx, items: &[Wanted], existing: Existing, is_last: bool) -> Result<()> {
        self.check_none_is_passed(tx, items)?;
        let present = if existing == Existing::Kept { self.count_present(tx, items)? } else { 0 };
        let entries = Vec::from_iter(items[present..].iter().map(|it| (it.id(), it.item.to_stored())));
        // From an overwrite's first batch on, no writer gets an id that a later batch would replace.
        let last_id = if is_last || existing == Existing::Replaced { self.last_id } else { StreamId::ZERO };
        self.stream.change(tx, |tx, stream| stream.put(tx, &entries, last_id))
    }

    /// Removes the entries up to `last` that the file lacks. Later ones were added during the import.
    pub fn remove_others(
        &self,
        harbor: &Harbor,
        last: StreamId,
        is_in_file: impl Fn(StreamId) -> bool + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        let (mut next, mut page) = (Some(StreamId::ZERO), LOAD_BATCH);
        while let Some(first) = next {
            let (stream, is_in_file) = (self.stream.clone(), is_in_file.clone());
            let remove = move |tx: &mut Tx| {
                let ids = Vec::from_iter(stream.range(tx, first..=last, page)?.into_iter().map(|(id, _)| id));
                if stream.remove(tx, ids.iter().copied().filter(|&id| !is_in_file(id)))? > 0 {
                    stream.change(tx, |tx, stream| stream.forget_counts_of_groups(tx))?;
                }
                Ok(ids.last().filter(|&&id| ids.len() == page && id < last).and_then(|id| id.next()))
            };
            match harbor.once(&[self.stream.key()], remove) {
                Err(Error::Failed(Failure::TooLarge | Failure::TimeLimit)) if page > 1 => page /= 2,
                outcome => next = outcome?,
            }
        }
        Ok(())
    }
}
