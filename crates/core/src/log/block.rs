//! The byte formats that fragments are made from and packed in.
//!
//! A *block* is one shard's part of one epoch: objects and their new values, each object once.
//! A *fragment batch* is one member's fragments of several blocks, each headed by its block's length.

use super::code::fragment_len;
use crate::types::{ObjectId, Value};

pub(super) type Block = Vec<(ObjectId, Value)>;

/// The most bytes that an object with this value takes in a block.
pub(super) fn weight(value: &Value) -> usize {
    value.len() + 12
}

pub(super) fn encode(block: &[(ObjectId, Value)]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(block.iter().map(|(_, value)| weight(value)).sum());
    for (place, (object, value)) in block.iter().enumerate() {
        block.get(place + 8).inspect(|(_, upcoming)| upcoming.prefetch());
        bytes.extend_from_slice(&object.0.to_le_bytes());
        put_len(&mut bytes, value.len());
        bytes.extend_from_slice(value);
    }
    bytes
}

pub(super) fn decode(mut bytes: &[u8]) -> Option<Block> {
    let mut block = Block::new();
    while !bytes.is_empty() {
        let (object, rest) = bytes.split_first_chunk()?;
        let (len, rest) = take_len(rest)?;
        let (value, rest) = rest.split_at_checked(len)?;
        block.push((ObjectId(u64::from_le_bytes(*object)), value.into()));
        bytes = rest;
    }
    Some(block)
}

pub(super) fn pack(batch: &mut Vec<u8>, block_len: usize, fragment: &[u8]) {
    put_len(batch, block_len);
    batch.extend_from_slice(fragment);
}

/// Takes a block's length and its fragment off the front of a fragment batch.
pub(super) fn unpack<'a>(batch: &mut &'a [u8], k: usize) -> Option<(usize, &'a [u8])> {
    let (block_len, rest) = take_len(batch)?;
    let (fragment, rest) = rest.split_at_checked(fragment_len(block_len, k))?;
    *batch = rest;
    Some((block_len, fragment))
}

fn put_len(bytes: &mut Vec<u8>, len: usize) {
    postcard::to_io(&len, bytes).expect("a vector takes any write");
}

fn take_len(bytes: &[u8]) -> Option<(usize, &[u8])> {
    postcard::take_from_bytes::<u32>(bytes).ok().map(|(len, rest)| (len as usize, rest))
}
