//! What a store holds. Each tenure has segments, and one file of marks. A segment is a series of *packs*, one for each
//! epoch, padded to whole pages:
//!
//! ```text
//! checksum │ length │ head │ checksum │ fragment batch │ checksum │ fragment batch │ ... │ zeros
//!                          └─ one member's *slice* ────┘
//! ```
//!
//! A slice has its own checksum, so a member reads no other's. Where all members' batches are the same, there is one slice.
//! Each head also says where many earlier packs lie, and the mark says where the last few do. So a member learns all that
//! is there from a few reads, and a damaged head hides no other pack.

use crate::types::disk::{ALIGN, SECTOR, Tenure};
use crate::types::ids::counter;
use crate::types::recovery_point::{Progress, ViewTag, before};
use crate::types::{Epoch, NodeId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// How many earlier packs a head lists, and how many members a tenure may have. No head is then longer than [`HEAD_BYTES`].
pub(in crate::log) const LISTED_IN_HEAD: usize = 128;
pub(in crate::log) const LONGEST_ROSTER: usize = 512;
pub(in crate::log) const HEAD_BYTES: usize = 3 * ALIGN;
pub(in crate::log) const LISTED_IN_MARK: usize = 8;
/// A member follows its store once in so many epochs, so that one head tells it all. Each has its own turn: the disk
/// would hold up the packs if all wrote their bookmarks at once.
pub(in crate::log) const FOLLOW_EVERY: u64 = LISTED_IN_HEAD as u64 * 7 / 8;
/// Each sector of it is a whole copy. A torn write leaves each old or new, so only damage spoils all.
pub const MARK_BYTES: usize = 2 * ALIGN;
const CHECKSUM_BYTES: usize = size_of::<u32>();
const PREFIX: usize = 2 * size_of::<u32>();

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::log) struct PackHead {
    pub tenure: Tenure,
    pub tag: ViewTag,
    pub progress: Progress,
    /// A pack counts only in its own place.
    pub place: PackPlace,
    pub slices: Slices,
    /// Whose each slice is, and the last epoch that this member's directory is known to have a bookmark at.
    pub roster: Vec<(NodeId, Epoch)>,
    /// Oldest first.
    pub earlier: Vec<PackEntry>,
}

/// All that these packs hold was synced whole. It is written after them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::log) struct StoreMark {
    pub tenure: Tenure,
    pub tag: ViewTag,
    pub progress: Progress,
    /// Oldest first.
    pub newest: Vec<PackEntry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::log) struct PackPlace {
    pub epoch: Epoch,
    pub segment: u32,
    pub page: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::log) struct Slices {
    /// So many of the roster have one.
    pub members: u16,
    pub are_same: bool,
    /// Of each, with its checksum.
    pub len: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::log) struct PackEntry {
    pub place: PackPlace,
    pub head_len: u16,
    pub slices: Slices,
}

/// A member's part in one tenure. It lies in the member's own directory, which so knows what the store should have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::log) struct Bookmark {
    pub tenure: Tenure,
    /// Its place in the roster.
    pub seat: u16,
    /// So many members' marks show that an epoch of its view was durable.
    pub quorum: u16,
    /// No earlier pack is the member's. That one may be of a directory that was emptied since.
    pub from: Epoch,
    /// The newest pack that the member has seen marked.
    pub newest: Option<PackPlace>,
    /// Whether later ones may be its own too. It closes the bookmark before it reports to another view.
    pub is_open: bool,
}

/// They follow the member's own marks in each slot. Earlier formats have zeros there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::log) struct Bookmarks {
    /// Counts their changes. Of all intact slots, the highest counts.
    #[serde(deserialize_with = "counter")]
    pub serial: u64,
    pub all: Vec<Bookmark>,
}

/// So many fit in a slot.
pub(in crate::log) const MOST_BOOKMARKS: usize = 7;

impl PackHead {
    /// Also returns the pack's entry in later heads.
    pub fn encode(&self, salt: u32) -> (Vec<u8>, PackEntry) {
        let bytes = framed(salt, self);
        assert!(bytes.len() <= HEAD_BYTES, "a head is longer than its readers expect");
        let entry = PackEntry { place: self.place, head_len: bytes.len() as u16, slices: self.slices };
        (bytes, entry)
    }

