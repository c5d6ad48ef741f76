//! The `bit` table: LuaBitOp's operations on 32-bit integers.

use super::convert::bad_argument;
use mlua::{Lua, MultiValue, Table};

type Unary = fn(i32) -> i32;
type Binary = fn(i32, i32) -> i32;

const UNARY: [(&str, Unary); 3] =
    [("tobit", |bits| bits), ("bnot", |bits| !bits), ("bswap", i32::swap_bytes)];
/// Only the low five bits of a distance count.
const SHIFTS: [(&str, Binary); 5] = [
    ("lshift", |bits, by| bits.wrapping_shl(by as u32)),
    ("rshift", |bits, by| (bits as u32).wrapping_shr(by as u32) as i32),
    ("arshift", |bits, by| bits.wrapping_shr(by as u32)),
    ("rol", |bits, by| bits.rotate_left(by as u32)),
    ("ror", |bits, by| bits.rotate_right(by as u32)),
];
/// These take any number of arguments.
const FOLDS: [(&str, Binary); 3] = [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];

pub fn library(lua: &Lua) -> mlua::Result<Table> {
    let table = lua.create_table()?;
    for (name, apply) in UNARY {
        table.set(name, lua.create_function(move |lua, args| Ok(apply(bits(lua, name, &args, 0)?)))?)?;
    }
    for (name, apply) in SHIFTS {
        let shift = move |lua: &Lua, args| Ok(apply(bits(lua, name, &args, 0)?, bits(lua, name, &args, 1)?));
        table.set(name, lua.create_function(shift)?)?;
    }
    for (name, apply) in FOLDS {
        let fold = move |lua: &Lua, args: MultiValue| {
            let first = bits(lua, name, &args, 0)?;
            (1..args.len()).rev().try_fold(first, |sum, at| Ok(apply(sum, bits(lua, name, &args, at)?)))
        };
        table.set(name, lua.create_function(fold)?)?;
    }
    table.set("tohex", lua.create_function(tohex)?)?;
    Ok(table)
}

/// A negative count of digits asks for capitals.
fn tohex(lua: &Lua, args: MultiValue) -> mlua::Result<String> {
    let number = bits(lua, "tohex", &args, 0)?;
    let digits = if args.len() > 1 { bits(lua, "tohex", &args, 1)? } else { 8 };
    let all = if digits < 0 { format!("{number:08X}") } else { format!("{number:08x}") };
    Ok(all[8 - digits.unsigned_abs().min(8) as usize..].into())
}

/// Adding 2^52 + 2^51 rounds a number, and leaves its low 32 bits at the end of the sum's own.
fn bits(lua: &Lua, function: &str, args: &MultiValue, at: usize) -> mlua::Result<i32> {
    let number = args.get(at).map(|value| lua.coerce_number(value.clone())).transpose()?.flatten();
    let number = number.ok_or_else(|| bad_argument(function, args, at, "number"))?;
    Ok((number + 6_755_399_441_055_744.0).to_bits() as i32)
}
