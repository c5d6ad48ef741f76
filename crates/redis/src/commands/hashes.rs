//! Commands for hashes.
//!
//! A hash is a map. Each value follows a number, by which a small hash lists its fields in the order in which they were
//! added, as Redis does.

use super::args::{add, integer};
use super::filter::{Filter, page, parse_cursor};
use super::float::{Float, NOT_A_FLOAT};
use super::sample::Sample;
use super::strings::pairs;
use crate::error::Outcome;
use crate::keyspace::fields::{self, Entries, name_of, scan_key};
use crate::keyspace::{Keyspace, Kind::Hash, check_item_size};
use crate::resp::{Arg, Reply, parse_integer};
use harbor::Mode;
use harbor::collections::raw::{Changes, RawMap};

/// A field's place in the order, and its value.
fn unpack(stored: &[u8]) -> (u64, &[u8]) {
    postcard::take_from_bytes(stored).unwrap_or_default()
}

/// The value of the field `args[2]`.
fn value(keyspace: &mut Keyspace, args: &[Arg], mode: Mode) -> Outcome<Option<Vec<u8>>> {
    let stored = keyspace.map(Hash, &args[1])?.get_in_mode(keyspace, &scan_key(&args[2]), mode)?;
    Ok(stored.map(|stored| unpack(&stored).1.to_vec()))
}

fn in_order(hash: &RawMap, mut entries: Entries) -> Entries {
    if hash.is_small() {
        entries.sort_by_cached_key(|(_, stored)| unpack(stored).0);
    }
    entries
}

fn all(keyspace: &mut Keyspace, key: &[u8]) -> Outcome<Entries> {
    let hash = keyspace.map(Hash, key)?;
    Ok(in_order(&hash, fields::all(keyspace, &hash)?))
}

fn pair((key, stored): &(harbor::Bytes, harbor::Bytes)) -> [&[u8]; 2] {
    [name_of(key), unpack(stored).1]
}

/// Returns how many of the fields are new.
fn assign(keyspace: &mut Keyspace, key: &[u8], values: &[(&[u8], &[u8])]) -> Outcome<usize> {
    values.iter().try_for_each(|(name, value)| check_item_size(key, name.len() + value.len()))?;
    let (mut hash, mut changes) = (keyspace.map(Hash, key)?, Changes::new());
    let mut last = None;
    for (name, value) in values {
        let (key, mut place) = (scan_key(name), 0);
        if hash.is_small() {
            let stored = hash.get(keyspace, &key)?;
            place = match (changes.get(&key).and_then(Option::as_deref).or(stored.as_deref()), last) {
                (Some(old), _) => unpack(old).0,
                (None, Some(place)) => *last.insert(u64::saturating_add(place, 1)),
                (None, None) => {
                    let places =
                        fields::all(keyspace, &hash)?.into_iter().map(|(_, stored)| unpack(&stored).0);
                    *last.insert(places.max().map_or(0, |place| place.saturating_add(1)))
                }
            };
        }
        let stored = [&*postcard::to_slice(&place, &mut [0; 10]).expect("a varint fits"), value].concat();
        changes.insert(key, Some(stored));
    }
    let added = hash.change(keyspace, &changes)?.unsigned_abs();
    keyspace.save(key, hash.root()).map(|()| added)
}

pub fn hset(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    assign(keyspace, &args[1], &pairs(args, 2)?.collect::<Vec<_>>()).map(Reply::count)
}

pub fn hsetnx(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    value(keyspace, args, Mode::Write)?.map_or_else(|| hset(keyspace, args), |_| Ok(Reply::flag(false)))
}

pub fn hget(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(value(keyspace, args, Mode::Read)?.map_or(Reply::Nil, Reply::Bulk))
}

pub fn hexists(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::flag(value(keyspace, args, Mode::Read)?.is_some()))
}

pub fn hstrlen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(value(keyspace, args, Mode::Read)?.map_or(0, |value| value.len())))
}

pub fn hmget(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (hash, keys) =
        (keyspace.map(Hash, &args[1])?, Vec::from_iter(args[2..].iter().map(|name| scan_key(name))));
    hash.prefetch(keyspace, &keys, Mode::Read)?;
    let found = keys.iter().map(|key| hash.get(keyspace, key)).collect::<harbor::Result<Vec<_>>>()?;
    keyspace
        .reply(found.iter().map(|stored| Reply::bulk_or_nil(stored.as_ref().map(|stored| unpack(stored).1))))
        .map(Reply::Array)
}

pub fn hdel(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let mut hash = keyspace.map(Hash, &args[1])?;
    let changes = args[2..].iter().map(|name| (scan_key(name), None));
    let removed = hash.change(keyspace, &changes.collect())?.unsigned_abs();
    if removed > 0 {
        keyspace.save(&args[1], hash.root())?;
    }
    Ok(Reply::count(removed))
}

pub fn hlen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(keyspace.map(Hash, &args[1])?.len(keyspace)?))
}

pub fn hgetall(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let all = all(keyspace, &args[1])?;
    keyspace.reply(all.iter().flat_map(pair).map(Reply::bulk)).map(Reply::Map)
}

pub fn hkeys(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let all = all(keyspace, &args[1])?;
    keyspace.reply(all.iter().map(|entry| Reply::bulk(pair(entry)[0]))).map(Reply::Array)
}

pub fn hvals(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let all = all(keyspace, &args[1])?;
    keyspace.reply(all.iter().map(|entry| Reply::bulk(pair(entry)[1]))).map(Reply::Array)
}

pub fn hincrby(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let increment = integer(&args[3])?;
    let old = value(keyspace, args, Mode::Write)?.map_or(Some(0), |old| parse_integer(&old));
    let sum = add(old.ok_or("ERR hash value is not an integer")?, increment)?;
    assign(keyspace, &args[1], &[(&args[2], sum.to_string().as_bytes())]).map(|_| Reply::Integer(sum))
}

pub fn hincrbyfloat(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let increment = Float::parse(&args[3]).ok_or(NOT_A_FLOAT)?;
    if !increment.is_finite() {
        return Err("ERR value is NaN or Infinity".into());
    }
    let old = value(keyspace, args, Mode::Write)?.map_or(Some(Float::ZERO), |old| Float::parse(&old));
    let sum = old.ok_or("ERR hash value is not a float")?.plus(increment)?;
    assign(keyspace, &args[1], &[(&args[2], sum.as_bytes())]).map(|_| Reply::bulk(sum))
}

pub fn hrandfield(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let sample = Sample::parse(&args[2..], Some("withvalues"))?;
    let hash = keyspace.map(Hash, &args[1])?;
    let mut drawn = fields::sample(keyspace, &hash, sample.size())?;
    if hash.is_small() && sample.takes_all_of(hash.len(keyspace)?) {
        drawn = in_order(&hash, drawn);
    }
    sample.reply(keyspace, &drawn, |parts| hash.len(parts), |entry| pair(entry).map(Reply::bulk))
}

pub fn hscan(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let cursor = parse_cursor(&args[2])?;
    let hash = keyspace.map(Hash, &args[1])?;
    let filter = Filter::of_members(&args[3..], hash.is_empty())?;
    let (next, entries) = fields::scan(keyspace, &hash, b"", cursor, filter.count)?;
    Ok(page(
        next,
        in_order(&hash, entries).iter().map(pair).filter(|[name, _]| filter.pattern.matches(name)).flatten(),
    ))
}
