//! The one transaction: read some objects, and write each back with its count raised by one.
//!
//! A value is a count in ten decimal digits, then filler. That is plain enough to write in Rust, SQL and Lua
//! alike, and the counts that a transaction read say exactly which others came before it.

use anyhow::Context;

pub type Object = u32;
pub type Count = u32;

const DIGITS: usize = 10;

/// For `EVALSHA`, with the objects as keys. Returns the counts that it read.
pub const LUA: &str = "
    local values, counts, writes = redis.call('MGET', unpack(KEYS)), {}, {}
    for i, value in ipairs(values) do
        counts[i] = tonumber(string.sub(value, 1, 10))
        writes[2 * i - 1] = KEYS[i]
        writes[2 * i] = string.format('%010d', counts[i] + 1) .. string.sub(value, 11)
    end
    redis.call('MSET', unpack(writes))
    return counts";

/// The next value of a text column named `value`.
pub const SQL: &str = "lpad((left(value, 10)::int + 1)::text, 10, '0') || substr(value, 11)";

pub fn first_value(bytes: usize) -> String {
    "0".repeat(DIGITS) + &"x".repeat(bytes.saturating_sub(DIGITS))
}

pub fn count(value: &[u8]) -> anyhow::Result<Count> {
    let add = |count: Count, &digit: &u8| count.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?);
    let count = value.get(..DIGITS).and_then(|digits| digits.iter().try_fold(0, add));
    count.context("a value is missing or damaged")
}

/// The count that `value` holds, and the value to write in its place.
pub fn raise(value: &[u8]) -> anyhow::Result<(Count, Vec<u8>)> {
    let (count, mut raised) = (count(value)?, value.to_vec());
    let mut rest = count + 1;
    for digit in raised[..DIGITS].iter_mut().rev() {
        (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
    }
    Ok((count, raised))
}
