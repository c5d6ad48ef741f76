//! What an object holds: the tag of the run that wrote it, then filler that follows from the tag.

use crate::mix;
use smallvec::SmallVec;

/// An object's bytes.
pub(super) type Encoded = SmallVec<[u8; 256]>;

/// Names one version of an object. It is a hash of which transaction wrote it, and of all that this read,
/// so no write is blind and two runs that saw different states write different values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub u64);

/// An object, and the version of it that a run read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seen {
    pub object: u32,
    pub tag: Tag,
}

impl Tag {
    /// What was loaded before the clock started.
    pub const LOADED: Tag = Tag(0);
    /// Stands for an object that did not exist when read.
    pub const MISSING: Tag = Tag(1);
    /// Stands for bytes that nobody could have written to that object.
    pub const DAMAGED: Tag = Tag(2);

    /// What a transaction writes after these reads.
    pub fn after(seed: u64, seen: &[Seen]) -> Tag {
        let hash = seen.iter().fold(seed, |hash, seen| mix(mix(hash, seen.object.into()), seen.tag.0));
        Tag(hash.max(Tag::DAMAGED.0 + 1))
    }
}

/// The sizes of a run's objects, and their encoding.
#[derive(Clone, Debug)]
pub(super) struct Values {
    pub seed: u64,
    pub bytes: [usize; 2],
}

impl Values {
    /// Never less than a tag.
    fn size(&self, object: u32) -> usize {
        let [least, most] = self.bytes;
        let extra = mix(self.seed, object.into()) % (most - least + 1) as u64;
        (least + extra as usize).max(size_of::<Tag>())
    }

    pub fn encode(&self, object: u32, tag: Tag) -> Encoded {
        let size = self.size(object);
        let mut value = Encoded::from_elem(0, size.next_multiple_of(8));
        value.as_chunks_mut().0.iter_mut().zip(words(object, tag)).for_each(|(place, word)| *place = word);
        value.truncate(size);
        value
    }

    pub fn decode(&self, object: u32, value: &[u8]) -> Tag {
        let Some(tag) = value.first_chunk().map(|bytes| Tag(u64::from_le_bytes(*bytes))) else {
            return if value.is_empty() { Tag::MISSING } else { Tag::DAMAGED };
        };
        let (whole, rest) = value.as_chunks();
        let mut expected = words(object, tag);
        let intact = value.len() == self.size(object)
            && whole.iter().all(|word| expected.next() == Some(*word))
            && expected.next().is_some_and(|last| last.starts_with(rest));
        if intact { tag } else { Tag::DAMAGED }
    }
}

fn words(object: u32, tag: Tag) -> impl Iterator<Item = [u8; 8]> {
    let base = mix(tag.0, object.into());
    std::iter::once(tag.0).chain((0..).map(move |index: u64| filler(base, index))).map(u64::to_le_bytes)
}

/// Different for each base and for each index, so a word of another value or from another place never passes.
fn filler(base: u64, index: u64) -> u64 {
    let word = base.wrapping_add(index).wrapping_mul(0xd134_2543_de82_ef95);
    word ^ word >> 32
}
