//! A stream's groups: `XGROUP`, acknowledging, and claiming.

use super::{count, entries, first_id, id, interval, loose_id, shown};
use crate::commands::args::{Options, integer, is};
use crate::error::{Error, Outcome, SYNTAX, quoted};
use crate::keyspace::{Keyspace, client_name};
use crate::resp::{Arg, Reply, parse_integer};
use harbor::collections::raw::stream::{Claim, Delivery, Group, RawEntry, RawStream};
use harbor::{Mode, StreamId};

/// `XAUTOCLAIM` looks at so many pending entries for each that it may claim.
const LOOKS_FOR_EACH: usize = 10;

/// The group that follows a command's name and its key.
fn group_in(keyspace: &mut Keyspace, stream: &RawStream, args: &[Arg], mode: Mode) -> Outcome<Group> {
    let (key, name) = (quoted(client_name(&args[1])), quoted(&args[2]));
    let group = stream.group(keyspace, &args[2], mode)?;
    Ok(group.ok_or_else(|| format!("NOGROUP No such key '{key}' or consumer group '{name}'"))?)
}

/// Only to look at them.
fn open(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome<(RawStream, Group)> {
    let stream = keyspace.stream(&args[1])?;
    group_in(keyspace, &stream, args, Mode::Read).map(|group| (stream, group))
}

/// For those that follow a subcommand.
pub(super) fn no_such_group(args: &[Arg]) -> Error {
    let (key, name) = (quoted(client_name(&args[2])), quoted(&args[3]));
    format!("NOGROUP No such consumer group '{name}' for key name '{key}'").into()
}

pub(super) fn misused(args: &[Arg]) -> Error {
    let (command, subcommand) = (quoted(&args[0]).to_uppercase(), quoted(&args[1]));
    format!("ERR unknown subcommand or wrong number of arguments for '{subcommand}'. Try {command} HELP.")
        .into()
}

fn number(arg: &[u8], what: &str, command: &str) -> Outcome<i64> {
    Ok(parse_integer(arg).ok_or_else(|| format!("ERR Invalid {what} argument for {command}"))?)
}

/// Each of its subcommands.
pub fn xgroup(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (subcommand, key, name) = (&args[1].to_ascii_lowercase()[..], &args[2], &args[3]);
    let (mut options, mut makes_stream, mut read) = (Options(args.get(5..).unwrap_or_default()), false, None);
    while let Some(word) = options.word() {
        match &word[..] {
            b"mkstream" if subcommand == b"create" => makes_stream = true,
            b"entriesread" if !options.0.is_empty() => match integer(options.value()?)? {
                ..-1 => return Err("ERR value for ENTRIESREAD must be positive or -1".into()),
                number => read = number.try_into().ok(),
            },
            _ => return Err(misused(args)),
        }
    }
    keyspace.change_stream(key, |keyspace, stream| {
        if !stream.exists() && !makes_stream {
            return Err(
            "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use \
            the MKSTREAM option to create an empty stream automatically."
                .into(),
        );
        }
        let last = args.get(4).filter(|id| *id == b"$").map(|_| stream.head().last_id);
        Ok(match (subcommand, stream.group(keyspace, name, Mode::Write)?) {
            (b"create", _) if args.len() > 8 => return Err(misused(args)),
            (b"create", old) => {
                let group = Group::new(name, last.map_or_else(|| id(&args[4]), Ok)?, read);
                old.map_or(Ok(()), |_| Err("BUSYGROUP Consumer Group name already exists"))?;
                stream.put_group(keyspace, &group).map(|()| Reply::OK)?
            }
            (b"destroy", None) => Reply::flag(false),
            (b"destroy", Some(_)) => stream.remove_group(keyspace, name).map(|()| Reply::flag(true))?,
            (_, None) => return Err(no_such_group(args)),
            (b"setid", _) if args.len() > 7 => return Err(misused(args)),
            (b"setid", Some(mut group)) => {
                (group.last_delivered, group.entries_read) =
                    (last.map_or_else(|| loose_id(&args[4], 0), Ok)?, read);
                stream.put_group(keyspace, &group).map(|()| Reply::OK)?
            }
            (b"delconsumer", Some(group)) => Reply::count(stream.remove_consumer(keyspace, group, &args[4])?),
            (_, Some(group)) if stream.consumer(keyspace, &group, &args[4])?.is_some() => Reply::flag(false),
            (_, Some(group)) => {
                let now = keyspace.clock();
                stream.see_consumer(keyspace, group, &args[4], now).map(|()| Reply::flag(true))?
            }
        })
    })
}

pub fn xack(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    keyspace.change_stream(&args[1], |keyspace, stream| {
        let Some(group) = stream.group(keyspace, &args[2], Mode::Write)? else { return Ok(Reply::count(0)) };
        let ids = args[3..].iter().map(|arg| id(arg)).collect::<Outcome<Vec<_>>>()?;
        Ok(Reply::count(stream.acknowledge(keyspace, group, &ids)?))
    })
}

pub fn xpending(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (least_idle, rest) = match &args[3..] {
        [] => return summary(keyspace, args),
        rest if !(3..=6).contains(&rest.len()) => return Err(SYNTAX.into()),
        [word, idle, rest @ ..] if is(word, "idle") => (integer(idle)?, rest),
        rest => (0, rest),
    };
    let [first, last, limit, rest @ ..] = rest else { return Err(SYNTAX.into()) };
    let (limit, ids, now) = (count(limit)?, interval(first, last)?, keyspace.clock());
    let (stream, group) = open(keyspace, args)?;
    let whose = (&group, rest.first().map(|name| &name[..]));
    let pending = stream.pending(keyspace, whose, ids, limit, |delivery| delivery.idle(now) >= least_idle)?;
    let row = |delivery: &Delivery| {
        let (idle, deliveries) =
            (Reply::Integer(delivery.idle(now)), Reply::count(delivery.deliveries as usize));
        Reply::Array(vec![shown(delivery.id), Reply::bulk(&delivery.consumer), idle, deliveries])
    };
    keyspace.reply(pending.iter().map(row)).map(Reply::Array)
}

fn summary(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (stream, group) = open(keyspace, args)?;
    let Some([first, last]) = stream.pending_span(keyspace, &group)? else {
        return Ok(Reply::Array(vec![Reply::count(0), Reply::Nil, Reply::Nil, Reply::NilArray]));
    };
    let owners = stream.consumers(keyspace, &group)?.into_iter().filter(|consumer| consumer.pending > 0);
    let owners =
        keyspace.reply(owners.map(|owner| Reply::bulks([owner.name, owner.pending.to_string().into()])))?;
    Ok(Reply::Array(vec![
        Reply::count(group.pending as usize),
        shown(first),
        shown(last),
        Reply::Array(owners),
    ]))
}

pub fn xclaim(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    keyspace.change_stream(&args[1], |keyspace, stream| claim_in(keyspace, stream, args))
}

fn claim_in(keyspace: &mut Keyspace, stream: &mut RawStream, args: &[Arg]) -> Outcome {
    let (mut group, now) = (group_in(keyspace, stream, args, Mode::Write)?, keyspace.clock());
    let mut claim = Claim::new(&args[3], now, number(&args[4], "min-idle-time", "XCLAIM")?);
    let ids = Vec::from_iter(args[5..].iter().map_while(|arg| id(arg).ok()));
    let (mut options, mut last) = (&args[5 + ids.len()..], StreamId::ZERO);
    while let Some(word) = options.split_off_first() {
        let name = quoted(word).to_uppercase();
        let takes_value = ["IDLE", "TIME", "RETRYCOUNT", "LASTID"].contains(&&name[..]);
        let value = if takes_value { options.split_off_first() } else { None };
        let number = |value| number(value, &format!("{name} option"), "XCLAIM");
        match (&name[..], value) {
            ("FORCE", _) => claim.is_forced = true,
            ("JUSTID", _) => claim.counts = false,
            ("IDLE", Some(idle)) => claim.delivered = now.saturating_sub(number(idle)?),
            ("TIME", Some(time)) => claim.delivered = number(time)?,
            ("RETRYCOUNT", Some(count)) => claim.deliveries = number(count)?.try_into().ok(),
            ("LASTID", Some(given)) => last = id(given)?,
            _ => return Err(format!("ERR Unrecognized XCLAIM option '{}'", quoted(word)).into()),
        }
    }
    // A client's clock may be ahead.
    claim.delivered = Some(claim.delivered).filter(|time| (0..now).contains(time)).unwrap_or(now);
    group.last_delivered = group.last_delivered.max(last);
    let claimed = stream.claim(keyspace, group, &ids, claim)?;
    as_claimed(keyspace, &claimed, claim)
}

pub fn xautoclaim(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let mut claim = Claim::new(&args[3], keyspace.clock(), number(&args[4], "min-idle-time", "XAUTOCLAIM")?);
    let (first, mut options, mut most) = (first_id(&args[5])?, Options(&args[6..]), 100);
    while let Some(word) = options.word() {
        match &word[..] {
            b"count" => {
                let count =
                    parse_integer(options.value()?).filter(|count| (1..=i64::MAX / 16).contains(count));
                most = count.ok_or("ERR COUNT must be > 0")? as usize;
            }
            b"justid" => claim.counts = false,
            _ => return Err(SYNTAX.into()),
        }
    }
    let found = keyspace.change_stream(&args[1], |keyspace, stream| {
        let group = group_in(keyspace, stream, args, Mode::Write)?;
        Ok(stream.claim_idle(keyspace, group, first, (most, most * LOOKS_FOR_EACH), claim)?)
    })?;
    let deleted = Reply::Array(found.deleted.into_iter().map(shown).collect());
    Ok(Reply::Array(vec![
        shown(found.next.unwrap_or_default()),
        as_claimed(keyspace, &found.entries, claim)?,
        deleted,
    ]))
}

/// With `JUSTID` a claim counts as no delivery, and gives no fields.
fn as_claimed(keyspace: &Keyspace, claimed: &[RawEntry], claim: Claim) -> Outcome {
    match claim.counts {
        true => entries(keyspace, claimed),
        false => Ok(Reply::Array(claimed.iter().map(|&(id, _)| shown(id)).collect())),
    }
}