    /// The head at the start of these bytes, with its pack's entry, if it is intact and belongs there.
    pub fn read(
        salt: u32,
        tenure: Tenure,
        segment: u32,
        page: u32,
        bytes: &[u8],
    ) -> Option<(PackHead, PackEntry)> {
        let (head, len) = unframed::<PackHead>(salt, bytes)?;
        let entry = PackEntry { place: head.place, head_len: len.try_into().ok()?, slices: head.slices };
        let is_sound = (head.tenure, head.place.segment, head.place.page) == (tenure, segment, page)
            && head.roster.len() == usize::from(head.slices.members)
            && head.earlier.iter().all(|earlier| earlier.place.epoch < head.place.epoch);
        is_sound.then_some((head, entry))
    }
}

impl StoreMark {
    pub fn encode(&self, salt: u32) -> Vec<u8> {
        let mut slot = framed(salt, self);
        assert!(slot.len() <= SECTOR, "a mark is longer than a sector");
        slot.resize(SECTOR, 0);
        slot.repeat(MARK_BYTES / SECTOR)
    }

    /// The newest of its intact slots.
    pub fn read(salt: u32, tenure: Tenure, file: &[u8]) -> Option<StoreMark> {
        let slots = file.chunks(SECTOR).filter_map(|slot| Some(unframed::<StoreMark>(salt, slot)?.0));
        slots.filter(|mark| mark.tenure == tenure).max_by_key(StoreMark::last)
    }

    pub fn last(&self) -> Option<Epoch> {
        self.newest.last().map(|entry| entry.place.epoch)
    }
}

impl Bookmark {
    /// The last epoch that it has come to.
    pub fn reached(&self) -> Epoch {
        self.newest.map_or(before(self.from), |place| place.epoch)
    }
}

impl PackPlace {
    pub fn offset(self) -> u64 {
        u64::from(self.page) * ALIGN as u64
    }
}

impl PackEntry {
    /// With its padding.
    pub fn len(self) -> u64 {
        let count = if self.slices.are_same { 1 } else { self.slices.members };
        (u64::from(self.head_len) + u64::from(count) * u64::from(self.slices.len))
            .next_multiple_of(ALIGN as u64)
    }

    /// Where in its segment that member's slice begins, if it has one.
    pub fn slice_of(self, seat: u16) -> Option<u64> {
        let before = if self.slices.are_same { 0 } else { u64::from(seat) * u64::from(self.slices.len) };
        (seat < self.slices.members).then(|| self.place.offset() + u64::from(self.head_len) + before)
    }
}

/// Adds one slice, whose batch `write` appends. With no `owner` it is every member's.
pub(in crate::log) fn add_slice(
    slices: &mut Vec<u8>,
    salt: u32,
    key: (ViewTag, Epoch),
    owner: Option<NodeId>,
    write: impl FnOnce(&mut Vec<u8>),
) {
    let start = slices.len();
    slices.extend([0; CHECKSUM_BYTES]);
    write(slices);
    let (sum, batch) = slices[start..].split_at_mut(CHECKSUM_BYTES);
    sum.copy_from_slice(&slice_checksum(salt, key, owner, batch));
}

/// The fragment batch in a slice, if that is intact, and is that member's of that epoch.
pub(in crate::log) fn batch_in(
    salt: u32,
    key: (ViewTag, Epoch),
    member: NodeId,
    slice: &[u8],
) -> Option<&[u8]> {
    let (sum, batch) = slice.split_first_chunk()?;
    [Some(member), None]
        .into_iter()
        .any(|owner| *sum == slice_checksum(salt, key, owner, batch))
        .then_some(batch)
}

fn slice_checksum(salt: u32, (tag, epoch): (ViewTag, Epoch), owner: Option<NodeId>, batch: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    let owner = owner.map_or(u64::MAX, |node| node.0.into());
    hasher.update([tag.view.0, tag.root.0, epoch.0, owner].map(u64::to_le_bytes).as_flattened());
    hasher.update(batch);
    hasher.finalize().to_le_bytes()
}

/// The checksum is salted with a secret, or a user's value could be made to pass for a head.
fn framed(salt: u32, body: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(body, vec![0; PREFIX]).expect("it is plain data");
    let len = bytes.len() as u32;
    bytes[CHECKSUM_BYTES..PREFIX].copy_from_slice(&len.to_le_bytes());
    let sum = frame_checksum(salt, &bytes);
    bytes[..CHECKSUM_BYTES].copy_from_slice(&sum);
    bytes
}

