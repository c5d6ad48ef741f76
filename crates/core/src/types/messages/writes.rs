//! Writes on their way to a shard's home and standby.
//!
//! Both only pass them on, or copy them into a table. So small values travel packed, and are read in place: a value of
//! its own would cost each of them an allocation in cold memory. `journal/log-cost.md` has the measurements.

use crate::types::ids::{ObjectId, Value};
use crate::types::prefetch;
use serde::{Deserialize, Serialize};

/// A longer value is cheaper to share than to copy.
pub(crate) const LONGEST_PACKED: usize = 1024;
/// How far the reading of a pack looks ahead, in bytes. Each write says where the next begins.
const AHEAD: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub object: ObjectId,
    /// Orders the writes to one object within one epoch. Across epochs it means nothing.
    pub version: u64,
    pub value: Value,
}

/// Some writes of one epoch, in no order. Several may be to one object.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writes {
    /// Each has writes to one shard, end to end: the object, the version, the value's length, and the value.
    packs: Vec<Value>,
    shared: Vec<Write>,
}

pub(crate) struct WriteRef<'a> {
    pub object: ObjectId,
    version: u64,
    pub value: ValueRef<'a>,
}

pub(crate) enum ValueRef<'a> {
    Packed(&'a [u8]),
    Shared(Value),
}

impl Writes {
    /// Adds writes that all go to one shard, on another node.
    pub fn pack(&mut self, writes: &[Write], scratch: &mut Vec<u8>) {
        scratch.clear();
        for write in writes {
            if !add_to_pack(scratch, write.object, write.version, &write.value) {
                self.shared.push(write.clone());
            }
        }
        self.push_pack(scratch);
    }

    /// Takes what [`add_to_pack`] has gathered for one shard.
    pub fn push_pack(&mut self, pack: &mut Vec<u8>) {
        self.packs.extend((!pack.is_empty()).then(|| pack[..].into()));
        pack.clear();
    }

    pub fn push(&mut self, write: Write) {
        self.shared.push(write);
    }

    pub fn append(&mut self, mut other: Writes) {
        self.packs.append(&mut other.packs);
        self.shared.append(&mut other.shared);
    }

    pub fn take_shard(&mut self, has: impl Fn(ObjectId) -> bool) -> Writes {
        let is_its = |pack: &mut Value| unpack(&mut &pack[..]).is_some_and(|first| has(first.object));
        Writes {
            packs: self.packs.extract_if(.., is_its).collect(),
            shared: self.shared.extract_if(.., |write| has(write.object)).collect(),
        }
    }

    /// About how many bytes they take, given that of a write that is not packed.
    pub fn bytes(&self, weight: impl Fn(&[u8]) -> usize) -> usize {
        let shared = self.shared.iter().map(|write| weight(&write.value));
        self.packs.iter().map(|pack| pack.len()).chain(shared).sum()
    }

    /// The last write to each object, in the order of the objects. It takes the shared values, since to count another
    /// reference would touch them.
    pub fn take_last(&mut self) -> Vec<WriteRef<'_>> {
        let mut all = Vec::from_iter(self.shared.drain(..).map(|write| WriteRef {
            object: write.object,
            version: write.version,
            value: ValueRef::Shared(write.value),
        }));
        for pack in &self.packs {
            let (mut rest, mut fetched) = (&pack[..], 0);
            loop {
                while fetched < pack.len().min(pack.len() - rest.len() + AHEAD) {
                    prefetch::element(pack, fetched);
                    fetched += 64;
                }
                let Some(write) = unpack(&mut rest) else { break };
                all.push(write);
            }
        }
        // This sort only merges the packs, each of which is in order.
        all.sort_by_key(|write| write.object);
        keep_last(&mut all, |write| (write.object, write.version));
        all
    }

    /// Like [`Writes::take_last`], but it allocates each value.
    pub fn to_vec(&self) -> Vec<Write> {
        let owned =
            |WriteRef { object, version, value }| Write { object, version, value: value.into_value() };
        self.clone().take_last().into_iter().map(owned).collect()
    }
}

impl<'a> From<&'a [u8]> for ValueRef<'a> {
    fn from(bytes: &'a [u8]) -> ValueRef<'a> {
        ValueRef::Packed(bytes)
    }
}

impl ValueRef<'_> {
    pub fn bytes(&self) -> &[u8] {
        match self {
            ValueRef::Packed(bytes) => bytes,
            ValueRef::Shared(value) => value,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes().is_empty()
    }

    pub fn into_value(self) -> Value {
        match self {
            ValueRef::Packed(bytes) => bytes.into(),
            ValueRef::Shared(value) => value,
        }
    }
}

/// Of writes that are in the order of their objects, keeps the one with the highest version for each.
pub(crate) fn keep_last<T>(writes: &mut Vec<T>, object_and_version: impl Fn(&T) -> (ObjectId, u64)) {
    writes.dedup_by(|next, kept| {
        let [(object, version), (kept_object, kept_version)] = [&*next, &*kept].map(&object_and_version);
        if object == kept_object && version > kept_version {
            std::mem::swap(next, kept);
        }
        object == kept_object
    });
}

/// Returns false if the value is too long for that.
#[inline]
pub(crate) fn add_to_pack(pack: &mut Vec<u8>, object: ObjectId, version: u64, value: &[u8]) -> bool {
    let fits = value.len() <= LONGEST_PACKED;
    if fits {
        pack.extend_from_slice(&object.0.to_le_bytes());
        pack.extend_from_slice(&version.to_le_bytes());
        pack.extend_from_slice(&(value.len() as u16).to_le_bytes());
        pack.extend_from_slice(value);
    }
    fits
}

fn unpack<'a>(pack: &mut &'a [u8]) -> Option<WriteRef<'a>> {
    let (object, rest) = pack.split_first_chunk()?;
    let (version, rest) = rest.split_first_chunk()?;
    let (len, rest) = rest.split_first_chunk()?;
    let (value, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
    *pack = rest;
    let (object, version) = (ObjectId(u64::from_le_bytes(*object)), u64::from_le_bytes(*version));
    Some(WriteRef { object, version, value: ValueRef::Packed(value) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn each_shard_gets_the_last_write_to_each_of_its_objects_however_that_has_travelled() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut gathered, mut expected) = (Writes::default(), BTreeMap::new());
        let mut by_hub = vec![[Vec::new(), Vec::new()]; 4];
        for version in 0..600 {
            let (object, len) =
                (rng.u64(..200), [0, 1, 100, LONGEST_PACKED, LONGEST_PACKED + 1][rng.usize(..5)]);
            let value = Value::from(&vec![version as u8; len][..]);
            expected.insert(object, value.clone());
            by_hub[rng.usize(..4)][object as usize % 2].push(Write {
                object: ObjectId(object),
                version,
                value,
            });
        }
        by_hub.pop().into_iter().flatten().flatten().for_each(|own| gathered.push(own));
        for shards in by_hub {
            let mut sent = Writes::default();
            shards.iter().for_each(|writes| sent.pack(writes, &mut vec![7]));
            gathered.append(sent);
        }
        for shard in 0..2 {
            let found = gathered.take_shard(|object| object.0 % 2 == shard).to_vec();
            let found = found.iter().map(|write| (&write.object.0, &write.value));
            assert!(found.eq(expected.iter().filter(|(object, _)| *object % 2 == shard)));
        }
    }
}
