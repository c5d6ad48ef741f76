//! The fields of hashes, and the members of sets, as the keys of a map.
//!
//! A key is four bytes of a hash of the name, and then the name. So a number can stand for a place in the map, whatever
//! is added or removed: that is a scan's cursor.

use super::Keyspace;
use crate::error::Outcome;
use harbor::Bytes;
use harbor::collections::raw::{Direction::Forward, Parts, RawMap};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

const HASH_BYTES: usize = 4;
/// One page of a scan has about this many entries at most, whatever its `COUNT`.
const LARGEST_PAGE: usize = 10_000;
/// A sample that is still short after so many rounds settles for less even draws.
const FAIR_ROUNDS: usize = 64;
/// So many entries are drawn to tell whether they are large.
const PROBES: usize = 8;
const LARGE_ENTRY_BYTES: usize = 4 << 10;

pub type Entries = Vec<(Bytes, Bytes)>;

pub fn scan_key(name: &[u8]) -> Vec<u8> {
    [&crc32fast::hash(name).to_be_bytes(), name].concat()
}

pub fn name_of(key: &[u8]) -> &[u8] {
    key.get(HASH_BYTES..).unwrap_or_default()
}

pub fn all(keyspace: &mut Keyspace, map: &RawMap) -> Outcome<Entries> {
    Ok(map.range(keyspace, (Unbounded, Unbounded), Forward, usize::MAX)?)
}

/// The first key beyond all that have this prefix, which must not end with the greatest byte.
fn end_of(prefix: &[u8]) -> Option<Vec<u8>> {
    prefix.split_last().map(|(last, rest)| [rest, &[last + 1]].concat())
}

/// A page of the entries whose keys are `prefix` and a [`scan_key`], and the next cursor. As in Redis, the first page of a
/// small map has all of it.
pub fn scan(
    keyspace: &mut Keyspace,
    map: &RawMap,
    prefix: &[u8],
    cursor: u64,
    count: usize,
) -> Outcome<(u64, Entries)> {
    let (cursor, count) =
        if map.is_small() { (0, usize::MAX) } else { (cursor, count.clamp(1, LARGEST_PAGE)) };
    let place = |hash: u64| u32::try_from(hash).ok().map(|hash| [prefix, &hash.to_be_bytes()].concat());
    let end = end_of(prefix);
    let end = end.as_deref().map_or(Unbounded, Excluded);
    let Some(start) = place(cursor) else { return Ok((0, Vec::new())) };
    let mut page = map.range(keyspace, (Included(&start), end), Forward, count)?;
    let Some((last, _)) = page.get(count - 1).cloned() else { return Ok((0, page)) };
    // The next page begins with the next hash, so this one takes all the names that share its last.
    let hash = last[prefix.len()..].first_chunk().map_or(u32::MAX, |hash| u32::from_be_bytes(*hash));
    let next = u64::from(hash) + 1;
    page.extend(map.range(
        keyspace,
        (Excluded(&last), place(next).as_deref().map_or(end, Excluded)),
        Forward,
        usize::MAX,
    )?);
    Ok((next % (1 << 32), page))
}

/// `count` different entries, or all. Each is about as likely as any other.
pub fn sample(keyspace: &mut Keyspace, map: &RawMap, count: usize) -> Outcome<Entries> {
    let mut dice = fastrand::Rng::with_seed(keyspace.draw());
    if map.is_small() || count > 1 && is_cheaper_whole(keyspace, map, count)? {
        let mut entries = all(keyspace, map)?;
        dice.shuffle(&mut entries);
        entries.truncate(count);
        return Ok(entries);
    }
    let mut chosen = BTreeMap::new();
    for round in 0..2 * FAIR_ROUNDS {
        let drawn = map.draw(keyspace, count - chosen.len(), round < FAIR_ROUNDS)?;
        chosen.extend(drawn.into_iter().map(|entry| (entry.0.to_vec(), entry)));
        if chosen.len() == count {
            break;
        }
    }
    if chosen.len() < count {
        return sample(keyspace, map, usize::MAX).map(|entries| entries.into_iter().take(count).collect());
    }
    let mut entries = Vec::from_iter(chosen.into_values());
    dice.shuffle(&mut entries);
    Ok(entries)
}

/// Whether so many draws would read most of its leaves anyway. Large entries have a leaf each, or nearly.
fn is_cheaper_whole(keyspace: &mut Keyspace, map: &RawMap, count: usize) -> Outcome<bool> {
    let len = map.len(keyspace)?;
    if count < len / 8 || count >= len / 2 {
        return Ok(count >= len / 8);
    }
    let some = map.draw(keyspace, PROBES, false)?;
    Ok(some.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>() < PROBES * LARGE_ENTRY_BYTES)
}
