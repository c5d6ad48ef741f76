//! Taking a backup: walking a snapshot, and encoding it as the file.

use super::format::{Encoder, Frame, Milestone};
use super::taken::Taking;
use crate::api::{Entry, Harbor, Snapshot};
use crate::error::Result;
use harbor_core::ObjectId;

/// How often in a row a backup may be interrupted, without having got any further.
pub const MAX_ATTEMPTS: usize = 10;
/// A frame is restored as one transaction, so it stays well within the limits of one.
const FRAME_ENTRIES: usize = 1000;
const FRAME_BYTES: u64 = 1 << 20;

/// Of the objects from the `first` id on.
pub(crate) fn write(harbor: &Harbor, first: ObjectId, sink: impl FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
    let taking = (first == ObjectId(0)).then(|| Taking::begin(harbor)).flatten();
    let mut snapshot = Snapshot::of_rest(harbor, first);
    let id = match snapshot.dated_position() {
        Ok((position, unix_millis)) => encode(Some(Milestone { position, unix_millis }), snapshot, sink)?,
        Err(error) => encode(None, std::iter::once(Err::<Vec<_>, _>(error)), sink)?,
    };
    taking.into_iter().for_each(|taking| taking.end(harbor, id));
    Ok(())
}

/// Returns the [id](super::Contents::id).
pub(super) fn encode(
    taken: Option<Milestone>,
    pages: impl Iterator<Item = Result<impl IntoIterator<Item = Entry>>>,
    mut sink: impl FnMut(Vec<u8>) -> Result<()>,
) -> Result<u64> {
    let mut encoder = Encoder::default();
    let mut send = |frame| sink(encoder.encode(&frame));
    taken.map(Frame::Taken).map(&mut send).transpose()?;
    let (mut entries, mut bytes) = (Vec::new(), 0);
    for page in pages {
        for entry in page.inspect_err(|error| _ = send(Frame::Failed(error.to_string())))? {
            bytes += entry.size();
            entries.push(entry);
            if is_full(entries.len(), bytes) {
                bytes = 0;
                send(Frame::Entries(std::mem::take(&mut entries)))?;
            }
        }
    }
    if !entries.is_empty() {
        send(Frame::Entries(entries))?;
    }
    send(Frame::End)?;
    Ok(encoder.fingerprint.get())
}

/// Divides entries as a file does.
pub(crate) fn frames(entries: Vec<Entry>) -> impl Iterator<Item = Vec<Entry>> {
    let mut entries = entries.into_iter();
    std::iter::from_fn(move || {
        let (mut frame, mut bytes) = (Vec::new(), 0);
        while !is_full(frame.len(), bytes)
            && let Some(entry) = entries.next()
        {
            bytes += entry.size();
            frame.push(entry);
        }
        Some(frame).filter(|frame| !frame.is_empty())
    })
}

fn is_full(entries: usize, bytes: u64) -> bool {
    entries == FRAME_ENTRIES || bytes >= FRAME_BYTES
}
