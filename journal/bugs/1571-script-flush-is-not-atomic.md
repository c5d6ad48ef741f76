# 1571. `SCRIPT FLUSH` is not atomic

**Status:** fixed

**Found by.** The author of the fix of [1201](1201-flushall-is-not-atomic.md), by reading.

**How it shows.** During a `SCRIPT FLUSH`, other clients can find some scripts gone and others not.

**Cause.** It deletes them page by page.

**Fix.** It is [a flush](../flushing.md) like `FLUSHALL`, whose marker names the scripts in place of the keys. The second way to delete many keys is gone.

One transaction would do for up to 10,000 scripts, but they must first be listed, and that is not atomic with loads.

**Test.** `no_reader_sees_half_of_a_script_flush` in `crates/redis/tests/redis/weak_spots.rs`.

**Cost.** Each is a change of view, and all clients wait while it goes over all keys. The marker has a new phase, in format 30.
