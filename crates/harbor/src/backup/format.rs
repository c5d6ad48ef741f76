//! The backup file: a line that names the format, then frames.
//!
//! ```text
//! frame = length (4 bytes) | checksum (4 bytes) | a `Frame`, in postcard
//! ```
//!
//! Each checksum runs on from the one before, so a frame that is missing, repeated, out of place or from
//! another backup shows like any other damage. A file is complete only if it stops right after `End`.
//! It holds keys, values and their envelopes, and nothing of the cluster's size, secret or shards.

use super::format_31::Milestone31;
use crate::api::Entry;
use crate::error::{Error, Result};
use harbor_core::Format;
use harbor_core::feed::FeedPosition;
use ring::digest;
use serde::{Deserialize, Serialize};
use std::io::Read;

/// The format's number and a line feed follow.
const MAGIC: &str = "Harbor backup, format ";
/// Far above any frame that we write; a damaged length must not make us read without bound.
const MAX_FRAME_BYTES: u32 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum Frame {
    Entries(Vec<Entry>),
    End,
    /// The node could not finish, for this reason.
    Failed(String),
    Taken31(Milestone31),
    /// The first, from format 31 on, unless the state is not one that a cluster has given.
    Taken(Milestone),
}

/// A state of a cluster: its place in the [feed](crate::feed), and its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Milestone {
    pub position: FeedPosition,
    /// By the clock that dates the commits.
    pub unix_millis: i64,
}

impl From<Milestone31> for Milestone {
    fn from(Milestone31 { position, unix_millis }: Milestone31) -> Milestone {
        Milestone { position: position.into(), unix_millis }
    }
}

#[derive(Default)]
pub(super) struct Encoder {
    /// `None` before the first frame.
    checksum: Option<u32>,
    pub fingerprint: Fingerprint,
}

/// Of all of a file so far. The checksum would not do: a value that ends with its own leaves that unchanged.
pub(super) struct Fingerprint(digest::Context);

impl Default for Fingerprint {
    fn default() -> Fingerprint {
        Fingerprint(digest::Context::new(&digest::SHA256))
    }
}

impl Fingerprint {
    pub fn get(&self) -> u64 {
        u64::from_le_bytes(*self.0.clone().finish().as_ref().first_chunk().expect("8 of 32"))
    }
}

impl Encoder {
    pub fn encode(&mut self, frame: &Frame) -> Vec<u8> {
        let format = Format::NEWEST;
        let payload = postcard::to_stdvec(frame).expect("frames can always be encoded");
        let line = if self.checksum.is_none() { format!("{MAGIC}{format}\n") } else { String::new() };
        let checksum = *self.checksum.insert(run_on(self.checksum.unwrap_or(format.0), &payload));
        let bytes =
            [line.as_bytes(), &(payload.len() as u32).to_le_bytes(), &checksum.to_le_bytes(), &payload]
                .concat();
        self.fingerprint.0.update(&bytes);
        bytes
    }
}

pub(super) struct Decoder<R> {
    pub format: Format,
    source: R,
    checksum: u32,
    offset: u64,
    pub fingerprint: Fingerprint,
    /// Once it has read the first entries.
    pub taken: Option<Milestone>,
}

impl<R: Read> Decoder<R> {
    pub fn new(source: R) -> Result<Decoder<R>> {
        let mut decoder = Decoder {
            format: Format::FIRST,
            source,
            checksum: 0,
            offset: 0,
            taken: None,
            fingerprint: Fingerprint::default(),
        };
        let line = Vec::from_iter(
            (0..MAGIC.len() + 10).map_while(|_| decoder.take(1).ok()?.pop().filter(|&byte| byte != b'\n')),
        );
        let number = str::from_utf8(&line).ok().and_then(|line| line.strip_prefix(MAGIC)?.parse().ok());
        let format = Format(number.ok_or_else(|| unusable("it is not a backup"))?);
        format.check_readable().map_err(unusable)?;
        Ok(Decoder { format, checksum: format.0, ..decoder })
    }

