//! Commands for strings, and for the numbers that they hold.

use super::args::{Options, add, integer};
use super::expiry::{Unit, expire_at, invalid_time, persist};
use super::float::{Float, NOT_A_FLOAT};
use crate::error::{Error, Outcome, REPLY_TOO_LARGE, SYNTAX, quoted};
use crate::keyspace::{Data, Entry, Keyspace, Kind, check_size};
use crate::limits;
use crate::resp::{Arg, Reply};

fn string(keyspace: &mut Keyspace, key: &[u8]) -> Outcome<Option<Data>> {
    Ok(keyspace.get_as(Kind::String, key)?.map(|entry| entry.data))
}

fn overwrite(keyspace: &mut Keyspace, key: &[u8], value: &[u8], expires: Option<i64>) -> Outcome<()> {
    keyspace.put(key, Entry::new(Kind::String, value.to_vec(), expires))
}

/// Reads a time to live, which here must be positive.
fn moment(unit: Unit, amount: &[u8], now: i64, args: &[Arg]) -> Outcome<i64> {
    let amount = integer(amount)?;
    unit.moment(amount, now).filter(|_| amount > 0).ok_or_else(|| invalid_time(args))
}

/// The options of `SET` and `GETEX`.
#[derive(Default)]
struct SetOptions<'a> {
    only_if_exists: Option<bool>,
    get: bool,
    keep_ttl: bool,
    persist: bool,
    expiry: Option<(Unit, &'a [u8])>,
}

impl<'a> SetOptions<'a> {
    fn parse(words: &'a [Arg]) -> Outcome<SetOptions<'a>> {
        let (mut words, mut options) = (Options(words), SetOptions::default());
        while let Some(word) = words.word() {
            let mut expiry = |unit| -> Outcome<bool> {
                Ok(options.expiry.replace((unit, words.value()?)).is_some_and(|(old, _)| old != unit))
            };
            let contradicts = match &word[..] {
                b"nx" => options.only_if_exists.replace(false) == Some(true),
                b"xx" => options.only_if_exists.replace(true) == Some(false),
                b"ex" => expiry(Unit::Ex)?,
                b"px" => expiry(Unit::Px)?,
                b"exat" => expiry(Unit::ExAt)?,
                b"pxat" => expiry(Unit::PxAt)?,
                other => {
                    options.get |= other == b"get";
                    options.keep_ttl |= other == b"keepttl";
                    options.persist |= other == b"persist";
                    !matches!(other, b"get" | b"keepttl" | b"persist")
                }
            };
            if contradicts || options.expiry.is_some() && (options.keep_ttl || options.persist) {
                return Err(SYNTAX.into());
            }
        }
        Ok(options)
    }
}

pub fn get(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::bulk_or_nil(string(keyspace, &args[1])?.as_deref()))
}

pub fn set(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let options = Some(SetOptions::parse(&args[3..])?).filter(|options| !options.persist).ok_or(SYNTAX)?;
    let expires =
        options.expiry.map(|(unit, amount)| moment(unit, amount, keyspace.now(), args)).transpose()?;
    let previous = options.get.then(|| get(keyspace, args)).transpose()?;
    let old = keyspace.get(&args[1])?;
    if options.only_if_exists.is_some_and(|wanted| wanted != old.is_some()) {
        return Ok(previous.unwrap_or(Reply::Nil));
    }
    let kept = old.filter(|_| options.keep_ttl).and_then(|old| old.expires);
    overwrite(keyspace, &args[1], &args[2], expires.or(kept))?;
    Ok(previous.unwrap_or(Reply::OK))
}

pub fn setex(keyspace: &mut Keyspace, args: &[Arg], unit: Unit) -> Outcome {
    let expires = moment(unit, &args[2], keyspace.now(), args)?;
    overwrite(keyspace, &args[1], &args[3], Some(expires)).map(|()| Reply::OK)
}

pub fn getset(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let previous = get(keyspace, args)?;
    overwrite(keyspace, &args[1], &args[2], None).map(|()| previous)
}

pub fn getdel(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let previous = get(keyspace, args)?;
    keyspace.delete(&args[1]).map(|_| previous)
}

