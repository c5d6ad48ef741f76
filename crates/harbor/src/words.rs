//! Numbers, nodes and keys, as a person would write them.

use crate::NodeId;
use std::fmt::Write;
use std::time::Duration;

/// "1 node", "8,333 objects".
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    format!("{} {noun}{}", thousands(number), if number == 1 { "" } else { "s" })
}

pub fn thousands(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", thousands(number / 1000), number % 1000),
    }
}

/// "node 3", "nodes 1, 4 to 9, 12". A long list is cut short.
pub fn nodes(ids: impl IntoIterator<Item = NodeId>) -> String {
    const MOST_RUNS: usize = 5;
    let mut ids: Vec<u16> = ids.into_iter().map(|id| id.0).collect();
    ids.sort_unstable();
    ids.dedup();
    let runs: Vec<&[u16]> = ids.chunk_by(|a, b| a + 1 == *b).collect();
    let (shown, hidden) = runs.split_at(runs.len().min(MOST_RUNS));
    let shown = shown.iter().map(|run| match run {
        [first, _, .., last] => format!("{first} to {last}"),
        _ => run.iter().map(u16::to_string).collect::<Vec<_>>().join(", "),
    });
    let mut text =
        format!("node{} {}", if ids.len() == 1 { "" } else { "s" }, Vec::from_iter(shown).join(", "));
    if !hidden.is_empty() {
        let _ = write!(text, " and {} more", hidden.concat().len());
    }
    text
}

pub fn milliseconds(ms: f64) -> String {
    match ms {
        ..10.0 => format!("{ms:.1} ms"),
        ..1000.0 => format!("{ms:.0} ms"),
        _ => format!("{:.1} s", ms / 1000.0),
    }
}

pub(crate) fn in_ms(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}

/// A key is any bytes, chosen by any client. This form is safe on a terminal, and [`parse_key`] undoes it.
pub fn key(bytes: &[u8]) -> String {
    let mut text = String::new();
    let escape =
        |text: &mut String, bytes: &[u8]| text.extend(bytes.iter().map(|byte| format!("\\x{byte:02x}")));
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            if character.is_control() || character == '\\' {
                escape(&mut text, character.to_string().as_bytes());
            } else {
                text.push(character);
            }
        }
        escape(&mut text, chunk.invalid());
    }
    text
}

/// Takes `\xNN` for a byte, and everything else as it stands.
pub fn parse_key(text: &str) -> Vec<u8> {
    let (mut bytes, mut rest) = (Vec::new(), text.as_bytes());
    while let [first, others @ ..] = rest {
        let escaped = rest.strip_prefix(b"\\x").and_then(|digits| hex::decode(digits.get(..2)?).ok());
        rest = if escaped.is_some() { &rest[4..] } else { others };
        bytes.push(escaped.map_or(*first, |byte| byte[0]));
    }
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_nodes_are_joined_and_long_lists_cut() {
        assert_eq!(nodes([NodeId(3)]), "node 3");
        assert_eq!(nodes([9, 1, 2, 4, 5, 6].map(NodeId)), "nodes 1, 2, 4 to 6, 9");
        assert_eq!(nodes((0..20).map(|i| NodeId(2 * i))), "nodes 0, 2, 4, 6, 8 and 15 more");
    }

    #[test]
    fn any_key_survives_being_shown_and_typed_back() {
        for bytes in [&b"berth:7"[..], "kaj-ø".as_bytes(), b"\x1b[2J", b"\xff\x00", b"a\\x41", b"\\"] {
            let shown = key(bytes);
            assert!(!shown.chars().any(char::is_control), "{shown:?}");
            assert_eq!(parse_key(&shown), bytes);
        }
    }
}