    /// `None` at the end of a complete file.
    pub fn next_entries(&mut self) -> Result<Option<Vec<Entry>>> {
        let start = self.offset;
        let damaged = || unusable(format!("it is damaged, in the frame at byte {start}"));
        let (length, checksum) = (self.take_number()?, self.take_number()?);
        if length > MAX_FRAME_BYTES {
            return Err(damaged());
        }
        let payload = self.take(length)?;
        self.checksum = run_on(self.checksum, &payload);
        if self.checksum != checksum {
            return Err(damaged());
        }
        match postcard::from_bytes(&payload).map_err(|_| damaged())? {
            Frame::Entries(entries) => Ok(Some(entries)),
            Frame::Taken(taken) if self.taken.replace(taken).is_none() => self.next_entries(),
            Frame::Taken31(taken) if self.taken.replace(taken.into()).is_none() => self.next_entries(),
            Frame::Taken(_) | Frame::Taken31(_) => Err(damaged()),
            Frame::Failed(reason) => Err(Error::BackupInterrupted(reason)),
            Frame::End if self.source.read(&mut [0]).map_err(unusable)? == 0 => Ok(None),
            Frame::End => Err(unusable("it goes on past its end")),
        }
    }

    fn take_number(&mut self) -> Result<u32> {
        Ok(u32::from_le_bytes(self.take(4)?.try_into().expect("four bytes were taken")))
    }

    fn take(&mut self, length: u32) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.offset +=
            self.source.by_ref().take(length.into()).read_to_end(&mut bytes).map_err(unusable)? as u64;
        if bytes.len() < length as usize {
            return Err(unusable(format!("it is cut short, at byte {}", self.offset)));
        }
        self.fingerprint.0.update(&bytes);
        Ok(bytes)
    }
}

fn unusable(problem: impl ToString) -> Error {
    Error::Backup(problem.to_string())
}

pub(super) fn run_on(checksum: u32, payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(payload);
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Envelope, Kind};

    fn entry(key: &str) -> Entry {
        let envelope = Envelope { kind: Kind::List, expires: Some(1 << 40), mark: Some([7; 8]) };
        Entry { key: key.into(), value: b"value".into(), envelope, hidden: false }
    }

    fn frames() -> Vec<Vec<u8>> {
        let mut encoder = Encoder::default();
        let entries = ["a", "b", "c"].map(|key| Frame::Entries(vec![entry(key)]));
        entries.iter().chain([&Frame::End]).map(|frame| encoder.encode(frame)).collect()
    }

    fn read(file: &[u8]) -> Result<Vec<Entry>> {
        let (mut decoder, mut all) = (Decoder::new(file)?, Vec::new());
        while let Some(entries) = decoder.next_entries()? {
            all.extend(entries);
        }
        Ok(all)
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_refused() {
        let file = frames().concat();
        assert_eq!(read(&file).unwrap(), ["a", "b", "c"].map(entry));
        for bit in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(read(&damaged).is_err(), "bit {bit} went unnoticed");
        }
        for length in 0..file.len() {
            assert!(read(&file[..length]).is_err(), "a cut at {length} went unnoticed");
        }
    }

    #[test]
    fn a_newer_format_is_refused() {
        let file = format!("{MAGIC}{}\n", Format::NEWEST.0 + 1).into_bytes();
        assert!(read(&file).unwrap_err().to_string().contains("this release reads"));
    }

    #[test]
    fn whole_frames_cannot_be_dropped_repeated_or_swapped() {
        let frames = frames();
        for order in [&[0, 2, 3][..], &[0, 1, 1, 2, 3], &[0, 2, 1, 3], &[0, 1, 2, 3, 3]] {
            let file: Vec<u8> = order.iter().flat_map(|&index| frames[index].clone()).collect();
            assert!(read(&file).is_err(), "{order:?} went unnoticed");
        }
    }
}
