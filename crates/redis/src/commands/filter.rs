//! Which keys, fields or members the scans and `KEYS` return.

use super::args::{Options, integer};
use crate::error::{Outcome, SYNTAX};
use crate::limits;
use crate::resp::{Arg, Reply};

pub struct Filter<'a> {
    pub pattern: Glob<'a>,
    pub count: usize,
    pub kind: Option<&'a [u8]>,
}

impl<'a> Filter<'a> {
    pub fn parse(options: &'a [Arg]) -> Outcome<Filter<'a>> {
        let mut filter = Filter { pattern: Glob(b"*"), count: 10, kind: None };
        let mut options = Options(options);
        while let Some(word) = options.word() {
            match &word[..] {
                b"match" => filter.pattern = Glob::new(options.value()?)?,
                b"type" => filter.kind = Some(options.value()?),
                b"count" => match integer(options.value()?)? {
                    count @ 1.. => filter.count = count as usize,
                    _ => return Err(SYNTAX.into()),
                },
                _ => return Err(SYNTAX.into()),
            }
        }
        Ok(filter)
    }

    /// For a scan of one key. Redis does not look at the options if that is missing.
    pub fn of_members(options: &'a [Arg], is_missing: bool) -> Outcome<Filter<'a>> {
        let filter = Filter::parse(if is_missing { &[] } else { options })?;
        if filter.kind.is_none() { Ok(filter) } else { Err(SYNTAX.into()) }
    }
}

pub fn parse_cursor(arg: &[u8]) -> Outcome<u64> {
    Ok(str::from_utf8(arg).ok().and_then(|text| text.parse().ok()).ok_or("ERR invalid cursor")?)
}

pub fn page(cursor: u64, items: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Reply {
    Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::bulks(items)])
}

/// A pattern with `*`, `?`, `[a-z]`, `[^a]` and `\`.
#[derive(Clone, Copy)]
pub struct Glob<'a>(&'a [u8]);

impl<'a> Glob<'a> {
    pub fn new(pattern: &'a [u8]) -> Outcome<Glob<'a>> {
        Ok((pattern.len() <= limits::GLOB_BYTES)
            .then_some(Glob(pattern))
            .ok_or("ERR the pattern is too long")?)
    }

    /// Only the latest star is ever tried again, so no pattern takes exponential time.
    pub fn matches(self, mut text: &[u8]) -> bool {
        // In Redis, though one star matches the empty text, two do not.
        if text.is_empty() {
            return matches!(self.0, [] | [b'*']);
        }
        let (mut pattern, mut after_star) = (self.0, None);
        loop {
            if let [b'*', rest @ ..] = pattern {
                (pattern, after_star) = (rest, Some((rest, text)));
                continue;
            }
            let Some((&byte, text_rest)) = text.split_first() else { return pattern.is_empty() };
            (pattern, text) = match (match_one(pattern, byte), &mut after_star) {
                (Some(rest), _) => (rest, text_rest),
                (None, Some((rest, unskipped))) => {
                    *unskipped = &unskipped[1..];
                    (*rest, *unskipped)
                }
                (None, None) => return false,
            };
        }
    }
}

/// If the pattern's first element matches the byte, the rest of the pattern.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (negated, mut class) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => return Some(rest),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => return (*literal == byte).then_some(rest),
    };
    let mut found = false;
    loop {
        let (low, high, rest) = match class {
            [b'\\', one, rest @ ..] => (one, one, rest),
            [b']', rest @ ..] | rest @ [] => return (found != negated).then_some(rest),
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [one, rest @ ..] => (one, one, rest),
        };
        found |= (*low..=*high).contains(&byte);
        class = rest;
    }
}