pub fn getex(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let options = SetOptions::parse(&args[2..])?;
    if options.only_if_exists.is_some() || options.get || options.keep_ttl {
        return Err(SYNTAX.into());
    }
    let Some(entry) = keyspace.get_as(Kind::String, &args[1])? else { return Ok(Reply::Nil) };
    let reply = Reply::bulk(&*entry.data);
    if let Some((unit, amount)) = options.expiry {
        let expires = moment(unit, amount, keyspace.now(), args)?;
        expire_at(keyspace, &args[1], entry, expires)?;
    } else if options.persist {
        persist(keyspace, args)?;
    }
    Ok(reply)
}

pub fn mget(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let mut room = limits::REPLY_BYTES;
    let values = args[1..].iter().map(|key| {
        let entry = keyspace.get(key)?.filter(|entry| entry.kind.is_string());
        let value = Reply::bulk_or_nil(entry.as_ref().map(|entry| &*entry.data));
        room = room.checked_sub(value.size()).ok_or(REPLY_TOO_LARGE)?;
        Ok(value)
    });
    values.collect::<Outcome<_>>().map(Reply::Array)
}

pub fn mset(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    pairs(args, 1)?.try_for_each(|(key, value)| overwrite(keyspace, key, value, None))?;
    Ok(Reply::OK)
}

/// Also `SETNX`, which is the same with one pair.
pub fn msetnx(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    for (key, _) in pairs(args, 1)? {
        if keyspace.get(key)?.is_some() {
            return Ok(Reply::flag(false));
        }
    }
    mset(keyspace, args).map(|_| Reply::flag(true))
}

/// The arguments from `first` on, two by two.
pub fn pairs(args: &[Arg], first: usize) -> Outcome<impl Iterator<Item = (&[u8], &[u8])>> {
    match args[first..].as_chunks() {
        (pairs, []) => Ok(pairs.iter().map(|[name, value]| (&name[..], &value[..]))),
        _ => Err(Error::arity(&quoted(&args[0]).to_lowercase())),
    }
}

pub fn strlen(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::count(string(keyspace, &args[1])?.map_or(0, |data| data.len())))
}

pub fn append(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let data = [&string(keyspace, &args[1])?.unwrap_or_default(), &args[2][..]].concat();
    let length = data.len();
    keyspace.update(Kind::String, &args[1], data).map(|()| Reply::count(length))
}

pub fn getrange(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (first, last) = (integer(&args[2])?, integer(&args[3])?);
    let data = string(keyspace, &args[1])?.unwrap_or_default();
    if first < 0 && last < first {
        return Ok(Reply::bulk(""));
    }
    let place = |index: i64| if index < 0 { (index + data.len() as i64).max(0) } else { index } as usize;
    Ok(Reply::bulk(data.get(place(first)..data.len().min(place(last) + 1)).unwrap_or_default()))
}

pub fn setrange(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let start = usize::try_from(integer(&args[2])?).map_err(|_| "ERR offset is out of range")?;
    if args[3].is_empty() {
        return strlen(keyspace, args);
    }
    let mut data = string(keyspace, &args[1])?.unwrap_or_default().to_vec();
    let end = start + args[3].len();
    check_size(end)?;
    let length = data.len().max(end);
    data.resize(length, 0);
    data[start..end].copy_from_slice(&args[3]);
    keyspace.update(Kind::String, &args[1], data).map(|()| Reply::count(length))
}

pub fn increase(keyspace: &mut Keyspace, key: &[u8], increment: i64) -> Outcome {
    let sum = add(string(keyspace, key)?.map_or(Ok(0), |data| integer(&data))?, increment)?;
    keyspace.update(Kind::Integer, key, sum.to_string().into_bytes()).map(|()| Reply::Integer(sum))
}

pub fn incrby(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    increase(keyspace, &args[1], integer(&args[2])?)
}

pub fn decrby(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    increase(keyspace, &args[1], integer(&args[2])?.checked_neg().ok_or("ERR decrement would overflow")?)
}

pub fn incrbyfloat(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let old = string(keyspace, &args[1])?.map_or(Some(Float::ZERO), |data| Float::parse(&data));
    let sum = old.ok_or(NOT_A_FLOAT)?.plus(Float::parse(&args[2]).ok_or(NOT_A_FLOAT)?)?;
    keyspace.update(Kind::String, &args[1], sum.clone().into_bytes()).map(|()| Reply::bulk(sum))
}
