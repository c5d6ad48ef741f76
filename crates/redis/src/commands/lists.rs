//! Commands for lists. A list is the library's queue, so an item has a kind: Redis writes strings, and shows any as bytes.

use super::args::{MultiPop, Options, at_least, integer, is, position, span, symmetric};
use crate::error::{Error, NO_SUCH_KEY, Outcome, SYNTAX, quoted};
use crate::keyspace::{Keyspace, Kind, check_item_size, client_name};
use crate::resp::{Arg, Reply};
use harbor::collections::Item;
use harbor::collections::raw::{self, RawQueue};
use harbor::{Bytes, Mode};
use std::ops::Range;

/// A search reads so many items at first, and four times as many with each further trip, unless they may be large.
const FIRST_PAGE: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Left,
    Right,
}

impl End {
    pub fn parse(arg: &[u8]) -> Outcome<End> {
        match &arg.to_ascii_lowercase()[..] {
            b"left" => Ok(End::Left),
            b"right" => Ok(End::Right),
            _ => Err(SYNTAX.into()),
        }
    }

    fn raw(self) -> raw::End {
        if self == End::Left { raw::End::Front } else { raw::End::Back }
    }
}

fn stored(key: &[u8], item: &[u8]) -> Outcome<Vec<u8>> {
    check_item_size(key, item.len()).map(|()| Item::stored(Kind::String, item))
}

fn text(stored: &Bytes) -> &[u8] {
    Item::parse(stored).unwrap_or_default().1
}

/// The place of one item, if the list has it.
fn place(len: usize, index: i64) -> Option<Range<usize>> {
    usize::try_from(position(len, index)).ok().filter(|&at| at < len).map(|at| at..at + 1)
}

/// Where `wanted` is among the first `depth` items, counted from one end, nearest first. It stops once it has `most`.
fn occurrences(
    keyspace: &mut Keyspace,
    list: &RawQueue,
    wanted: &[u8],
    from: End,
    (depth, most): (usize, usize),
) -> Outcome<Vec<usize>> {
    let (mut rest, mut found, mut size) =
        (from.raw().outermost(depth, list.len(keyspace)?), Vec::new(), FIRST_PAGE);
    while !rest.is_empty() && found.len() < most {
        let page = from.raw().outermost(size, rest.len());
        // What lies beyond the last find must not put the search over the limit on what it reads.
        let page = list.page(keyspace, rest.start + page.start..rest.start + page.end, from.raw())?;
        let (items, earlier) = (list.range(keyspace, page.clone())?, found.len());
        found.extend(page.clone().zip(&items).filter(|(_, item)| text(item) == wanted).map(|(at, _)| at));
        match from {
            End::Left => rest.start = page.end,
            End::Right => {
                found[earlier..].reverse();
                rest.end = page.start;
            }
        }
        size = (4 * size).min(1 << 16);
    }
    found.truncate(most);
    Ok(found)
}

pub fn push(keyspace: &mut Keyspace, args: &[Arg], end: End) -> Outcome {
    let mut list = keyspace.list(&args[1])?;
    let items = args[2..].iter().map(|item| stored(&args[1], item)).collect::<Outcome<Vec<_>>>()?;
    list.push(keyspace, end.raw(), &items)?;
    keyspace.save(&args[1], list.root())?;
    Ok(Reply::count(list.len(keyspace)?))
}

pub fn pushx(keyspace: &mut Keyspace, args: &[Arg], end: End) -> Outcome {
    keyspace.get_as(Kind::List, &args[1])?.map_or(Ok(Reply::count(0)), |_| push(keyspace, args, end))
}

/// `None` if there is no such list.
pub fn take(keyspace: &mut Keyspace, key: &[u8], end: End, count: usize) -> Outcome<Option<Vec<Arg>>> {
    let mut list = keyspace.list(key)?;
    if list.is_empty() {
        return Ok(None);
    }
    let items = list.pop(keyspace, end.raw(), count)?;
    if !items.is_empty() {
        keyspace.save(key, list.root())?;
    }
    Ok(Some(items.iter().map(|item| text(item).to_vec()).collect()))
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
    let MultiPop { keys, end, count } = MultiPop::parse(&args[1..], End::parse)?;
    for key in keys {
        if let Some(items) = take(keyspace, key, end, count)? {
            return Ok(Reply::Array(vec![Reply::bulk(client_name(key)), Reply::bulks(items)]));
        }
    }
    Ok(Reply::NilArray)
}

pub fn lmove(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    transfer(keyspace, args, End::parse(&args[3])?, End::parse(&args[4])?)
}

