//! The `cjson` table. Writing follows cjson's habits, so that a script stores the same bytes as it would in Redis.

use super::convert::number;
use super::guard::{Guard, OUT_OF_MEMORY};
use super::json_decoder;
use super::json_settings::{self, InvalidNumbers, Settings};
use crate::commands::float::format_number;
use crate::limits;
use mlua::{Lua, LuaString, Table, Value};
use std::cell::Cell;
use std::rc::Rc;

pub fn library(lua: &Lua, guard: &Rc<Guard>, settings: &Rc<Cell<Settings>>) -> mlua::Result<Table> {
    let [for_encode, for_decode] = [(); 2].map(|()| (guard.clone(), settings.clone()));
    let encode = lua.create_function(move |lua, value: Value| {
        let mut encoder = Encoder { guard: &for_encode.0, settings: for_encode.1.get(), json: Vec::new() };
        encoder.value(&value, 0)?;
        lua.create_string(encoder.json)
    })?;
    let decode = lua.create_function(move |lua, json: LuaString| {
        json_decoder::decode(lua, &for_decode.0, for_decode.1.get(), &json.as_bytes())
    })?;
    let guard = guard.clone();
    let new = lua.create_function(move |lua, ()| library(lua, &guard, &Rc::default()))?;
    let table = lua.create_table_from([
        ("encode", Value::Function(encode)),
        ("decode", Value::Function(decode)),
        ("new", Value::Function(new)),
        ("null", Value::NULL),
        ("_NAME", lua.pack("cjson")?),
        ("_VERSION", lua.pack("2.1.0")?),
    ])?;
    json_settings::add_to(lua, &table, settings).map(|()| table)
}

struct Encoder<'a> {
    guard: &'a Guard,
    settings: Settings,
    json: Vec<u8>,
}

fn cannot(kind: &str, reason: &str) -> mlua::Error {
    mlua::Error::runtime(format!("Cannot serialise {kind}: {reason}"))
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        match (value, number(value)) {
            (Value::String(text), _) => self.string(&text.as_bytes()),
            (Value::Table(_), _) if depth as i64 >= self.settings.encode_max_depth => {
                Err(mlua::Error::runtime(format!("Cannot serialise, excessive nesting ({})", depth + 1)))
            }
            (Value::Table(_), _) if depth >= limits::NESTING => Err(cannot("table", "excessive nesting")),
            (Value::Table(table), _) => self.table(table, depth + 1),
            (Value::Boolean(yes), _) => self.write(if *yes { "true" } else { "false" }),
            (_, Some(number)) => self.write(self.number(number)?),
            _ if value.is_nil() || value.is_null() => self.write("null"),
            _ => Err(cannot(value.type_name(), "type not supported")),
        }
    }

    fn number(&self, number: f64) -> mlua::Result<String> {
        match self.settings.encode_invalid_numbers {
            InvalidNumbers::Refused if !number.is_finite() => Err(cannot("number", "must not be NaN or Inf")),
            InvalidNumbers::Null if !number.is_finite() => Ok("null".into()),
            _ => Ok(format_number(number, self.settings.precision as usize)),
        }
    }

    fn table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        if let Some(length) = self.array_length(table)? {
            for index in 1..=length {
                self.write(if index == 1 { "[" } else { "," })?;
                self.value(&table.raw_get(index)?, depth)?;
            }
            return self.write("]");
        }
        self.write("{")?;
        for (index, pair) in table.pairs::<Value, Value>().enumerate() {
            let (key, value) = pair?;
            self.write(if index == 0 { "" } else { "," })?;
            match number(&key) {
                Some(number) => self.string(self.number(number)?.as_bytes())?,
                None if key.is_string() => self.value(&key, depth)?,
                None => return Err(cannot(key.type_name(), "table key must be a number or string")),
            }
            self.write(":")?;
            self.value(&value, depth)?;
        }
        self.write("}")
    }

    /// `None` unless the table has keys, and all are positive integers.
    fn array_length(&self, table: &Table) -> mlua::Result<Option<i64>> {
        let (mut count, mut length) = (0, 0);
        for pair in table.pairs::<Value, Value>() {
            self.guard.check()?;
            let Value::Integer(index @ 1..) = pair?.0 else { return Ok(None) };
            (count, length) = (count + 1, length.max(index));
        }
        let Settings { sparse_as_object, sparse_ratio, sparse_safe, .. } = self.settings;
        if sparse_ratio > 0 && length > sparse_safe && length > sparse_ratio * count {
            return if sparse_as_object {
                Ok(None)
            } else {
                Err(cannot("table", "excessively sparse array"))
            };
        }
        Ok((length > 0).then_some(length))
    }

    fn string(&mut self, text: &[u8]) -> mlua::Result<()> {
        self.write("\"")?;
        for chunk in text.chunks(4096) {
            for &byte in chunk {
                match b"\"\\/\x08\t\n\x0c\r".iter().position(|&special| special == byte) {
                    Some(index) => self.json.extend([b'\\', b"\"\\/btnfr"[index]]),
                    None if byte.is_ascii_control() => self.json.extend(format!("\\u{byte:04x}").bytes()),
                    None => self.json.push(byte),
                }
            }
            self.write("")?;
        }
        self.write("\"")
    }

    /// Lua's own limits do not reach this buffer.
    fn write(&mut self, text: impl AsRef<[u8]>) -> mlua::Result<()> {
        self.json.extend_from_slice(text.as_ref());
        if self.json.len() > limits::SCRIPT_MEMORY {
            self.guard.stop(OUT_OF_MEMORY.into());
        }
        self.guard.check()
    }
}
