//! Commands for lists.

use super::args::{Options, at_least, integer, is, symmetric};
use crate::error::{Error, NO_SUCH_KEY, Outcome, SYNTAX, quoted};
use crate::keyspace::{Keyspace, Kind::List, Packed};
use crate::resp::{Arg, Reply};
use std::ops::Range;

const NOTHING: [&[u8]; 0] = [];

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Left,
    Right,
}

impl End {
    fn parse(arg: &[u8]) -> Outcome<End> {
        match &arg.to_ascii_lowercase()[..] {
            b"left" => Ok(End::Left),
            b"right" => Ok(End::Right),
            _ => Err(SYNTAX.into()),
        }
    }

    /// The list with `items` pushed one after another.
    fn push(self, list: &Packed, items: &[Arg]) -> Packed {
        match self {
            End::Left => list.splice(0..0, items.iter().rev()),
            End::Right => list.splice(list.len()..list.len(), items),
        }
    }

    /// Up to `count` items in the order in which they are popped, and the list without them.
    fn pop(self, list: &Packed, count: usize) -> (Vec<Arg>, Packed) {
        let count = count.min(list.len());
        let range = if self == End::Left { 0..count } else { list.len() - count..list.len() };
        let mut items: Vec<Arg> = list.range(range.clone()).map(Vec::from).collect();
        if self == End::Right {
            items.reverse();
        }
        (items, list.splice(range, NOTHING))
    }
}

/// Negative indexes count from the right.
fn position(list: &Packed, index: i64) -> i64 {
    if index < 0 { index + list.len() as i64 } else { index }
}

/// The part of the list from `first` through `last`.
fn span(list: &Packed, first: i64, last: i64) -> Range<usize> {
    let end = position(list, last).saturating_add(1).clamp(0, list.len() as i64);
    position(list, first).clamp(0, end) as usize..end as usize
}

/// The place of one item, if the list has it.
fn place(list: &Packed, index: i64) -> Option<Range<usize>> {
    usize::try_from(position(list, index)).ok().filter(|&at| at < list.len()).map(|at| at..at + 1)
}

/// Where `wanted` is among the first `depth` items, counted from one end, nearest first.
fn occurrences(list: &Packed, wanted: &[u8], from: End, depth: usize) -> Vec<usize> {
    let within = match from {
        End::Left => 0..depth,
        End::Right => list.len().saturating_sub(depth)..list.len(),
    };
    let all = list.iter().enumerate().filter(|(at, item)| within.contains(at) && *item == wanted);
    let mut found: Vec<usize> = all.map(|(at, _)| at).collect();
    if from == End::Right {
        found.reverse();
    }
    found
}

pub fn push(keyspace: &mut Keyspace, args: &[Arg], end: End) -> Outcome {
    let list = end.push(&keyspace.get_packed(List, &args[1])?, &args[2..]);
    let length = list.len();
    keyspace.update_packed(List, &args[1], list).map(|()| Reply::count(length))
}

pub fn pushx(keyspace: &mut Keyspace, args: &[Arg], end: End) -> Outcome {
    keyspace.get_as(List, &args[1])?.map_or(Ok(Reply::count(0)), |_| push(keyspace, args, end))
}

/// `None` if there is no such list.
fn take(keyspace: &mut Keyspace, key: &[u8], end: End, count: usize) -> Outcome<Option<Vec<Arg>>> {
    let list = keyspace.get_packed(List, key)?;
    let (items, rest) = end.pop(&list, count);
    if !items.is_empty() {
        keyspace.update_packed(List, key, rest)?;
    }
    Ok((!list.is_empty()).then_some(items))
}

pub fn pop(keyspace: &mut Keyspace, args: &[Arg], end: End) -> Outcome {
    match args {
        [_, key] => Ok(Reply::bulk_or_nil(take(keyspace, key, end, 1)?.and_then(|mut items| items.pop()))),
        [_, key, count] => {
            let count = at_least(0, count, "ERR value is out of range, must be positive")?;
            Ok(take(keyspace, key, end, count)?.map_or(Reply::NilArray, Reply::bulks))
        }
        _ => Err(Error::arity(&quoted(&args[0]).to_lowercase())),
    }
}

pub fn lmpop(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let key_count = at_least(1, &args[1], "ERR numkeys should be greater than 0")?;
    let (keys, rest) = args[2..].split_at_checked(key_count).ok_or(SYNTAX)?;
    let (mut options, mut count) = (Options(rest), None);
    let end = End::parse(options.value()?)?;
    while let Some(word) = options.word() {
        if word != b"count" || count.is_some() {
            return Err(SYNTAX.into());
        }
        count = Some(at_least(1, options.value()?, "ERR count should be greater than 0")?);
    }
    for key in keys {
        if let Some(items) = take(keyspace, key, end, count.unwrap_or(1))? {
            return Ok(Reply::Array(vec![Reply::bulk(key), Reply::bulks(items)]));
        }
    }
    Ok(Reply::NilArray)
}

