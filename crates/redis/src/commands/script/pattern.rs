//! `string.find`, for Lua's patterns.
//!
//! Lua's own matcher backtracks inside one C call, where no time limit reaches it: a pattern of 60 bytes
//! can take years, and a long one overflows the stack. This one means the same, and watches the clock.

use super::guard::Guard;
use crate::limits;
use mlua::{Error, Lua, LuaString, MultiValue, Result, Value};

const MAX_CAPTURES: usize = 32;
const STEPS_PER_CHECK: usize = 4096;

pub fn find(
    lua: &Lua,
    guard: &Guard,
    args: (LuaString, LuaString, Option<f64>, Value),
) -> Result<MultiValue> {
    let (text, pattern, from) = (args.0.as_bytes(), args.1.as_bytes(), args.2.unwrap_or(1.0) as i64);
    let from =
        if from < 0 { from + text.len() as i64 } else { from - 1 }.clamp(0, text.len() as i64) as usize;
    guard.check()?;
    let plain = !matches!(args.3, Value::Nil | Value::Boolean(false));
    let mut matcher = Matcher { guard, text: &text, captures: Vec::new(), steps: 0 };
    let found = match plain || !pattern.iter().any(|byte| b"^$*+?.([%-".contains(byte)) {
        true => {
            memchr::memmem::find(&text[from..], &pattern).map(|at| (from + at, from + at + pattern.len()))
        }
        false => matcher.search(from, &pattern)?,
    };
    let Some((start, end)) = found else { return lua.pack_multi(Value::Nil) };
    let captures = matcher.captures.iter().map(|capture| match *capture {
        Capture::Position(at) => lua.pack(at + 1),
        Capture::Closed(start, end) => lua.create_string(&text[start..end]).map(Value::String),
        Capture::Open(_) => Err(Error::runtime("unfinished capture")),
    });
    [lua.pack(start + 1), lua.pack(end)].into_iter().chain(captures).collect()
}

struct Matcher<'a> {
    guard: &'a Guard,
    text: &'a [u8],
    captures: Vec<Capture>,
    steps: usize,
}

#[derive(Clone, Copy)]
enum Capture {
    Position(usize),
    Open(usize),
    Closed(usize, usize),
}

