//! Commands that set and read when a key expires.

use super::args::{integer, is};
use crate::error::{Error, Outcome, quoted};
use crate::keyspace::{Entry, Keyspace};
use crate::resp::{Arg, Reply};

/// How a command spells a moment: as the options of `SET` of the same names do.
#[derive(Clone, Copy, PartialEq)]
pub enum Unit {
    Ex,
    Px,
    ExAt,
    PxAt,
}

impl Unit {
    fn millis(self) -> i64 {
        if matches!(self, Unit::Ex | Unit::ExAt) { 1000 } else { 1 }
    }

    fn origin(self, now: i64) -> i64 {
        if matches!(self, Unit::Ex | Unit::Px) { now } else { 0 }
    }

    /// In Unix milliseconds.
    pub fn moment(self, amount: i64, now: i64) -> Option<i64> {
        amount.checked_mul(self.millis())?.checked_add(self.origin(now))
    }
}

pub fn invalid_time(args: &[Arg]) -> Error {
    format!("ERR invalid expire time in '{}' command", quoted(&args[0]).to_lowercase()).into()
}

/// A moment that has already come deletes the key.
pub fn expire_at(keyspace: &mut Keyspace, key: &[u8], entry: Entry, moment: i64) -> Outcome<()> {
    match moment <= keyspace.now() {
        true => keyspace.delete(key).map(drop),
        false => keyspace.put(key, Entry { expires: Some(moment), ..entry }),
    }
}

pub fn expire(keyspace: &mut Keyspace, args: &[Arg], unit: Unit) -> Outcome {
    const CONDITIONS: [&str; 4] = ["nx", "xx", "gt", "lt"];
    if let Some(other) = args[3..].iter().find(|arg| !CONDITIONS.iter().any(|word| is(arg, word))) {
        return Err(format!("ERR Unsupported option {}", quoted(other)).into());
    }
    let [nx, xx, gt, lt] = CONDITIONS.map(|word| args[3..].iter().any(|arg| is(arg, word)));
    if nx && (xx || gt || lt) {
        return Err("ERR NX and XX, GT or LT options at the same time are not compatible".into());
    }
    if gt && lt {
        return Err("ERR GT and LT options at the same time are not compatible".into());
    }
    let moment = unit.moment(integer(&args[2])?, keyspace.now()).ok_or_else(|| invalid_time(args))?;
    let allowed = |entry: &Entry| match entry.expires {
        Some(old) => !(nx || gt && moment <= old || lt && moment >= old),
        None => !(xx || gt),
    };
    let Some(entry) = keyspace.get(&args[1])?.filter(allowed) else { return Ok(Reply::flag(false)) };
    expire_at(keyspace, &args[1], entry, moment)?;
    Ok(Reply::flag(true))
}

pub fn ttl(keyspace: &mut Keyspace, args: &[Arg], unit: Unit) -> Outcome {
    Ok(Reply::Integer(match keyspace.get(&args[1])?.map(|entry| entry.expires) {
        None => -2,
        Some(None) => -1,
        Some(Some(moment)) => {
            if matches!(unit, Unit::Ex | Unit::Px) {
                keyspace.note_time_to_live(&args[1]);
            }
            (moment - unit.origin(keyspace.now())).saturating_add(unit.millis() / 2) / unit.millis()
        }
    }))
}

pub fn persist(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let Some(entry) = keyspace.get(&args[1])?.filter(|entry| entry.expires.is_some()) else {
        return Ok(Reply::flag(false));
    };
    keyspace.put(&args[1], Entry { expires: None, ..entry })?;
    Ok(Reply::flag(true))
}
