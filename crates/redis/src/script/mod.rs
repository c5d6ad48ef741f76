//! `EVAL` and its kin.
//!
//! A script's text is an object like any other, named by its digest. So `EVALSHA` works on every node,
//! from a read-only copy, and survives restarts.

mod cjson;
mod convert;
mod guard;
mod pattern;
mod sandbox;

use crate::commands::{Request, args::integer};
use crate::error::{Outcome, settle};
use crate::keyspace::{Entry, KeySet, Keyspace, Kind, reserved_key};
use crate::limits;
use crate::resp::{Arg, Reply};
use harbor::Mode;
use sandbox::Script;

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
        true => keyspace.get(&key(&args[1]))?.ok_or(NO_SCRIPT)?.data,
        false => args[1].clone().into(),
    };
    let script = Script::compile(&source)?;
    if !by_digest && !keyspace.read_only && keyspace.get(&key_of(&source))?.is_none() {
        let expires = Some(keyspace.after(limits::SCRIPT_RETENTION));
        keyspace.put(&key_of(&source), Entry::new(Kind::String, source.to_vec(), expires))?;
    }
    let read_only = keyspace.read_only || command.ends_with(b"_ro");
    // A script that fails is remembered all the same.
    Ok(settle(keyspace.attempt(|keyspace| script.run(keyspace, keys, arguments, read_only)))?)
}

pub fn load(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let source = &args[2];
    Script::compile(source)?;
    if keyspace.get(&key_of(source))?.is_none_or(|known| known.expires.is_some()) {
        keyspace.put(&key_of(source), Entry::new(Kind::String, source.clone(), None))?;
    }
    Ok(Reply::bulk(digest(source)))
}

pub fn exists(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let known = args[2..].iter().map(|digest| Ok(Reply::flag(keyspace.get(&key(digest))?.is_some())));
    known.collect::<Outcome<_>>().map(Reply::Array)
}

/// Adds the scripts that a request needs. They are only read, except the first time, which costs a retry.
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
