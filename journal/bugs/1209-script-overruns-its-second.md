# 1209. A script can overrun its time limit

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The review of Lua](../lua-advisories.md#still-open) left it open.

**How it shows.** A script whose instructions each work on many megabytes runs on after its second is over, and keeps its keys and its thread. A read-only user may send one.

**Cause.** The clock is read only every 100 instructions (`crates/redis/src/commands/script/sandbox.rs`).

**Proposed fix.** Have a timer set the hook to every instruction once the time is up.

**Test.** `a_script_of_slow_instructions_is_stopped_soon_after_its_second` in `crates/redis/tests/redis/weak_spots.rs` is expected to fail. The script ran for nearly 3 s on a busy machine.
