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
            for (key, envelope, place) in keys::entries(bucket).flatten() {
                let (bytes, data) = match PartId::of(key) {
                    _ if envelope.kind == Kind::Placeholder && !old.is_empty() => continue,
                    Some(part) => {
                        (item_bytes(part, Bytes { bucket: bucket.clone(), place }), &mut users_data)
                    }
                    None if key.hidden => (key.name.len() + place.len(), &mut own_data),
                    None => (key.name.len() + place.len(), &mut users_data),
                };
                *data += sign * bytes as isize;
            }
        }
    }
    let rest = growth - users_data - own_data;
    // The library's own records may take its place.
    if users_data > 0 { rest } else { rest.max(0) }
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
