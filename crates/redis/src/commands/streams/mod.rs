//! Streams: adding, ranges and trimming. What a stream does is [the library's](harbor::collections::raw::stream), so these files only read requests and shape replies.

pub mod groups;
pub mod info;
pub mod reading;

use super::args::{Options, integer, is};
use crate::error::{Error, NO_SUCH_KEY, Outcome, SYNTAX};
use crate::keyspace::{Keyspace, check_item_size};
use crate::resp::{Arg, Reply};
use harbor::StreamId;
use harbor::collections::fields;
use harbor::collections::raw::Direction;
use harbor::collections::raw::stream::{Keep, NewId, RawEntry};
use std::ops::RangeInclusive;

const BAD_ID: &str = "ERR Invalid stream ID specified as stream command argument";
/// How many entries `~` removes at most, unless it is given a `LIMIT`.
const USUAL_LIMIT: usize = 10_000;
/// What an entry needs beside its fields.
const ENTRY_OVERHEAD: usize = 17;

/// The options of `XADD` and `XTRIM`.
#[derive(Default)]
struct Trimming {
    keep: Option<Keep>,
    is_approximate: bool,
    limit: Option<usize>,
    /// Unless `XADD` is told `NOMKSTREAM`.
    needs_stream: bool,
}

/// A time alone stands for its id with this sequence number.
fn id_or(arg: &[u8], sequence: u64) -> Outcome<StreamId> {
    let text = str::from_utf8(arg).ok().filter(|text| text.len() < 128).ok_or(BAD_ID)?;
    let id = text.parse::<StreamId>().map_err(|_| BAD_ID)?;
    Ok(if text.contains('-') { id } else { StreamId { sequence, ..id } })
}

fn id(arg: &[u8]) -> Outcome<StreamId> {
    id_or(arg, 0)
}

/// It may also be `-` or `+`.
fn loose_id(arg: &[u8], sequence: u64) -> Outcome<StreamId> {
    match arg {
        b"-" => Ok(StreamId::ZERO),
        b"+" => Ok(StreamId::MAX),
        _ => id_or(arg, sequence),
    }
}

fn first_id(arg: &[u8]) -> Outcome<StreamId> {
    match arg {
        [b'(', rest @ ..] => Ok(id(rest)?.next().ok_or("ERR invalid start ID for the interval")?),
        _ => loose_id(arg, 0),
    }
}

fn interval(first: &[u8], last: &[u8]) -> Outcome<RangeInclusive<StreamId>> {
    let first = first_id(first)?;
    Ok(first..=match last {
        [b'(', rest @ ..] => {
            id_or(rest, u64::MAX)?.previous().ok_or("ERR invalid end ID for the interval")?
        }
        _ => loose_id(last, u64::MAX)?,
    })
}

/// A negative one is 0.
fn count(arg: &[u8]) -> Outcome<usize> {
    Ok(integer(arg)?.max(0) as usize)
}

fn shown(id: StreamId) -> Reply {
    Reply::Bulk(id.to_string().into())
}

fn entry(id: StreamId, stored: Option<&[u8]>) -> Reply {
    Reply::Array(vec![shown(id), stored.map_or(Reply::NilArray, |it| Reply::bulks(fields::of_stored(it)))])
}

fn entries(keyspace: &Keyspace, entries: &[RawEntry]) -> Outcome {
    keyspace.reply(entries.iter().map(|(id, stored)| entry(*id, Some(stored)))).map(Reply::Array)
}

impl Trimming {
    /// For `XADD` it stops at the first word that is no option, and gives that as an id.
    fn parse(args: &mut &[Arg], is_adding: bool) -> Outcome<(Trimming, Option<Option<NewId>>)> {
        let (mut trimming, mut new_id) = (Trimming::default(), None);
        while let Some(word) = args.split_off_first() {
            match (&word.to_ascii_lowercase()[..], *args) {
                (strategy @ (b"maxlen" | b"minid"), [first, ..]) => {
                    if trimming.keep.is_some() {
                        let both =
                            "ERR syntax error, MAXLEN and MINID options at the same time are not compatible";
                        return Err(both.into());
                    }
                    let has_sign = args.len() > 1 && matches!(&first[..], b"~" | b"=");
                    trimming.is_approximate = has_sign && first == b"~";
                    let threshold = &args[usize::from(has_sign)];
                    *args = &args[1 + usize::from(has_sign)..];
                    trimming.keep = Some(match strategy {
                        b"minid" => Keep::From(id(threshold)?),
                        _ => Keep::Last(
                            integer(threshold)?
                                .try_into()
                                .map_err(|_| "ERR The MAXLEN argument must be >= 0.")?,
                        ),
                    });
                }
                (b"limit", [limit, rest @ ..]) => {
                    let limit =
                        integer(limit)?.try_into().map_err(|_| "ERR The LIMIT argument must be >= 0.")?;
                    (trimming.limit, *args) = (Some(limit), rest);
                }
                _ if !is_adding => return Err(SYNTAX.into()),
                (b"nomkstream", _) => trimming.needs_stream = true,
                _ => {
                    new_id = Some(match word.strip_suffix(b"-*").filter(|millis| !millis.contains(&b'-')) {
                        _ if word == b"*" => None,
                        Some(millis) => Some(NewId::At(id(millis)?.millis)),
                        None => Some(NewId::Exactly(id(word)?)),
                    });
                    break;
                }
            }
        }
        let mistake = match trimming {
            Trimming { keep: None, limit: Some(1..), .. } => {
                "LIMIT cannot be used without specifying a trimming strategy"
            }
            Trimming { keep: None, .. } if !is_adding => "XTRIM must be called with a trimming strategy",
            Trimming { limit: Some(_), is_approximate: false, .. } => {
                "LIMIT cannot be used without the special ~ option"
            }
            _ => return Ok((trimming, new_id)),
        };
        Err(format!("ERR syntax error, {mistake}").into())
    }

