//! Objects that this library cannot have written: they are no bucket, or hold a key of another object, or one key twice.
//!
//! Invariant: a hub takes none from a guest. But hubs before format 30 did, so every walk lists only what a read would
//! find. The sweeper reports the rest, and the operator deletes it.

mod strays;

use super::batches::in_batches;
use super::handle::Harbor;
use super::own_keys::OWN_KEYS;
use super::receipts::spoiled_list;
use super::restore_check::MARKER;
use super::scan::Listing;
use crate::encoding::keys::{self, Hasher};
use crate::encoding::marker::Marker;
use crate::error::Result;
use harbor_core::scan::{Page, Scan};
use harbor_core::{ObjectId, Value};

const PAGE: usize = 4096;

/// What a bad object is to hold instead. `None` if it is not bad.
pub(crate) fn mended(hasher: &Hasher, object: ObjectId, bucket: &[u8]) -> Option<Value> {
    if spoiled_list(bucket).is_some() {
        let sound = hasher.mended(object, bucket);
        return match spoiled_list(&sound) {
            Some(list) => keys::replace(&sound, list, None).ok(),
            None => Some(sound),
        };
    }
    match keys::find(bucket, MARKER) {
        Ok(Some((_, place))) if Marker::decode(&bucket[place.clone()]).is_none() => {
            keys::replace(&hasher.mended(object, bucket), MARKER, None).ok()
        }
        _ => (!hasher.is_sound(object, bucket)).then(|| hasher.mended(object, bucket)),
    }
}

impl Harbor {
    /// One step of a walk that begins at 0. Returns how many objects were bad, and the next cursor.
    pub(crate) fn mend_page(&self, cursor: u64) -> Result<(u64, Option<u64>)> {
        let page = self.page(Scan::Live { cursor }, PAGE, Listing::Everything)?;
        Ok((self.mend_objects(&page)?, page.cursor))
    }

    /// It changes no key that can be read, so it may go on during a restore.
    pub(super) fn mend_objects(&self, page: &Page) -> Result<u64> {
        let hasher = self.runtime().hasher;
        let were_bad = in_batches(&Vec::from_iter(self.bad_objects(page)), |batch| {
            let mut transaction = self.transaction().exempt();
            batch.iter().for_each(|&object| transaction.declare_object(object));
            transaction.run(move |tx| {
                batch.iter().map(|&id| tx.rewrite(id, |bucket| mended(&hasher, id, bucket))).collect()
            })
        });
        Ok(were_bad?.into_iter().map(u64::from).sum())
    }

    /// Those that this node may mend.
    fn bad_objects(&self, page: &Page) -> impl Iterator<Item = ObjectId> {
        let (hasher, is_guest) = (&self.runtime().hasher, self.node().guest.is_some());
        let bad = page.objects.iter().filter_map(|(id, bucket)| mended(hasher, *id, bucket).and(Some(*id)));
        bad.filter(move |&object| !is_guest || OWN_KEYS.iter().all(|&key| hasher.id(key) != object))
    }

    /// For the sweeper. A pass may take hours, so it keeps one such object in mind, and looks at it after each page.
    pub(super) fn note_bad_objects(&self, page: &Page) {
        let (hasher, known) = (self.runtime().hasher, *self.node().bad_object.lock());
        let may_be_bad = |&object: &ObjectId| {
            let is_bad = self.transaction().exempt().run(move |tx| {
                tx.rewrite(object, |bucket| mended(&hasher, object, bucket)).inspect(|_| tx.rollback())
            });
            is_bad.unwrap_or(true)
        };
        let found = self.bad_objects(page).next().or_else(|| known.filter(may_be_bad));
        if let (None, Some(object)) = (known, found) {
            tracing::warn!(object = object.0, "an object holds what Harbor did not write; run `harbor mend`");
        }
        *self.node().bad_object.lock() = found;
    }

    /// Only the root sweeps, so only it can tell.
    pub(crate) fn knows_of_bad_objects(&self) -> bool {
        let has_met_one = self.node().bad_object.lock().is_some();
        has_met_one && self.runtime().view().is_some_and(|view| view.root == self.id())
    }
}

#[cfg(test)]
mod tests;
