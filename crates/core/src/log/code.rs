//! Erasure coding: a block becomes one fragment for each member, any k of which rebuild it.
//!
//! The code is systematic: the first k fragments are the block itself. The library's tables take 8 MiB, and
//! are built on first use, so only role holders pay for them.

use crate::types::prefetch;
use reed_solomon_simd::engine::{DefaultEngine, Engine, tables, utils};
use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};

/// The code treats each 64 bytes of a fragment on their own. Whole columns let us cut a long block into
/// strips that fit the cache, and lay many short ones end to end to decode them in one call.
const COLUMN: usize = 64;
/// A column has so many numbers of 16 bits: first all their low bytes, then the high.
const SYMBOLS: usize = COLUMN / 2;
pub(super) const ENCODE_STRIP: usize = 1024;
/// How much the decoder is given at a call, over all fragments. Each call costs about half a millisecond.
const DECODE_BYTES: usize = 4800 << 10;

#[derive(Default)]
pub(super) struct Coder {
    encoder: Option<ReedSolomonEncoder>,
}

/// One member's fragments of one or more blocks, end to end.
pub(super) struct Row {
    pub index: usize,
    pub bytes: Vec<u8>,
}

/// Builds the erasure code's tables, which otherwise stalls a hub for some 30 ms at its first epoch. Any thread may.
pub fn prepare_coding() {
    DefaultEngine::new();
    tables::get_log_walsh();
}

/// Whether every fragment is the whole block.
pub(super) fn is_replicated(block_len: usize, k: usize) -> bool {
    k <= 1 || block_len <= COLUMN
}

pub(super) fn fragment_len(block_len: usize, k: usize) -> usize {
    if is_replicated(block_len, k) { block_len } else { block_len.div_ceil(k).next_multiple_of(COLUMN) }
}

impl Coder {
    /// Codes the strip from `start` on, of all `n` fragments of a block that is not replicated.
    /// `put` is given each fragment's index and its strip, less any zeros that pad the block.
    pub fn encode_strip(
        &mut self,
        block: &[u8],
        (k, n): (usize, usize),
        start: usize,
        mut put: impl FnMut(usize, &[u8]),
    ) -> Result<(), Error> {
        let len = fragment_len(block.len(), k);
        let width = ENCODE_STRIP.min(len - start);
        let originals = (0..k).map(|index| {
            let rest = block.get(index * len + start..).unwrap_or_default();
            &rest[..width.min(rest.len())]
        });
        originals.clone().enumerate().for_each(|(index, strip)| put(index, strip));
        if n == k {
            return Ok(());
        }
        if start == 0 {
            prefetch_factors(n);
        }
        let encoder = match &mut self.encoder {
            Some(encoder) => encoder.reset(k, n - k, width).map(|()| encoder)?,
            none => none.insert(ReedSolomonEncoder::new(k, n - k, width)?),
        };
        for strip in originals {
            if strip.len() == width {
                encoder.add_original_shard(strip)?;
            } else {
                let mut padded = [0; ENCODE_STRIP];
                padded[..strip.len()].copy_from_slice(strip);
                encoder.add_original_shard(&padded[..width])?;
            }
        }
        (k..).zip(encoder.encode()?.recovery_iter()).for_each(|(index, strip)| put(index, strip));
        Ok(())
    }

    /// The fragment of that index, of a block that is not replicated.
    pub fn fragment(&mut self, block: &[u8], code: (usize, usize), index: usize) -> Vec<u8> {
        let mut fragment = vec![0; fragment_len(block.len(), code.0)];
        for start in (0..fragment.len()).step_by(ENCODE_STRIP) {
            let put = |of: usize, strip: &[u8]| {
                if of == index {
                    fragment[start..][..strip.len()].copy_from_slice(strip);
                }
            };
            self.encode_strip(block, code, start, put).expect("the code supports any cluster's size");
        }
        fragment
    }
}

/// All `n` fragments of a block, in one go.
pub(super) fn encode(block: &[u8], k: usize, n: usize) -> Vec<Vec<u8>> {
    if is_replicated(block.len(), k) {
        return vec![block.to_vec(); n];
    }
    let len = fragment_len(block.len(), k);
    let (mut coder, mut fragments) = (Coder::default(), vec![vec![0; len]; n]);
    for start in (0..len).step_by(ENCODE_STRIP) {
        let put =
            |index: usize, strip: &[u8]| fragments[index][start..][..strip.len()].copy_from_slice(strip);
        coder.encode_strip(block, (k, n), start, put).expect("the code supports any cluster's size");
    }
    fragments
}

