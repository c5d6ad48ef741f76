# 822. A body sees a lease as expired that was renewed in time

**Status:** fixed

**Found by.** A tester of the library.

**How it showed.** A body fetched a lease, worked until its turn was revoked and that copy's expiry had passed, and found the lease missing. The run was thrown away.

**Cause.** A fresh clock was compared with a value of any age.

**Fix.** A run's time is that at which it was last handed objects. And before a body is told that a key is gone, the run holds it for writing and is confirmed (`Step::Verify`). See [the rule](../one-time.md).

**Test.** `a_run_with_an_old_value_does_not_find_a_renewed_lease_gone` in `crates/harbor/tests/library/one_time.rs` failed before. The simulator catches `TrustOldExpiry`.

**Cost.** A run that reads expired keys waits for one more acknowledgement for all that it has at hand, and keeps its turn meanwhile.
