//! Frames: how a stream of bytes is cut up.
//!
//! ```text
//! length: u32 LE │ flags: u8 │ CRC-32 of all the rest: u32 LE │ payload (postcard)
//! ```
//!
//! This layout never changes, so that nodes of any two versions can tell each other so.

use serde::Serialize;

pub(crate) const HEADER: usize = 9;
const OWES_DELAY: u8 = 1;

#[derive(Debug, PartialEq)]
pub(crate) struct Frame<'a> {
    pub payload: &'a [u8],
    /// The sender left the injected delay to the receiver.
    pub owes_delay: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum BadFrame {
    #[error(
        "a frame of {0} bytes is over the limit (is the other end a Harbor node, and do both use TLS or neither?)"
    )]
    TooLong(usize),
    #[error("a frame's checksum is wrong")]
    Checksum,
}

/// Appends a frame. After an error, `out` is of no further use.
pub(crate) fn encode(
    out: &mut Vec<u8>,
    value: &impl Serialize,
    owes_delay: bool,
    limit: usize,
) -> Result<(), BadFrame> {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER]);
    postcard::serialize_with_flavor(value, Append(out)).expect("our own types can be serialized");
    let (header, payload) = out[start..].split_at_mut(HEADER);
    if payload.len() > limit {
        return Err(BadFrame::TooLong(payload.len()));
    }
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[4] = if owes_delay { OWES_DELAY } else { 0 };
    let checksum = checksum(&header[..5], payload);
    header[5..].copy_from_slice(&checksum);
    Ok(())
}

/// The first frame, if it is all there. It took up `HEADER + payload.len()` bytes.
pub(crate) fn decode(bytes: &[u8], limit: usize) -> Result<Option<Frame<'_>>, BadFrame> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() else { return Ok(None) };
    let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
    if length > limit {
        return Err(BadFrame::TooLong(length));
    }
    let Some(payload) = rest.get(..length) else { return Ok(None) };
    if checksum(&header[..5], payload) != header[5..] {
        return Err(BadFrame::Checksum);
    }
    Ok(Some(Frame { payload, owes_delay: header[4] & OWES_DELAY != 0 }))
}

fn checksum(head: &[u8], payload: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(head);
    hasher.update(payload);
    hasher.finalize().to_le_bytes()
}

/// Serializes straight into a link's queue, with no copy between.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_prefix_and_no_flipped_bit_passes_for_a_frame() {
        let mut bytes = Vec::new();
        encode(&mut bytes, &"a berth", true, 64).unwrap();
        assert_eq!(decode(&bytes, 64), Ok(Some(Frame { payload: b"\x07a berth", owes_delay: true })));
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