fn unframed<T: DeserializeOwned>(salt: u32, bytes: &[u8]) -> Option<(T, usize)> {
    let len = u32::from_le_bytes(*bytes.get(CHECKSUM_BYTES..)?.first_chunk()?) as usize;
    let frame = bytes.get(..len).filter(|_| (PREFIX..=HEAD_BYTES).contains(&len))?;
    let is_intact = frame[..CHECKSUM_BYTES] == frame_checksum(salt, frame);
    Some((postcard::from_bytes(&frame[PREFIX..]).ok().filter(|_| is_intact)?, len))
}

fn frame_checksum(salt: u32, frame: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(&frame[CHECKSUM_BYTES..]);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::ids::LARGEST_COUNT;
    use crate::types::{Incarnation, ViewId};

    const SALT: u32 = 5;
    const VIEW: ViewId = ViewId(LARGEST_COUNT);
    const TENURE: Tenure = Tenure { view: VIEW, id: u64::MAX };
    const TAG: ViewTag = ViewTag { view: VIEW, root: Incarnation(u64::MAX) };
    const LAST: Epoch = Epoch(LARGEST_COUNT);
    const PROGRESS: Progress = Progress { view: VIEW, log_id: TAG, durable: LAST, log_start: LAST };

    fn largest_entry(epoch: Epoch) -> PackEntry {
        PackEntry {
            place: PackPlace { epoch, segment: u32::MAX, page: u32::MAX },
            head_len: u16::MAX,
            slices: Slices { members: LONGEST_ROSTER as u16, are_same: false, len: u32::MAX },
        }
    }

    #[test]
    fn the_largest_head_is_read_back_only_in_its_own_place() {
        let PackEntry { place, slices, .. } = largest_entry(LAST);
        let roster = vec![(NodeId(u16::MAX), LAST); LONGEST_ROSTER];
        let earlier = vec![largest_entry(Epoch(LAST.0 - 1)); LISTED_IN_HEAD];
        let head = PackHead { tenure: TENURE, tag: TAG, progress: PROGRESS, place, slices, roster, earlier };
        let (mut bytes, _) = head.encode(SALT);
        assert!(PackHead::read(SALT, TENURE, u32::MAX, u32::MAX, &bytes).is_some());
        assert!(PackHead::read(SALT, TENURE, u32::MAX, 0, &bytes).is_none());
        assert!(PackHead::read(SALT, Tenure { id: 0, ..TENURE }, u32::MAX, u32::MAX, &bytes).is_none());
        bytes[100] ^= 1;
        assert!(PackHead::read(SALT, TENURE, u32::MAX, u32::MAX, &bytes).is_none());
    }

    #[test]
    fn any_one_sector_of_a_mark_is_enough_and_the_newest_counts() {
        let mark = |last| {
            let newest = vec![largest_entry(last); LISTED_IN_MARK];
            StoreMark { tenure: TENURE, tag: TAG, progress: PROGRESS, newest }.encode(SALT)
        };
        for sector in (0..MARK_BYTES).step_by(SECTOR) {
            for mut file in [mark(Epoch(1)), vec![0; MARK_BYTES]] {
                file[sector..][..SECTOR].copy_from_slice(&mark(LAST)[..SECTOR]);
                assert_eq!(StoreMark::read(SALT, TENURE, &file).unwrap().last(), Some(LAST));
            }
        }
    }

    #[test]
    fn a_slice_is_only_its_own_members_and_of_its_own_epoch() {
        let slice_for = |owner| {
            let mut slice = Vec::new();
            add_slice(&mut slice, SALT, (TAG, LAST), owner, |slice| slice.extend(b"fragment"));
            slice
        };
        let (own, common) = (slice_for(Some(NodeId(1))), slice_for(None));
        assert_eq!(batch_in(SALT, (TAG, LAST), NodeId(1), &own), Some(&b"fragment"[..]));
        assert_eq!(batch_in(SALT, (TAG, LAST), NodeId(2), &common), Some(&b"fragment"[..]));
        assert_eq!(batch_in(SALT, (TAG, LAST), NodeId(2), &own), None);
        assert_eq!(batch_in(SALT, (TAG, Epoch(1)), NodeId(1), &own), None);
    }
}
