//! Commands for sorted sets. Those here concern single members, and the two ends.

pub mod combine;
mod index;
pub mod ranges;
mod score;

use super::args::MultiPop;
use super::filter::{Filter, page, parse_cursor};
use super::float::NOT_A_FLOAT;
use super::sample::Sample;
use super::sets::pop_count;
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::{Entry, Keyspace, client_name, fields};
use crate::resp::{Arg, Reply, parse_integer};
use harbor::Mode;
use index::{BY_NAME, BY_SCORE, Scored, SortedSet, by_name, by_score, ranked, scored};
use std::collections::BTreeMap;

/// More members are fetched by the command, in a trip for each level.
const MOST_PLACES: usize = 32;
/// A script with more arguments is not guessed at.
const MOST_SCRIPT_WORDS: usize = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Extreme {
    Min,
    Max,
}

impl Extreme {
    pub fn parse(arg: &[u8]) -> Outcome<Extreme> {
        match &arg.to_ascii_lowercase()[..] {
            b"min" => Ok(Extreme::Min),
            b"max" => Ok(Extreme::Max),
            _ => Err(SYNTAX.into()),
        }
    }
}

fn pair((member, score): Scored) -> [Reply; 2] {
    [Reply::Bulk(member), score::reply(score)]
}

fn listing(keyspace: &Keyspace, members: Vec<Scored>, with_scores: bool) -> Outcome {
    match with_scores {
        true => keyspace.reply(members.into_iter().flat_map(pair)).map(Reply::Pairs),
        false => keyspace.reply(members.into_iter().map(|(member, _)| Reply::Bulk(member))).map(Reply::Array),
    }
}

/// Also `ZINCRBY`, which is `ZADD` with `INCR`.
pub fn zadd(keyspace: &mut Keyspace, args: &[Arg], increments: bool) -> Outcome {
    const OPTIONS: [&[u8]; 6] = [b"nx", b"xx", b"gt", b"lt", b"ch", b"incr"];
    let (mut given, mut rest) = ([false, false, false, false, false, increments], &args[2..]);
    while let Some(at) =
        rest.first().and_then(|word| OPTIONS.iter().position(|it| word.eq_ignore_ascii_case(it)))
    {
        (given[at], rest) = (true, &rest[1..]);
    }
    let [only_new, only_old, only_up, only_down, counts_changes, increments] = given;
    let (members @ [_, ..], []) = rest.as_chunks::<2>() else { return Err(SYNTAX.into()) };
    if only_new && only_old {
        return Err("ERR XX and NX options at the same time are not compatible".into());
    }
    if u8::from(only_new) + u8::from(only_up) + u8::from(only_down) > 1 {
        return Err("ERR GT, LT, and/or NX options at the same time are not compatible".into());
    }
    if increments && members.len() > 1 {
        return Err("ERR INCR option supports a single increment-element pair".into());
    }
    let scores = members.iter().map(|[score, _]| score::parse(score).ok_or(NOT_A_FLOAT));
    let scores = scores.collect::<Result<Vec<_>, _>>()?;

    let (set, mut counted, mut last) = (SortedSet::open(keyspace, &args[1])?, 0, None);
    let members = Vec::from_iter(members.iter().map(|[_, member]| &member[..]));
    let (stored, mut changed) = (set.scores(keyspace, &members, Mode::Write)?, BTreeMap::new());
    for ((member, given), stored) in members.into_iter().zip(scores).zip(stored) {
        let old = changed.get(member).copied().or(stored);
        let new = old.filter(|_| increments).map_or(given, |old| old + given);
        match old {
            None if only_old => continue,
            Some(_) if only_new => continue,
            Some(_) if new.is_nan() => return Err("ERR resulting score is not a number (NaN)".into()),
            Some(old) if only_up && new <= old || only_down && new >= old => continue,
            _ => last = Some(new),
        }
        if old != Some(new) {
            changed.insert(member, new);
            counted += usize::from(old.is_none() || counts_changes);
        }
    }
    set.add(keyspace, changed.into_iter())?;
    Ok(if increments { last.map_or(Reply::Nil, score::reply) } else { Reply::count(counted) })
}

pub fn zrem(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    SortedSet::open(keyspace, &args[1])?.remove(keyspace, &Vec::from_iter(&args[2..])).map(Reply::count)
}

pub fn zcard(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(SortedSet::open(keyspace, &args[1])?.len))
}

pub fn zscore(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(SortedSet::open(keyspace, &args[1])?.score(keyspace, &args[2])?.map_or(Reply::Nil, score::reply))
}

pub fn zmscore(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let scores = SortedSet::open(keyspace, &args[1])?.scores(keyspace, &args[2..], Mode::Read)?;
    Ok(Reply::Array(scores.into_iter().map(|score| score.map_or(Reply::Nil, score::reply)).collect()))
}

pub fn zrank(keyspace: &mut Keyspace, args: &[Arg], from: Extreme) -> Outcome {
    let set = SortedSet::open(keyspace, &args[1])?;
    let Some(score) = set.score(keyspace, &args[2])? else { return Ok(Reply::Nil) };
    let rank = set.rank(keyspace, score::to_ordered(score), &args[2])?;
    Ok(Reply::count(if from == Extreme::Min { rank } else { set.len.saturating_sub(rank + 1) }))
}

/// Up to `count` members, in the order in which they are popped.
fn take(keyspace: &mut Keyspace, key: &[u8], from: Extreme, count: usize) -> Outcome<Vec<Scored>> {
    let set = SortedSet::open(keyspace, key)?;
    let (len, count) = (set.len, count.min(set.len));
    let mut members = set.drain(keyspace, if from == Extreme::Min { 0..count } else { len - count..len })?;
    if from == Extreme::Max {
        members.reverse();
    }
    Ok(members)
}

