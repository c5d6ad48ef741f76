//! `cjson.decode`. It accepts what cjson does, which is more than JSON, and words its errors alike.
//!
//! It builds Lua's values as it reads, so that all of them count toward the script's memory.

use super::convert;
use super::guard::{Guard, OUT_OF_MEMORY};
use super::json_settings::Settings;
use crate::limits;
use mlua::{Lua, Value};
use std::ffi::{CString, c_char};

pub fn decode(lua: &Lua, guard: &Guard, settings: Settings, json: &[u8]) -> mlua::Result<Value> {
    if json.get(..2).is_some_and(|start| start.contains(&0)) {
        return Err(mlua::Error::runtime("JSON parser does not support UTF-16 or UTF-32"));
    }
    let mut decoder = Decoder { lua, guard, settings, json, at: 0, lexeme_at: 0 };
    let first = decoder.lexeme();
    let value = decoder.value(first, 0).inspect_err(|error| {
        if matches!(error, mlua::Error::MemoryError(_)) {
            guard.stop(OUT_OF_MEMORY.into());
        }
    })?;
    match decoder.lexeme() {
        Lexeme::End => Ok(value),
        other => Err(decoder.expected("the end", &other)),
    }
}

struct Decoder<'a> {
    lua: &'a Lua,
    guard: &'a Guard,
    settings: Settings,
    json: &'a [u8],
    at: usize,
    /// Where the last lexeme began, or went wrong.
    lexeme_at: usize,
}

enum Lexeme {
    /// One of `{}[]:,`.
    Sign(u8),
    String(Vec<u8>),
    Number(f64),
    Boolean(bool),
    Null,
    End,
    Invalid(&'static str),
}

impl Decoder<'_> {
    fn value(&mut self, lexeme: Lexeme, depth: usize) -> mlua::Result<Value> {
        self.guard.check()?;
        match lexeme {
            Lexeme::String(text) => convert::string(self.lua, self.guard, &text),
            Lexeme::Number(number) => Ok(Value::Number(number)),
            Lexeme::Boolean(yes) => Ok(Value::Boolean(yes)),
            Lexeme::Null => Ok(Value::NULL),
            Lexeme::Sign(b'[' | b'{') if depth as i64 >= self.settings.decode_max_depth => {
                let (depth, at) = (depth + 1, self.at);
                Err(mlua::Error::runtime(format!(
                    "Found too many nested data structures ({depth}) at character {at}"
                )))
            }
            Lexeme::Sign(b'[' | b'{') if depth >= limits::NESTING => {
                Err(mlua::Error::runtime("recursion limit exceeded"))
            }
            Lexeme::Sign(b'[') => self.table(b']', depth + 1),
            Lexeme::Sign(b'{') => self.table(b'}', depth + 1),
            other => Err(self.expected("value", &other)),
        }
    }

    /// An array or an object, up to the sign that ends it.
    fn table(&mut self, end: u8, depth: usize) -> mlua::Result<Value> {
        let (table, mut lexeme) = (self.lua.create_table()?, self.lexeme());
        if matches!(lexeme, Lexeme::Sign(sign) if sign == end) {
            return Ok(Value::Table(table));
        }
        loop {
            match lexeme {
                item if end == b']' => table.raw_push(self.value(item, depth)?)?,
                key @ Lexeme::String(_) => {
                    let (key, colon) = (self.value(key, depth)?, self.lexeme());
                    if !matches!(colon, Lexeme::Sign(b':')) {
                        return Err(self.expected("colon", &colon));
                    }
                    let value = self.lexeme();
                    table.raw_set(key, self.value(value, depth)?)?;
                }
                other => return Err(self.expected("object key string", &other)),
            }
            lexeme = match self.lexeme() {
                Lexeme::Sign(b',') => self.lexeme(),
                Lexeme::Sign(sign) if sign == end => return Ok(Value::Table(table)),
                other if end == b']' => return Err(self.expected("comma or array end", &other)),
                other => return Err(self.expected("comma or object end", &other)),
            };
        }
    }

