# 4020. A mended member is `up` before its marks say so

**Status:** fixed

**Found by.** A tester of stores, by reading.

**How it showed.** In the simulator, a member lost power just as it had caught up after damage. Its next start called it damaged again, though `status` had counted it as sound.

**Cause.** It called itself caught up as it began to write that it was mended.

**Fix.** It waits for that write. This costs one sync, and only after damage.

**Test.** `bug_4020_a_member_has_caught_up_only_once_the_next_start_would_not_call_it_damaged` in `crates/sim/tests/log/belief.rs`.
