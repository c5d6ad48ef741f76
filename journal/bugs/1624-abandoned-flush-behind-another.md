# 1624. An abandoned `FLUSHALL` that waits behind another may still run

**Status:** fixed

**Found by.** A reader of the fix of [1201](1201-flushall-is-not-atomic.md).

**How it showed.** Only by reading, and in its test. A second flush passes the gate before the first has shut clients out, and waits for it. Its client gives up. It runs when the first has ended.

**Cause.** A transaction that waits for a flush puts its node out of service, so that closed connections are dropped. A flush's own wait did not.

**Fix.** It counts too (`api/flush.rs`).

**Test.** `a_flush_that_waits_for_another_is_in_an_outage_and_can_be_given_up`, in that file.

**Cost.** None.
