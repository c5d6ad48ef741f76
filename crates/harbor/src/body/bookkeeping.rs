//! What the memory limit lets pass. A full cluster could otherwise refuse to expire a key, or to remove an item.
//!
//! Names, values and items are *data*. Expiries, marks, framing, the trees that hold items and the garbage list are *bookkeeping*,
//! which the data bounds. That holds only if bookkeeping that goes makes no room for data. So a placeholder is data as it
//! is made, and bookkeeping from then on.

use crate::encoding::bytes::Bytes;
use crate::encoding::envelope::Kind;
use crate::encoding::keys;
use crate::tree::{PartId, item_bytes};
use harbor_core::Value;

/// By how many bytes these buckets, each as it was and as it is, may grow without adding data.
pub(super) fn bookkeeping<'a>(changes: impl Iterator<Item = (&'a Value, &'a Value)>) -> isize {
    let (mut growth, mut users_data, mut own_data) = (0, 0, 0);
    for (old, new) in changes {
        for (bucket, sign) in [(old, -1), (new, 1)] {
            growth += sign * bucket.len() as isize;
            let [users, own] = match keys::plain_entry(bucket) {
                Some((key, place)) => [key.name.len() + place.len(), 0],
                None => data_in(bucket, old.is_empty()),
            };
            (users_data, own_data) = (users_data + sign * users as isize, own_data + sign * own as isize);
        }
    }
    let rest = growth - users_data - own_data;
    // The library's own records may take its place.
    if users_data > 0 { rest } else { rest.max(0) }
}

/// The users' bytes, and the library's own.
#[inline(never)]
fn data_in(bucket: &Value, is_new: bool) -> [usize; 2] {
    let [mut users, mut own] = [0; 2];
    for (key, envelope, place) in keys::entries(bucket).flatten() {
        match PartId::of(key) {
            _ if envelope.kind == Kind::Placeholder && !is_new => {}
            Some(part) => users += item_bytes(part, Bytes { bucket: bucket.clone(), place }),
            None if key.hidden => own += key.name.len() + place.len(),
            None => users += key.name.len() + place.len(),
        }
    }
    [users, own]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::envelope::Envelope;
    use crate::tree::garbage::LIST;

    /// A trim may free only one entry of an inner node, and list a whole subtree.
    #[test]
    fn all_of_the_garbage_list_passes() {
        let none = Value::default();
        let list = keys::replace(&none, LIST.key(), Some((Envelope::default(), &[1; 24]))).unwrap();
        assert_eq!(bookkeeping([(&none, &list)].into_iter()), list.len() as isize);
    }
}
