//! Commands for hashes. Fields keep the order in which they were added, and each command makes one pass.

use super::args::{add, integer, is, symmetric};
use super::filter::{Filter, page, parse_cursor};
use super::float::{Float, NOT_A_FLOAT};
use super::strings::pairs;
use crate::error::{Outcome, REPLY_TOO_LARGE, SYNTAX};
use crate::keyspace::{Keyspace, Kind::Hash, Packed};
use crate::limits;
use crate::resp::{Arg, Reply, parse_integer};
use std::collections::{BTreeMap, BTreeSet};

/// The value of the field `args[2]`.
fn value(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome<Option<Vec<u8>>> {
    let hash = keyspace.get_packed(Hash, &args[1])?;
    Ok(hash.pairs().find(|(field, _)| *field == args[2]).map(|(_, value)| value.to_vec()))
}

/// Returns how many of the fields are new.
fn assign(keyspace: &mut Keyspace, key: &[u8], fields: &[(&[u8], &[u8])]) -> Outcome<usize> {
    let old = keyspace.get_packed(Hash, key)?;
    let mut unassigned: BTreeMap<_, _> = fields.iter().copied().collect();
    let places =
        old.pairs().take(old.len() / 2).enumerate().filter(|(_, (field, _))| unassigned.contains_key(field));
    let places: Vec<usize> = places.map(|(place, _)| 2 * place).collect();
    let added = unassigned.len().saturating_sub(places.len());
    // Only the stretch from the first change to the last is packed anew.
    let end = places.last().filter(|_| added == 0).map_or(old.len(), |last| last + 2);
    let stretch = places.first().map_or(end, |&first| first)..end;
    let mut items: Vec<&[u8]> = old.range(stretch.clone()).collect();
    for [field, value] in items.as_chunks_mut().0 {
        *value = unassigned.remove(field).unwrap_or(value);
    }
    items.extend(fields.iter().filter_map(|(field, _)| Some([*field, unassigned.remove(field)?])).flatten());
    keyspace.update_packed(Hash, key, old.splice(stretch, items)).map(|()| added)
}

pub fn hset(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    assign(keyspace, &args[1], &pairs(args, 2)?.collect::<Vec<_>>()).map(Reply::count)
}

pub fn hsetnx(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    value(keyspace, args)?.map_or_else(|| hset(keyspace, args), |_| Ok(Reply::flag(false)))
}

pub fn hget(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(value(keyspace, args)?.map_or(Reply::Nil, Reply::Bulk))
}

pub fn hexists(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::flag(value(keyspace, args)?.is_some()))
}

pub fn hstrlen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(value(keyspace, args)?.map_or(0, |value| value.len())))
}

pub fn hmget(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let hash = keyspace.get_packed(Hash, &args[1])?;
    let wanted: BTreeSet<&[u8]> = args[2..].iter().map(|field| &field[..]).collect();
    let found: BTreeMap<_, _> = hash.pairs().filter(|(field, _)| wanted.contains(field)).collect();
    bounded(args[2..].iter().map(|field| Reply::bulk_or_nil(found.get(&field[..])))).map(Reply::Array)
}

pub fn hdel(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let old = keyspace.get_packed(Hash, &args[1])?;
    let doomed: BTreeSet<&[u8]> = args[2..].iter().map(|field| &field[..]).collect();
    let new: Packed =
        old.pairs().filter(|(field, _)| !doomed.contains(field)).flat_map(<[_; 2]>::from).collect();
    let removed = old.len().saturating_sub(new.len()) / 2;
    if removed > 0 {
        keyspace.update_packed(Hash, &args[1], new)?;
    }
    Ok(Reply::count(removed))
}

pub fn hlen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(keyspace.get_packed(Hash, &args[1])?.len() / 2))
}

pub fn hgetall(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let hash = keyspace.get_packed(Hash, &args[1])?;
    Ok(Reply::Map(hash.pairs().flat_map(<[_; 2]>::from).map(Reply::bulk).collect()))
}

pub fn hkeys(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::bulks(keyspace.get_packed(Hash, &args[1])?.pairs().map(|(field, _)| field)))
}

pub fn hvals(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::bulks(keyspace.get_packed(Hash, &args[1])?.pairs().map(|(_, value)| value)))
}

pub fn hincrby(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let increment = integer(&args[3])?;
    let old = value(keyspace, args)?.map_or(Some(0), |old| parse_integer(&old));
    let sum = add(old.ok_or("ERR hash value is not an integer")?, increment)?;
    assign(keyspace, &args[1], &[(&args[2], sum.to_string().as_bytes())]).map(|_| Reply::Integer(sum))
}

pub fn hincrbyfloat(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let increment = Float::parse(&args[3]).ok_or(NOT_A_FLOAT)?;
    if !increment.is_finite() {
        return Err("ERR value is NaN or Infinity".into());
    }
    let old = value(keyspace, args)?.map_or(Some(Float::ZERO), |old| Float::parse(&old));
    let sum = old.ok_or("ERR hash value is not a float")?.plus(increment)?;
    assign(keyspace, &args[1], &[(&args[2], sum.as_bytes())]).map(|_| Reply::bulk(sum))
}

pub fn hrandfield(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let count = args.get(2).map(|count| symmetric(count)).transpose()?;
    let with_values = match args.get(3..).unwrap_or_default() {
        [] => false,
        [word] if is(word, "withvalues") => true,
        _ => return Err(SYNTAX.into()),
    };
    if with_values && count.is_some_and(|count| count.abs() > i64::MAX / 2) {
        return Err("ERR value is out of range".into());
    }
    let hash = keyspace.get_packed(Hash, &args[1])?;
    let mut fields: Vec<_> = hash.pairs().collect();
    let Some(count) = count else {
        return Ok(Reply::bulk_or_nil(fastrand::choice(fields).map(|pair| pair.0)));
    };
    if (count as usize) < fields.len() {
        fastrand::shuffle(&mut fields);
    }
    // A negative count allows repeats.
    let pick = |turn| if count < 0 { fastrand::choice(&fields) } else { fields.get(turn) };
    let picked = (0..count.unsigned_abs() as usize).map_while(pick);
    let items =
        picked.flat_map(|&(field, value)| [field, value].into_iter().take(1 + usize::from(with_values)));
    bounded(items.map(Reply::bulk)).map(if with_values { Reply::Pairs } else { Reply::Array })
}

/// A hash is one object, so the first page has all of it.
pub fn hscan(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    parse_cursor(&args[2])?;
    let hash = keyspace.get_packed(Hash, &args[1])?;
    let filter = Filter::parse(if hash.is_empty() { &[] } else { &args[3..] })?;
    if filter.kind.is_some() {
        return Err(SYNTAX.into());
    }
    Ok(page(0, hash.pairs().filter(|(field, _)| filter.pattern.matches(field)).flat_map(<[_; 2]>::from)))
}

/// For replies that can be far larger than the hash, because they may repeat its fields.
fn bounded(items: impl Iterator<Item = Reply>) -> Outcome<Vec<Reply>> {
    let mut room = limits::REPLY_BYTES;
    let items = items.map(|item| {
        room = room.checked_sub(item.weight()).ok_or(REPLY_TOO_LARGE)?;
        Ok(item)
    });
    items.collect()
}
