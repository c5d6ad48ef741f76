//! The wire format: requests in, replies out. Nothing here knows any command.

mod parser;
mod reply;

pub use parser::{Parser, sent_bytes, weight};
pub use reply::{Protocol, Reply, write_bulk};

/// One word of a request.
pub type Arg = Vec<u8>;

/// An integer as Redis reads one: no spaces, no plus sign, no leading zeros.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        b"0" => Some(0),
        [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if text.len() <= 20 => {
            str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
}
