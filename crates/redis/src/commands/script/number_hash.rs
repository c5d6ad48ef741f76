//! A hash of numbers that no script can foresee. `number_hash.h` puts it into Lua.
//!
//! With Lua's own, a script can choose keys that are spread out in a table, and all collide once it has grown. That
//! growth is one instruction, which no time limit interrupts, and takes minutes.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

static KEYED: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Lua never asks for zero, whose two forms differ in their bits.
// SAFETY: nothing else has this name.
#[unsafe(no_mangle)]
extern "C" fn harbor_lua_hash_number(number: f64) -> u64 {
    KEYED.hash_one(number.to_bits())
}
