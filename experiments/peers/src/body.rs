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
    let digits = value.get(..DIGITS).and_then(|digits| str::from_utf8(digits).ok());
    digits.and_then(|digits| digits.parse().ok()).context("a value is missing or damaged")
}

/// The count that `value` holds, and the value to write in its place.
pub fn raise(value: &[u8]) -> anyhow::Result<(Count, String)> {
    let count = count(value)?;
    Ok((count, format!("{:010}{}", count + 1, str::from_utf8(&value[DIGITS..])?)))
}
