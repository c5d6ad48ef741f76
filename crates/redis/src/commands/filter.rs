//! Which keys, fields or members the scans and `KEYS` return.

use super::args::{Options, integer};
use crate::error::{Outcome, SYNTAX};
use crate::limits;
use crate::resp::{Arg, Reply};

pub struct Filter<'a> {
    pub pattern: Glob,
    pub count: usize,
    pub kind: Option<&'a [u8]>,
}

impl<'a> Filter<'a> {
    pub fn parse(options: &'a [Arg]) -> Outcome<Filter<'a>> {
        let mut filter = Filter { pattern: Glob::new(b"*")?, count: 10, kind: None };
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

/// A pattern with `*`, `?`, `[a-z]`, `[^a]` and `\`. It is read once, so a long class costs no more to try than a letter.
pub struct Glob {
    elements: Vec<Element>,
    matches_empty: bool,
}

#[derive(PartialEq)]
enum Element {
    Star,
    /// A bit for each byte that it matches.
    OneOf([u128; 2]),
}

impl Glob {
    pub fn new(mut pattern: &[u8]) -> Outcome<Glob> {
        (pattern.len() <= limits::GLOB_BYTES).then_some(()).ok_or("ERR the pattern is too long")?;
        // In Redis, though one star matches the empty text, two do not.
        let (mut elements, matches_empty) =
            (Vec::with_capacity(pattern.len()), matches!(pattern, [] | [b'*']));
        while let Some((element, rest)) = first_element(pattern) {
            elements.push(element);
            pattern = rest;
        }
        elements.dedup_by(|next, last| (&*next, &*last) == (&Element::Star, &Element::Star));
        Ok(Glob { elements, matches_empty })
    }

    /// Only the latest star is ever tried again, so no pattern takes exponential time.
    pub fn matches(&self, mut text: &[u8]) -> bool {
        if text.is_empty() {
            return self.matches_empty;
        }
        let (mut pattern, mut after_star) = (&self.elements[..], None);
        loop {
            if let [Element::Star, rest @ ..] = pattern {
                (pattern, after_star) = (rest, Some((rest, text)));
                continue;
            }
            let Some((&byte, text_rest)) = text.split_first() else { return pattern.is_empty() };
            (pattern, text) = match (pattern, &mut after_star) {
                ([Element::OneOf(bits), rest @ ..], _)
                    if bits[usize::from(byte / 128)] >> (byte % 128) & 1 == 1 =>
                {
                    (rest, text_rest)
                }
                (_, Some((rest, unskipped))) => {
                    *unskipped = &unskipped[1..];
                    (*rest, *unskipped)
                }
                (_, None) => return false,
            };
        }
    }
}

/// With the rest of the pattern.
fn first_element(pattern: &[u8]) -> Option<(Element, &[u8])> {
    let (negated, mut class) = match pattern {
        [] => return None,
        [b'*', rest @ ..] => return Some((Element::Star, rest)),
        [b'?', rest @ ..] => return Some((Element::OneOf(range(0, u8::MAX)), rest)),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [b'\\', one, rest @ ..] | [one, rest @ ..] => return Some((Element::OneOf(range(*one, *one)), rest)),
    };
    let mut bits = [0; 2];
    loop {
        let (low, high, rest) = match class {
            [b'\\', one, rest @ ..] => (one, one, rest),
            [b']', rest @ ..] | rest @ [] => {
                return Some((
                    Element::OneOf(bits.map(|half: u128| if negated { !half } else { half })),
                    rest,
                ));
            }
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [one, rest @ ..] => (one, one, rest),
        };
        let more = range(*low, *high);
        (bits, class) = ([bits[0] | more[0], bits[1] | more[1]], rest);
    }
}

fn range(low: u8, high: u8) -> [u128; 2] {
    let from = |byte: u32, half: u32| u128::MAX.unbounded_shl(byte.saturating_sub(half));
    [0, 128].map(|half| from(low.into(), half) & !from(u32::from(high) + 1, half))
}