    fn lexeme(&mut self) -> Lexeme {
        self.at += self.json[self.at..].iter().take_while(|byte| b" \t\n\r".contains(byte)).count();
        self.lexeme_at = self.at;
        let rest = &self.json[self.at..];
        let is_strict = !self.settings.decodes_invalid_numbers;
        let (lexeme, length) = match rest {
            [] | [0, ..] => (Lexeme::End, 0),
            [sign, ..] if b"{}[]:,".contains(sign) => (Lexeme::Sign(*sign), 1),
            [b'"', ..] => return self.string(),
            _ if rest.starts_with(b"true") => (Lexeme::Boolean(true), 4),
            _ if rest.starts_with(b"false") => (Lexeme::Boolean(false), 5),
            _ if rest.starts_with(b"null") => (Lexeme::Null, 4),
            [b'-' | b'0'..=b'9', ..] if is_strict && is_invalid_number(rest) => {
                (Lexeme::Invalid("invalid number"), 0)
            }
            [b'-' | b'0'..=b'9', ..] => number(rest),
            _ if !is_strict && is_invalid_number(rest) => number(rest),
            _ => (Lexeme::Invalid("invalid token"), 0),
        };
        self.at += length;
        lexeme
    }

    fn string(&mut self) -> Lexeme {
        let (mut text, mut at) = (Vec::new(), self.at + 1);
        let problem = loop {
            match &self.json[at..] {
                [] | [0, ..] => break "unexpected end of string",
                [b'"', ..] => {
                    self.at = at + 1;
                    return Lexeme::String(text);
                }
                rest @ [b'\\', b'u', ..] => {
                    let Some(letter) = unicode_escape(rest) else { break "invalid unicode escape code" };
                    text.extend(letter.encode_utf8(&mut [0; 4]).bytes());
                    at += 6 * letter.len_utf16();
                }
                [b'\\', rest @ ..] => {
                    let known = b"\"\\/btnfr".iter().position(|letter| Some(letter) == rest.first());
                    let Some(index) = known else { break "invalid escape code" };
                    text.push(b"\"\\/\x08\t\n\x0c\r"[index]);
                    at += 2;
                }
                [byte, ..] => {
                    text.push(*byte);
                    at += 1;
                }
            }
        };
        self.lexeme_at = at;
        Lexeme::Invalid(problem)
    }

    fn expected(&self, what: &str, found: &Lexeme) -> mlua::Error {
        let found = match found {
            Lexeme::Sign(b'{') => "T_OBJ_BEGIN",
            Lexeme::Sign(b'}') => "T_OBJ_END",
            Lexeme::Sign(b'[') => "T_ARR_BEGIN",
            Lexeme::Sign(b']') => "T_ARR_END",
            Lexeme::Sign(b':') => "T_COLON",
            Lexeme::Sign(_) => "T_COMMA",
            Lexeme::String(_) => "T_STRING",
            Lexeme::Number(_) => "T_NUMBER",
            Lexeme::Boolean(_) => "T_BOOLEAN",
            Lexeme::Null => "T_NULL",
            Lexeme::End => "T_END",
            Lexeme::Invalid(problem) => problem,
        };
        mlua::Error::runtime(format!("Expected {what} but found {found} at character {}", self.lexeme_at + 1))
    }
}

/// `\uXXXX`, or a surrogate pair of them.
fn unicode_escape(text: &[u8]) -> Option<char> {
    let units = text.chunks_exact(6).take(2).map_while(|escape| {
        let mut digits = escape.strip_prefix(b"\\u")?.iter().map(|&digit| char::from(digit).to_digit(16));
        digits.try_fold(0, |unit, digit| Some(unit << 4 | digit? as u16))
    });
    char::decode_utf16(units).next()?.ok()
}

/// Whether `text` begins like a number that C knows, and JSON does not.
fn is_invalid_number(text: &[u8]) -> bool {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    let begins = |word: &[u8]| digits.get(..3).is_some_and(|start| start.eq_ignore_ascii_case(word));
    text.starts_with(b"+")
        || matches!(digits, [b'0', b'x' | b'X' | b'0'..=b'9', ..])
        || begins(b"inf")
        || begins(b"nan")
}

/// The number that `text` begins with, and its length. As in cjson and in Lua, that is whatever C makes of it.
fn number(text: &[u8]) -> (Lexeme, usize) {
    unsafe extern "C" {
        fn strtod(text: *const c_char, end: *mut *mut c_char) -> f64;
    }
    let word = text.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-._()".contains(byte));
    let (word, mut end) = (CString::new(&text[..word.count()]).expect("it has no NUL"), std::ptr::null_mut());
    // SAFETY: `word` ends with a NUL, and `strtod` reads no further.
    let number = unsafe { strtod(word.as_ptr(), &mut end) };
    match end.addr() - word.as_ptr().addr() {
        0 => (Lexeme::Invalid("invalid number"), 0),
        length => (Lexeme::Number(number), length),
    }
}
