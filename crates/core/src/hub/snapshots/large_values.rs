//! The large values of recent snapshots, so that a home need only say that they have not changed.
//!
//! An entry says what an object held at the end of some epoch. That stays true, so nothing has to recall it.

use crate::context::Context;
use crate::table::Map;
use crate::types::{Epoch, ObjectId, Value};

/// What an entry costs beyond its value, roughly.
const ENTRY_BYTES: usize = 64;

/// Once the young entries fill a window they become the old ones. So what goes unused for that long is dropped.
#[derive(Default)]
pub(super) struct LargeValues {
    young: Map<ObjectId, (Epoch, Value)>,
    old: Map<ObjectId, (Epoch, Value)>,
    young_bytes: usize,
}

impl LargeValues {
    pub fn get(&mut self, cx: &Context, object: ObjectId) -> Option<(Epoch, Value)> {
        if let Some(entry) = self.young.get(&object) {
            return Some(entry.clone());
        }
        self.old.remove(&object).inspect(|(as_of, value)| self.note(cx, object, *as_of, value))
    }

    pub fn note(&mut self, cx: &Context, object: ObjectId, as_of: Epoch, value: &Value) {
        if value.len() <= cx.settings.limits.light_bytes() {
            return;
        }
        if self.young_bytes >= cx.settings.limits.window_bytes {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        let replaced = self.young.insert(object, (as_of, value.clone()));
        self.young_bytes += value.len() + ENTRY_BYTES;
        self.young_bytes -= replaced.map_or(0, |(_, value)| value.len() + ENTRY_BYTES);
    }
}
