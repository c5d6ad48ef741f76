//! `cjson.decode`. It accepts what cjson does, which is more than JSON, and words its errors alike.
//!
//! It builds Lua's values as it reads, so that all of them count toward the script's memory.

use super::convert;
use super::guard::{Guard, OUT_OF_MEMORY};
use crate::limits;
use mlua::{Lua, Value};
use std::ffi::{CString, c_char};

pub fn decode(lua: &Lua, guard: &Guard, json: &[u8]) -> mlua::Result<Value> {
    if json.get(..2).is_some_and(|start| start.contains(&0)) {
        return Err(mlua::Error::runtime("JSON parser does not support UTF-16 or UTF-32"));
    }
    let mut decoder = Decoder { lua, guard, json, at: 0, token_at: 0 };
    let first = decoder.token();
    let value = decoder.value(first, 0).inspect_err(|error| {
        if matches!(error, mlua::Error::MemoryError(_)) {
            guard.stop(OUT_OF_MEMORY.into());
        }
    })?;
    match decoder.token() {
        Token::End => Ok(value),
        other => Err(decoder.expected("the end", &other)),
    }
}

struct Decoder<'a> {
    lua: &'a Lua,
    guard: &'a Guard,
    json: &'a [u8],
    at: usize,
    /// Where the last token began, or went wrong.
    token_at: usize,
}

enum Token {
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
    fn value(&mut self, token: Token, depth: usize) -> mlua::Result<Value> {
        self.guard.check()?;
        match token {
            Token::String(text) => convert::string(self.lua, self.guard, &text),
            Token::Number(number) => Ok(Value::Number(number)),
            Token::Boolean(yes) => Ok(Value::Boolean(yes)),
            Token::Null => Ok(Value::NULL),
            Token::Sign(b'[' | b'{') if depth >= limits::NESTING => {
                Err(mlua::Error::runtime("recursion limit exceeded"))
            }
            Token::Sign(b'[') => self.table(b']', depth + 1),
            Token::Sign(b'{') => self.table(b'}', depth + 1),
            other => Err(self.expected("value", &other)),
        }
    }

    /// An array or an object, up to the sign that ends it.
    fn table(&mut self, end: u8, depth: usize) -> mlua::Result<Value> {
        let (table, mut token) = (self.lua.create_table()?, self.token());
        if matches!(token, Token::Sign(sign) if sign == end) {
            return Ok(Value::Table(table));
        }
        loop {
            match token {
                item if end == b']' => table.raw_push(self.value(item, depth)?)?,
                key @ Token::String(_) => {
                    let (key, colon) = (self.value(key, depth)?, self.token());
                    if !matches!(colon, Token::Sign(b':')) {
                        return Err(self.expected("colon", &colon));
                    }
                    let value = self.token();
                    table.raw_set(key, self.value(value, depth)?)?;
                }
                other => return Err(self.expected("object key string", &other)),
            }
            token = match self.token() {
                Token::Sign(b',') => self.token(),
                Token::Sign(sign) if sign == end => return Ok(Value::Table(table)),
                other if end == b']' => return Err(self.expected("comma or array end", &other)),
                other => return Err(self.expected("comma or object end", &other)),
            };
        }
    }

    fn token(&mut self) -> Token {
        self.at += self.json[self.at..].iter().take_while(|byte| b" \t\n\r".contains(byte)).count();
        self.token_at = self.at;
        let rest = &self.json[self.at..];
        let begins = |word: &[u8]| rest.get(..3).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let (token, length) = match rest {
            [] | [0, ..] => (Token::End, 0),
            [sign, ..] if b"{}[]:,".contains(sign) => (Token::Sign(*sign), 1),
            [b'"', ..] => return self.string(),
            _ if rest.starts_with(b"true") => (Token::Boolean(true), 4),
            _ if rest.starts_with(b"false") => (Token::Boolean(false), 5),
            _ if rest.starts_with(b"null") => (Token::Null, 4),
            [b'+' | b'-' | b'0'..=b'9', ..] => number(rest),
            _ if begins(b"inf") || begins(b"nan") => number(rest),
            _ => (Token::Invalid("invalid token"), 0),
        };
        self.at += length;
        token
    }

    fn string(&mut self) -> Token {
        let (mut text, mut at) = (Vec::new(), self.at + 1);
        let problem = loop {
            match &self.json[at..] {
                [] | [0, ..] => break "unexpected end of string",
                [b'"', ..] => {
                    self.at = at + 1;
                    return Token::String(text);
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
        self.token_at = at;
        Token::Invalid(problem)
    }

    fn expected(&self, what: &str, found: &Token) -> mlua::Error {
        let found = match found {
            Token::Sign(b'{') => "T_OBJ_BEGIN",
            Token::Sign(b'}') => "T_OBJ_END",
            Token::Sign(b'[') => "T_ARR_BEGIN",
            Token::Sign(b']') => "T_ARR_END",
            Token::Sign(b':') => "T_COLON",
            Token::Sign(_) => "T_COMMA",
            Token::String(_) => "T_STRING",
            Token::Number(_) => "T_NUMBER",
            Token::Boolean(_) => "T_BOOLEAN",
            Token::Null => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(problem) => problem,
        };
        mlua::Error::runtime(format!("Expected {what} but found {found} at character {}", self.token_at + 1))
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

/// The number that `text` begins with, and its length. As in cjson and in Lua, that is whatever C makes of it.
fn number(text: &[u8]) -> (Token, usize) {
    unsafe extern "C" {
        fn strtod(text: *const c_char, end: *mut *mut c_char) -> f64;
    }
    let word = text.iter().take_while(|byte| byte.is_ascii_alphanumeric() || b"+-._()".contains(byte));
    let (word, mut end) = (CString::new(&text[..word.count()]).expect("it has no NUL"), std::ptr::null_mut());
    // SAFETY: `word` ends with a NUL, and `strtod` reads no further.
    let number = unsafe { strtod(word.as_ptr(), &mut end) };
    match end.addr() - word.as_ptr().addr() {
        0 => (Token::Invalid("invalid number"), 0),
        length => (Token::Number(number), length),
    }
}
