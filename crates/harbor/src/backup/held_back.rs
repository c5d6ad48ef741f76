//! The keys that a program has given to a [`Restore`](super::Restore), while some of its tokens may be yet to come.
//!
//! They wait in a nameless file. The cluster lists one key of each such file, and one root and one receipt of each `Restore`.
//! So a restore whose pages went to several cannot finish without them.

use super::format::{Decoder, Encoder, Frame};
use super::save::frames;
use crate::api::own_keys::HELD_BACK;
use crate::api::{Entry, Harbor};
use crate::body::Tx;
use crate::encoding::envelope::Envelope;
use crate::encoding::keys::unless_spoiled;
use crate::error::{Error, Result};
use harbor_core::client::Mode;
use siphasher::sip::SipHasher13;
use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const CANNOT_KEEP: &str = "cannot keep the keys of a restore in the data directory";

#[derive(Default)]
pub(super) struct HeldBack {
    file: Option<File>,
    /// Each is a backup of one frame.
    frames: Vec<Range<u64>>,
}

impl HeldBack {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn add(&mut self, harbor: &Harbor, entries: Vec<Entry>) -> Result<()> {
        for frame in frames(entries) {
            let file = match &self.file {
                Some(file) => file,
                None => {
                    let directory = &harbor.config().node(harbor.id())?.data_dir;
                    self.file.insert(tempfile::tempfile_in(directory).map_err(Error::io(CANNOT_KEEP))?)
                }
            };
            let bytes = Encoder::default().encode(&Frame::Entries(frame));
            let start = self.frames.last().map_or(0, |last| last.end);
            file.write_all_at(&bytes, start).map_err(Error::io(CANNOT_KEEP))?;
            self.frames.push(start..start + bytes.len() as u64);
        }
        Ok(())
    }

    pub fn pages(&self) -> impl Iterator<Item = Result<Vec<Entry>>> {
        self.frames.iter().map(|place| {
            let (file, mut bytes) = (self.file.as_ref(), vec![0; (place.end - place.start) as usize]);
            file.expect("it has frames")
                .read_exact_at(&mut bytes, place.start)
                .map_err(Error::io(CANNOT_KEEP))?;
            Ok(Decoder::new(&bytes[..])?.next_entries()?.unwrap_or_default())
        })
    }
}

pub(super) fn digest(entry: &Entry) -> u64 {
    SipHasher13::new_with_keys(entry.hidden.into(), 0).hash(&entry.key)
}

/// The [digests](digest) that the cluster lists.
pub(super) fn listed(tx: &mut Tx) -> Result<BTreeSet<u64>> {
    let bytes = unless_spoiled(tx.read(HELD_BACK, Mode::Write))?.unwrap_or_default().1;
    Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

pub(super) fn list(tx: &mut Tx, digests: &BTreeSet<u64>) -> Result<()> {
    let bytes = Vec::from_iter(digests.iter().flat_map(|digest| digest.to_le_bytes()));
    tx.write(HELD_BACK, Some((Envelope::default(), &bytes[..])).filter(|_| !bytes.is_empty()))
}
