//! Compiles Lua 5.1, with flags that `mlua`'s own build lacks. `journal/lua-advisories.md` says why.

use std::env;

/// Lua finds overflows of `int` by looking at the result. C leaves that undefined, so without `-fwrapv` the compiler
/// deletes the checks. The second flag keeps a large frame from stepping over the guard page of a stack.
const FLAGS: &str = "-fwrapv -fstack-clash-protection -fstack-protector-strong";
/// `lua.h` includes this header, which has our changes.
const USER_HEADER: &str = "-Isrc/commands/script -DLUA_USER_H=<user.h>";

fn main() {
    println!("cargo::rerun-if-changed=src/commands/script/number_hash.h");
    println!("cargo::rerun-if-changed=src/commands/script/user.h");
    println!("cargo::rerun-if-changed=build.rs");
    let flags = format!("{} {FLAGS} {USER_HEADER}", env::var("CFLAGS").unwrap_or_default());
    // SAFETY: this program has one thread. `lua-src` has no other way to be given flags.
    unsafe { env::set_var("CFLAGS", flags) };
    let lua = lua_src::Build::new().build(lua_src::Lua51);
    println!("cargo::rustc-link-search=native={}", lua.lib_dir().display());
    // Whole, because those who call it come later on the linker's command line.
    println!("cargo::rustc-link-lib=static:+whole-archive=lua5.1");
}
