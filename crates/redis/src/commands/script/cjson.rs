//! The `cjson` table. `serde_json` parses; writing follows cjson's habits, so that a script stores the
//! same bytes as it would in Redis.

use super::convert::number;
use super::guard::{Guard, OUT_OF_MEMORY};
use crate::commands::float::format_number;
use crate::limits;
use mlua::{Lua, LuaString, Table, Value};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use std::{fmt, rc::Rc};

pub fn library(lua: &Lua, guard: &Rc<Guard>) -> mlua::Result<Table> {
    let (for_encode, for_decode) = (guard.clone(), guard.clone());
    let encode = lua.create_function(move |lua, value: Value| {
        let mut encoder = Encoder { guard: &for_encode, json: Vec::new() };
        encoder.value(&value, 0)?;
        lua.create_string(encoder.json)
    })?;
    let decode = lua.create_function(move |lua, json: LuaString| {
        let json = json.as_bytes();
        let mut parser = serde_json::Deserializer::from_slice(&json);
        let value = Decoder { lua, guard: &for_decode }.deserialize(&mut parser);
        value.and_then(|value| parser.end().map(|()| value)).map_err(mlua::Error::runtime)
    })?;
    lua.create_table_from([
        ("encode", Value::Function(encode)),
        ("decode", Value::Function(decode)),
        ("null", Value::NULL),
    ])
}

struct Encoder<'a> {
    guard: &'a Guard,
    json: Vec<u8>,
}

fn cannot(kind: &str, reason: &str) -> mlua::Error {
    mlua::Error::runtime(format!("Cannot serialise {kind}: {reason}"))
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        match (value, number(value)) {
            (Value::String(text), _) => self.string(&text.as_bytes()),
            (Value::Table(_), _) if depth >= limits::NESTING => Err(cannot("table", "excessive nesting")),
            (Value::Table(table), _) => self.table(table, depth + 1),
            (Value::Boolean(yes), _) => self.write(if *yes { "true" } else { "false" }),
            (_, Some(number)) if number.is_finite() => self.write(format_number(number, 14)),
            (_, Some(_)) => Err(cannot("number", "must not be NaN or Inf")),
            _ if value.is_nil() || value.is_null() => self.write("null"),
            _ => Err(cannot(value.type_name(), "type not supported")),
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
                Some(number) => self.string(format_number(number, 14).as_bytes())?,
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
        if length > 10 && length > 2 * count {
            return Err(cannot("table", "excessively sparse array"));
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

/// Builds Lua's values straight from the parser, so that all of them count toward the script's memory.
#[derive(Clone, Copy)]
struct Decoder<'a> {
    lua: &'a Lua,
    guard: &'a Guard,
}

impl Decoder<'_> {
    fn checked<T, E: de::Error>(self, result: mlua::Result<T>) -> Result<T, E> {
        if let Err(mlua::Error::MemoryError(_)) = result {
            self.guard.stop(OUT_OF_MEMORY.into());
        }
        self.guard.check().and(result).map_err(E::custom)
    }
}

impl<'de> DeserializeSeed<'de> for Decoder<'_> {
    type Value = Value;

    fn deserialize<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Decoder<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::NULL)
    }

    fn visit_bool<E>(self, yes: bool) -> Result<Value, E> {
        Ok(Value::Boolean(yes))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(Value::Number(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        self.checked(self.lua.pack(text))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let table = self.checked(self.lua.create_table())?;
        while let Some(item) = items.next_element_seed(self)? {
            self.checked(table.raw_push(item))?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Value, A::Error> {
        let table = self.checked(self.lua.create_table())?;
        while let Some((key, value)) = fields.next_entry_seed(self, self)? {
            self.checked(table.raw_set(key, value))?;
        }
        Ok(Value::Table(table))
    }
}
