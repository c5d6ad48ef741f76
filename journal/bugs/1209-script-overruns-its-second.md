# 1209. A script can overrun its time limit

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. [The review of Lua](../lua-advisories.md#still-open) left it open.

**How it shows.** A script whose instructions each work on many megabytes runs on after its second is over, and keeps its keys and its thread. A read-only user may send one.

**Cause.** The clock is read only every 100 instructions (`crates/redis/src/commands/script/sandbox.rs`).

**Fix.** While scripts run, one thread sets each one's hook to its next instruction every 20 ms (`script/hook.rs`). Lua allows that of a running state. To read the clock at every instruction would slow all scripts.

**Test.** `a_script_of_slow_instructions_is_stopped_soon_after_its_second` in `crates/redis/tests/redis/weak_spots.rs`. It goes by processor time, as the limit does.

**Cost.** One thread in a process that has run a script, and a lock at each script's start and end. The instruction that is under way still ends first.