pub fn lmove(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    transfer(keyspace, args, End::parse(&args[3])?, End::parse(&args[4])?)
}

pub fn transfer(keyspace: &mut Keyspace, args: &[Arg], from: End, to: End) -> Outcome {
    let (source, target) = (&args[1], &args[2]);
    let (items, rest) = from.pop(&keyspace.get_packed(List, source)?, 1);
    let Some(item) = items.first() else { return Ok(Reply::Nil) };
    // A list that turns on itself is never empty meanwhile, so it keeps its expiry.
    let list = if source == target {
        rest
    } else {
        keyspace.update_packed(List, source, rest)?;
        keyspace.get_packed(List, target)?
    };
    keyspace.update_packed(List, target, to.push(&list, &items)).map(|()| Reply::bulk(item))
}

pub fn llen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(keyspace.get_packed(List, &args[1])?.len()))
}

pub fn lindex(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let list = keyspace.get_packed(List, &args[1])?;
    if list.is_empty() {
        return Ok(Reply::Nil);
    }
    Ok(Reply::bulk_or_nil(place(&list, integer(&args[2])?).and_then(|place| list.range(place).next())))
}

pub fn lset(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let list =
        Some(keyspace.get_packed(List, &args[1])?).filter(|list| !list.is_empty()).ok_or(NO_SUCH_KEY)?;
    let place = place(&list, integer(&args[2])?).ok_or("ERR index out of range")?;
    keyspace.update_packed(List, &args[1], list.splice(place, [&args[3]])).map(|()| Reply::OK)
}

pub fn lrange(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (first, last) = (integer(&args[2])?, integer(&args[3])?);
    let list = keyspace.get_packed(List, &args[1])?;
    Ok(Reply::bulks(list.range(span(&list, first, last))))
}

pub fn ltrim(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (first, last) = (integer(&args[2])?, integer(&args[3])?);
    let list = keyspace.get_packed(List, &args[1])?;
    if !list.is_empty() {
        keyspace.update_packed(List, &args[1], list.range(span(&list, first, last)).collect())?;
    }
    Ok(Reply::OK)
}

pub fn linsert(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let beyond = ["before", "after"].iter().position(|word| is(&args[2], word)).ok_or(SYNTAX)?;
    let list = keyspace.get_packed(List, &args[1])?;
    let Some(pivot) = list.iter().take(list.len()).position(|item| item == args[3]) else {
        return Ok(Reply::Integer(if list.is_empty() { 0 } else { -1 }));
    };
    keyspace.update_packed(List, &args[1], list.splice(pivot + beyond..pivot + beyond, [&args[4]]))?;
    Ok(Reply::count(list.len() + 1))
}

pub fn lrem(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let count = integer(&args[2])?;
    let list = keyspace.get_packed(List, &args[1])?;
    let mut doomed = occurrences(&list, &args[3], if count < 0 { End::Right } else { End::Left }, usize::MAX);
    doomed.truncate(all_if_zero(count.unsigned_abs() as usize));
    doomed.sort_unstable();
    if !doomed.is_empty() {
        let kept = list.iter().enumerate().filter(|(at, _)| doomed.binary_search(at).is_err());
        keyspace.update_packed(List, &args[1], kept.map(|(_, item)| item).collect())?;
    }
    Ok(Reply::count(doomed.len()))
}

pub fn lpos(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    const ZERO_RANK: &str = "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... \
                             or use negative to start from the end of the list";
    let (mut options, mut rank, mut count, mut depth) = (Options(&args[3..]), 1, None, 0);
    while let Some(word) = options.word() {
        match &word[..] {
            b"rank" => {
                rank = Some(symmetric(options.value()?)?).filter(|&rank| rank != 0).ok_or(ZERO_RANK)?
            }
            b"count" => count = Some(at_least(0, options.value()?, "ERR COUNT can't be negative")?),
            b"maxlen" => depth = at_least(0, options.value()?, "ERR MAXLEN can't be negative")?,
            _ => return Err(SYNTAX.into()),
        }
    }
    let list = keyspace.get_packed(List, &args[1])?;
    let found =
        occurrences(&list, &args[2], if rank < 0 { End::Right } else { End::Left }, all_if_zero(depth));
    let mut found = found.into_iter().skip(rank.unsigned_abs() as usize - 1).map(Reply::count);
    Ok(match count {
        Some(count) => Reply::Array(found.take(all_if_zero(count)).collect()),
        None => found.next().unwrap_or(Reply::Nil),
    })
}

fn all_if_zero(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}
