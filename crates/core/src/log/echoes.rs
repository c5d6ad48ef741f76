//! A watched value is in its write and in its note, and a block has it once. The write is then an *echo* of the feed's piece.
//!
//! ```text
//! echo = object (8 bytes) | version | head | where the middle is in the block | its length | tail
//! ```
//! Only the driver reads notes, so the repeats are found by their bytes, as a compressor finds them.

use crate::types::ObjectId;
use crate::types::messages::Write;
use crate::types::patch::{common_end, common_start};
use serde_bytes::Bytes;

/// The pieces are indexed in steps of this length, so any repeat of twice that is found.
const STEP: usize = 16;
const SHORTEST: usize = 2 * STEP;

/// The start of a block, which has its pieces.
pub(super) struct Sources<'a> {
    bytes: &'a [u8],
    /// By hash: the number of a step.
    steps: Vec<u32>,
}

impl Sources<'_> {
    pub fn new(bytes: &[u8]) -> Sources<'_> {
        let mut sources = Sources { bytes, steps: vec![0; (4 * bytes.len() / STEP).next_power_of_two()] };
        for (number, step) in (0..).zip(bytes.as_chunks::<STEP>().0) {
            let slot = sources.slot(step);
            sources.steps[slot] = number;
        }
        sources
    }

    /// Returns whether the write's value repeats enough of them to be added to the `echoes`.
    pub fn add_echo(&self, echoes: &mut Vec<u8>, write: &Write) -> bool {
        let value = &write.value[..];
        // A key's value ends its object.
        let starts = value.len().checked_sub(SHORTEST).into_iter().flat_map(|first| first..first + STEP);
        let Some((head, from, len)) = starts.filter_map(|at| self.repeat_at(value, at)).next() else {
            return false;
        };
        echoes.extend_from_slice(&write.object.0.to_le_bytes());
        let echo = (write.version, Bytes::new(&value[..head]), from, len, Bytes::new(&value[head + len..]));
        postcard::to_io(&echo, echoes).is_ok()
    }

    /// Where the repeat around that place begins in the value and in the block, and its length.
    fn repeat_at(&self, value: &[u8], at: usize) -> Option<(usize, usize, usize)> {
        let step = value[at..].first_chunk()?;
        let from = self.steps[self.slot(step)] as usize * STEP;
        self.bytes[from..].first_chunk().filter(|found| *found == step)?;
        let before = common_end(&value[..at], &self.bytes[..from]);
        let len = before + common_start(&value[at..], &self.bytes[from..]);
        (len >= SHORTEST).then_some((at - before, from - before, len))
    }

    fn slot(&self, step: &[u8; STEP]) -> usize {
        let step = u128::from_le_bytes(*step);
        let hash = (step as u64 ^ ((step >> 64) as u64).rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> 32) as usize & (self.steps.len() - 1)
    }
}

/// Takes the first of the `echoes`, and makes it whole.
pub(super) fn take(echoes: &mut &[u8], block: &[u8]) -> Option<Write> {
    let (object, rest) = echoes.split_first_chunk()?;
    let ((version, head, from, len, tail), rest) =
        postcard::take_from_bytes::<(u64, &[u8], usize, usize, &[u8])>(rest).ok()?;
    *echoes = rest;
    let value = [head, block.get(from..)?.get(..len)?, tail].concat()[..].into();
    Some(Write { object: ObjectId(u64::from_le_bytes(*object)), version, value })
}