pub fn zpop(keyspace: &mut Keyspace, args: &[Arg], from: Extreme) -> Outcome {
    let count = pop_count(args)?;
    let items = take(keyspace, &args[1], from, count.unwrap_or(1))?.into_iter().flat_map(pair).collect();
    Ok(if count.is_some() { Reply::Pairs(items) } else { Reply::Array(items) })
}

/// One try of `BZPOPMIN` or `BZPOPMAX`.
pub fn pop_first(keyspace: &mut Keyspace, keys: &[Arg], from: Extreme) -> Outcome {
    for key in keys {
        if let Some(member) = take(keyspace, key, from, 1)?.pop() {
            return Ok(Reply::Array(
                [Reply::bulk(client_name(key))].into_iter().chain(pair(member)).collect(),
            ));
        }
    }
    Ok(Reply::NilArray)
}

pub fn zmpop(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let MultiPop { keys, end, count } = MultiPop::parse(&args[1..], Extreme::parse)?;
    for key in keys {
        let members = take(keyspace, key, end, count)?;
        if !members.is_empty() {
            let pairs = members.into_iter().map(|member| Reply::Array(pair(member).into()));
            return Ok(Reply::Array(vec![Reply::bulk(client_name(key)), Reply::Array(pairs.collect())]));
        }
    }
    Ok(Reply::NilArray)
}

pub fn zrandmember(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let sample = Sample::parse(&args[2..], Some("withscores"))?;
    let set = SortedSet::open(keyspace, &args[1])?;
    let drawn = set.sample(keyspace, sample.size())?;
    sample.reply(keyspace, &drawn, |_| Ok(set.len), |entry| pair(ranked(entry)))
}

pub fn zscan(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let cursor = parse_cursor(&args[2])?;
    let set = SortedSet::open(keyspace, &args[1])?;
    let filter = Filter::of_members(&args[3..], set.len == 0)?;
    let (next, entries) = fields::scan(keyspace, &set.map, BY_NAME, cursor, filter.count)?;
    let mut found =
        Vec::from_iter(entries.iter().map(scored).filter(|(member, _)| filter.pattern.matches(member)));
    if set.has_stale_names {
        let names = Vec::from_iter(found.iter().map(|(member, _)| member));
        let mut scores = set.scores(keyspace, &names, Mode::Read)?.into_iter();
        found.retain(|_| scores.next().flatten().is_some());
    }
    // As Redis lists a small one.
    found.sort_by(|a, b| a.1.total_cmp(&b.1).then_with(|| a.0.cmp(&b.0)));
    Ok(page(next, found.into_iter().flat_map(|(member, score)| [member, score::text(score).into()])))
}

/// Copies a set that has stale names, and says whether it was one. The collector would not come to a copy of those.
pub fn copy_members(keyspace: &mut Keyspace, from: &[u8], to: &[u8], expires: Option<i64>) -> Outcome<bool> {
    let set = SortedSet::open(keyspace, from)?;
    if set.has_stale_names {
        let members = set.slice(keyspace, 0..set.len)?;
        SortedSet::store(keyspace, to, &members)?;
        let copy = keyspace.get(to)?.ok_or("ERR the sorted set is damaged")?;
        keyspace.put(to, Entry { expires, ..copy })?;
    }
    Ok(set.has_stale_names)
}

/// Keys of its map near which a command on one sorted set will work, as far as its request tells.
pub fn places(command: &str, args: &[Arg]) -> Option<Vec<Vec<u8>>> {
    let rest = args.get(2..).unwrap_or_default();
    Some(match command {
        "zadd" | "zincrby" => {
            let pairs = rest.as_rchunks().1.iter().rev().take(MOST_PLACES);
            let pairs = pairs.map_while(|[score, member]| Some((score::parse(score)?, member)));
            pairs
                .flat_map(|(score, member)| [by_name(member), by_score(score::to_ordered(score), member)])
                .collect()
        }
        "zscore" | "zmscore" | "zrank" | "zrevrank" | "zrem" => {
            rest.iter().take(MOST_PLACES).map(|member| by_name(member)).collect()
        }
        // As a rule a script works at the ends, and is given the members that it names.
        "eval" | "evalsha" => {
            let names = script_words(args).iter().map(|word| by_name(word));
            names.chain([BY_SCORE.into(), by_score(u64::MAX, b"")]).collect()
        }
        "zpopmin" | "bzpopmin" | "zrange" | "zremrangebyrank" => vec![BY_SCORE.into()],
        "zpopmax" | "bzpopmax" | "zrevrange" => vec![by_score(u64::MAX, b"")],
        "zrangebyscore" | "zrevrangebyscore" | "zremrangebyscore" | "zcount" => {
            let bounds = rest
                .iter()
                .take(2)
                .filter_map(|bound| score::parse_bound(bound.strip_prefix(b"(").unwrap_or(bound)));
            bounds.map(|score| by_score(score::to_ordered(score), b"")).collect()
        }
        _ => return None,
    })
}

/// The arguments of a script that may be members of its collections.
fn script_words(args: &[Arg]) -> &[Arg] {
    let keys = parse_integer(&args[2]).and_then(|keys| usize::try_from(keys).ok());
    keys.and_then(|keys| args[3..].get(keys..))
        .filter(|words| words.len() <= MOST_SCRIPT_WORDS)
        .unwrap_or_default()
}
