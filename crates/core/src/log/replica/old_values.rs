//! What a home's objects held before their latest writes, for readers that go on in a snapshot (`log/reads.rs`).

use crate::types::{Epoch, ObjectId, Value};
use std::collections::{BTreeMap, VecDeque};

/// What an entry costs beyond its value, roughly.
const ENTRY_BYTES: usize = 96;

pub(super) struct OldValues {
    /// It has all that was overwritten after this epoch.
    since: Epoch,
    /// By the epoch that overwrote them.
    values: BTreeMap<(ObjectId, Epoch), Value>,
    oldest_first: VecDeque<(ObjectId, Epoch)>,
    bytes: usize,
    most_bytes: usize,
}

impl OldValues {
    pub fn new(since: Epoch, most_bytes: usize) -> OldValues {
        OldValues { since, values: BTreeMap::new(), oldest_first: VecDeque::new(), bytes: 0, most_bytes }
    }

    /// That `epoch` overwrites this value. Once for each object and epoch.
    pub fn add(&mut self, object: ObjectId, epoch: Epoch, value: Value) {
        self.bytes += value.len() + ENTRY_BYTES;
        assert!(self.values.insert((object, epoch), value).is_none(), "an epoch overwrites an object twice");
        self.oldest_first.push_back((object, epoch));
        self.trim(self.since);
    }

    /// Forgets the states before `wanted`, and later ones too while it has no room.
    pub fn trim(&mut self, wanted: Epoch) {
        while let Some((object, epoch)) =
            self.oldest_first.pop_front_if(|(_, epoch)| *epoch <= wanted || self.bytes > self.most_bytes)
        {
            self.bytes -= self.values.remove(&(object, epoch)).map_or(0, |value| value.len() + ENTRY_BYTES);
            self.since = epoch;
        }
    }

    /// With the epoch that overwrote the oldest of them.
    pub fn bytes(&self) -> Option<(usize, Epoch)> {
        self.oldest_first.front().map(|&(_, epoch)| (self.bytes, epoch))
    }

    pub fn reach_back_to(&self, epoch: Epoch) -> bool {
        self.since <= epoch
    }

    /// What the object held at the end of `epoch`, if it has been written since.
    pub fn get(&self, object: ObjectId, epoch: Epoch) -> Option<&Value> {
        self.values.range((object, epoch.next())..=(object, Epoch(u64::MAX))).next().map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_disowns_each_state_of_which_it_has_dropped_any_part() {
        let (berth, crane, value) = (ObjectId(1), ObjectId(2), |byte: u8| Value::from(&[byte][..]));
        let mut old = OldValues::new(Epoch(4), 3 * (ENTRY_BYTES + 1));
        old.add(berth, Epoch(5), value(4));
        old.add(crane, Epoch(5), value(4));
        old.add(berth, Epoch(7), value(5));
        let held = [4, 5, 6, 7].map(|epoch| old.get(berth, Epoch(epoch)).map(|value| value[0]));
        assert_eq!(held, [Some(4), Some(5), Some(5), None]);
        assert_eq!([3, 4].map(|epoch| old.reach_back_to(Epoch(epoch))), [false, true]);
        old.add(crane, Epoch(8), value(5));
        assert_eq!([4, 5].map(|epoch| old.reach_back_to(Epoch(epoch))), [false, true]);
        old.trim(Epoch(7));
        assert_eq!([6, 7].map(|epoch| old.reach_back_to(Epoch(epoch))), [false, true]);
    }
}
