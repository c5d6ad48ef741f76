//! Hollow objects: those that are here without their values.
//!
//! Nobody knows how large an object is before it comes, and even a dropped turn must gather its objects (trap 9). So a few
//! small requests can call for gigabytes. But only the right to use an object has to travel, since its home gets every
//! write. An object is made *hollow* if its link is full, or the table is. It keeps its size, and moves through wait queues
//! like any other. A turn that has all its objects, and is not too large, has them *refilled* from their homes.
//!
//! Invariant: nobody writes an object while it is hollow here. So its value is what its home has, once that has applied the
//! epoch that is open there as the question comes. An answer counts only if the object has stayed here since the question.

use super::ObjectTable;
use crate::context::Context;
use crate::types::messages::{ObjectTransfer, Ticket, ToHub};
use crate::types::planted::Bug;
use crate::types::{ObjectId, Rare, Value};

impl ObjectTransfer {
    pub(in crate::hub) fn is_hollow(&self) -> bool {
        self.left_out > 0
    }

    /// Drops its value, if that is worth it. Hubs write their own objects past the table, so those stay whole.
    pub(in crate::hub) fn make_hollow(&mut self, cx: &mut Context, object: ObjectId) {
        let may = !object.is_internal() && !cx.planted(Bug::KeepEveryValue);
        if may && self.value.len() > cx.settings.limits.tiny_bytes() {
            cx.reached(Rare::ObjectMadeHollow);
            self.left_out = std::mem::take(&mut self.value).len() as u32;
        }
    }
}

impl ObjectTable {
    pub fn is_full(&self, cx: &Context) -> bool {
        self.value_bytes > cx.settings.limits.table_bytes
    }

    /// Empty if it is hollow.
    pub fn value_at_hand(&self, object: ObjectId) -> &[u8] {
        self.slot(object).and_then(|slot| slot.get()).map_or(&[], |value| value)
    }

    /// Makes an object hollow, unless a waiter or a turn needs its value.
    pub fn shed(&mut self, cx: &mut Context, object: ObjectId, needs_values: impl Fn(u64) -> bool) {
        if !self.is_watched(object)
            && !self.cleared_turns(object).any(needs_values)
            && let Some(&index) = self.index.get(object)
            && let Some(mut transfer) = self.slots[index].take()
        {
            self.value_bytes -= transfer.value.len();
            transfer.make_hollow(cx, object);
            self.value_bytes += transfer.value.len();
            self.slots[index].put(transfer);
        }
    }

    /// Asks a hollow object's home for its value, once.
    pub fn ask_for_refill(&mut self, cx: &mut Context, object: ObjectId) {
        self.refills.entry(object).or_insert_with(|| {
            self.last_refill += 1;
            let to = Ticket { cell: self.cell, number: self.last_refill };
            cx.send(self.flow_control.view.home_of(object), ToHub::Refill { object, to });
            to.number
        });
    }

    /// Returns whether the answer counts.
    pub fn refill(&mut self, cx: &mut Context, object: ObjectId, number: u64, value: Value) -> bool {
        if self.refills.get(&object) != Some(&number) {
            return false;
        }
        self.refills.remove(&object);
        let Some(slot) = self.slot_mut(object).filter(|slot| slot.is_hollow()) else { return false };
        let bytes = value.len();
        if bytes != slot.left_out() {
            cx.protocol_violation("a home refilled an object with a value of another size");
            return false;
        }
        let hollow = slot.take().expect("a hollow object is here");
        slot.put(ObjectTransfer { value, left_out: 0, ..hollow });
        self.value_bytes += bytes;
        true
    }

    /// The object has come anew, and may have been written on its way.
    pub(super) fn forget_refill(&mut self, object: ObjectId) {
        if !self.refills.is_empty() {
            self.refills.remove(&object);
        }
    }

    pub fn cleared_turns(&self, object: ObjectId) -> impl Iterator<Item = u64> {
        self.slot(object).into_iter().flat_map(|slot| slot.queue.turns().take(slot.queue.cleared()))
    }
}
