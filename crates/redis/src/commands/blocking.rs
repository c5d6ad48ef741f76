//! The blocking pops. Each function here tries once, and gives nil if there is nothing to take. That is all that
//! happens inside `MULTI` or a script. Otherwise the session has the transaction wait: see `session/blocked.rs`.

use super::args::MultiPop;
use super::lists::{self, End};
use super::sorted_sets::{self, Extreme};
use crate::error::Outcome;
use crate::keyspace::{Keyspace, client_name};
use crate::resp::{Arg, Reply};
use std::time::Duration;

/// How long a blocking pop may wait. `None` is for ever.
pub fn timeout(args: &[Arg]) -> Outcome<Option<Duration>> {
    let comes_first = args[0].to_ascii_lowercase().ends_with(b"mpop");
    let text = str::from_utf8(&args[if comes_first { 1 } else { args.len() - 1 }]).unwrap_or_default();
    let seconds = text.parse::<f64>().ok().filter(|seconds| !seconds.is_nan());
    match (seconds.ok_or("ERR timeout is not a float or out of range")? * 1000.0).ceil() {
        0.0 => Ok(None),
        ..0.0 => Err("ERR timeout is negative".into()),
        millis if millis < i64::MAX as f64 => Ok(Some(Duration::from_millis(millis as u64))),
        _ => Err("ERR timeout is out of range".into()),
    }
}

pub fn bpop(keyspace: &mut Keyspace, args: &[Arg], end: End) -> Outcome {
    timeout(args)?;
    for key in &args[1..args.len() - 1] {
        if let Some(items) = lists::take(keyspace, key, end, 1)? {
            return Ok(Reply::bulks(
                [client_name(key)].into_iter().chain(items.iter().map(|item| &item[..])),
            ));
        }
    }
    Ok(Reply::NilArray)
}

pub fn bzpop(keyspace: &mut Keyspace, args: &[Arg], from: Extreme) -> Outcome {
    timeout(args)?;
    sorted_sets::pop_first(keyspace, &args[1..args.len() - 1], from)
}

pub fn blmove(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    transfer(keyspace, args, End::parse(&args[3])?, End::parse(&args[4])?)
}

pub fn transfer(keyspace: &mut Keyspace, args: &[Arg], from: End, to: End) -> Outcome {
    timeout(args)?;
    lists::transfer(keyspace, args, from, to)
}

pub fn blmpop(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    MultiPop::parse(&args[2..], End::parse)?;
    timeout(args)?;
    lists::lmpop(keyspace, &args[1..])
}

pub fn bzmpop(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    MultiPop::parse(&args[2..], Extreme::parse)?;
    timeout(args)?;
    sorted_sets::zmpop(keyspace, &args[1..])
}
