//! Reading numbers and options out of a request, with Redis's errors.

use crate::error::{Outcome, SYNTAX};
use crate::keyspace::Database;
use crate::resp::{Arg, parse_integer};
use std::ops::Range;

pub const NOT_AN_INTEGER: &str = "ERR value is not an integer or out of range";

pub fn integer(arg: &[u8]) -> Outcome<i64> {
    Ok(parse_integer(arg).ok_or(NOT_AN_INTEGER)?)
}

pub fn database(number: &[u8]) -> Outcome<Database> {
    Ok(Database::new(integer(number)?).ok_or("ERR DB index is out of range")?)
}

/// An integer whose sign can be flipped.
pub fn symmetric(arg: &[u8]) -> Outcome<i64> {
    match integer(arg)? {
        i64::MIN => {
            Err(format!("ERR value is out of range, value must between {} and {}", -i64::MAX, i64::MAX)
                .into())
        }
        number => Ok(number),
    }
}

pub fn at_least(least: i64, arg: &[u8], otherwise: &'static str) -> Outcome<usize> {
    Ok(parse_integer(arg).filter(|&number| number >= least).ok_or(otherwise)? as usize)
}

pub fn add(number: i64, increment: i64) -> Outcome<i64> {
    Ok(number.checked_add(increment).ok_or("ERR increment or decrement would overflow")?)
}

/// Whether `arg` is this word, in any case.
pub fn is(arg: &[u8], word: &str) -> bool {
    arg.eq_ignore_ascii_case(word.as_bytes())
}

/// The words at the end of a request: options, some followed by a value.
pub struct Options<'a>(pub &'a [Arg]);

impl<'a> Options<'a> {
    /// The next option, in lower case.
    pub fn word(&mut self) -> Option<Vec<u8>> {
        self.0.split_off_first().map(|word| word.to_ascii_lowercase())
    }

    pub fn value(&mut self) -> Outcome<&'a [u8]> {
        Ok(self.0.split_off_first().ok_or(SYNTAX)?)
    }
}

/// What `LMPOP` and `ZMPOP` ask for: up to `count` items from one end of the first key that has any.
pub struct MultiPop<'a, End> {
    pub keys: &'a [Arg],
    pub end: End,
    pub count: usize,
}

impl<'a, End> MultiPop<'a, End> {
    /// `args` begin with the number of keys.
    pub fn parse(args: &'a [Arg], parse_end: fn(&[u8]) -> Outcome<End>) -> Outcome<Self> {
        let key_count = at_least(1, &args[0], "ERR numkeys should be greater than 0")?;
        let (keys, rest) = args[1..].split_at_checked(key_count).ok_or(SYNTAX)?;
        let (mut options, mut count) = (Options(rest), None);
        let end = parse_end(options.value()?)?;
        while let Some(word) = options.word() {
            if word != b"count" || count.is_some() {
                return Err(SYNTAX.into());
            }
            count = Some(at_least(1, options.value()?, "ERR count should be greater than 0")?);
        }
        Ok(MultiPop { keys, end, count: count.unwrap_or(1) })
    }
}

/// Negative indexes count from the end.
pub fn position(len: usize, index: i64) -> i64 {
    if index < 0 { index + len as i64 } else { index }
}

/// The places from `first` through `last`, of those that there are.
pub fn span(len: usize, first: i64, last: i64) -> Range<usize> {
    let end = position(len, last).saturating_add(1).clamp(0, len as i64);
    position(len, first).clamp(0, end) as usize..end as usize
}