pub fn transfer(keyspace: &mut Keyspace, args: &[Arg], from: End, to: End) -> Outcome {
    let (source, target) = (&args[1], &args[2]);
    let mut list = keyspace.list(source)?;
    let Some(item) = list.pop(keyspace, from.raw(), 1)?.pop() else { return Ok(Reply::Nil) };
    // A list that turns on itself is never empty meanwhile, so it keeps its expiry.
    if source != target {
        keyspace.save(source, list.root())?;
        list = keyspace.list(target)?;
        check_item_size(target, text(&item).len())?;
    }
    list.push(keyspace, to.raw(), &[&item])?;
    keyspace.save(target, list.root()).map(|()| Reply::bulk(text(&item)))
}

pub fn llen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(keyspace.list(&args[1])?.len(keyspace)?))
}

pub fn lindex(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let list = keyspace.list(&args[1])?;
    if list.is_empty() {
        return Ok(Reply::Nil);
    }
    let item = match integer(&args[2])? {
        -1 => list.peek(keyspace, raw::End::Back, Mode::Read)?,
        index => {
            let place = place(list.len(keyspace)?, index).unwrap_or_default();
            list.range(keyspace, place)?.pop()
        }
    };
    Ok(Reply::bulk_or_nil(item.as_ref().map(text)))
}

pub fn lset(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let mut list = Some(keyspace.list(&args[1])?).filter(|list| !list.is_empty()).ok_or(NO_SUCH_KEY)?;
    let place = place(list.len(keyspace)?, integer(&args[2])?).ok_or("ERR index out of range")?;
    list.splice(keyspace, place, Some(&stored(&args[1], &args[3])?))?;
    keyspace.save(&args[1], list.root()).map(|()| Reply::OK)
}

pub fn lrange(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (first, last) = (integer(&args[2])?, integer(&args[3])?);
    let list = keyspace.list(&args[1])?;
    let span = span(list.len(keyspace)?, first, last);
    keyspace.expect_reply(span.len())?;
    Ok(Reply::bulks(list.range(keyspace, span)?.iter().map(text)))
}

pub fn ltrim(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (first, last) = (integer(&args[2])?, integer(&args[3])?);
    let mut list = keyspace.list(&args[1])?;
    let len = list.len(keyspace)?;
    let kept = span(len, first, last);
    for doomed in [kept.end..len, 0..kept.start].into_iter().filter(|doomed| !doomed.is_empty()) {
        list.splice(keyspace, doomed, None)?;
    }
    if len > 0 {
        keyspace.save(&args[1], list.root())?;
    }
    Ok(Reply::OK)
}

pub fn linsert(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let beyond = ["before", "after"].iter().position(|word| is(&args[2], word)).ok_or(SYNTAX)?;
    let mut list = keyspace.list(&args[1])?;
    let Some(pivot) = occurrences(keyspace, &list, &args[3], End::Left, (usize::MAX, 1))?.pop() else {
        return Ok(Reply::Integer(if list.is_empty() { 0 } else { -1 }));
    };
    list.splice(keyspace, pivot + beyond..pivot + beyond, Some(&stored(&args[1], &args[4])?))?;
    keyspace.save(&args[1], list.root())?;
    Ok(Reply::count(list.len(keyspace)?))
}

pub fn lrem(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let count = integer(&args[2])?;
    let (mut list, from) = (keyspace.list(&args[1])?, if count < 0 { End::Right } else { End::Left });
    let most = all_if_zero(count.unsigned_abs() as usize);
    let mut doomed = occurrences(keyspace, &list, &args[3], from, (usize::MAX, most))?;
    doomed.sort_unstable();
    for run in doomed.chunk_by(|a, b| a + 1 == *b).rev() {
        list.splice(keyspace, run[0]..run[0] + run.len(), None)?;
    }
    if !doomed.is_empty() {
        keyspace.save(&args[1], list.root())?;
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
    let (list, from) = (keyspace.list(&args[1])?, if rank < 0 { End::Right } else { End::Left });
    let skipped = rank.unsigned_abs() as usize - 1;
    let most = skipped.saturating_add(count.map_or(1, all_if_zero));
    let found = occurrences(keyspace, &list, &args[2], from, (all_if_zero(depth), most))?;
    let mut found = found.into_iter().skip(skipped).map(Reply::count);
    Ok(if count.is_some() { Reply::Array(found.collect()) } else { found.next().unwrap_or(Reply::Nil) })
}

fn all_if_zero(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}
