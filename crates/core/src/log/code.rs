//! Erasure coding: a block becomes one fragment for each member, any k of which rebuild it.
//!
//! The code is systematic: the first k fragments are the block itself. The library's tables take 8 MiB, and
//! are built on first use, so only hubs pay for them.

use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};

/// The code treats each 64 bytes of a fragment on their own. Whole columns let us cut a long block into
/// strips that fit the cache, and lay many short ones end to end to decode them in one call.
const COLUMN: usize = 64;
const ENCODE_STRIP: usize = 1024;
/// How much the decoder is given at a call, over all fragments. Each call costs about half a millisecond.
const DECODE_BYTES: usize = 4800 << 10;
/// Blocks vary in size from epoch to epoch, so a buffer of up to this size is not shrunk.
const RESTING_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Coder {
    encoder: Option<ReedSolomonEncoder>,
    fragments: Vec<u8>,
}

/// One member's fragments of one or more blocks, end to end.
pub(super) struct Row {
    pub index: usize,
    pub bytes: Vec<u8>,
}

/// Whether every fragment is the whole block.
pub(super) fn is_replicated(block_len: usize, k: usize) -> bool {
    k <= 1 || block_len <= COLUMN
}

pub(super) fn fragment_len(block_len: usize, k: usize) -> usize {
    if is_replicated(block_len, k) { block_len } else { block_len.div_ceil(k).next_multiple_of(COLUMN) }
}

impl Coder {
    /// All `n` fragments of a block that is not replicated, end to end.
    pub fn encode(&mut self, block: &[u8], k: usize, n: usize) -> &[u8] {
        let len = fragment_len(block.len(), k);
        if !(n * len..=RESTING_BYTES).contains(&self.fragments.len()) {
            self.fragments.resize(n * len, 0);
            self.fragments.shrink_to(RESTING_BYTES.max(2 * n * len));
        }
        self.fragments[..block.len()].copy_from_slice(block);
        self.fragments[block.len()..k * len].fill(0);
        for start in (0..len).step_by(ENCODE_STRIP).filter(|_| n > k) {
            let width = ENCODE_STRIP.min(len - start);
            self.encode_strip(k, n, len, start, width).expect("the code supports any cluster's size");
        }
        &self.fragments[..n * len]
    }

    fn encode_strip(
        &mut self,
        k: usize,
        n: usize,
        len: usize,
        start: usize,
        width: usize,
    ) -> Result<(), Error> {
        let encoder = match &mut self.encoder {
            Some(encoder) => encoder.reset(k, n - k, width).map(|()| encoder)?,
            none => none.insert(ReedSolomonEncoder::new(k, n - k, width)?),
        };
        let (originals, recovery) = self.fragments[..n * len].split_at_mut(k * len);
        for fragment in originals.chunks(len) {
            encoder.add_original_shard(&fragment[start..][..width])?;
        }
        for (fragment, strip) in recovery.chunks_mut(len).zip(encoder.encode()?.recovery_iter()) {
            fragment[start..][..width].copy_from_slice(strip);
        }
        Ok(())
    }
}

/// Rebuilds the blocks of these lengths, none replicated, from k rows with distinct indexes below `n`.
pub(super) fn decode(rows: Vec<Row>, block_lens: &[usize], n: usize) -> Result<Vec<Vec<u8>>, Error> {
    let k = rows.len();
    let originals = restore(rows, n)?;
    let mut start = 0;
    let blocks = block_lens.iter().map(|&block_len| {
        let len = fragment_len(block_len, k);
        let mut block = Vec::with_capacity(k * len);
        originals.iter().for_each(|row| block.extend_from_slice(&row[start..][..len]));
        block.truncate(block_len);
        start += len;
        block
    });
    Ok(blocks.collect())
}

/// The first k rows, from any k.
fn restore(rows: Vec<Row>, n: usize) -> Result<Vec<Vec<u8>>, Error> {
    let (k, len) = (rows.len(), rows[0].bytes.len());
    let mut originals = vec![Vec::new(); k];
    if rows.iter().any(|row| row.index >= k) {
        let strip = (DECODE_BYTES / n).clamp(8 << 10, 256 << 10).next_multiple_of(COLUMN);
        let mut decoder = ReedSolomonDecoder::new(k, n - k, strip.min(len))?;
        for start in (0..len).step_by(strip) {
            let width = strip.min(len - start);
            decoder.reset(k, n - k, width)?;
            for Row { index, bytes } in &rows {
                match index.checked_sub(k) {
                    None => decoder.add_original_shard(*index, &bytes[start..][..width])?,
                    Some(index) => decoder.add_recovery_shard(index, &bytes[start..][..width])?,
                }
            }
            for (index, strip) in decoder.decode()?.restored_original_iter() {
                originals[index].extend_from_slice(strip);
            }
        }
    }
    rows.into_iter().filter(|row| row.index < k).for_each(|row| originals[row.index] = row.bytes);
    Ok(originals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_k_fragments_rebuild_many_blocks_in_one_call() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, n) in [(2, 9), (3, 4), (4, 4), (15, 60), (150, 600)] {
            let lens = [65, 128 * k, 1000, 9000 * k + 1];
            let blocks = lens.map(|len| (0..len).map(|_| rng.u8(..)).collect::<Vec<_>>());
            let mut indexes: Vec<usize> = (0..n).collect();
            rng.shuffle(&mut indexes);
            let mut rows: Vec<Row> = indexes[..k].iter().map(|&index| Row { index, bytes: vec![] }).collect();
            let mut coder = Coder::default();
            for block in &blocks {
                let (fragments, len) = (coder.encode(block, k, n), fragment_len(block.len(), k));
                rows.iter_mut().for_each(|row| row.bytes.extend(&fragments[row.index * len..][..len]));
            }
            assert!(decode(rows, &lens, n).unwrap() == blocks, "{k} of {n}");
        }
    }
}
