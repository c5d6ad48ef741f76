# 1612. A read-only guest's listing of a busy cache may never end

**Status:** fixed

**Found by.** A developer, when `listings_of_a_busy_cache_answer_with_the_state_of_one_time` hung for minutes on a machine at a load of 150.

**How it shows.** A debugger showed the guest asking for a hush again and again, and sweeping, while the writers went on. No answer is wrong.

**Cause,** by reading, and then shown in the simulator. Each member kept its own copy of the ration of such guests. A member that joins later, or hears a message late, gets out of step, and stays so for as long as the guest asks. The members are then never all hushed at once.

**Fix.** The view's first hub keeps the one ration, and tells all others what it allows (`hub/hushes.rs`).

**Cost.** One more hop for such a hush. A new view has a fresh ration.

**Test.** `a_read_only_guests_hush_holds_up_a_newcomer_at_the_same_time_as_the_others` in `crates/sim/tests/weak_spots.rs`.
