//! Commands over all keys. No transaction can hold every object, so these read what the homes hold.

use super::args::is;
use super::filter::{Filter, page, parse_cursor};
use super::glob::Glob;
use super::{Command, Keys};
use crate::error::{Error, GONE, Outcome, REPLY_TOO_LARGE, SYNTAX};
use crate::keyspace::{Database, Keyspace, client_name, type_name};
use crate::limits;
use crate::resp::{Arg, Reply};
use harbor::internal::Flushed;
use harbor::{Cancel, Harbor};
use std::sync::Arc;

/// One `SCAN` looks at this many keys at most, whatever its `COUNT`...
const LARGEST_PAGE: usize = 10_000;
/// ...and asks this many times at most.
const PAGES_PER_SCAN: usize = 32;

/// The client that a walk is for.
pub struct Asker {
    pub database: Database,
    /// It is cancelled once the client is known to be gone.
    pub gone: Cancel,
    /// Finds that out, and fails if so. Each run that writes must call it last.
    pub check: Arc<dyn Fn() -> harbor::Result<()> + Send + Sync>,
}

pub fn scan(harbor: &Harbor, asker: &Asker, args: &[Arg]) -> Outcome {
    let (mut cursor, filter) = (Some(parse_cursor(&args[1])?), Filter::parse(&args[2..])?);
    let (mut keys, mut left) = (Vec::new(), filter.count.min(LARGEST_PAGE));
    for _ in 0..PAGES_PER_SCAN {
        let Some(from) = cursor.filter(|_| left > 0 && crate::resp::weight(&keys) < limits::BATCH_BYTES)
        else {
            break;
        };
        let page = harbor.internal().scan_of(asker.database, from, left)?;
        (cursor, left) = (page.cursor, left.saturating_sub(page.entries.len()));
        let found = page.entries.into_iter().filter(|harbor::Entry { key, envelope, .. }| {
            filter.pattern.matches(client_name(key))
                && filter.kind.is_none_or(|wanted| is(wanted, type_name(envelope.kind)))
        });
        keys.extend(found.map(|entry| client_name(&entry.key).to_vec()));
    }
    Ok(page(cursor.unwrap_or(0), keys))
}

pub fn keys(harbor: &Harbor, asker: &Asker, args: &[Arg]) -> Outcome {
    let pattern = Glob::new(&args[1])?;
    let (keys, _) =
        fold_all_keys(harbor, asker.database, (Vec::new(), limits::REPLY_BYTES), |(keys, room), key| {
            if pattern.matches(key) {
                *room = room.checked_sub(key.len() + Reply::FRAMING).ok_or(REPLY_TOO_LARGE)?;
                keys.push(key.to_vec());
            }
            Ok(())
        })?;
    Ok(Reply::Array(keys.into_iter().map(Reply::Bulk).collect()))
}

/// `KEYS`, when a script calls it.
pub static KEYS_IN_SCRIPT: Command = Command::reading("keys", 2, Keys::None, keys_in_script);

fn keys_in_script(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let pattern = Glob::new(&args[1])?;
    Ok(Reply::bulks(keyspace.keys(Glob::prefix_of(&args[1]), |key| pattern.matches(key))?))
}

/// The homes keep count of database 0 alone.
pub fn dbsize(harbor: &Harbor, asker: &Asker, _: &[Arg]) -> Outcome {
    Ok(Reply::count(match asker.database {
        Database::SHARED => harbor.internal().count_keys()? as usize,
        database => fold_all_keys(harbor, database, 0, |count, _| {
            *count += 1;
            Ok(())
        })?,
    }))
}

/// Goes over the keys of one snapshot. If a change of view ends that, it starts over with another.
fn fold_all_keys<T: Clone>(
    harbor: &Harbor,
    database: Database,
    start: T,
    add: impl Fn(&mut T, &[u8]) -> Outcome<()>,
) -> Outcome<T> {
    loop {
        let mut sum = start.clone();
        let walked = harbor.internal().snapshot_of(database).try_for_each(|page| {
            page?.into_iter().try_for_each(|entry| add(&mut sum, client_name(&entry.key)))
        });
        if !matches!(walked, Err(Error::Harbor(harbor::Error::SnapshotLost))) {
            return walked.map(|()| sum);
        }
    }
}

