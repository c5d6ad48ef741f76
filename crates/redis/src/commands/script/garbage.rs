//! Keeps a script's garbage from filling its memory. Lua 5.1 does not collect when an allocation fails.
//!
//! So each collection runs to its end at once, and the next is due when half of the room that is left has been used.

use crate::limits::SCRIPT_MEMORY;
use mlua::{Lua, ffi};

/// The next collection is due at so many percent of what the last one left.
const LONGEST_PAUSE: usize = 200;
const SHORTEST_PAUSE: usize = 104;
/// If the pause shrinks by more at once, the collection that is due by the old one may come too late.
const JUMP: i32 = 10;

/// # Safety
/// The state must be alive.
pub unsafe fn collect_in_whole_cycles(state: *mut ffi::lua_State) {
    // SAFETY: the caller's promise. Zero stands for steps of no limit.
    unsafe { ffi::lua_gc(state, ffi::LUA_GCSETSTEPMUL, 0) };
}

/// # Safety
/// `state` must be that of `lua`, which is in a hook.
pub unsafe fn pace(lua: &Lua, state: *mut ffi::lua_State) -> mlua::Result<()> {
    let used = lua.used_memory().max(1);
    let pause =
        (100 + 50 * SCRIPT_MEMORY.saturating_sub(used) / used).clamp(SHORTEST_PAUSE, LONGEST_PAUSE) as i32;
    // SAFETY: the caller's promise. This only swaps a number.
    let earlier = unsafe { ffi::lua_gc(state, ffi::LUA_GCSETPAUSE, pause) };
    if earlier - pause > JUMP { lua.gc_collect() } else { Ok(()) }
}
