//! The `cmsgpack` table. `rmp` knows the format; the choices are those of Redis's library, so that a script stores
//! the same bytes as it would there.

use super::convert::{self, bad_argument, number};
use super::guard::{Guard, OUT_OF_MEMORY};
use crate::limits;
use mlua::{Lua, MultiValue, Table, Value};
use rmp::{Marker, encode};
use std::rc::Rc;

/// A table that lies deeper is packed as `nil`, and so one that holds itself has an end.
const PACKED_DEPTH: usize = 16;
/// No function may return more.
const MOST_RESULTS: usize = 8000;

pub fn library(lua: &Lua, guard: &Rc<Guard>) -> mlua::Result<Table> {
    let for_pack = guard.clone();
    let pack = lua.create_function(move |lua, values: MultiValue| {
        if values.is_empty() {
            return Err(mlua::Error::runtime("bad argument #0 to 'pack' (MessagePack pack needs input.)"));
        }
        let mut packer = Packer { guard: &for_pack, bytes: Vec::new() };
        values.iter().try_for_each(|value| packer.value(value, 0))?;
        lua.create_string(packer.bytes)
    })?;
    let table = lua.create_table_from([("pack", pack)])?;
    for name in ["unpack", "unpack_one", "unpack_limit"] {
        let guard = guard.clone();
        table.set(name, lua.create_function(move |lua, args| unpack(lua, &guard, name, &args))?)?;
    }
    Ok(table)
}

struct Packer<'a> {
    guard: &'a Guard,
    bytes: Vec<u8>,
}

impl Packer<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> mlua::Result<()> {
        // Lua's own limits do not reach this buffer.
        if self.bytes.len() > limits::SCRIPT_MEMORY {
            self.guard.stop(OUT_OF_MEMORY.into());
        }
        self.guard.check()?;
        let out = &mut self.bytes;
        // Writing to a vector cannot fail.
        match (value, number(value)) {
            (Value::Table(table), _) if depth < PACKED_DEPTH => self.table(table, depth + 1)?,
            (Value::String(text), _) => {
                _ = encode::write_str_len(out, text.as_bytes().len() as u32);
                out.extend_from_slice(&text.as_bytes());
            }
            (Value::Boolean(yes), _) => _ = encode::write_bool(out, *yes),
            (_, Some(whole)) if convert::truncate(whole) as f64 == whole => {
                _ = encode::write_sint(out, whole as i64)
            }
            (_, Some(short)) if f64::from(short as f32) == short => _ = encode::write_f32(out, short as f32),
            (_, Some(long)) => _ = encode::write_f64(out, long),
            _ => _ = encode::write_nil(out),
        }
        Ok(())
    }

    /// An array if its keys are 1, 2, 3 and so on, or if it has none.
    fn table(&mut self, table: &Table, depth: usize) -> mlua::Result<()> {
        let (mut count, mut last) = (0, 0);
        for pair in table.pairs::<Value, Value>() {
            self.guard.check()?;
            count += 1;
            last = last.max(pair?.0.as_integer().filter(|&index| index > 0).unwrap_or(i64::MAX));
        }
        if last == i64::from(count) {
            _ = encode::write_array_len(&mut self.bytes, count);
            return (1..=count).try_for_each(|index| self.value(&table.raw_get(index)?, depth));
        }
        _ = encode::write_map_len(&mut self.bytes, count);
        table.for_each(|key, value| self.value(&key, depth).and_then(|()| self.value(&value, depth)))
    }
}

