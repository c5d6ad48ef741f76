//! What a transaction holds.

use crate::types::client::Objects;
use crate::types::messages::GrantId;
use crate::types::{Epoch, NodeId, ObjectId, Time, Value};

/// The most that one turn hands off. No window counts that, so the hub supplies the rest.
pub(super) const HANDOFF_BYTES: usize = 64 << 10;

pub(super) enum Hold {
    Nothing,
    /// It waits out a delay, or for room, before it asks again.
    Asleep,
    /// It waits for the end of a [hush](super::hush).
    Hushed,
    Asked,
    Turn(HeldTurn),
    /// It uses cached objects, which these are.
    Cached(Objects),
    /// It locks nothing. The hub counts so many bytes against this member's window.
    Snapshot {
        objects: Objects,
        counted_bytes: usize,
        /// If it may [read on](super::reading_on) in it.
        kept_as_of: Option<Epoch>,
    },
    /// Its last record is with the hub.
    Reported,
}

pub(super) struct HeldTurn {
    pub id: GrantId,
    /// Sorted. Fewer than it wants, while handoffs are on their way.
    pub objects: Objects,
    /// Objects to hand on at its end, to whom, and for which grant.
    pub handoff_orders: Vec<(ObjectId, NodeId, GrantId)>,
    pub hot: bool,
    pub is_revocable: bool,
    /// When its grant came.
    pub since: Time,
    /// When its body had all that it needs: its latest object, and its turn among this member's bodies.
    pub supplied: Time,
    /// When its body was first handed its objects. An extension does not move that.
    pub began: Option<Time>,
}

impl Hold {
    pub fn objects(&self) -> Option<&Objects> {
        match self {
            Hold::Turn(HeldTurn { objects, .. }) | Hold::Cached(objects) | Hold::Snapshot { objects, .. } => {
                Some(objects)
            }
            Hold::Nothing | Hold::Asleep | Hold::Hushed | Hold::Asked | Hold::Reported => None,
        }
    }

    pub fn turn_mut(&mut self) -> Option<&mut HeldTurn> {
        if let Hold::Turn(turn) = self { Some(turn) } else { None }
    }
}

pub(super) fn value_in(objects: &Objects, object: ObjectId) -> Option<&Value> {
    objects.binary_search_by_key(&object, |(id, _)| *id).ok().map(|place| &objects[place].1)
}

/// Only a garbled grant makes it miss an object. [`value_in`] then misses that too, so no old value is handed on.
pub(super) fn write_into(objects: &mut Objects, writes: &[(ObjectId, Value)]) {
    for (object, value) in writes {
        if let Ok(place) = objects.binary_search_by_key(object, |(id, _)| *id) {
            objects[place].1 = value.clone();
        }
    }
}

pub(super) fn bytes_of(objects: &[(ObjectId, Value)]) -> usize {
    objects.iter().map(|(_, value)| value.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn objects_that_are_out_of_order_show_no_value_that_was_overwritten() {
        let (ids, old, new) = ([4, 1, 2].map(ObjectId), Value::from(&b"old"[..]), Value::from(&b"new"[..]));
        let mut objects = Objects::from_iter(ids.map(|id| (id, old.clone())));
        write_into(&mut objects, &ids.map(|id| (id, new.clone())));
        assert_eq!(ids.map(|id| value_in(&objects, id)), [None, Some(&new), Some(&new)]);
    }
}
