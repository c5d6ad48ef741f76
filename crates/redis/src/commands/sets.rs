//! Commands for sets. A set is a map whose values are empty.

use super::args::{Options, at_least};
use super::filter::{Filter, page, parse_cursor};
use super::sample::Sample;
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::fields::{self, Entries, name_of, scan_key};
use crate::keyspace::{Keyspace, Kind::Set, check_item_size};
use crate::resp::{Arg, Reply};
use harbor::Mode;
use harbor::collections::raw::RawMap;
use std::collections::BTreeSet;

/// How several sets, or sorted sets, are made one.
#[derive(Clone, Copy, PartialEq)]
pub enum Algebra {
    Union,
    Intersection,
    Difference,
}

fn names(entries: Entries) -> Vec<Arg> {
    entries.iter().map(|(key, _)| name_of(key).to_vec()).collect()
}

pub fn members(keyspace: &mut Keyspace, set: &RawMap) -> Outcome<Vec<Arg>> {
    keyspace.check()?;
    fields::all(keyspace, set).map(names)
}

/// Whether the set has each of them.
pub fn contains(keyspace: &mut Keyspace, set: &RawMap, members: &[Arg]) -> Outcome<Vec<bool>> {
    keyspace.check()?;
    let keys = Vec::from_iter(members.iter().map(|member| scan_key(member)));
    set.prefetch(keyspace, &keys, Mode::Read)?;
    keys.iter().map(|key| Ok(set.get(keyspace, key)?.is_some())).collect()
}

/// Adds the members, or removes them. Returns for how many that was a change.
fn change(keyspace: &mut Keyspace, key: &[u8], members: &[Arg], adds: bool) -> Outcome<usize> {
    let mut set = keyspace.map(Set, key)?;
    members.iter().filter(|_| adds).try_for_each(|member| check_item_size(key, member.len()))?;
    let changes = members.iter().map(|member| (scan_key(member), adds.then(Vec::new)));
    let changed = set.change(keyspace, &changes.collect())?.unsigned_abs();
    if changed > 0 {
        keyspace.save(key, set.root())?;
    }
    Ok(changed)
}

fn unordered(keyspace: &Keyspace, members: Vec<Arg>) -> Outcome {
    keyspace.reply(members.into_iter().map(Reply::Bulk)).map(Reply::Set)
}

pub fn sadd(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    change(keyspace, &args[1], &args[2..], true).map(Reply::count)
}

pub fn srem(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    change(keyspace, &args[1], &args[2..], false).map(Reply::count)
}

pub fn smove(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (source, target, member) = (&args[1], &args[2], &args[3..]);
    if keyspace.get(source)?.is_none() {
        return Ok(Reply::flag(false));
    }
    if source == target {
        return sismember(keyspace, &args[1..]);
    }
    keyspace.get_as(Set, target)?;
    let found = change(keyspace, source, member, false)? > 0;
    if found {
        change(keyspace, target, member, true)?;
    }
    Ok(Reply::flag(found))
}

pub fn scard(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(keyspace.map(Set, &args[1])?.len(keyspace)?))
}

pub fn sismember(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::flag(keyspace.map(Set, &args[1])?.get(keyspace, &scan_key(&args[2]))?.is_some()))
}

pub fn smismember(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let set = keyspace.map(Set, &args[1])?;
    Ok(Reply::Array(contains(keyspace, &set, &args[2..])?.into_iter().map(Reply::flag).collect()))
}

pub fn spop(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let count = pop_count(args)?;
    let set = keyspace.map(Set, &args[1])?;
    let popped = names(fields::sample(keyspace, &set, count.unwrap_or(1))?);
    change(keyspace, &args[1], &popped, false)?;
    if count.is_some() { unordered(keyspace, popped) } else { Ok(Reply::bulk_or_nil(popped.first())) }
}

/// The optional count of `SPOP`, `ZPOPMIN` and `ZPOPMAX`.
pub fn pop_count(args: &[Arg]) -> Outcome<Option<usize>> {
    match &args[2..] {
        [] => Ok(None),
        [count] => at_least(0, count, "ERR value is out of range, must be positive").map(Some),
        _ => Err(SYNTAX.into()),
    }
}

pub fn srandmember(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let sample = Sample::parse(&args[2..], None)?;
    let set = keyspace.map(Set, &args[1])?;
    let drawn = fields::sample(keyspace, &set, sample.size())?;
    sample.reply(keyspace, &drawn, |parts| set.len(parts), |(key, _)| [Reply::bulk(name_of(key)), Reply::Nil])
}

pub fn sscan(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let cursor = parse_cursor(&args[2])?;
    let set = keyspace.map(Set, &args[1])?;
    let filter = Filter::of_members(&args[3..], set.is_empty())?;
    let (next, entries) = fields::scan(keyspace, &set, b"", cursor, filter.count)?;
    Ok(page(next, names(entries).into_iter().filter(|member| filter.pattern.matches(member))))
}

/// An intersection reads only its smallest set whole, and a difference only its first.
fn combine(keyspace: &mut Keyspace, keys: &[Arg], algebra: Algebra) -> Outcome<Vec<Arg>> {
    let mut sets = keys.iter().map(|key| keyspace.map(Set, key)).collect::<Outcome<Vec<_>>>()?;
    if algebra == Algebra::Union {
        let mut union = BTreeSet::new();
        sets.iter().try_for_each(|set| members(keyspace, set).map(|members| union.extend(members)))?;
        return Ok(union.into_iter().collect());
    }
    if algebra == Algebra::Intersection && sets.len() > 1 {
        let lens = sets.iter().map(|set| set.len(keyspace)).collect::<harbor::Result<Vec<_>>>()?;
        sets.swap(0, (0..lens.len()).min_by_key(|&at| lens[at]).unwrap_or(0));
    }
    let mut kept = members(keyspace, &sets[0])?;
    for other in &sets[1..] {
        let mut found = contains(keyspace, other, &kept)?.into_iter();
        kept.retain(|_| found.next() == Some(algebra == Algebra::Intersection));
    }
    Ok(kept)
}

/// Also `SMEMBERS`, which is the intersection of one set.
pub fn list(keyspace: &mut Keyspace, args: &[Arg], algebra: Algebra) -> Outcome {
    let members = combine(keyspace, &args[1..], algebra)?;
    unordered(keyspace, members)
}

pub fn store(keyspace: &mut Keyspace, args: &[Arg], algebra: Algebra) -> Outcome {
    let members = combine(keyspace, &args[2..], algebra)?;
    keyspace.delete(&args[1])?;
    change(keyspace, &args[1], &members, true).map(Reply::count)
}

pub fn sintercard(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let key_count = at_least(1, &args[1], "ERR numkeys should be greater than 0")?;
    let (keys, rest) = args[2..]
        .split_at_checked(key_count)
        .ok_or("ERR Number of keys can't be greater than number of args")?;
    let (mut options, mut limit) = (Options(rest), usize::MAX);
    while let Some(word) = options.word() {
        limit = if word == b"limit" { parse_limit(options.value()?)? } else { return Err(SYNTAX.into()) };
    }
    Ok(Reply::count(combine(keyspace, keys, Algebra::Intersection)?.len().min(limit)))
}

/// Of `SINTERCARD` and `ZINTERCARD`. Zero is no limit.
pub fn parse_limit(arg: &[u8]) -> Outcome<usize> {
    Ok(Some(at_least(0, arg, "ERR LIMIT can't be negative")?)
        .filter(|&limit| limit > 0)
        .unwrap_or(usize::MAX))
}
