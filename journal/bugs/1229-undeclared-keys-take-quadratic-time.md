# 1229. Undeclared keys can still take quadratic time

**Status:** open

**Found by.** A reader of the project's records at 370d2925. [The journal](../reading-on.md#what-is-left) lists it as left.

**How it shows.** A body reads thousands of undeclared keys after `confirm`, from its fourth retry on, or after it lost a run to an expiry. Each key then costs as much as all before it.

**Cause.** Such a run may not enter a snapshot, so each discovery asks for all its objects again.

**Proposed fix.** Ask only for the new object, and keep the turn.

**Test.** `four_times_the_undeclared_keys_take_four_times_the_work_after_a_confirmation` in `crates/harbor/tests/library/weak_spots.rs` is expected to fail.