impl Matcher<'_> {
    /// Where the first match from `from` on begins and ends.
    fn search(&mut self, from: usize, pattern: &[u8]) -> Result<Option<(usize, usize)>> {
        let (pattern, last) =
            pattern.strip_prefix(b"^").map_or((pattern, self.text.len()), |rest| (rest, from));
        for start in from..=last {
            if let Some(end) = self.match_at(start, pattern, 0)? {
                return Ok(Some((start, end)));
            }
        }
        Ok(None)
    }

    /// Where a match of the whole pattern ends. If there is none, the captures are left as they were.
    fn match_at(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Result<Option<usize>> {
        if depth > limits::NESTING {
            return Err(Error::runtime("pattern too complex"));
        }
        loop {
            self.spend(1)?;
            let (end, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position(at), at, rest, depth),
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err(Error::runtime("unbalanced pattern")),
                [b'%', b'f', rest @ ..] => self.frontier(at, rest)?,
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeat_of_capture(at, *digit)?, rest),
                _ => match split_class(pattern)? {
                    (class, [how @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.repetition(at, class, *how, rest, depth);
                    }
                    (class, rest) => (self.accepts(class, at)?.then_some(at + 1), rest),
                },
            };
            let Some(end) = end else { return Ok(None) };
            (at, pattern) = (end, rest);
        }
    }

    fn repetition(
        &mut self,
        at: usize,
        class: &[u8],
        how: u8,
        rest: &[u8],
        depth: usize,
    ) -> Result<Option<usize>> {
        let mut end = at;
        if how == b'-' {
            loop {
                match self.match_at(end, rest, depth + 1)? {
                    None if self.accepts(class, end)? => end += 1,
                    found => return Ok(found),
                }
            }
        }
        while (how != b'?' || end == at) && self.accepts(class, end)? {
            end += 1;
        }
        let least = at + usize::from(how == b'+');
        (least..=end).rev().find_map(|end| self.match_at(end, rest, depth + 1).transpose()).transpose()
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        if self.captures.len() == MAX_CAPTURES {
            return Err(Error::runtime("too many captures"));
        }
        self.captures.push(capture);
        let found = self.match_at(at, rest, depth + 1)?;
        if found.is_none() {
            self.captures.pop();
        }
        Ok(found)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        let innermost = self.captures.iter().enumerate().rev().find_map(|(index, capture)| match *capture {
            Capture::Open(start) => Some((index, start)),
            _ => None,
        });
        let (index, start) = innermost.ok_or_else(|| Error::runtime("invalid pattern capture"))?;
        self.captures[index] = Capture::Closed(start, at);
        let found = self.match_at(at, rest, depth + 1)?;
        if found.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(found)
    }

    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        let Some(inside) = self.text[at..].strip_prefix(&[open]) else { return Ok(None) };
        let mut unclosed = 1;
        let length = inside.iter().position(|&byte| {
            unclosed += if byte == close { -1 } else { i64::from(byte == open) };
            unclosed == 0
        });
        self.spend(length.unwrap_or(inside.len()))?;
        Ok(length.map(|length| at + length + 2))
    }

    fn frontier<'p>(&mut self, at: usize, pattern: &'p [u8]) -> Result<(Option<usize>, &'p [u8])> {
        if !pattern.starts_with(b"[") {
            return Err(Error::runtime("missing '[' after '%f' in pattern"));
        }
        let (class, rest) = split_class(pattern)?;
        self.spend(class.len())?;
        let has =
            |at: Option<usize>| class_has(class, at.and_then(|at| self.text.get(at)).copied().unwrap_or(0));
        Ok(((!has(at.checked_sub(1)) && has(Some(at))).then_some(at), rest))
    }

    fn repeat_of_capture(&mut self, at: usize, digit: u8) -> Result<Option<usize>> {
        let earlier = match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(&Capture::Closed(start, end)) => &self.text[start..end],
            Some(Capture::Position(_)) => return Ok(None),
            _ => return Err(Error::runtime("invalid capture index")),
        };
        self.spend(earlier.len())?;
        Ok(self.text[at..].starts_with(earlier).then_some(at + earlier.len()))
    }

    fn accepts(&mut self, class: &[u8], at: usize) -> Result<bool> {
        self.spend(class.len())?;
        Ok(self.text.get(at).is_some_and(|&byte| class_has(class, byte)))
    }

    fn spend(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps < STEPS_PER_CHECK {
            return Ok(());
        }
        self.steps = 0;
        self.guard.check()
    }
}

/// Splits off what stands for one character: `a`, `.`, `%d` or `[^a-z]`.
fn split_class(pattern: &[u8]) -> Result<(&[u8], &[u8])> {
    let width = |at: usize| if pattern.get(at) == Some(&b'%') { 2 } else { 1 };
    if !pattern.starts_with(b"[") {
        return pattern
            .split_at_checked(width(0))
            .ok_or_else(|| Error::runtime("malformed pattern (ends with '%')"));
    }
    // The first member may be a `]`.
    let mut at = if pattern.starts_with(b"[^") { 2 } else { 1 };
    while at < pattern.len() {
        at += width(at);
        if pattern.get(at) == Some(&b']') {
            return Ok(pattern.split_at(at + 1));
        }
    }
    Err(Error::runtime("malformed pattern (missing ']')"))
}

fn class_has(class: &[u8], byte: u8) -> bool {
    let (negated, mut members) = match class {
        [b'.'] => return true,
        [b'[', b'^', members @ .., b']'] => (true, members),
        [b'[', members @ .., b']'] => (false, members),
        single => (false, single),
    };
    loop {
        let (found, rest) = match members {
            [] => return negated,
            [b'%', letter, rest @ ..] => (named_class_has(*letter, byte), rest),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [one, rest @ ..] => (*one == byte, rest),
        };
        if found {
            return !negated;
        }
        members = rest;
    }
}

fn named_class_has(letter: u8, byte: u8) -> bool {
    let has = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return letter == byte,
    };
    has != letter.is_ascii_uppercase()
}
