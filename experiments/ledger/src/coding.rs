//! What a megabyte of blocks costs to code at 150 of 600, by how many bytes of each fragment one call takes.

use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};
use std::hint::black_box;

const K: usize = 150;
const N: usize = 600;

pub fn run() -> Result<(), Error> {
    println!("strip_bytes,encode_us_per_mb,decode_us_per_mb");
    for width in [64, 256, 1024, 4096, 8192, 32_768, 131_072] {
        let strip: Vec<u8> = (0..width).map(|_| fastrand::u8(..)).collect();
        let mut encoder = ReedSolomonEncoder::new(K, N - K, width)?;
        let encode = cost(width, || {
            (0..K).try_for_each(|_| encoder.add_original_shard(&strip))?;
            encoder.encode().map(|fragments| _ = black_box(fragments))
        })?;
        // As after the loss of a minority: every other fragment is gone.
        let mut decoder = ReedSolomonDecoder::new(K, N - K, width)?;
        let decode = cost(width, || {
            (0..K / 2).try_for_each(|index| decoder.add_original_shard(2 * index, &strip))?;
            (0..K / 2).try_for_each(|index| decoder.add_recovery_shard(2 * index, &strip))?;
            decoder.decode().map(|originals| _ = black_box(originals))
        })?;
        println!("{width},{encode:.0},{decode:.0}");
    }
    Ok(())
}

/// The best of five, in microseconds of processor time for each megabyte of blocks.
fn cost(width: usize, mut call: impl FnMut() -> Result<(), Error>) -> Result<f64, Error> {
    let calls = (32_768 / width).max(1);
    let mut best = f64::MAX;
    for _ in 0..5 {
        let start = processor_micros();
        (0..calls).try_for_each(|_| call())?;
        best = best.min(processor_micros() - start);
    }
    Ok(best * 1e6 / (calls * K * width) as f64)
}

fn processor_micros() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}