    fn most(&self) -> usize {
        match self.limit {
            None if self.is_approximate => USUAL_LIMIT,
            None | Some(0) => usize::MAX,
            Some(limit) => limit,
        }
    }
}

pub fn xadd(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (key, mut pairs) = (&args[1], &args[2..]);
    let (trimming, new_id) = Trimming::parse(&mut pairs, true)?;
    let new_id =
        new_id.filter(|_| !pairs.is_empty() && pairs.len() % 2 == 0).ok_or_else(|| Error::arity("xadd"))?;
    if new_id == Some(NewId::Exactly(StreamId::ZERO)) {
        return Err("ERR The ID specified in XADD must be greater than 0-0".into());
    }
    let (reply, trimmed) = keyspace.change_stream(key, |keyspace, stream| {
        if trimming.needs_stream && !stream.exists() {
            return Ok((Reply::Nil, 0));
        } else if stream.head().last_id == StreamId::MAX {
            return Err("ERR The stream has exhausted the last possible ID, unable to add more items".into());
        }
        let stored = fields::to_stored(pairs);
        check_item_size(key, ENTRY_OVERHEAD + stored.len())?;
        let new_id = new_id.unwrap_or_else(|| NewId::ByClock(keyspace.clock().max(0) as u64));
        let ids = stream.add(&[(new_id, stored)])?;
        let ids =
            ids.ok_or("ERR The ID specified in XADD is equal or smaller than the target stream top item")?;
        let trimmed =
            trimming.keep.map_or(Ok(0), |keep| stream.trim(keyspace, keep, trimming.most(), true))?;
        Ok((shown(ids[0]), trimmed))
    })?;
    if trimmed > 0 {
        keyspace.note_removal();
    }
    Ok(reply)
}

pub fn xtrim(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (trimming, _) = Trimming::parse(&mut &args[2..], false)?;
    keyspace.change_stream(&args[1], |keyspace, stream| {
        let trim = |keep| stream.trim(keyspace, keep, trimming.most(), trimming.is_approximate);
        Ok(Reply::count(trimming.keep.map_or(Ok(0), trim)?))
    })
}

pub fn xdel(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    keyspace.change_stream(&args[1], |keyspace, stream| {
        if !stream.exists() {
            return Ok(Reply::count(0));
        }
        let ids = args[2..].iter().map(|arg| id(arg)).collect::<Outcome<Vec<_>>>()?;
        Ok(Reply::count(stream.delete(keyspace, &ids)?))
    })
}

pub fn xlen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(keyspace.stream(&args[1])?.length()))
}

pub fn xrange(keyspace: &mut Keyspace, args: &[Arg], direction: Direction) -> Outcome {
    let first = if direction == Direction::Forward { 2 } else { 3 };
    let (ids, mut options, mut limit) =
        (interval(&args[first], &args[5 - first])?, Options(&args[4..]), usize::MAX);
    while let Some(word) = options.word() {
        limit = count(options.value().ok().filter(|_| word == b"count").ok_or(SYNTAX)?)?;
    }
    let stream = keyspace.stream(&args[1])?;
    if limit == 0 && stream.exists() {
        return Ok(Reply::NilArray);
    }
    let found = stream.range(keyspace, ids, direction, limit)?;
    entries(keyspace, &found)
}

pub fn xsetid(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (last, mut options, mut added, mut deleted) =
        (id(&args[2])?, Options(&args[3..]), None, StreamId::ZERO);
    let refusal = |why: &str| Err(format!("ERR The ID specified in XSETID is smaller than {why}").into());
    while let Some(word) = options.word() {
        let value = options.value()?;
        if is(&word, "entriesadded") {
            added = Some(u64::try_from(integer(value)?).map_err(|_| "ERR entries_added must be positive")?);
        } else if is(&word, "maxdeletedid") {
            deleted = id(value)?;
            if last < deleted {
                return refusal("the provided max_deleted_entry_id");
            }
        } else {
            return Err(SYNTAX.into());
        }
    }
    keyspace.change_stream(&args[1], |keyspace, stream| {
        if !stream.exists() {
            return Err(NO_SUCH_KEY.into());
        } else if stream.outermost(keyspace, Direction::Backward)?.is_some_and(|(top, _)| last < top) {
            return refusal("the target stream top item");
        } else if added.is_some_and(|added| added < stream.length() as u64) {
            return Err(
                "ERR The entries_added specified in XSETID is smaller than the target stream length".into()
            );
        }
        stream.set_head(keyspace, |head| {
            (head.last_id, head.entries_added) = (last, added.unwrap_or(head.entries_added));
            head.greatest_deleted = if deleted == StreamId::ZERO { head.greatest_deleted } else { deleted };
        })?;
        Ok(Reply::OK)
    })
}
