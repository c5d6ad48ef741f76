//! The libraries' records, and the rows of their tables, as JSON.

use super::args::{Options, at_least};
use crate::error::{Error, Outcome, SYNTAX, WRONG_TYPE};
use crate::keyspace::{Entry, Keyspace, Kind, client_name};
use crate::resp::{Arg, Reply};
use harbor::Mode;
use harbor::collections::Item;
use harbor::collections::raw::{Hints, PartId};
use harbor::records::{JsonQuery, JsonTable, SHARED_TYPES, SharedTypes, to_json};
use std::sync::Arc;

/// As in RedisJSON, `$` stands for a list of all that match, and `.` for the value itself.
fn is_listed(path: &[u8]) -> Outcome<bool> {
    match path {
        b"$" | b"." => Ok(path == b"$"),
        _ => Err("ERR Harbor reads and writes only whole records: the path must be $ or .".into()),
    }
}

/// `TYPE` has one name for records, maps and tables.
fn entry(keyspace: &mut Keyspace, kind: Kind, key: &[u8]) -> Outcome<Option<Entry>> {
    match keyspace.get(key)? {
        Some(entry) if entry.kind != kind => Err(WRONG_TYPE.into()),
        entry => Ok(entry),
    }
}

fn item(entry: Entry) -> Item {
    Item { kind: entry.kind, bytes: entry.data.to_vec() }
}

fn shared_types(keyspace: &mut Keyspace) -> Outcome<SharedTypes> {
    let types = entry(keyspace, Kind::Typed, SHARED_TYPES.as_bytes())?.map(item);
    Ok(SharedTypes::parse(types.as_ref().map(|it| &it.bytes[..]))
        .map_err(|problem| format!("ERR {problem}"))?)
}

/// A shared type may have values that are stored as strings, such as a number or a variant with no data.
fn record(keyspace: &mut Keyspace, key: &[u8]) -> Outcome<Option<Item>> {
    let Some(entry) = keyspace.get(key)? else { return Ok(None) };
    let is_record = entry.kind == Kind::Typed
        || entry.kind.is_string() && shared_types(keyspace)?.of(client_name(key)).is_some();
    if is_record { Ok(Some(item(entry))) } else { Err(WRONG_TYPE.into()) }
}

pub fn json_get(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let is_listed = match &args[2..] {
        [] => false,
        [path] => is_listed(path)?,
        _ => return Err(SYNTAX.into()),
    };
    let json = record(keyspace, &args[1])?.map(|record| to_json(&record));
    Ok(json.map_or(Reply::Nil, |json| Reply::bulk(if is_listed { format!("[{json}]") } else { json })))
}

pub fn json_set(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    is_listed(&args[2])?;
    let old = record(keyspace, &args[1])?;
    let new = shared_types(keyspace)?.record(client_name(&args[1]), &args[3], old.as_ref());
    let Item { kind, bytes } = new.map_err(|problem| format!("ERR {problem}"))?;
    keyspace.update(kind, &args[1], bytes).map(|()| Reply::OK)
}

/// What a table refuses fails only the command.
fn with_table<T>(
    keyspace: &mut Keyspace,
    key: &[u8],
    work: impl FnOnce(&mut JsonTable, &mut Keyspace) -> Outcome<T>,
) -> Outcome<T> {
    entry(keyspace, Kind::Table, key)?;
    let root = keyspace.root(Kind::Table, key)?;
    work(&mut JsonTable::open(client_name(key), root)?, keyspace).map_err(|error| match error {
        Error::Harbor(error @ (harbor::Error::Table { .. } | harbor::Error::Duplicate { .. })) => {
            format!("ERR {error}").into()
        }
        error => error,
    })
}

pub fn table_get(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    with_table(keyspace, &args[1], |table, keyspace| {
        Ok(table.get(keyspace, &args[2])?.map_or(Reply::Nil, Reply::bulk))
    })
}

pub fn table_set(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    with_table(keyspace, &args[1], |table, keyspace| {
        let is_new = table.set(keyspace, &args[2], &args[3])?;
        keyspace.save(&args[1], table.root()).map(|()| Reply::Integer(is_new.into()))
    })
}

pub fn table_del(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    with_table(keyspace, &args[1], |table, keyspace| match table.remove(keyspace, &args[2])? {
        true => keyspace.save(&args[1], table.root()).map(|()| Reply::Integer(1)),
        false => Ok(Reply::Integer(0)),
    })
}

fn query(args: &[Arg]) -> Outcome<JsonQuery<'_>> {
    let (mut options, mut query) = (Options(&args[2..]), JsonQuery::default());
    while let Some(word) = options.word() {
        match &word[..] {
            b"by" => query.index = Some(options.value()?),
            b"equal" => query.equal.push(options.value()?),
            b"from" => query.from = Some(options.value()?),
            b"below" => query.below = Some(options.value()?),
            b"prefix" => query.prefix = Some(options.value()?),
            b"after" => query.after = Some((options.value()?, options.value()?)),
            b"rev" => query.is_reversed = true,
            b"limit" => query.limit = Some(at_least(0, options.value()?, "ERR LIMIT can't be negative")?),
            _ => return Err(SYNTAX.into()),
        }
    }
    Ok(query)
}

pub fn table_range(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let query = query(args)?;
    if entry(keyspace, Kind::Table, &args[1])?.is_none() {
        return Ok(Reply::Pairs(Vec::new()));
    }
    let rows = with_table(keyspace, &args[1], |table, keyspace| Ok(table.select(keyspace, &query)?))?;
    keyspace.reply(rows.into_iter().flat_map(|(key, row)| [key, row]).map(Reply::bulk)).map(Reply::Pairs)
}

/// The parts that one of these commands is likely to need. `None` for any other.
pub fn foresee(command: &str, args: &[Arg], hints: &Arc<Hints>, mode: Mode) -> Option<Vec<(PartId, Mode)>> {
    let table = JsonTable::remembered(args.get(1).filter(|_| command.starts_with("table."))?, hints);
    Some(match (table, command, &args[2..]) {
        (Some(table), "table.range", _) => query(args).map(|it| table.foresee_query(&it)).unwrap_or_default(),
        (Some(table), _, [key, rest @ ..]) => table.foresee(key, rest.first().map(|row| &row[..]), mode),
        _ => Vec::new(),
    })
}
