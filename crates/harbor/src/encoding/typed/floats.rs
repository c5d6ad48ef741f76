//! Reading a float as an integer within a tagged, untagged or flattened type.
//!
//! There serde copies the data before it knows what the type wants, and takes no float for an integer. So we read again,
//! and give integers. But only where a float will not do: an untagged enum beside it might choose another variant.

use super::Checked;
use super::reader::{Manner, Notes, read};
use serde::de::DeserializeOwned;

/// Finding those places takes up to two readings for each float. They may come to so many bytes in all.
const MOST_BYTES_READ: usize = 64 << 20;

/// `None` if integers are no help.
pub fn read_as_integers<T: DeserializeOwned>(cbor: &[u8]) -> Option<Checked<(T, Notes)>> {
    let mut reading = read(cbor, Manner::Integers(Vec::new())).ok()?;
    let mut chosen = vec![true; reading.1.whole_floats.get()];
    let mut doubtful = Vec::new();
    doubtful.push(0..chosen.len());
    for _ in 0..MOST_BYTES_READ / cbor.len() {
        let Some(places) = doubtful.pop() else { return Some(Ok(reading)) };
        chosen[places.clone()].fill(false);
        if let Ok(truer) = read(cbor, Manner::Integers(chosen.clone())) {
            reading = truer;
            continue;
        }
        chosen[places.clone()].fill(true);
        if places.len() > 1 {
            let middle = places.start.midpoint(places.end);
            doubtful.extend([middle..places.end, places.start..middle]);
        }
    }
    Some(Err("too many of its floats would have to be read as integers".into()))
}
