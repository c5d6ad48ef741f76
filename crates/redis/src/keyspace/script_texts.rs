//! The texts that `EVAL` stores. Like a mark, one does no harm if it is committed alone, or twice.
//!
//! So a run that writes nothing else can leave them to a transaction of their own, and keep to its snapshot.

use super::{Entry, Keyspace, Kind, Layer, RESERVED};
use crate::error::Outcome;
use harbor::internal::Age;

pub struct ScriptText {
    pub key: Vec<u8>,
    source: Vec<u8>,
}

impl Keyspace<'_> {
    pub fn put_script(&mut self, key: &[u8], entry: Entry) -> Outcome<()> {
        let noticeable = self.top().noticeable;
        let outcome = self.put(key, entry);
        self.top().noticeable = noticeable;
        outcome
    }

    /// Takes its writes back and returns them, if all are such texts.
    pub fn take_script_texts(&mut self) -> Vec<ScriptText> {
        let Layer { writes, parts, noticeable, .. } = self.top();
        if *noticeable || !parts.is_empty() || !writes.keys().all(|key| holds_script(key)) {
            return Vec::new();
        }
        let text = |(key, entry): (_, Option<Entry>)| {
            entry.map(|entry| ScriptText { key, source: entry.data.to_vec() })
        };
        std::mem::take(self.top()).writes.into_iter().filter_map(text).collect()
    }

    /// Does nothing if it has been stored or renewed since it was taken.
    pub fn store_script_text(&mut self, ScriptText { key, source }: &ScriptText) -> Outcome<()> {
        match self.get(key)? {
            Some(known)
                if known.data[..] == source[..] && !Age::needs_renewal(known.envelope(), &known.data) =>
            {
                Ok(())
            }
            _ => self.put_script(key, Entry::new(Kind::String, source.clone(), Some(Age::NEW))),
        }
    }
}

/// Whether this is where some script is kept. Whatever runs a script declares that key.
pub fn holds_script(key: &[u8]) -> bool {
    key.strip_prefix(RESERVED).is_some_and(|name| name.starts_with(b"script:"))
}
