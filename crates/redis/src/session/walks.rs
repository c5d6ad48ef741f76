//! Commands over all keys. No transaction can hold every object, so these read what the homes hold.

use crate::commands::args::is;
use crate::commands::filter::{Filter, Glob, page, parse_cursor};
use crate::error::{Outcome, REPLY_TOO_LARGE, SYNTAX};
use crate::keyspace::{Keyspace, Kind, is_reserved, reserved_key, type_name, unix_millis};
use crate::resp::{Arg, Reply};
use crate::{limits, script};
use harbor::Harbor;

/// One `SCAN` looks at this many keys at most, whatever its `COUNT`...
const LARGEST_PAGE: usize = 10_000;
/// ...and asks this many times at most.
const PAGES_PER_SCAN: usize = 32;

pub fn scan(harbor: &Harbor, args: &[Arg]) -> Outcome {
    let (mut cursor, filter) = (Some(parse_cursor(&args[1])?), Filter::parse(&args[2..])?);
    let (mut keys, mut left) = (Vec::new(), filter.count.min(LARGEST_PAGE));
    catch_up(harbor)?;
    for _ in 0..PAGES_PER_SCAN {
        let Some(from) = cursor.filter(|_| left > 0 && crate::resp::weight(&keys) < limits::BATCH_BYTES)
        else {
            break;
        };
        let page = harbor.scan_stored(from, left)?;
        let seen = visible(harbor, page.entries)?;
        (cursor, left) = (page.cursor, left.saturating_sub(seen.len()));
        let found = seen.into_iter().filter(|(key, kind)| {
            filter.pattern.matches(key) && filter.kind.is_none_or(|wanted| is(wanted, type_name(*kind)))
        });
        keys.extend(found.map(|(key, _)| key));
    }
    Ok(page(cursor.unwrap_or(0), keys))
}

pub fn keys(harbor: &Harbor, args: &[Arg]) -> Outcome {
    let pattern = Glob::new(&args[1])?;
    let (mut keys, mut room) = (Vec::new(), limits::REPLY_BYTES);
    catch_up(harbor)?;
    for page in harbor.snapshot_stored() {
        for (key, _) in visible(harbor, page?)?.into_iter().filter(|(key, _)| pattern.matches(key)) {
            room = room.checked_sub(key.len() + Reply::OVERHEAD).ok_or(REPLY_TOO_LARGE)?;
            keys.push(Reply::Bulk(key));
        }
    }
    Ok(Reply::Array(keys))
}

pub fn dbsize(harbor: &Harbor, _: &[Arg]) -> Outcome {
    catch_up(harbor)?;
    harbor
        .snapshot_stored()
        .map(|page| Ok(visible(harbor, page?)?.len()))
        .sum::<Outcome<_>>()
        .map(Reply::count)
}

pub fn flushall(harbor: &Harbor, args: &[Arg]) -> Outcome {
    has_only_a_flush_mode(&args[1..]).then_some(()).ok_or(SYNTAX)?;
    delete_all(harbor, |key| !is_reserved(key))
}

pub fn flush_scripts(harbor: &Harbor, args: &[Arg]) -> Outcome {
    has_only_a_flush_mode(&args[2..])
        .then_some(())
        .ok_or("ERR SCRIPT FLUSH only support SYNC|ASYNC option")?;
    let folder = script::key(b"");
    delete_all(harbor, |key| key.starts_with(&folder))
}

fn has_only_a_flush_mode(options: &[Arg]) -> bool {
    options.len() <= 1 && options.iter().all(|mode| is(mode, "sync") || is(mode, "async"))
}

/// A page at a time, each in a transaction of its own.
fn delete_all(harbor: &Harbor, doomed: impl Fn(&[u8]) -> bool) -> Outcome {
    catch_up(harbor)?;
    let mut cursor = Some(0);
    // By now some keys may be gone, and `TRYAGAIN` would promise that none is.
    let partly = |error| format!("UNKNOWN some keys may have been deleted and some not: {error}");
    while let Some(from) = cursor {
        let page = harbor.scan_stored(from, limits::BATCH_SIZE).map_err(partly)?;
        let keys: Vec<Arg> =
            page.entries.into_iter().map(|entry| entry.key).filter(|key| doomed(key)).collect();
        for_each_key(harbor, &keys, |keyspace, key| keyspace.delete(key).map(drop)).map_err(partly)?;
        cursor = page.cursor;
    }
    Ok(Reply::OK)
}

/// A scan is as fresh as what its node has acknowledged. Once this transaction is, that includes all that
/// any node acknowledged before the command arrived. On a node that is cut off, it fails.
fn catch_up(harbor: &Harbor) -> harbor::Result<()> {
    let key = reserved_key("nothing", b"");
    harbor.transaction().reads([&key]).run(move |tx| tx.get_raw(&key).map(drop))
}

/// The keys of a page that clients can see. Those that it leaves out as expired are deleted first.
fn visible(harbor: &Harbor, page: Vec<harbor::Entry>) -> harbor::Result<Vec<(Arg, Kind)>> {
    let alive = reclaim(harbor, page)?.into_iter();
    Ok(alive.filter(|(key, kind)| *kind != Kind::Placeholder && !is_reserved(key)).collect())
}

/// Deletes a page's expired keys, and returns the others.
pub fn reclaim(harbor: &Harbor, page: Vec<harbor::Entry>) -> harbor::Result<Vec<(Arg, Kind)>> {
    let (now, mut alive, mut expired) = (unix_millis(), Vec::new(), Vec::new());
    for harbor::Entry { key, envelope, .. } in page {
        if envelope.has_expired(now) { expired.push(key) } else { alive.push((key, envelope.kind)) }
    }
    // To look at a key deletes it if it is still expired, and spares it if it has been written since.
    for_each_key(harbor, &expired, |keyspace, key| keyspace.get(key).map(drop))?;
    Ok(alive)
}

fn for_each_key(
    harbor: &Harbor,
    keys: &[Arg],
    act: fn(&mut Keyspace, &[u8]) -> Outcome<()>,
) -> harbor::Result<()> {
    keys.chunks(limits::BATCH_SIZE).map(<[_]>::to_vec).try_for_each(|keys| {
        harbor.transaction().writes(&keys).run(move |tx| {
            let mut keyspace = Keyspace::new(tx);
            crate::error::settle(
                keys.iter().try_for_each(|key| act(&mut keyspace, key)).map(|()| Reply::OK),
            )?;
            keyspace.finish().map(drop)
        })
    })
}
