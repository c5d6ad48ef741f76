# 1610. A read-only guest's body whose keys keep expiring may have over 8 retries

**Status:** open

**Found by.** The author of the fix of [154](154-keys-that-keep-expiring-cost-retries.md). It is what that left.

**How it shows.** In each of its last runs, a body in a guest that may only read discovers a new key after more than a second, a key that it had read has expired by then, and others write. Its answer is right.

**Cause.** Such a guest must not be able to stop all writers. So in place of a standstill it gets the rationed hush, which may be over before its run is.

**Proposed fix,** not tried. Run it in a lull's snapshot, and confirm without leaving that.
A rationed standstill was considered and not built. To keep the bound it must last a whole run, so a read-only user could stop all writers for longer than its hush does now.

**Test.** `a_guest_that_may_only_read_has_8_retries_at_most_though_it_outlives_leases` in `crates/harbor/tests/library/standstill.rs` is expected to fail.
