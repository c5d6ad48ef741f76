//! The table's part in [waiting](crate::hub::waiters).

use super::ObjectTable;
use crate::types::{ObjectId, Value};

impl ObjectTable {
    /// The copy that is here, if any. From now on, [`ObjectTable::next_disturbed`] says when it is written or leaves.
    pub fn watch(&mut self, object: ObjectId) -> Option<&Value> {
        let slot = self.slots.get_mut(object)?;
        slot.watched = true;
        slot.transfer.as_ref().map(|transfer| &transfer.value)
    }

    pub fn unwatch(&mut self, object: ObjectId) {
        if let Some(slot) = self.slots.get_mut(object) {
            slot.watched = false;
        }
    }

    pub fn is_watched(&self, object: ObjectId) -> bool {
        self.slots.get(object).is_some_and(|slot| slot.watched)
    }

    pub fn next_disturbed(&mut self) -> Option<ObjectId> {
        self.disturbed.pop_front()
    }
}
