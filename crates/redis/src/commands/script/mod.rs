//! `EVAL` and its kin.
//!
//! A script's text is an object like any other, named by its digest. So `EVALSHA` works on every node,
//! from a read-only copy, and survives restarts.

mod bit;
mod caller;
mod cjson;
mod cmsgpack;
mod convert;
mod dry_run;
mod garbage;
mod guard;
mod hook;
mod json_decoder;
mod json_settings;
mod number_hash;
mod pattern;
mod sandbox;

use crate::commands::{Request, args::integer};
use crate::error::{Outcome, settle};
use crate::keyspace::{Entry, KeySet, Keyspace, Kind, client_name, reserved_key};
use crate::resp::{Arg, Reply};
use caller::Caller;
use dry_run::DryRun;
use harbor::Mode;
use harbor::internal::Age;
use sandbox::Sandbox;

const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";

/// All four of `EVAL`, `EVALSHA`, `EVAL_RO` and `EVALSHA_RO`.
pub fn eval(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let command = args[0].to_ascii_lowercase();
    let by_digest = command.starts_with(b"evalsha");
    if by_digest && args[1].len() != 40 {
        return Err(NO_SCRIPT.into());
    }
    let key_count =
        usize::try_from(integer(&args[2])?).map_err(|_| "ERR Number of keys can't be negative")?;
    let (keys, arguments) = args[3..]
        .split_at_checked(key_count)
        .ok_or("ERR Number of keys can't be greater than number of args")?;
    let source = match by_digest {
        true => stored(keyspace, &key(&args[1]))?.ok_or(NO_SCRIPT)?.data,
        false => args[1].clone().into(),
    };
    if !by_digest && !keyspace.read_only {
        remember(keyspace, &source, Some(Age::NEW))?;
    }
    let read_only = keyspace.read_only || never_writes(&source) || command.ends_with(b"_ro");
    let (database, keys) =
        (keyspace.database, Vec::from_iter(keys.iter().map(|key| client_name(key).to_vec())));
    let outcome = DryRun::around(keyspace, |keyspace, dry_run| {
        let caller = Caller {
            keyspace: keyspace.into(),
            dry_run: dry_run.into(),
            database: database.into(),
            read_only,
        };
        Sandbox::with(|sandbox| sandbox.run(&source, &keys, arguments, &caller))
    });
    // A script that fails is remembered all the same.
    keyspace.script_has_failed = outcome.is_err();
    Ok(settle(outcome)?)
}

/// Whether its first line says so.
pub fn never_writes(source: &[u8]) -> bool {
    memchr::memmem::find(sandbox::header(source), b"no-writes").is_some()
}

pub fn load(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    remember(keyspace, &args[2], None).map(|()| Reply::bulk(digest(&args[2])))
}

/// A text that does not have its key's digest counts as missing.
fn stored(keyspace: &mut Keyspace, key: &[u8]) -> Outcome<Option<Entry>> {
    Ok(keyspace.get(key)?.filter(|entry| key_of(&entry.data) == key))
}

/// Stores a script that compiles, with an age or for good. It writes only if it must, since every node may hold a copy.
fn remember(keyspace: &mut Keyspace, source: &[u8], age: Option<i64>) -> Outcome<()> {
    let lasts = |known: &Entry| {
        known.expires.is_none() || age.is_some() && !Age::needs_renewal(known.envelope(), &known.data)
    };
    let key = key_of(source);
    let known = stored(keyspace, &key)?;
    if known.as_ref().is_some_and(lasts) {
        return Ok(());
    }
    if known.is_none() && age.is_some() && !keyspace.keeps_scripts {
        return Ok(());
    }
    Sandbox::with(|sandbox| sandbox.compile(source).map(drop))?;
    if known.is_none() && age.is_some() {
        keyspace.script_bytes += key.len() + source.len();
    }
    let entry = Entry::new(Kind::String, source.to_vec(), age);
    if age.is_some() { keyspace.put_script(&key, entry) } else { keyspace.put(&key, entry) }
}

pub fn exists(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let known = args[2..].iter().map(|digest| Ok(Reply::flag(stored(keyspace, &key(digest))?.is_some())));
    known.collect::<Outcome<_>>().map(Reply::Array)
}

/// Adds the scripts that a request needs. They are only read, except the first time.
pub fn declare(request: &Request, keys: &mut KeySet) {
    let mut reads = |key: Vec<u8>| keys.add(&key, Mode::Read);
    match (request.command.name, &request.args[1..]) {
        ("eval" | "eval_ro", [source, ..]) | ("script|load", [_, source]) => reads(key_of(source)),
        ("evalsha" | "evalsha_ro", [digest, ..]) => reads(key(digest)),
        ("script|exists", [_, digests @ ..]) => digests.iter().map(|digest| key(digest)).for_each(reads),
        _ => {}
    }
}

/// Where the script with this digest is kept.
pub fn key(digest: &[u8]) -> Vec<u8> {
    reserved_key("script", &digest[..digest.len().min(41)].to_ascii_lowercase())
}

fn key_of(source: &[u8]) -> Vec<u8> {
    key(digest(source).as_bytes())
}

fn digest(bytes: &[u8]) -> String {
    sha1_smol::Sha1::from(bytes).hexdigest()
}
