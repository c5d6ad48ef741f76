# 823. A read-only guest finds a renewed key missing, and then finds it again

**Status:** fixed

**Found by.** A tester of guests.

**How it showed.** A renewal was under way when the old expiry passed. A guest that may only read discovered the key in a snapshot, and committed with `None`.

**Cause.** Only the deletion took other readers out of their snapshot and behind the writer. This guest deletes nothing.

**Fix.** Every run verifies an expiry, as in [bug 822](822-body-sees-a-renewed-lease-as-expired.md).

**Test.** `a_viewer_that_discovers_a_lease_waits_for_its_renewal` in `crates/harbor/tests/library/one_time.rs` failed before.

**Cost.** Such a guest waits for writers when it meets an expired key, as others do.
