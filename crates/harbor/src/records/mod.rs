//! Records and a table's rows as JSON, for clients that have no library, and for exports and imports. The form is the feed's.
//!
//! Such a client may write only what conforms to a [type](ValueType) that a program has stored, so the program can read it.

mod export;
mod import;
mod line;
mod loading;
mod sequences;
mod shared_types;
mod table;
#[cfg(test)]
mod tests;
mod wanted;

pub use crate::encoding::json::{check_integers, shows, to_text};
pub use crate::encoding::value_type::{Presence, RecordField, TableTypes, Trust, ValueType};
pub use ciborium::Value;
pub use export::{Export, Scope};
pub use import::{Import, Unfit, users_key};
pub use line::{Definition, FileLine, Json};
pub use loading::{ComparedLoad, Load, LoadFindings};
pub use shared_types::{SHARED_TYPES, SharedTypes};
pub use table::{JsonQuery, JsonTable, key_of};
pub use wanted::Existing;

use crate::body::stack::with_room;
use crate::collections::Item;
use crate::encoding::{json, typed};

pub fn to_json(record: &Item) -> String {
    with_room(|| json::to_text(&record.to_value()))
}

/// What to store for this JSON in the place of `old`.
fn item_of(of: &ValueType, new: &Value, old: Option<&Item>, trust: Trust) -> Result<Item, String> {
    with_room(|| {
        let old_value = old.map(Item::to_value);
        let value = of.conform(new, old_value.as_ref(), trust)?;
        match old.filter(|_| old_value.as_ref() == Some(&value)) {
            Some(old) => Ok(old.clone()),
            None => typed::encode(&value).map(|(kind, bytes)| Item { kind, bytes }),
        }
    })
}