/// Coding n fragments takes about as many factors, whose tables lie all over the 8 MiB, and are cold by the next epoch.
fn prefetch_factors(n: usize) {
    let products = tables::get_mul128();
    for &factor in tables::get_skew().iter().take(n + n / 4) {
        prefetch::element(&products[usize::from(factor)].lo, 0);
        prefetch::element(&products[usize::from(factor)].hi, 0);
        prefetch::element(&products[usize::from(factor)].hi, 3);
    }
}

/// Rebuilds the blocks of these lengths, none replicated, from k rows with distinct indexes below `n`.
pub(super) fn decode(rows: Vec<Row>, block_lens: &[usize], n: usize) -> Result<Vec<Vec<u8>>, Error> {
    let k = rows.len();
    let originals = if k <= SYMBOLS { combine(rows, n)? } else { restore(rows, n)? };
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

/// Like [`restore`], and for a small k several times quicker. The library's decoder works on all n rows, however few
/// are wanted. But the code is linear, so each missing row is a sum of multiples of the given ones. Decoding one
/// column, in which row j has a one at place j, gives those factors.
fn combine(rows: Vec<Row>, n: usize) -> Result<Vec<Vec<u8>>, Error> {
    const STRIP_COLUMNS: usize = 64;
    let (k, field, engine) = (rows.len(), tables::get_exp_log(), DefaultEngine::new());
    let units = rows.iter().enumerate().map(|(place, row)| {
        let mut bytes = vec![0; COLUMN];
        [bytes[place], bytes[SYMBOLS + place]] = field.exp[0].to_le_bytes();
        Row { index: row.index, bytes }
    });
    let factors = restore(units.collect(), n)?;
    let (mut originals, mut term) = (vec![Vec::new(); k], Vec::new());
    for index in (0..k).filter(|&index| rows.iter().all(|row| row.index != index)) {
        originals[index] = vec![0; rows[0].bytes.len()];
        for (strip, sum) in originals[index].as_chunks_mut::<COLUMN>().0.chunks_mut(STRIP_COLUMNS).enumerate()
        {
            for (place, row) in rows.iter().enumerate() {
                let factor = u16::from_le_bytes([factors[index][place], factors[index][SYMBOLS + place]]);
                if factor != 0 {
                    term.clear();
                    term.extend_from_slice(&row.bytes.as_chunks().0[strip * STRIP_COLUMNS..][..sum.len()]);
                    engine.mul(&mut term, field.log[usize::from(factor)]);
                    utils::xor(sum, &term);
                }
            }
        }
    }
    rows.into_iter().filter(|row| row.index < k).for_each(|row| originals[row.index] = row.bytes);
    Ok(originals)
}

/// The first k rows, from any k.
fn restore(rows: Vec<Row>, n: usize) -> Result<Vec<Vec<u8>>, Error> {
    let (k, len) = (rows.len(), rows[0].bytes.len());
    let mut originals = vec![Vec::new(); k];
    if rows.iter().any(|row| row.index >= k) {
        let strip = (DECODE_BYTES / n).max(8 << 10).next_multiple_of(COLUMN);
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
        for (k, n) in [(2, 9), (3, 4), (4, 4), (15, 60), (32, 128), (33, 128), (150, 600)] {
            let lens = [65, 128 * k, 1000, 9000 * k + 1];
            let blocks = lens.map(|len| (0..len).map(|_| rng.u8(..)).collect::<Vec<_>>());
            let mut indexes: Vec<usize> = (0..n).collect();
            rng.shuffle(&mut indexes);
            let mut rows: Vec<Row> = indexes[..k].iter().map(|&index| Row { index, bytes: vec![] }).collect();
            for block in &blocks {
                let fragments = encode(block, k, n);
                rows.iter_mut().for_each(|row| row.bytes.extend(&fragments[row.index]));
            }
            assert!(decode(rows, &lens, n).unwrap() == blocks, "{k} of {n}");
        }
    }

    #[test]
    #[ignore = "a measurement: run it with --nocapture"]
    fn measure_decoding() {
        for (k, n) in [(2, 9), (4, 15), (8, 32), (15, 60), (24, 96), (32, 128)] {
            let len = ((8usize << 20) / k).next_multiple_of(COLUMN);
            for (name, decode) in [("restore", restore as fn(_, _) -> _), ("combine", combine)] {
                let time = |_| {
                    let rows =
                        Vec::from_iter((0..k).map(|row| Row { index: n - 1 - row, bytes: vec![7; len] }));
                    let start = std::time::Instant::now();
                    decode(rows, n).unwrap();
                    start.elapsed()
                };
                println!("{k} of {n}, {name}: {:?} for 8 MiB", (0..9).map(time).min().unwrap());
            }
        }
    }
}
