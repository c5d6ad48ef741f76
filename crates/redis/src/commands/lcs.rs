//! `LCS`: the longest common subsequence of two strings.

use super::args::{Options, integer};
use crate::error::{Outcome, SYNTAX};
use crate::keyspace::Keyspace;
use crate::resp::{Arg, Reply};

/// The table has a cell for each pair of positions.
const MAX_CELLS: usize = 16 << 20;

/// Bytes that are adjacent in both strings: where they begin in each, and how many they are.
struct CommonRun {
    starts: [usize; 2],
    length: usize,
}

pub fn lcs(keyspace: &mut Keyspace, args: &[Arg]) -> Outcome {
    let mut string = |key| match keyspace.get(key)? {
        Some(entry) if !entry.kind.is_string() => {
            Err("ERR The specified keys must contain string values".into())
        }
        entry => Outcome::Ok(entry.map(|entry| entry.data).unwrap_or_default()),
    };
    let (a, b) = (string(&args[1])?, string(&args[2])?);
    let (mut options, mut shortest) = (Options(&args[3..]), 0);
    let [mut indexes, mut only_length, mut with_lengths] = [false; 3];
    while let Some(word) = options.word() {
        match &word[..] {
            b"idx" => indexes = true,
            b"len" => only_length = true,
            b"withmatchlen" => with_lengths = true,
            b"minmatchlen" => shortest = integer(options.value()?)?.max(0) as usize,
            _ => return Err(SYNTAX.into()),
        }
    }
    if indexes && only_length {
        return Err("ERR If you want both the length and indexes, please just use IDX.".into());
    }
    let runs = common_runs(&a, &b)?;
    let length = Reply::count(runs.iter().map(|run| run.length).sum());
    Ok(if indexes {
        let matches = runs.iter().filter(|run| run.length >= shortest).map(|run| run.reply(with_lengths));
        Reply::fields([("matches", Reply::Array(matches.collect())), ("len", length)])
    } else if only_length {
        length
    } else {
        Reply::Bulk(runs.iter().rev().flat_map(|run| &a[run.starts[0]..][..run.length]).copied().collect())
    })
}

/// The last run first. Ties are broken as Redis breaks them.
fn common_runs(a: &[u8], b: &[u8]) -> Outcome<Vec<CommonRun>> {
    let width = b.len() + 1;
    if (a.len() + 1) * width > MAX_CELLS {
        return Err(
            "ERR the strings are too long for LCS: the product of their lengths is over 16 million".into()
        );
    }
    // The shorter string has at most 4,096 bytes, so any length fits.
    let mut lengths = vec![0u16; (a.len() + 1) * width];
    for i in 1..=a.len() {
        for j in 1..=b.len() {
            let cell = i * width + j;
            lengths[cell] = match a[i - 1] == b[j - 1] {
                true => lengths[cell - width - 1] + 1,
                false => lengths[cell - width].max(lengths[cell - 1]),
            };
        }
    }
    let (mut i, mut j, mut runs) = (a.len(), b.len(), Vec::new());
    while i > 0 && j > 0 {
        let length = a[..i].iter().rev().zip(b[..j].iter().rev()).take_while(|(x, y)| x == y).count();
        if length > 0 {
            (i, j) = (i - length, j - length);
            runs.push(CommonRun { starts: [i, j], length });
        } else if lengths[(i - 1) * width + j] > lengths[i * width + j - 1] {
            i -= 1;
        } else {
            j -= 1;
        }
    }
    Ok(runs)
}

impl CommonRun {
    fn reply(&self, with_length: bool) -> Reply {
        let span = |start| Reply::Array(vec![Reply::count(start), Reply::count(start + self.length - 1)]);
        let length = with_length.then(|| Reply::count(self.length));
        Reply::Array(self.starts.into_iter().map(span).chain(length).collect())
    }
}
