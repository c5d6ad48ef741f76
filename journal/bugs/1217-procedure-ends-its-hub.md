# 1217. A procedure that ends its process takes a hub with it

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 39](39-bad-call-kills-hub-after-hub.md) left.

**How it shows.** A call overflows its stack, or aborts. The hub that ran it dies, and commits pause for a failover. Then the caller runs it, and dies too.

**Cause.** A hub runs procedures in its own process.

**Proposed fix.** Run them in a child process. No smaller fix is known.

**Test.** `a_hub_outlives_a_call_that_ends_its_process` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail.
