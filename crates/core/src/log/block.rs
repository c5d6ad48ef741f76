//! The byte formats that fragments are made from and packed in.
//!
//! A *block* is what one hub logs in one epoch: the writes that it accepted, and entries of its checkpoints.
//! A *fragment batch* is one member's fragments of all blocks of an epoch, each headed by its block's length.
//! Neither says who made a block or how objects were sharded, so any later view can read them.
//!
//! A block that is not empty ends with its *seal*: a checksum of its epoch and its bytes, made before it is coded.

use super::code::{fragment_len, is_replicated};
use super::echoes::{self, Sources};
use crate::types::messages::{CheckpointEntry, ShardUpdate, Write, add_to_pack, keep_last};
use crate::types::prefetch::{Burst, READ_AHEAD};
use crate::types::{Epoch, Format, ObjectId, Value};

/// The tag of a checkpoint's entry that has the epoch of the one before it. No entry belongs to epoch 0.
const SAME_EPOCH: u64 = 1;

/// A write to this, which no object is, has the block's [`echoes`].
const ECHOES: ObjectId = ObjectId::MESSAGE;

/// The blocks of a log of an earlier format have no seals.
pub(super) const SEALED_FROM: Format = Format(30);
/// In a log of an earlier format, users' objects may have the ids of the feed's pieces. So it must be written afresh.
const PIECES_FROM: Format = Format(31);
const SEAL_BYTES: usize = 4;

/// About how many bytes an object with this value takes in a block.
pub(super) fn weight(value: &[u8]) -> usize {
    value.len() + crate::types::memory::OBJECT_OVERHEAD
}

/// Sorts the writes of one epoch by object, and keeps only the last to each.
pub(super) fn keep_last_writes(writes: &mut Vec<Write>) {
    writes.sort_unstable_by_key(|write| write.object);
    keep_last(writes, |write| (write.object, write.version));
}

pub(super) fn add_writes(block: &mut Vec<u8>, writes: &[Write]) {
    block.reserve(writes.iter().map(|write| weight(&write.value) + 4).sum());
    let mut burst = Burst::new();
    for writes in writes.chunks(READ_AHEAD) {
        writes.iter().for_each(|write| write.value.prefetch_in(&mut burst));
        burst.issue();
        writes.iter().for_each(|write| add(block, write.object, write.version << 1, &write.value));
    }
}

/// For an empty block, and writes among which are new pieces of the feed.
#[inline(never)]
pub(super) fn add_writes_with_notes(block: &mut Vec<u8>, writes: &[Write]) {
    let add_write =
        |block: &mut Vec<u8>, write: &Write| add(block, write.object, write.version << 1, &write.value);
    writes.iter().filter(|write| write.object.is_piece()).for_each(|piece| add_write(block, piece));
    let (sources, mut echoes, mut others) = (Sources::new(block), Vec::new(), Vec::new());
    for write in writes.iter().filter(|write| !write.object.is_piece()) {
        if !sources.add_echo(&mut echoes, write) {
            add_write(&mut others, write);
        }
    }
    block.extend(others);
    if !echoes.is_empty() {
        add(block, ECHOES, 0, &echoes[..].into());
    }
}

pub(super) fn add_checkpoint(block: &mut Vec<u8>, entries: &[CheckpointEntry]) {
    block.reserve(entries.iter().map(|entry| weight(&entry.value) + 4).sum());
    let mut last = None;
    for entry in entries {
        let is_repeat = last.replace(entry.epoch) == Some(entry.epoch);
        add(block, entry.object, if is_repeat { SAME_EPOCH } else { entry.epoch.0 << 1 | 1 }, &entry.value);
    }
}

/// The lowest bit of `tag` tells a checkpoint's entry from a write. The rest is its epoch, or its version.
fn add(block: &mut Vec<u8>, object: ObjectId, tag: u64, value: &Value) {
    block.extend_from_slice(&object.0.to_le_bytes());
    postcard::to_io(&(tag, value), block).expect("a vector takes any write");
}

pub(super) fn seal(block: &mut Vec<u8>, epoch: Epoch) {
    if !block.is_empty() {
        block.reserve_exact(SEAL_BYTES);
        block.extend(seal_of(block, epoch));
    }
}

pub(super) fn seal_holds(block: &[u8], epoch: Epoch) -> bool {
    block.split_last_chunk().map_or(block.is_empty(), |(bytes, seal)| *seal == seal_of(bytes, epoch))
}

pub(super) fn unseal(block: &mut Vec<u8>) {
    block.truncate(block.len().saturating_sub(SEAL_BYTES));
}

fn seal_of(bytes: &[u8], epoch: Epoch) -> [u8; SEAL_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&epoch.0.to_le_bytes());
    hasher.update(bytes);
    // A CRC of bytes that end with their own CRC is the same whatever they are. A record's must not be blind like that.
    hasher.finalize().wrapping_mul(0x9E37_79B1).to_le_bytes()
}

/// The id of an object that a log of that format has under `id`.
pub(super) fn present_id(id: ObjectId, format: Format) -> ObjectId {
    if format < PIECES_FROM { id.clear_of_pieces() } else { id }
}

/// Makes the updates of the wanted shards from all blocks of one epoch. `by_shard` has a place for every shard.
pub(super) fn merge(
    blocks: Vec<Vec<u8>>,
    format: Format,
    by_shard: &mut [Option<ShardUpdate>],
) -> Option<()> {
    blocks.into_iter().try_for_each(|block| split(&block, format, by_shard))
}

