//! A score as text, and as bytes that sort as the numbers do.

use crate::commands::float::format_number;
use crate::resp::Reply;
pub use harbor::collections::raw::sorted::score_of as from_ordered;

const SIGN: u64 = 1 << 63;

/// As Redis reads one to store it: a number too large or too small for a double is an error.
pub fn parse(text: &[u8]) -> Option<f64> {
    let text = str::from_utf8(text).ok()?;
    let score = text.parse::<f64>().ok().filter(|score| !score.is_nan())?;
    let has_digits = text.split(['e', 'E']).next()?.contains(|digit| matches!(digit, '1'..='9'));
    (!has_digits || score.is_finite() && score != 0.0).then_some(score)
}

/// As Redis reads an end of a range, which is more lenient.
pub fn parse_bound(text: &[u8]) -> Option<f64> {
    match str::from_utf8(text).ok()? {
        "" => Some(0.0),
        text => text.trim_ascii_start().parse::<f64>().ok().filter(|score| !score.is_nan()),
    }
}

pub fn text(score: f64) -> String {
    format_number(score, 17)
}

pub fn reply(score: f64) -> Reply {
    Reply::Double(text(score))
}

/// The next score up has the next number. Both zeros have one.
pub fn to_ordered(score: f64) -> u64 {
    let bits = (score + 0.0).to_bits();
    if bits & SIGN == 0 { bits | SIGN } else { !bits }
}
