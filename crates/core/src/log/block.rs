//! The byte formats that fragments are made from and packed in.
//!
//! A *block* is what one hub logs in one epoch: the writes that it accepted, and entries of its checkpoints.
//! A *fragment batch* is one member's fragments of all blocks of an epoch, each headed by its block's length.
//! Neither says who made a block or how objects were sharded, so any later view can read them.

use super::code::fragment_len;
use crate::types::messages::{CheckpointEntry, ShardUpdate, Write};
use crate::types::{Epoch, ObjectId, Value};
use std::cmp::Reverse;

/// About how many bytes an object with this value takes in a block.
pub(super) fn weight(value: &Value) -> usize {
    value.len() + 12
}

/// Sorts the writes of one epoch by object, and keeps only the last to each.
pub(super) fn keep_last_writes(writes: &mut Vec<Write>) {
    writes.sort_unstable_by_key(|write| (write.object, Reverse(write.version)));
    writes.dedup_by_key(|write| write.object);
}

pub(super) fn add_writes(block: &mut Vec<u8>, writes: &[Write]) {
    block.reserve(writes.iter().map(|write| weight(&write.value) + 4).sum());
    for (place, write) in writes.iter().enumerate() {
        writes.get(place + 8).inspect(|upcoming| upcoming.value.prefetch());
        add(block, write.object, write.version << 1, &write.value);
    }
}

pub(super) fn add_checkpoint(block: &mut Vec<u8>, entries: &[CheckpointEntry]) {
    block.reserve(entries.iter().map(|entry| weight(&entry.value) + 4).sum());
    entries.iter().for_each(|entry| add(block, entry.object, entry.epoch.0 << 1 | 1, &entry.value));
}

/// The lowest bit of `tag` tells a checkpoint's entry from a write. The rest is its epoch, or its version.
fn add(block: &mut Vec<u8>, object: ObjectId, tag: u64, value: &Value) {
    block.extend_from_slice(&object.0.to_le_bytes());
    postcard::to_io(&(tag, value), block).expect("a vector takes any write");
}

/// Adds the block's contents to the updates of the wanted shards. `by_shard` has a place for every shard.
pub(super) fn split(mut block: &[u8], by_shard: &mut [Option<ShardUpdate>]) -> Option<()> {
    while !block.is_empty() {
        let (object, rest) = block.split_first_chunk()?;
        let ((tag, value), rest) = postcard::take_from_bytes::<(u64, &[u8])>(rest).ok()?;
        block = rest;
        let object = ObjectId(u64::from_le_bytes(*object));
        let Some(update) = &mut by_shard[object.shard(by_shard.len())] else { continue };
        match (tag & 1, value.into()) {
            (0, value) => update.writes.push(Write { object, version: tag >> 1, value }),
            (_, value) => update.checkpoint.push(CheckpointEntry { object, epoch: Epoch(tag >> 1), value }),
        }
    }
    Some(())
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