/// Adds the block's contents to those updates.
fn split(mut block: &[u8], format: Format, by_shard: &mut [Option<ShardUpdate>]) -> Option<()> {
    let (mut epoch, whole) = (Epoch(0), block);
    // A block's writes are in order, so those to one shard mostly make one pack.
    let (mut pack, mut packed_shard) = (Vec::new(), 0);
    let end_pack = |update: &mut Option<ShardUpdate>, pack: &mut Vec<u8>| {
        update.iter_mut().for_each(|update| update.writes.push_pack(pack))
    };
    while !block.is_empty() {
        let (object, rest) = block.split_first_chunk()?;
        let ((tag, mut value), rest) = postcard::take_from_bytes::<(u64, &[u8])>(rest).ok()?;
        block = rest;
        if tag & 1 == 1 && tag != SAME_EPOCH {
            epoch = Epoch(tag >> 1);
        }
        let object = present_id(ObjectId(u64::from_le_bytes(*object)), format);
        if object == ECHOES {
            while !value.is_empty() {
                let write = echoes::take(&mut value, whole)?;
                if let Some(update) = &mut by_shard[write.object.shard(by_shard.len())] {
                    update.writes.push(write);
                }
            }
            continue;
        }
        let (shard, version) = (object.shard(by_shard.len()), tag >> 1);
        if shard != packed_shard {
            end_pack(&mut by_shard[std::mem::replace(&mut packed_shard, shard)], &mut pack);
        }
        let Some(update) = &mut by_shard[shard] else { continue };
        if tag & 1 == 1 {
            update.checkpoint.push(CheckpointEntry { object, epoch, value: value.into() });
        } else if !add_to_pack(&mut pack, object, version, value) {
            update.writes.push(Write { object, version, value: value.into() });
        }
    }
    end_pack(by_shard.get_mut(packed_shard)?, &mut pack);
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

/// The lengths of those blocks of a fragment batch that are not replicated.
pub(super) fn coded_lens(mut batch: &[u8], k: usize) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || Some(unpack(&mut batch, k)?.0)).filter(move |&len| !is_replicated(len, k))
}

fn put_len(bytes: &mut Vec<u8>, len: usize) {
    postcard::to_io(&len, bytes).expect("a vector takes any write");
}

fn take_len(bytes: &[u8]) -> Option<(usize, &[u8])> {
    postcard::take_from_bytes::<u32>(bytes).ok().map(|(len, rest)| (len as usize, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_format_s_object_with_the_id_of_a_piece_gets_the_id_that_its_key_has_now() {
        let (piece, mut block) = (ObjectId::of_piece(7), Vec::new());
        add_writes(&mut block, &[Write { object: piece, version: 1, value: b"v"[..].into() }]);
        for (format, expected) in [(Format(30), ObjectId::from_hash(piece.0)), (Format::NEWEST, piece)] {
            let mut by_shard = [Some(ShardUpdate::default())];
            split(&block, format, &mut by_shard).unwrap();
            assert_eq!(by_shard[0].take().unwrap().writes.to_vec()[0].object, expected);
            assert_eq!(expected.is_internal(), format == Format::NEWEST);
        }
    }

    #[test]
    fn a_value_that_a_piece_has_too_is_logged_once_and_read_back_whole() {
        let mut rng = fastrand::Rng::with_seed(1);
        let values = Vec::from_iter((0..300).map(|len| Vec::from_iter((0..len).map(|_| rng.u8(..)))));
        let notes = Vec::from_iter(values.iter().step_by(2).flat_map(|it| [b"name", &it[..]].concat()));
        let write = |object, value: &[u8]| Write { object, version: 7, value: value.into() };
        let mut writes = Vec::from_iter(values.iter().map(|value| {
            write(
                ObjectId::from_hash(rng.u64(..)),
                &[b"key", &value[..], &b"end"[..value.len() % 3]].concat(),
            )
        }));
        writes.push(write(ObjectId::of_piece(7), &notes));
        keep_last_writes(&mut writes);
        let [mut twice, mut once] = [Vec::new(), Vec::new()];
        add_writes(&mut twice, &writes);
        add_writes_with_notes(&mut once, &writes);
        assert!(twice.len() - once.len() > notes.len() * 3 / 4, "{} against {}", once.len(), twice.len());
        let mut by_shard = vec![Some(ShardUpdate::default()); 4];
        split(&once, Format::NEWEST, &mut by_shard).unwrap();
        let found = by_shard.into_iter().flat_map(|update| update.unwrap().writes.to_vec());
        let fields = |write: Write| (write.object, write.version, write.value);
        assert!(found.map(fields).eq(writes.into_iter().map(fields)));
    }

    #[test]
    fn each_shard_gets_its_entries_epochs_whether_or_not_a_repeat_is_left_out() {
        let entries = [(1, 300), (u64::MAX, 300), (u64::MAX - 1, 301)].map(|(object, epoch)| {
            CheckpointEntry { object: ObjectId(object), epoch: Epoch(epoch), value: b"v"[..].into() }
        });
        let with_second_tag = |tag: &[u8]| {
            let parts = entries.iter().zip([&[0xd9, 4], tag, &[0xdb, 4]]);
            Vec::from_iter(
                parts.flat_map(|(entry, tag)| [&entry.object.0.to_le_bytes(), tag, b"\x01v"].concat()),
            )
        };
        let mut written = Vec::new();
        add_checkpoint(&mut written, &entries);
        assert_eq!(written, with_second_tag(&[1]));

        // Format 26 repeated it.
        for block in [written, with_second_tag(&[0xd9, 4])] {
            for entry in &entries {
                let (mut by_shard, shard) = (vec![None; 64], entry.object.shard(64));
                by_shard[shard] = Some(ShardUpdate::default());
                split(&block, Format::NEWEST, &mut by_shard).unwrap();
                let found = by_shard[shard].take().unwrap().checkpoint;
                assert!(found.iter().any(|it| (it.object, it.epoch) == (entry.object, entry.epoch)));
            }
        }
    }
}
