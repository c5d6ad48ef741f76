# Lua against its advisories

**Decision.** Scripts run on stock Lua 5.1.5, as in Redis, and **we compile it ourselves with `-fwrapv`** (`crates/redis/build.rs`). Scripts get
none of the functions that load code, steer the collector or look inside the machine. JSON, MessagePack, `bit` and patterns are Rust.

## The problem
A read-only user crashed a node with one `EVAL_RO`. A sparse table can have a length near 2^31, and `unpack(t, -4194303)` then
overflows the count of its results. Lua checks for that, by testing whether the count came out negative. But C leaves signed
overflow undefined, so the compiler deleted the test, and Lua wrote past its stack.

We knew of this bug, and had wrapped `unpack` to bound its two arguments. The wrapper forgot the default for the second, and our test
tried only what the wrapper's author had thought of.

| Option | |
|---|---|
| Mend the wrapper | One line, but it guards one function, by the method that had just failed |
| `unpack` in Rust | Also one function, and each result would pass through `mlua`'s table of references |
| A patched copy of Lua in the repository | 16,000 lines of C to own, for a patch of three |
| Luau or LuaJIT | Maintained, but scripts are written for Redis's Lua, and neither is quite that |
| **The same source, with `-fwrapv`** | Every overflow test in Lua means what its authors meant. The wrapper is gone |

The price: `mlua` is told that Lua is `external`, so a program that links `harbor-redis` cannot also ask `mlua` for its `vendored` one.
It needs no `[patch]`, so the crates can be published. The flag reaches the compiler through `CFLAGS`; if that ever stops working,
the first test below crashes.

## The advisories
As of January 2027, from the release notes of Redis and Valkey, and Lua's list of bugs up to 5.2.3. Later entries of that list
are from distributions' notes and from memory. We read the bundled C for each one that scripts can reach.
Tests are in `crates/redis/tests/redis/scripts.rs`: **A** is `the_published_attacks_on_lua_fail`, and **B** is
`files_the_system_and_lua_s_back_doors_are_out_of_reach`.

| Advisory | What | Applies? | What we did | Test |
|---|---|---|---|---|
| CVE-2025-46817; Lua bug 5.2.3-1 | Overflow in `unpack` and `luaH_getnum` | **Yes** | `-fwrapv` | A |
| None: Redis changed its hash | Strings that collide in Lua's table, which hashes only some of their bytes | **Yes.** 250,000 arguments ran past the body's 5 s, where no time limit reached | The clock is checked for each string that we hand to Lua | `arguments_that_collide...` |
| None | Numbers that collide only once their table has grown | **Yes.** One instruction took minutes | Tables of over 1,024 slots hash numbers with a secret key | `no_choice_of_numbers...`, in `script_time.rs` |
| CVE-2014-5461 | A vararg function with many parameters overflows the stack | No: `lua-src` 551.1.1 has the patch | We require that version | A |
| CVE-2025-49844 | A collection in mid-parse frees the chunk's name | No: scripts cannot load code, and the collector is stopped while we compile | | A, B |
| CVE-2025-46819 | The count of `=` in a long bracket overflows | No: it needs 2 GiB of text, and a script has 128 KiB | | A |
| Lua: a chunk with too many lines, or a table of over 2^30 items | Counts overflow | No: 128 KiB of text, 64 MiB of memory | | `nor_past_the_limits...` |
| CVE-2024-46981 | A script steers the collector, and its state is then closed | No: `collectgarbage` steers nothing, and there is no `newproxy`, so no finalizer | | A, B |
| CVE-2025-46818, 2022-24735, 2022-24736 | A script changes what another user's script will run | No: each has globals of its own, no `getfenv` or `setfenv`, and no shared metatable within reach | | A, B |
| CVE-2015-4335 | Crafted bytecode | No: only text is compiled | | B |
| CVE-2022-0543 | `package.loadlib` left in | No | | B |
| CVE-2015-8080, 2018-11219, 2020-14147 | `struct` | No: absent | | A |
| CVE-2018-11218 | `cmsgpack` overflows Lua's stack | No: ours is safe Rust, and bounds its results and their depth | | A, `no_script_overflows_a_stack` |
| CVE-2024-31449 | `bit.tohex` | No: ours is safe Rust | | A |
| CVE-2022-24834 | Heap overflows in `cjson` and `cmsgpack` | No: ours are safe Rust, but for a call of `strtod` on a copy | | A |
| CVE-2021-32626 | Converting replies overflows Lua's stack | No: `mlua` checks for room, and nesting is bounded | | A, `no_script_overflows_a_stack` |
| CVE-2021-32672, 2020-24370, 2019-6706 | Redis's debugger; `debug` | No: absent | | B |
| CVE-2021-43519 | Coroutines overflow the C stack | No: absent | | B |
| CVE-2025-67733 | A line break in an error forges a reply | No: we write it as a space | | A |
| CVE-2026-23631 | A replica syncs while a script yields | No: that is Redis's replication | | |
| Lua bug 5.2.1-1 | A pattern overflows the C stack | No: our own matcher | | `no_script_overflows_a_stack` |
| Lua bug 5.1.5-1 | `load` calls its reader once too often | No: absent | | B |
| Lua: a table whose growth fails for memory is left inconsistent | | No: the script cannot catch that error, and can grow no table that outlives it | | `nor_past_the_limits...` |
| CVE-2020-15888, 15889, 15945, 24371; 2022-28805, 33099 | | No: Lua 5.4 only | | |

## The native stack
Lua allows 200 nested calls from C. We spent them in four ways, with JSON and patterns at their deepest on top. The worst used
240 KiB of a body's 4 MiB, in a release build (`the_deepest_recursion_fits_a_body_s_stack`).

## Scripts that wait
A script that waits for a key keeps its memory, and thousands may wait. 150 scripts of 40 MB each took a node to 7.5 GB. Now, before each
command, a script's memory beyond 256 KiB is charged to 1 GiB that all share, and one that does not fit fails with `-OOM`. It cannot wait
for room, because it holds keys that the others may need.

## Still open
- Lua is C, and 5.1 is no longer maintained. A bug that nobody has published would corrupt the node's memory. Only users who have logged in can run scripts.
