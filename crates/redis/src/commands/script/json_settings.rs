//! The settings of `cjson`. Redis keeps them from one script to the next. Here they hold for one run, so that a script
//! does the same on every node.

use super::convert::{bad_argument, truncate};
use mlua::{IntoLuaMulti, Lua, MultiValue, Table, Value};
use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;

const MOST: i64 = i32::MAX as i64;

#[derive(Clone, Copy)]
pub struct Settings {
    pub precision: i64,
    pub encode_max_depth: i64,
    pub decode_max_depth: i64,
    pub encode_invalid_numbers: InvalidNumbers,
    pub decodes_invalid_numbers: bool,
    /// An array is too sparse if it is longer than `sparse_safe`, and than `sparse_ratio` times its items.
    pub sparse_as_object: bool,
    pub sparse_ratio: i64,
    pub sparse_safe: i64,
    /// It has no effect.
    keeps_buffer: bool,
}

/// What becomes of NaN and the infinities.
#[derive(Clone, Copy)]
pub enum InvalidNumbers {
    Refused,
    Written,
    Null,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            precision: 14,
            encode_max_depth: 1000,
            decode_max_depth: 1000,
            encode_invalid_numbers: InvalidNumbers::Refused,
            decodes_invalid_numbers: true,
            sparse_as_object: false,
            sparse_ratio: 2,
            sparse_safe: 10,
            keeps_buffer: true,
        }
    }
}

/// Each function sets what it is given, and returns the settings that it is for.
pub fn add_to(lua: &Lua, cjson: &Table, settings: &Rc<Cell<Settings>>) -> mlua::Result<()> {
    let add = |name: &'static str, set: fn(&Call, &mut Settings) -> mlua::Result<MultiValue>| {
        let settings = settings.clone();
        let function = lua.create_function(move |lua, args| {
            let mut new = settings.get();
            set(&Call { lua, name, args }, &mut new).inspect(|_| settings.set(new))
        });
        cjson.raw_set(name, function?)
    };
    add("encode_number_precision", |call, new| call.reply(call.integer(0, 1..=14, &mut new.precision)?))?;
    add("encode_max_depth", |call, new| call.reply(call.integer(0, 1..=MOST, &mut new.encode_max_depth)?))?;
    add("decode_max_depth", |call, new| call.reply(call.integer(0, 1..=MOST, &mut new.decode_max_depth)?))?;
    add("decode_invalid_numbers", |call, new| call.reply(call.switch(&mut new.decodes_invalid_numbers)?))?;
    add("encode_keep_buffer", |call, new| call.reply(call.switch(&mut new.keeps_buffer)?))?;
    add("encode_sparse_array", |call, new| {
        call.reply((
            call.switch(&mut new.sparse_as_object)?,
            call.integer(1, 0..=MOST, &mut new.sparse_ratio)?,
            call.integer(2, 0..=MOST, &mut new.sparse_safe)?,
        ))
    })?;
    add("encode_invalid_numbers", |call, new| {
        use InvalidNumbers::*;
        let chosen = call.option(&["off", "on", "null"])?.map(|at| [Refused, Written, Null][at]);
        new.encode_invalid_numbers = chosen.unwrap_or(new.encode_invalid_numbers);
        match new.encode_invalid_numbers {
            Null => call.reply("null"),
            other => call.reply(matches!(other, Written)),
        }
    })
}

struct Call<'a> {
    lua: &'a Lua,
    name: &'static str,
    args: MultiValue,
}

impl Call<'_> {
    fn integer(&self, at: usize, range: RangeInclusive<i64>, setting: &mut i64) -> mlua::Result<i64> {
        let Some(value) = self.args.get(at).filter(|value| !value.is_nil()) else { return Ok(*setting) };
        let number = self.lua.coerce_number(value.clone())?;
        *setting = truncate(number.ok_or_else(|| bad_argument(self.name, &self.args, at, "number"))?);
        match range.contains(setting) {
            true => Ok(*setting),
            false => {
                Err(self.refuse(&format!("expected integer between {} and {}", range.start(), range.end())))
            }
        }
    }

    fn switch(&self, setting: &mut bool) -> mlua::Result<bool> {
        *setting = self.option(&["off", "on"])?.map_or(*setting, |at| at == 1);
        Ok(*setting)
    }

    /// Which of the words its first argument is. A boolean stands for one of the first two.
    fn option(&self, words: &[&str]) -> mlua::Result<Option<usize>> {
        match self.args.front() {
            None | Some(Value::Nil) => Ok(None),
            Some(Value::Boolean(is_on)) => Ok(Some(usize::from(*is_on))),
            Some(Value::String(text)) => match words.iter().position(|word| text == word) {
                None => {
                    Err(self.refuse(&format!("invalid option '{}'", crate::error::quoted(&text.as_bytes()))))
                }
                found => Ok(found),
            },
            Some(_) => Err(bad_argument(self.name, &self.args, 0, "string")),
        }
    }

    fn refuse(&self, reason: &str) -> mlua::Error {
        mlua::Error::runtime(format!("bad argument #1 to '{}' ({reason})", self.name))
    }

    fn reply(&self, values: impl IntoLuaMulti) -> mlua::Result<MultiValue> {
        values.into_lua_multi(self.lua)
    }
}
