//! The keys of a stream's records. Entries sort last, so that a new one goes at the very end of the tree.

use super::id::StreamId;
use std::ops::{Range, RangeInclusive};

/// Then a group's name.
pub const GROUP: u8 = 1;
/// Then a group, and the name of one of its consumers.
pub const CONSUMER: u8 = 2;
/// Then a group, and the id of an entry that it has delivered and nobody has acknowledged.
pub const PENDING: u8 = 3;
/// The same by consumer: then a group, a consumer and an id. Such a record has no value.
pub const OWNED: u8 = 4;
/// Then an id.
pub const ENTRY: u8 = 5;

/// What all keys begin with that are of this section, and of these names.
pub fn prefix(section: u8, names: &[&[u8]]) -> Vec<u8> {
    names.iter().fold(vec![section], |key, name| postcard::to_extend(name, key).expect("a vector grows"))
}

pub fn group(name: &[u8]) -> Vec<u8> {
    [&[GROUP], name].concat()
}

pub fn consumer(group: &[u8], name: &[u8]) -> Vec<u8> {
    [&prefix(CONSUMER, &[group]), name].concat()
}

pub fn with_id(prefix: &[u8], id: StreamId) -> Vec<u8> {
    [prefix, &id.to_bytes()].concat()
}

pub fn entry(id: StreamId) -> Vec<u8> {
    with_id(&[ENTRY], id)
}

pub fn of_ids(prefix: &[u8], ids: &RangeInclusive<StreamId>) -> Range<Vec<u8>> {
    with_id(prefix, *ids.start())..[prefix, &ids.end().to_bytes(), &[0]].concat()
}

/// All that have this prefix.
pub fn under(prefix: Vec<u8>) -> Range<Vec<u8>> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("a section's number is small");
    let end = [&prefix[..last], &[prefix[last] + 1]].concat();
    prefix..end
}

/// The id in it, if it is of a section that goes by ids.
pub fn id_in(key: &[u8]) -> Option<StreamId> {
    (key.first() >= Some(&PENDING) && key.len() > 16).then(|| StreamId::ending(key))
}
