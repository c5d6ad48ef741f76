# 820. A transaction commits on keys that never existed together, as they expire

**Status:** fixed

**Found by.** A tester who followed earlier leads.

**How it showed.** A hold's details expired 2 ms after the hold. A body found the hold, discovered the details 8 ms later, found none, and committed.

**Cause.** A run's time could be 10 ms behind the writes that it saw, and a deletion of an expired key is such a write.

**Fix.** A run may see nothing that came after the expiry of a key that it found alive (`Moment::stands_until`). The 10 ms remain only for a time that a Redis job has shown or stored. Scripts and Python share the code. See [the rule](../one-time.md).

**Test.** `no_run_sees_a_hold_without_details_that_last_a_millisecond_longer` in `crates/harbor/tests/library/one_time.rs` saw 20 in 20 rounds before.

**Cost.** A run that needs a trip within those 10 ms is done again.
