//! `XREAD` and `XREADGROUP`. Like [a blocking pop](crate::commands::blocking), each tries once, and gives nil if there is nothing.

use super::{count, entries, entry, id, shown};
use crate::commands::args::is;
use crate::commands::{Command, Keys, Request};
use crate::error::{Outcome, SYNTAX, quoted};
use crate::keyspace::{Keyspace, client_name};
use crate::resp::{Arg, Reply, parse_integer};
use harbor::collections::raw::stream::RawStream;
use harbor::{Mode, StreamId};
use std::ops::Range;
use std::time::Duration;

/// What either command is asked.
pub struct Reading<'a> {
    /// Where its keys are among the arguments. As many ids follow them.
    pub keys: Range<usize>,
    /// `Some(None)` is for ever.
    pub block: Option<Option<Duration>>,
    limit: usize,
    /// With the consumer.
    pub group: Option<(&'a Arg, &'a Arg)>,
    needs_acknowledging: bool,
}

/// `XREAD`, as far as finding out what each `$` stands for.
static FIND_STARTS: Command = Command::reading("xread", -4, Keys::Streams, find_starts);

impl<'a> Reading<'a> {
    pub fn parse(args: &'a [Arg]) -> Outcome<Reading<'a>> {
        let mut reading =
            Reading { keys: 0..0, block: None, limit: 0, group: None, needs_acknowledging: true };
        let (is_for_group, mut rest) = (is(&args[0], "xreadgroup"), &args[1..]);
        let only_for_groups = |option| {
            Err(format!("ERR The {option} option is only supported by XREADGROUP. You called XREAD instead.")
                .into())
        };
        while reading.keys.is_empty() {
            let word = rest.split_off_first().ok_or(SYNTAX)?.to_ascii_lowercase();
            match (&word[..], rest) {
                (b"block", [millis, others @ ..]) => (reading.block, rest) = (Some(timeout(millis)?), others),
                (b"count", [limit, others @ ..]) => (reading.limit, rest) = (count(limit)?, others),
                (b"streams", [_, ..]) if rest.len() % 2 == 1 => {
                    let rule = "for each stream key an ID or '$' must be specified.";
                    return Err(format!("ERR Unbalanced XREAD list of streams: {rule}").into());
                }
                (b"streams", [_, ..]) => reading.keys = args.len() - rest.len()..args.len() - rest.len() / 2,
                (b"group", [_, _, ..]) if !is_for_group => return only_for_groups("GROUP"),
                (b"group", [group, consumer, others @ ..]) => {
                    (reading.group, rest) = (Some((group, consumer)), others)
                }
                (b"noack", _) if !is_for_group => return only_for_groups("NOACK"),
                (b"noack", _) => reading.needs_acknowledging = false,
                _ => return Err(SYNTAX.into()),
            }
        }
        if is_for_group && reading.group.is_none() {
            return Err("ERR Missing GROUP option for XREADGROUP".into());
        }
        Ok(Reading { limit: if reading.limit == 0 { usize::MAX } else { reading.limit }, ..reading })
    }

    /// For each stream, the id after which it reads. The greatest stands for `>`.
    fn starts(&self, keyspace: &mut Keyspace, args: &[Arg]) -> Outcome<Vec<StreamId>> {
        let start = |(key, start): (&Arg, &Arg)| {
            let stream = keyspace.stream(key)?;
            if let Some((name, _)) = self.group
                && stream.group(keyspace, name, Mode::Write)?.is_none()
            {
                let (key, name) = (quoted(client_name(key)), quoted(name));
                let lack =
                    format!("No such key '{key}' or consumer group '{name}' in XREADGROUP with GROUP option");
                return Err(format!("NOGROUP {lack}").into());
            }
            match (&start[..], self.group) {
                (b"$", None) => Ok(stream.head().last_id),
                (b">", Some(_)) => Ok(StreamId::MAX),
                (b"$", _) => Err("ERR The $ ID is meaningless in the context of XREADGROUP: you want to read the history \
                    of this consumer by specifying a proper ID, or use the > ID to get new messages. The $ ID would just \
                    return an empty result set."
                    .into()),
                (b">", _) => Err("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> \
                    <consumer> option."
                    .into()),
                _ => id(start),
            }
        };
        args[self.keys.clone()].iter().zip(&args[self.keys.end..]).map(start).collect()
    }

    /// `None` if the stream has nothing for it.
    fn read(&self, keyspace: &mut Keyspace, key: &[u8], start: StreamId) -> Outcome<Option<Reply>> {
        let found = match self.group {
            None => keyspace.stream(key)?.after(keyspace, start, self.limit)?,
            Some((name, consumer)) => {
                let taker = (&consumer[..], keyspace.clock());
                let group = |keyspace: &mut Keyspace, stream: &RawStream| {
                    stream.group(keyspace, name, Mode::Write).map(Option::unwrap_or_default)
                };
                if let Some(first) = start.next() {
                    let found = keyspace.change_stream(key, |keyspace, stream| {
                        let group = group(keyspace, stream)?;
                        Ok(stream.deliver_again(keyspace, group, taker, first..=StreamId::MAX, self.limit)?)
                    })?;
                    let found = found.iter().map(|(id, stored)| entry(*id, stored.as_deref()));
                    return Ok(Some(Reply::Array(keyspace.reply(found)?)));
                }
                keyspace.change_stream(key, |keyspace, stream| {
                    let group = group(keyspace, stream)?;
                    Ok(stream.deliver(keyspace, group, taker, self.limit, self.needs_acknowledging)?)
                })?
            }
        };
        (!found.is_empty()).then(|| entries(keyspace, &found)).transpose()
    }
}

fn timeout(millis: &[u8]) -> Outcome<Option<Duration>> {
    match parse_integer(millis).ok_or("ERR timeout is not an integer or out of range")? {
        ..0 => Err("ERR timeout is negative".into()),
        millis => Ok((millis > 0).then(|| Duration::from_millis(millis as u64))),
    }
}

pub fn xread(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (reading, mut found) = (Reading::parse(args)?, Vec::new());
    for (key, start) in args[reading.keys.clone()].iter().zip(reading.starts(keyspace, args)?) {
        if let Some(entries) = reading.read(keyspace, key, start)? {
            found.extend(keyspace.reply([Reply::bulk(client_name(key))])?);
            found.push(entries);
        }
    }
    Ok(if found.is_empty() { Reply::NilArray } else { Reply::Keyed(found) })
}

fn find_starts(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::Array(Reading::parse(args)?.starts(keyspace, args)?.into_iter().map(shown).collect()))
}

/// A `$` must stand for one id, however often the waiting body runs. So a transaction of its own finds those ids first.
impl Request {
    /// That transaction's request, if this is an `XREAD` that needs one.
    pub fn finding_starts(&self) -> Option<Request> {
        let ids = Reading::parse(&self.args).ok().filter(|_| self.command.name == "xread")?.keys.end..;
        let (args, database) = (&self.args, self.database);
        args[ids].iter().any(|id| id == b"$").then(|| Request {
            command: &FIND_STARTS,
            args: args.clone(),
            database,
        })
    }

    /// Takes its reply.
    pub fn set_starts(&mut self, starts: Vec<Reply>) {
        for (arg, start) in self.args.iter_mut().rev().zip(starts.into_iter().rev()) {
            if let Reply::Bulk(start) = start {
                *arg = start;
            }
        }
    }
}