/// `unpack(bytes)` returns every value. `unpack_one(bytes, offset)` and `unpack_limit(bytes, limit, offset)` first
/// say where the rest begins, or -1.
fn unpack(lua: &Lua, guard: &Guard, function: &str, args: &MultiValue) -> mlua::Result<MultiValue> {
    let integer = |at: usize| {
        let number = args.get(at).map(|value| lua.coerce_number(value.clone())).transpose()?.flatten();
        number.map(|number| number as i32).ok_or_else(|| bad_argument(function, args, at, "number"))
    };
    let optional = |at| if args.get(at).is_none_or(Value::is_nil) { Ok(0) } else { integer(at) };
    let (limit, offset) = match function {
        "unpack_one" => (1, optional(1)?),
        "unpack_limit" => (integer(1)?, optional(2)?),
        _ => (0, 0),
    };
    let text = args.front().map(|value| lua.coerce_string(value.clone())).transpose()?.flatten();
    let bytes = text.ok_or_else(|| bad_argument(function, args, 0, "string"))?.as_bytes();
    let length = bytes.len();
    if offset < 0 || limit < 0 {
        return Err(problem(format!(
            "Invalid request to unpack with offset of {offset} and limit of {length}."
        )));
    }
    let rest = bytes.get(offset as usize..);
    let rest =
        rest.ok_or_else(|| problem(format!("Start offset {offset} greater than input length {length}.")))?;
    let (mut unpacker, mut values) = (Unpacker { lua, guard, rest }, MultiValue::new());
    let wants_all = (limit, offset) == (0, 0);
    while !unpacker.rest.is_empty() && (wants_all || values.len() < limit as usize) {
        if values.len() == MOST_RESULTS {
            return Err(problem("too many return values at once; use unpack_one or unpack_limit instead."));
        }
        values.push_back(unpacker.value(0)?);
    }
    if !wants_all {
        let left = unpacker.rest.len();
        values.push_front(Value::Integer(if left == 0 { -1 } else { (length - left) as i64 }));
    }
    Ok(values)
}

fn problem(text: impl std::fmt::Display) -> mlua::Error {
    mlua::Error::runtime(text)
}

/// Builds Lua's values as it reads, so that all of them count toward the script's memory. No stated length
/// reserves any.
struct Unpacker<'a> {
    lua: &'a Lua,
    guard: &'a Guard,
    rest: &'a [u8],
}

impl<'a> Unpacker<'a> {
    fn value(&mut self, depth: usize) -> mlua::Result<Value> {
        self.guard.check()?;
        let number = match Marker::from_u8(self.take(1)?[0]) {
            Marker::Null => return Ok(Value::Nil),
            Marker::True => return Ok(Value::Boolean(true)),
            Marker::False => return Ok(Value::Boolean(false)),
            Marker::FixStr(length) => return self.string(length.into()),
            Marker::Str8 => return self.unsigned(1).and_then(|length| self.string(length)),
            Marker::Str16 => return self.unsigned(2).and_then(|length| self.string(length)),
            Marker::Str32 => return self.unsigned(4).and_then(|length| self.string(length)),
            Marker::FixArray(count) => return self.table(count.into(), false, depth),
            Marker::Array16 => return self.unsigned(2).and_then(|count| self.table(count, false, depth)),
            Marker::Array32 => return self.unsigned(4).and_then(|count| self.table(count, false, depth)),
            Marker::FixMap(count) => return self.table(count.into(), true, depth),
            Marker::Map16 => return self.unsigned(2).and_then(|count| self.table(count, true, depth)),
            Marker::Map32 => return self.unsigned(4).and_then(|count| self.table(count, true, depth)),
            Marker::FixPos(number) => number.into(),
            Marker::FixNeg(number) => number.into(),
            Marker::U8 => self.unsigned(1)? as f64,
            Marker::U16 => self.unsigned(2)? as f64,
            Marker::U32 => self.unsigned(4)? as f64,
            Marker::I8 => (self.unsigned(1)? as i8).into(),
            Marker::I16 => (self.unsigned(2)? as i16).into(),
            Marker::I32 => (self.unsigned(4)? as i32).into(),
            // Redis reads both as signed.
            Marker::U64 | Marker::I64 => self.unsigned(8)? as i64 as f64,
            Marker::F32 => f32::from_bits(self.unsigned(4)? as u32).into(),
            Marker::F64 => f64::from_bits(self.unsigned(8)?),
            _ => return Err(problem("Bad data format in input.")),
        };
        Ok(Value::Number(number))
    }

    fn table(&mut self, count: u64, has_keys: bool, depth: usize) -> mlua::Result<Value> {
        if depth >= limits::NESTING {
            return Err(problem("Too many nested tables in input."));
        }
        let table = self.lua.create_table()?;
        for index in 1..=count {
            let key = if has_keys { self.value(depth + 1)? } else { Value::Number(index as f64) };
            table.raw_set(key, self.value(depth + 1)?)?;
        }
        Ok(Value::Table(table))
    }

    fn string(&mut self, length: u64) -> mlua::Result<Value> {
        convert::string(self.lua, self.guard, self.take(length as usize)?)
    }

    fn unsigned(&mut self, width: usize) -> mlua::Result<u64> {
        Ok(self.take(width)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    fn take(&mut self, count: usize) -> mlua::Result<&'a [u8]> {
        self.rest.split_off(..count).ok_or_else(|| problem("Missing bytes in input."))
    }
}
