//! `XINFO`.

use super::groups::{misused, no_such_group};
use super::{entries, entry, shown};
use crate::commands::args::{integer, is};
use crate::error::{NO_SUCH_KEY, Outcome};
use crate::keyspace::Keyspace;
use crate::resp::{Arg, Reply};
use harbor::collections::raw::Direction::{Backward, Forward};
use harbor::collections::raw::stream::{Delivery, Group, RawEntry, RawStream};
use harbor::{Mode, StreamId};

/// How many entries of each sort `FULL` shows, unless it is told.
const USUAL_COUNT: usize = 10;

fn open(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome<RawStream> {
    Ok(Some(keyspace.stream(&args[2])?).filter(RawStream::exists).ok_or(NO_SUCH_KEY)?)
}

fn number(number: u64) -> Reply {
    Reply::count(number as usize)
}

fn map<'a>(fields: impl IntoIterator<Item = (&'a str, Reply)>) -> Reply {
    Reply::Map(fields.into_iter().flat_map(|(name, value)| [Reply::bulk(name), value]).collect())
}

/// The items of a map, to which more may be added.
fn paid<'a>(keyspace: &Keyspace, fields: impl IntoIterator<Item = (&'a str, Reply)>) -> Outcome<Vec<Reply>> {
    keyspace.reply(fields.into_iter().flat_map(|(name, value)| [Reply::bulk(name), value]))
}

pub fn consumers(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (stream, now) = (open(keyspace, args)?, keyspace.clock());
    let group = stream.group(keyspace, &args[3], Mode::Read)?.ok_or_else(|| no_such_group(args))?;
    let rows = stream.consumers(keyspace, &group)?.into_iter().map(|consumer| {
        let idle = Reply::Integer(now.saturating_sub(consumer.seen).max(0));
        map([("name", Reply::Bulk(consumer.name)), ("pending", number(consumer.pending)), ("idle", idle)])
    });
    keyspace.reply(rows).map(Reply::Array)
}

pub fn groups(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let stream = open(keyspace, args)?;
    let rows = stream.groups(keyspace)?.into_iter().map(|group| {
        let counts = [("consumers", number(group.consumers)), ("pending", number(group.pending))];
        let name = [("name", Reply::bulk(&group.name))];
        let progress = progress(keyspace, &stream, &group)?;
        paid(keyspace, name.into_iter().chain(counts).chain(progress)).map(Reply::Map)
    });
    rows.collect::<Outcome<_>>().map(Reply::Array)
}

fn progress(
    keyspace: &mut Keyspace,
    stream: &RawStream,
    group: &Group,
) -> Outcome<[(&'static str, Reply); 3]> {
    Ok([
        ("last-delivered-id", shown(group.last_delivered)),
        ("entries-read", group.entries_read.map_or(Reply::Nil, number)),
        ("lag", stream.lag(keyspace, group)?.map_or(Reply::Nil, Reply::Integer)),
    ])
}

pub fn stream(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let stream = open(keyspace, args)?;
    let full = match &args[3..] {
        [] => None,
        [full] if is(full, "full") => Some(USUAL_COUNT),
        [full, word, count] if is(full, "full") && is(word, "count") => Some(match integer(count)? {
            ..0 => USUAL_COUNT,
            0 => usize::MAX,
            count => count as usize,
        }),
        _ => return Err(misused(args)),
    };
    let (head, first, groups) =
        (stream.head(), stream.outermost(keyspace, Forward)?, stream.groups(keyspace)?);
    let mut fields = vec![
        ("length", Reply::count(stream.length())),
        // Clients expect these two, which describe Redis's memory.
        ("radix-tree-keys", Reply::count(0)),
        ("radix-tree-nodes", Reply::count(0)),
        ("last-generated-id", shown(head.last_id)),
        ("max-deleted-entry-id", shown(head.greatest_deleted)),
        ("entries-added", number(head.entries_added)),
        ("recorded-first-entry-id", shown(first.as_ref().map_or(StreamId::ZERO, |&(id, _)| id))),
    ];
    if let Some(limit) = full {
        let found = stream.range(keyspace, StreamId::ZERO..=StreamId::MAX, Forward, limit)?;
        fields.push(("entries", entries(keyspace, &found)?));
        let groups = groups.iter().map(|group| in_full(keyspace, &stream, group, limit));
        fields.push(("groups", Reply::Array(groups.collect::<Outcome<_>>()?)));
    } else {
        let or_nil =
            |found: Option<RawEntry>| found.map_or(Reply::Nil, |(id, stored)| entry(id, Some(&stored)));
        fields.extend([("groups", Reply::count(groups.len())), ("first-entry", or_nil(first))]);
        fields.push(("last-entry", or_nil(stream.outermost(keyspace, Backward)?)));
    }
    Ok(map(fields))
}

fn in_full(keyspace: &mut Keyspace, stream: &RawStream, group: &Group, limit: usize) -> Outcome {
    let pending = |keyspace: &mut Keyspace, consumer: Option<&[u8]>| {
        let row = |delivery: Delivery| {
            let owner = consumer.is_none().then_some(Reply::Bulk(delivery.consumer));
            let rest = [Reply::Integer(delivery.delivered), number(delivery.deliveries)];
            Reply::Array([shown(delivery.id)].into_iter().chain(owner).chain(rest).collect())
        };
        let found =
            stream.pending(keyspace, (group, consumer), StreamId::ZERO..=StreamId::MAX, limit, |_| true)?;
        keyspace.reply(found.into_iter().map(row)).map(Reply::Array)
    };
    let mut fields = vec![("name", Reply::bulk(&group.name))];
    fields.extend(progress(keyspace, stream, group)?);
    fields.push(("pel-count", number(group.pending)));
    let mut row = paid(keyspace, fields)?;
    row.extend([Reply::bulk("pending"), pending(keyspace, None)?]);
    let consumers = stream.consumers(keyspace, group)?.into_iter().map(|consumer| {
        let seen = ("seen-time", Reply::Integer(consumer.seen));
        let fields = [("name", Reply::bulk(&consumer.name)), seen, ("pel-count", number(consumer.pending))];
        let mut row = paid(keyspace, fields)?;
        row.extend([Reply::bulk("pending"), pending(keyspace, Some(&consumer.name))?]);
        Ok(Reply::Map(row))
    });
    row.extend([Reply::bulk("consumers"), Reply::Array(consumers.collect::<Outcome<_>>()?)]);
    Ok(Reply::Map(row))
}