pub fn flushall(harbor: &Harbor, asker: &Asker, args: &[Arg]) -> Outcome {
    has_only_a_flush_mode(&args[1..]).then_some(()).ok_or(SYNTAX)?;
    flush(harbor, asker, Flushed::Keys)
}

pub fn flushdb(harbor: &Harbor, asker: &Asker, args: &[Arg]) -> Outcome {
    has_only_a_flush_mode(&args[1..]).then_some(()).ok_or(SYNTAX)?;
    flush(harbor, asker, Flushed::Database(asker.database))
}

pub fn flush_scripts(harbor: &Harbor, asker: &Asker, args: &[Arg]) -> Outcome {
    has_only_a_flush_mode(&args[2..])
        .then_some(())
        .ok_or("ERR SCRIPT FLUSH only support SYNC|ASYNC option")?;
    flush(harbor, asker, Flushed::Scripts)
}

fn has_only_a_flush_mode(options: &[Arg]) -> bool {
    options.len() <= 1 && options.iter().all(|mode| is(mode, "sync") || is(mode, "async"))
}

fn flush(harbor: &Harbor, asker: &Asker, what: Flushed) -> Outcome {
    let check = asker.check.clone();
    match harbor.internal().flush(what, &asker.gone, move || check()) {
        Err(harbor::Error::Cancelled) => Err(GONE.into()),
        flushed => Ok(flushed.map(|()| Reply::OK)?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbor::Envelope;
    use std::sync::Once;
    use std::time::{Duration, SystemTime};

    fn unix_millis() -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
    }

    fn store(harbor: &Harbor, keys: &[Arg], expires: Option<i64>, bytes: usize) {
        let (keys, envelope) = (keys.to_vec(), Envelope { expires, ..Envelope::default() });
        let stored = harbor.transaction().writes(&keys).run(move |tx| {
            keys.iter().try_for_each(|key| tx.set_stored(key, Some((envelope, &vec![b'x'; bytes][..]))))
        });
        stored.unwrap();
    }

    fn names(count: usize) -> Vec<Arg> {
        (0..count).map(|number| format!("lease:{number}").into()).collect()
    }

    fn page_of_all(harbor: &Harbor) -> Vec<harbor::Entry> {
        harbor.internal().snapshot_stored().flat_map(Result::unwrap).collect()
    }

    #[test]
    fn a_walk_that_outlasts_its_keys_lists_them_all() {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, leases) = (Harbor::open(dir.path()).unwrap(), names(5000));
        // A machine that is too slow to begin the walk in time tries again with a longer lease.
        for lease in (0..).map(|doublings| 200 << doublings) {
            let (expires, dawdle) = (unix_millis() + lease, Once::new());
            store(&harbor, &leases, Some(expires), 1);
            let walked = fold_all_keys(&harbor, Database::SHARED, (0, false), |(count, began_in_time), _| {
                dawdle.call_once(|| {
                    *began_in_time = unix_millis() < expires;
                    std::thread::sleep(Duration::from_millis(lease as u64));
                });
                *count += 1;
                Ok(())
            });
            if let (count, true) = walked.unwrap() {
                return assert_eq!(count, leases.len());
            }
        }
    }

    #[test]
    fn keys_that_have_outgrown_one_transaction_take_several() {
        let dir = tempfile::tempdir().unwrap();
        let (harbor, keys) = (Harbor::open(dir.path()).unwrap(), names(70));
        keys.chunks(10).for_each(|keys| store(&harbor, keys, None, 1_000_000));
        let asker = Asker { database: Database::SHARED, gone: Cancel::new(), check: Arc::new(|| Ok(())) };
        assert_eq!(flush(&harbor, &asker, Flushed::Keys).map(drop).ok(), Some(()));
        assert_eq!(page_of_all(&harbor), []);
    }
}
