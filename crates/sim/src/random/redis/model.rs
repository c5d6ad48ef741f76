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

/// A key's number says what it holds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum KeyType {
    String,
    List,
    Set,
    SortedSet,
}

/// Each shows what it finds, except `Append`, which leaves it for the next to see, and `Push`. Values and items end
/// in a comma. A collection is modelled as the string of its items, in order.
#[derive(Clone, Copy, Debug)]
pub(super) enum Command {
    Get(Key),
    Set(Key, Number),
    SetIfMissing(Key, Number),
    SetExpiring(Key, Number, Duration),
    Append(Key, Number),
    Delete(Key),
    /// To a list, whose length is the reply, or to a set or a sorted set.
    Push(Key, Number),
    /// Takes the first item, or any member of a set. It may wait, and with a zero for ever.
    Pop(Key, Option<Duration>),
    /// From the front of one list to the back of another.
    Move(Key, Key, Duration),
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

impl KeyType {
    pub fn of(key: Key) -> KeyType {
        if key < 15 {
            KeyType::String
        } else {
            [KeyType::List, KeyType::Set, KeyType::SortedSet][usize::from(key % 3)]
        }
    }

    /// Puts a collection's items in its order, and joins them. A set's order is made up.
    fn arrange<'a>(self, items: impl Iterator<Item = &'a str>) -> String {
        let mut items = Vec::from_iter(items);
        match self {
            KeyType::String | KeyType::List => {}
            KeyType::Set => items.sort_unstable(),
            KeyType::SortedSet => {
                items.sort_by_key(|item| (item.trim_end_matches(',').parse().ok().map(score), *item))
            }
        }
        items.concat()
    }
}

/// Many share one.
fn score(value: Number) -> i64 {
    i64::from(value % 11) - 5
}

impl Command {
    pub fn key(self) -> Key {
        use Command::*;
        match self {
            Get(key) | Delete(key) | Watch(key, _) | Push(key, _) | Pop(key, _) | Move(key, ..) => key,
            Set(key, _) | SetIfMissing(key, _) | SetExpiring(key, ..) | Append(key, _) => key,
        }
    }

    /// The value that it may write.
    pub fn value(self) -> Option<Number> {
        use Command::*;
        match self {
            Set(_, value)
            | SetIfMissing(_, value)
            | SetExpiring(_, value, _)
            | Append(_, value)
            | Push(_, value) => Some(value),
            Get(_) | Delete(_) | Watch(..) | Pop(..) | Move(..) => None,
        }
    }

    /// Whether it can make a key vanish, which leaves no trace of who did it.
    pub fn may_remove(self) -> bool {
        matches!(self, Command::Delete(_) | Command::SetExpiring(..))
    }

    /// Leaves of an array only the items in it, as one string.
    pub fn condense(self, reply: Reply) -> Reply {
        let Reply::Array(parts) = &reply else { return reply };
        let items = parts.iter().filter_map(|part| match part {
            Reply::Text(item) if item.ends_with(',') => Some(&item[..]),
            _ => None,
        });
        // Any other order than a set's is part of the answer.
        let kind = if KeyType::of(self.key()) == KeyType::Set { KeyType::Set } else { KeyType::List };
        Some(kind.arrange(items)).filter(|items| !items.is_empty()).map_or(Reply::Nil, Reply::Text)
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let kind = KeyType::of(self.key());
        // The connection pads an item at its underscore.
        let item =
            |value: &Number| if value.is_multiple_of(4) { format!("{value},") } else { format!("{value},_") };
        match self {
            Command::Get(key) => match kind {
                KeyType::String => write!(f, "GET k{key}"),
                KeyType::List => write!(f, "LRANGE k{key} 0 -1"),
                KeyType::Set => write!(f, "SMEMBERS k{key}"),
                KeyType::SortedSet => write!(f, "ZRANGE k{key} 0 -1"),
            },
            Command::Push(key, value) => match kind {
                KeyType::Set => write!(f, "SADD k{key} {}", item(value)),
                KeyType::SortedSet => write!(f, "ZADD k{key} {} {}", score(*value), item(value)),
                _ => write!(f, "RPUSH k{key} {}", item(value)),
            },
            Command::Pop(key, wait) => {
                let name = match kind {
                    KeyType::Set => "SPOP",
                    KeyType::SortedSet => "ZPOPMIN",
                    _ => "LPOP",
                };
                match wait {
                    Some(wait) => write!(f, "B{name} k{key} {}", wait.as_secs_f64()),
                    None => write!(f, "{name} k{key}"),
                }
            }
            Command::Move(from, to, wait) => {
                write!(f, "BLMOVE k{from} k{to} LEFT RIGHT {}", wait.as_secs_f64())
            }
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
    /// Runs a command at a moment when a clock may show any time in `clock`. Returns its reply.
    /// `seen` is the one that the client got, which says what member a set gave up.
    pub fn apply(&mut self, command: Command, seen: Option<&Reply>, clock: &RangeInclusive<Time>) -> Reply {
        let key = command.key();
        let old = self.entries.get(&key).cloned();
        let entry = |before: &str, value, expires| {
            Some(Stored { value: format!("{before}{value},").into(), expires })
        };
        match (command, &old) {
            (Command::Push(_, value), _) => {
                return Reply::Text(self.push(key, &format!("{value},")).to_string());
            }
            (Command::Pop(..), _) => return self.pop(key, seen).map_or(Reply::Nil, Reply::Text),
            (Command::Move(_, to, _), _) => {
                return self
                    .pop(key, seen)
                    .inspect(|item| _ = self.push(to, item))
                    .map_or(Reply::Nil, Reply::Text);
            }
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

    /// How many watched keys are untouched.
    pub fn watches(&self) -> usize {
        self.untouched.len()
    }

    pub fn text(&self, key: Key) -> &str {
        self.entries.get(&key).map_or("", |entry| &entry.value)
    }

    fn items(&self, key: Key) -> impl Iterator<Item = &str> {
        self.entries.get(&key).into_iter().flat_map(|entry| entry.value.split_inclusive(','))
    }

    fn write_items(&mut self, key: Key, items: String) {
        self.write(key, (!items.is_empty()).then(|| Stored { value: items.into(), expires: None }));
    }

    fn push(&mut self, key: Key, item: &str) -> usize {
        self.write_items(key, KeyType::of(key).arrange(self.items(key).chain([item])));
        if KeyType::of(key) == KeyType::List { self.items(key).count() } else { 1 }
    }

    fn pop(&mut self, key: Key, seen: Option<&Reply>) -> Option<String> {
        let is_seen = |item: &&str| matches!(seen, Some(Reply::Text(text)) if text == item);
        let chosen = self.items(key).find(is_seen).filter(|_| KeyType::of(key) == KeyType::Set);
        let taken = chosen.or(self.items(key).next())?.to_owned();
        self.write_items(key, self.items(key).filter(|&item| item != taken).collect());
        Some(taken)
    }

    fn write(&mut self, key: Key, entry: Option<Stored>) {
        self.untouched.retain(|&(watched, _)| watched != key);
        match entry {
            Some(entry) => self.entries.insert(key, entry),
            None => self.entries.remove(&key),
        };
    }
}
