//! Commands for keys of any type.

use super::args::{Options, database};
use crate::error::{NO_SUCH_KEY, Outcome, SYNTAX};
use crate::keyspace::{Database, Keyspace, type_name};
use crate::resp::{Arg, Reply};

const SAME_OBJECT: &str = "ERR source and destination objects are the same";

pub fn del(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    args[1..].iter().map(|key| keyspace.delete(key).map(usize::from)).sum::<Outcome<_>>().map(Reply::count)
}

pub fn exists(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let found = args[1..].iter().map(|key| keyspace.get(key).map(|entry| usize::from(entry.is_some())));
    found.sum::<Outcome<_>>().map(Reply::count)
}

pub fn type_of(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    Ok(Reply::Status(keyspace.get(&args[1])?.map_or("none", |entry| type_name(entry.kind)).into()))
}

pub fn rename(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let entry = keyspace.get(&args[1])?.ok_or(NO_SUCH_KEY)?;
    if args[1] != args[2] {
        keyspace.delete(&args[1])?;
        keyspace.put_moved(&args[2], entry)?;
    }
    Ok(Reply::OK)
}

pub fn renamenx(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    keyspace.get(&args[1])?.ok_or(NO_SUCH_KEY)?;
    let vacant = keyspace.get(&args[2])?.is_none();
    if vacant {
        rename(keyspace, args)?;
    }
    Ok(Reply::flag(vacant))
}

pub fn move_key(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    database(&args[2])?;
    let (source, target) = (&args[1], &args[3]);
    if source == target {
        return Err(SAME_OBJECT.into());
    }
    match keyspace.get(source)? {
        Some(entry) if keyspace.get(target)?.is_none() => {
            keyspace.delete(source)?;
            keyspace.put_moved(target, entry).map(|()| Reply::flag(true))
        }
        _ => Ok(Reply::flag(false)),
    }
}

/// The database that it names, and whether it replaces.
pub fn copy_options(args: &[Arg]) -> Outcome<(Option<Database>, bool)> {
    let (mut options, mut target, mut replace) = (Options(&args[3..]), None, false);
    while let Some(word) = options.word() {
        match &word[..] {
            b"replace" => replace = true,
            b"db" => target = Some(database(options.value()?)?),
            _ => return Err(SYNTAX.into()),
        }
    }
    Ok((target, replace))
}

pub fn copy(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let (_, replace) = copy_options(args)?;
    if args[1] == args[2] {
        return Err(SAME_OBJECT.into());
    }
    match keyspace.get(&args[1])? {
        Some(entry) if replace || keyspace.get(&args[2])?.is_none() => {
            let is_sorted_set = entry.kind == harbor::Kind::SortedSet;
            if !(is_sorted_set
                && super::sorted_sets::copy_members(keyspace, &args[1], &args[2], entry.expires)?)
            {
                let copy = keyspace.duplicate(entry)?;
                keyspace.put_moved(&args[2], copy)?
            }
        }
        _ => return Ok(Reply::flag(false)),
    }
    Ok(Reply::flag(true))
}
