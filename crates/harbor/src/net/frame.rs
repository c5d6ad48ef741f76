//! Frames: how a stream of bytes is cut up.
//!
//! ```text
//! length: u32 LE │ CRC-32: u32 LE │ payload
//! ```
//!
//! This layout never changes, so that nodes of any two versions can tell each other so.

use serde::Serialize;

pub(crate) const HEADER: usize = 8;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum BadFrame {
    #[error(
        "a frame of {0} bytes is over the limit (is the other end a node, and do both use TLS or neither?)"
    )]
    TooLong(usize),
    #[error("a frame's checksum is wrong")]
    Checksum,
}

/// Appends a greeting's frame, which is in postcard whatever the version. After an error, `out` is of no further use.
pub(crate) fn encode(out: &mut Vec<u8>, value: &impl Serialize, limit: usize) -> Result<(), BadFrame> {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER]);
    postcard::to_io(value, &mut *out).expect("a vector takes any write");
    seal(&mut out[start..], &[], limit)
}

/// Fills in the header at the start of `head`. The payload is the rest of that, and then `tail`.
pub(crate) fn seal(head: &mut [u8], tail: &[u8], limit: usize) -> Result<(), BadFrame> {
    set_length(head, tail, limit).map(|()| set_checksum(head, tail))
}

pub(super) fn set_length(head: &mut [u8], tail: &[u8], limit: usize) -> Result<(), BadFrame> {
    let length = head.len() - HEADER + tail.len();
    check_length(length, limit).map(|()| head[..4].copy_from_slice(&(length as u32).to_le_bytes()))
}

pub(super) fn set_checksum(head: &mut [u8], tail: &[u8]) {
    let (header, head) = head.split_at_mut(HEADER);
    header[4..].copy_from_slice(&checksum(head, tail));
}

fn check_length(payload: usize, limit: usize) -> Result<(), BadFrame> {
    if payload > limit { Err(BadFrame::TooLong(payload)) } else { Ok(()) }
}

/// The payload of the first frame, if it is all there. The frame is `HEADER` bytes longer.
pub(crate) fn decode(bytes: &[u8], limit: usize) -> Result<Option<&[u8]>, BadFrame> {
    match decode_unchecked(bytes, limit)? {
        Some(payload) if checksum(payload, &[]) != bytes[4..HEADER] => Err(BadFrame::Checksum),
        payload => Ok(payload),
    }
}

/// The same for a frame that need have no checksum.
pub(super) fn decode_unchecked(bytes: &[u8], limit: usize) -> Result<Option<&[u8]>, BadFrame> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() else { return Ok(None) };
    let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
    check_length(length, limit).map(|()| rest.get(..length))
}

/// Seeded from the length, so that it covers that too, and a run of zeros is no frame.
fn checksum(head: &[u8], tail: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(!((head.len() + tail.len()) as u32));
    hasher.update(head);
    hasher.update(tail);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_prefix_and_no_flipped_bit_passes_for_a_frame() {
        let mut bytes = Vec::new();
        encode(&mut bytes, &"a berth", 64).unwrap();
        assert_eq!(decode(&bytes, 64), Ok(Some(&b"\x07a berth"[..])));
        assert_eq!(decode(&bytes, 4), Err(BadFrame::TooLong(8)));
        for length in 0..bytes.len() {
            assert_eq!(decode(&bytes[..length], 64), Ok(None));
        }
        for bit in 0..bytes.len() * 8 {
            let mut damaged = [&bytes[..], &[0; 64]].concat();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&damaged, 64).is_err(), "bit {bit}");
        }
    }
}
