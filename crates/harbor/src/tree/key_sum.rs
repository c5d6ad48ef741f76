//! How a large collection's parts tell a salvage whose they are.
//!
//! If the write that made a collection large is lost, its key keeps an older value, and later removals are written to
//! parts that no key leads to. Every removal writes a queue's end, a sorted set's top or a map's tally. So those hold the
//! checksum of the key, in place of a fence for which they have no use.

use super::node::Node;
use super::parts::{TALLIES, TOP};
use super::path::End;

/// The checksum of a collection's key. That of the empty key, with which the collector opens a collection, is not stored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeySum(pub [u8; 4]);

impl KeySum {
    pub fn of(key: &[u8]) -> KeySum {
        KeySum(crc32fast::hash(key).to_be_bytes())
    }

    /// The one that the part `number` holds, if any.
    pub fn in_part(number: u64, node: &Node) -> Option<KeySum> {
        let (low, high) = Some(node.fences()).filter(|_| (TOP..=TALLIES).contains(&number))?;
        if number == End::Back as u64 { low } else { high }.try_into().ok().map(KeySum)
    }

    /// The part `number`, holding this one. A queue's back has its visit in place of the high fence.
    pub fn put_in(self, number: u64, node: Node) -> Node {
        if self == KeySum([0; 4]) || KeySum::in_part(number, &node) == Some(self) {
            return node;
        }
        let (low, high) = node.fences();
        node.with_fences(if number == End::Back as u64 { (&self.0, high) } else { (low, &self.0) })
    }
}
