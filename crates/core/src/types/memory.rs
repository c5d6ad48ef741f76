//! What the homes know of their data, though they cannot read it, and how full they are. `journal/memory-limit.md` has the reasons.

use super::feed::{Describer, NoteSubject};
use super::ids::{ObjectId, Value};
use serde::{Deserialize, Serialize};

/// An end that has come by any clock. An object that has it counts for nothing.
pub const LONG_PAST: i64 = 0;

/// The driver's knowledge of values and dates. A date decides whether there is room, what a scan offers for deletion,
/// and what a hub deletes for a guest that may only read.
#[derive(Clone, Copy, Debug)]
pub struct Appraiser {
    /// It must depend on the bytes alone.
    pub appraise: fn(&[u8]) -> Appraisal,
    /// A quick test. It may hold only for two values that are sifted and appraised alike in any object.
    pub are_alike: fn(&[u8], &[u8]) -> bool,
    /// A value without what does not belong in that object, which is not to be appraised. `None` if all does.
    pub sift: fn(&IdKeys, ObjectId, &[u8]) -> Option<Value>,
    pub id_keys: IdKeys,
    /// The present, in the unit of [`Appraisal::ends`].
    pub date: fn() -> i64,
    /// A value without what ends before this date. `None` if nothing does.
    pub expire: fn(&[u8], i64) -> Option<Value>,
    /// Whether a walk for the names that begin with a prefix, which comes last, needs this object.
    pub is_named: fn(ObjectId, &[u8], &[u8]) -> bool,
    pub describe: Describer,
    /// How many of a value's last bytes a backup has just as they are.
    pub steady_bytes: fn(&[u8]) -> usize,
}

/// The secrets by which the driver gives objects their ids.
#[derive(Clone, Copy)]
pub struct IdKeys(pub [[u8; 16]; 2]);

impl IdKeys {
    pub const NONE: IdKeys = IdKeys([[0; 16]; 2]);
}

impl std::fmt::Debug for IdKeys {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_struct("IdKeys").finish_non_exhaustive()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Appraisal {
    /// What the object adds to [`Scan::Count`](super::scan::Scan::Count).
    pub count: u32,
    /// After this date it only waits to be deleted.
    pub ends: Option<i64>,
    /// Whether other objects, of unknown size, end with it.
    pub has_parts: bool,
    /// Whether it lists such parts, which have ended.
    pub lists_garbage: bool,
}

impl Default for Appraiser {
    /// Each object counts once, and none ends. No change can be described, so each is a gap in the feed.
    fn default() -> Appraiser {
        Appraiser {
            appraise: |_| Appraisal { count: 1, ..Appraisal::default() },
            are_alike: |_, _| false,
            sift: |_, _, _| None,
            id_keys: IdKeys::NONE,
            date: || 0,
            expire: |_, _| None,
            is_named: |object, _, prefix| object.0.to_be_bytes().starts_with(prefix),
            describe: |_, _, _, notes| notes.add(NoteSubject::Unknown, &[]),
            steady_bytes: <[u8]>::len,
        }
    }
}

/// How full a home is, or the fullest of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Fullness {
    #[default]
    Roomy,
    /// Over the limit only with what has ended.
    Littered,
    /// Over it without that, but perhaps only with garbage.
    OverLimit,
    /// Over the limit and one reserve, with all that it holds.
    OverReserve,
    /// Over the limit and two reserves.
    OverCeiling,
    /// Most disks have no room even to overwrite, and no checkpoint has made any. Before that, they count as [`Fullness::OverReserve`].
    DisksFull,
    /// Nor can a checkpoint make any, so not even a deletion is logged.
    DisksSpent,
}

/// The state of one home's memory, or of all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    pub(crate) level: Fullness,
    pub(crate) has_ended: bool,
    /// Whether some parts have ended. Any home may hold them.
    pub(crate) has_garbage: bool,
    /// Where the disks are short, a larger record is refused, unless it removes something. Only members are told it.
    #[serde(skip)]
    pub(crate) largest_record: Option<u32>,
}

impl Fullness {
    /// For a home that holds so many bytes, of which so many have ended.
    pub fn of(bytes: u64, ended: u64, limit: u64, reserve: u64) -> Fullness {
        match bytes.saturating_sub(limit) {
            0 => Fullness::Roomy,
            excess if excess > reserve.saturating_mul(2) => Fullness::OverCeiling,
            excess if excess > reserve => Fullness::OverReserve,
            excess if excess > ended => Fullness::OverLimit,
            _ => Fullness::Littered,
        }
    }
}

impl Memory {
    pub(crate) fn and(self, other: Memory) -> Memory {
        Memory {
            level: self.level.max(other.level),
            has_ended: self.has_ended || other.has_ended,
            has_garbage: self.has_garbage || other.has_garbage,
            largest_record: None,
        }
    }

    /// Without what matters only over the limit, so that members hear nothing while there is room.
    pub(crate) fn news(self) -> Memory {
        if self.level == Fullness::Roomy { Memory::default() } else { self }
    }

    /// Whether a transaction that only adds data is refused.
    pub fn is_full(self) -> bool {
        self.level >= if self.has_garbage { Fullness::OverReserve } else { Fullness::OverLimit }
    }

    /// Whether one that also removes something is too.
    pub(crate) fn is_at_ceiling(self) -> bool {
        self.level >= Fullness::OverCeiling
    }

