# 1319. A read-only guest can hold up all writers by asking for a hush

**Status:** open

**Found by.** The author of [the rule of one time](../one-time.md), by reading.

**How it shows.** A hostile guest asks for a hush, and members begin no turn for up to 4 s. It can ask again with each new transaction. The manual says so.

**Cause.** An exact listing of a busy cache needs a moment with no writes, and any guest may list keys.

**Proposed fix,** not tried. Ration each user's hushes at the hub.

**Test.** `a_read_only_guest_does_not_hush_the_writers_for_seconds` in `crates/sim/tests/weak_spots.rs` is expected to fail. It was seen only in the simulator.
