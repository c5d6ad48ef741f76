# 1464. A user's waiters lock it out once its share shrinks

**Status:** fixed

**Found by.** A tester of guests. The fix of [854](854-guests-waiters-take-a-gigabyte.md) caused it, and it was never released.

**How it showed.** One user's waiters take nearly 320 MB of a hub, and a read-only user's then take 110 MB. Each transaction of the first user now gets `OutOfMemory`, even the write that would wake its waiters.

**Cause.** A user's share is a part of what the others leave. It shrank below what the waiters held already.

**Fix.** For a guest with nothing else open, its user's waiters count for no more than their present share.

**Test.** `a_user_can_wake_its_waiters_though_anothers_have_shrunk_its_share` in `crates/sim/tests/guest_bounds.rs`.

**Cost.** Until some waiters end, each of that user's guests has one request at a time.
