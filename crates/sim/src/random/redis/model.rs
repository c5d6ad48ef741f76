//! What one Redis server would answer. It shares no code with the real commands.

use super::connection::Reply;
use harbor_core::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

/// Keys are `k0`, `k1`, and so on.
pub(super) type Key = u8;
/// Numbers are given out once: to each value, each token, and each attempt of a `WATCH` loop.
pub(super) type Number = u32;

/// Each shows what it finds, except `Append`, which leaves it for the next to see.
#[derive(Clone, Copy, Debug)]
pub(super) enum Command {
    Get(Key),
    Set(Key, Number),
    SetIfMissing(Key, Number),
    SetExpiring(Key, Number, Duration),
    Append(Key, Number),
    Delete(Key),
    /// For this attempt.
    Watch(Key, Number),
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Store {
    entries: BTreeMap<Key, Stored>,
    /// Keys that have not been written since this attempt watched them.
    untouched: BTreeSet<(Key, Number)>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Stored {
    value: Rc<str>,
    /// Clocks differ, and a client does not know just when its command ran.
    expires: Option<RangeInclusive<Time>>,
}

impl Command {
    pub fn key(self) -> Key {
        use Command::*;
        match self {
            Get(key) | Delete(key) | Watch(key, _) => key,
            Set(key, _) | SetIfMissing(key, _) | SetExpiring(key, ..) | Append(key, _) => key,
        }
    }

    /// The value that it may write.
    pub fn value(self) -> Option<Number> {
        use Command::*;
        match self {
            Set(_, value) | SetIfMissing(_, value) | SetExpiring(_, value, _) | Append(_, value) => {
                Some(value)
            }
            Get(_) | Delete(_) | Watch(..) => None,
        }
    }

    /// Whether it can make a key vanish, which leaves no trace of who did it.
    pub fn may_remove(self) -> bool {
        matches!(self, Command::Delete(_) | Command::SetExpiring(..))
    }

    /// Whether the reply holds what the key held before.
    pub fn shows_value(self) -> bool {
        !matches!(self, Command::Append(..) | Command::Watch(..))
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Command::Get(key) => write!(f, "GET k{key}"),
            Command::Set(key, value) => write!(f, "SET k{key} {value}, GET"),
            Command::SetIfMissing(key, value) => write!(f, "SET k{key} {value}, NX GET"),
            Command::SetExpiring(key, value, life) => {
                write!(f, "SET k{key} {value}, PX {} GET", life.as_millis())
            }
            Command::Append(key, value) => write!(f, "APPEND k{key} {value},"),
            Command::Delete(key) => write!(f, "GETDEL k{key}"),
            Command::Watch(key, _) => write!(f, "WATCH k{key}"),
        }
    }
}

impl Store {
    /// Runs a command at a moment when a clock may show any time in `clock`. Returns what the key held.
    pub fn apply(&mut self, command: Command, clock: &RangeInclusive<Time>) -> Reply {
        let key = command.key();
        let old = self.entries.get(&key).cloned();
        let entry = |before: &str, value, expires| {
            Some(Stored { value: format!("{before}{value},").into(), expires })
        };
        match (command, &old) {
            (Command::Get(_), _) | (Command::SetIfMissing(..), Some(_)) | (Command::Delete(_), None) => {}
            (Command::Watch(_, attempt), _) => drop(self.untouched.insert((key, attempt))),
            (Command::Delete(_), Some(_)) => self.write(key, None),
            (Command::Append(_, value), Some(old)) => {
                self.write(key, entry(&old.value, value, old.expires.clone()))
            }
            (Command::Set(_, value) | Command::SetIfMissing(_, value) | Command::Append(_, value), _) => {
                self.write(key, entry("", value, None))
            }
            (Command::SetExpiring(_, value, life), _) => {
                self.write(key, entry("", value, Some(*clock.start() + life..=*clock.end() + life)))
            }
        }
        old.map_or(Reply::Nil, |old| Reply::Text(old.value.to_string()))
    }

    /// The states that a command on `key` may find at such a moment: with it, without it, or either.
    pub fn after_expiry(self, key: Key, clock: &RangeInclusive<Time>) -> Vec<Store> {
        let expires = self.entries.get(&key).and_then(|entry| entry.expires.clone());
        let Some(expires) = expires.filter(|expires| expires.start() <= clock.end()) else {
            return vec![self];
        };
        let mut without = self.clone();
        without.write(key, None);
        if expires.end() < clock.start() { vec![without] } else { vec![self, without] }
    }

    /// Ends an attempt's watch on a key, and returns whether the key is untouched.
    pub fn unwatch(&mut self, key: Key, attempt: Number) -> bool {
        self.untouched.remove(&(key, attempt))
    }

    fn write(&mut self, key: Key, entry: Option<Stored>) {
        self.untouched.retain(|&(watched, _)| watched != key);
        match entry {
            Some(entry) => self.entries.insert(key, entry),
            None => self.entries.remove(&key),
        };
    }
}
