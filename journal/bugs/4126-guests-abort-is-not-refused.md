# 4126. A guest's `abort_restore` is not refused, and reports a lost majority

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** On a healthy cluster the call took 8 s, and gave `Unknown`.

**Cause.** It wrote one of the cluster's own keys, for which the hub closes a guest's connection. The other steps of a restore refuse a guest first.

**Fix.** So does this one. It costs nothing.

**Test.** `a_restore_shuts_guests_out` in `crates/harbor/tests/library/guests.rs`.
