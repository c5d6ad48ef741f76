//! Trying rows against a table's indexes, with no table.

use super::Declared;
use super::write::{Edits, check_key};
use crate::encoding::ordered::AnyKey;
use crate::tree::schema::{Index, Schema};

/// Refuses the rows that an empty table with these indexes would.
pub(crate) struct Trial {
    schema: Schema,
    /// Only of the unique indexes.
    entries: Edits,
}

impl Trial {
    pub fn new(indexes: &[Index]) -> Result<Trial, String> {
        let schema = Declared { indexes: indexes.into(), ..Declared::default() }.schema((0, 0))?;
        Ok(Trial { schema, entries: Edits::default() })
    }

    pub fn add(&mut self, key: &[u8], row: &[u8]) -> Result<(), String> {
        check_key(key)?;
        if AnyKey::parse(key).is_none_or(|key| key.has_float()) {
            return Err("a row's key cannot hold a float".into());
        }
        for stored in self.schema.kept() {
            let entry = self.schema.entry(stored, key, row)?;
            if stored.index.is_unique {
                self.entries.add(stored, entry).map_err(|error| error.to_string())?;
            }
        }
        Ok(())
    }
}