    pub(crate) fn takes_anything(self) -> bool {
        !self.is_full() && self.largest_record.is_none()
    }

    /// The level that holds for a record of so many `bytes`. A higher one refuses more.
    #[inline]
    pub(crate) fn verdict_on(self, bytes: impl FnOnce() -> usize) -> Fullness {
        match self.largest_record {
            Some(largest) if bytes() > largest as usize => self.level.max(Fullness::DisksFull),
            _ if self.is_at_ceiling() => self.level,
            _ if self.is_full() => Fullness::OverLimit,
            _ => Fullness::Roomy,
        }
    }

    /// Whether a record of so many `bytes` is refused, which adds so many to the data.
    pub(crate) fn refuses(self, bytes: usize, growth: isize, excuse: Excuse) -> bool {
        self.is_full() && !excuse.covers(growth, self)
            || match self.verdict_on(|| bytes) {
                Fullness::DisksFull => bytes > 0 && excuse.only_logs(bytes, growth),
                verdict => bytes > 0 && verdict == Fullness::DisksSpent,
            }
    }

    /// Whether objects that have ended take room that is needed.
    pub fn needs_sweeping(self) -> bool {
        self.news().has_ended
    }

    /// The same for garbage.
    pub fn needs_collecting(self) -> bool {
        self.news().has_garbage
    }
}

/// What a run's next record may add to a cluster that is full.
#[derive(Clone, Copy, Debug, Default)]
pub struct Excuse {
    /// If they are negative, it must free as many.
    pub bytes: isize,
    /// It takes something out, as a worker takes a job. So it may add any amount, unless a home is at its ceiling.
    pub removes: bool,
}

impl Excuse {
    /// Whether a record of so many `bytes` takes disk space, and gives none back. To unlink a large collection takes only a few.
    fn only_logs(self, bytes: usize, growth: isize) -> bool {
        growth >= 0 && !(self.removes && bytes <= LARGEST_UNLINKING)
    }

    fn covers(self, growth: isize, memory: Memory) -> bool {
        growth <= self.bytes || self.removes && !memory.is_at_ceiling()
    }
}

const LARGEST_UNLINKING: usize = 64 << 10;

/// What the memory limit counts for an object, besides its value.
pub(crate) const OBJECT_OVERHEAD: usize = 12;
/// And what it takes in its home's process, at most.
const REAL_OBJECT_OVERHEAD: usize = 160;

/// What the memory limit counts for an object whose value has so many bytes.
pub const fn counted_bytes(value: usize) -> usize {
    value + OBJECT_OVERHEAD
}

/// The bytes that writes add, as the memory limit counts and as a process does. They may be negative.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct AddedBytes([isize; 2]);

impl AddedBytes {
    /// From the size of each value, before and after.
    pub fn of(sizes: impl Iterator<Item = (usize, usize)>) -> AddedBytes {
        let weight = |size, overhead| if size == 0 { 0 } else { (size + overhead) as isize };
        sizes.fold(AddedBytes::default(), |sum, (old, new)| {
            sum + AddedBytes(
                [OBJECT_OVERHEAD, REAL_OBJECT_OVERHEAD].map(|each| weight(new, each) - weight(old, each)),
            )
        })
    }

    pub fn exceeds(self, bytes: usize) -> bool {
        self.0.iter().any(|&added| added > bytes as isize)
    }

    /// What is above zero, and what is below.
    pub fn split(self) -> (AddedBytes, AddedBytes) {
        (AddedBytes(self.0.map(|bytes| bytes.max(0))), AddedBytes(self.0.map(|bytes| bytes.min(0))))
    }
}

impl std::ops::Add for AddedBytes {
    type Output = AddedBytes;

    fn add(self, other: AddedBytes) -> AddedBytes {
        AddedBytes([0, 1].map(|measure| self.0[measure] + other.0[measure]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a producer and a worker may add, with a limit of 100 and a reserve of 10.
    fn admits(bytes: u64, ended: u64, has_garbage: bool) -> [bool; 2] {
        let home = Memory { level: Fullness::of(bytes, ended, 100, 10), ..Memory::default() };
        let all = home.and(Memory { has_garbage, ..Memory::default() }).news();
        [false, true].map(|removes| !all.is_full() || Excuse { bytes: 0, removes }.covers(1, all))
    }

    #[test]
    fn full_disks_take_a_removal_only_if_it_is_small_or_frees_something() {
        let takes = |level, bytes, growth| {
            !Memory { level, ..Memory::default() }.refuses(bytes, growth, Excuse { bytes: 0, removes: true })
        };
        assert!(takes(Fullness::DisksFull, 100, 0) && takes(Fullness::DisksFull, 1 << 20, -1));
        assert!(!takes(Fullness::DisksFull, 1 << 20, 0));
        assert!(!takes(Fullness::DisksSpent, 100, -100));
    }

    #[test]
    fn waste_may_take_one_reserve_and_workers_a_second() {
        assert_eq!(admits(100, 0, false), [true, true]);
        assert_eq!(admits(101, 0, false), [false, true]);
        assert_eq!(admits(110, 10, false), [true, true]);
        assert_eq!(admits(110, 9, false), [false, true]);
        assert_eq!(admits(110, 0, true), [true, true]);
        assert_eq!(admits(111, 111, true), [false, true]);
        assert_eq!(admits(120, 0, false), [false, true]);
        assert_eq!(admits(121, 121, true), [false, false]);
    }
}
