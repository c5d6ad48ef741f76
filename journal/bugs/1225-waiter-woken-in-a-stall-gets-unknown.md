# 1225. A waiter that is woken late in a stall gets `Unknown`

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is what [bug 228](228-woken-writer-is-held-twice-as-long.md) left.

**How it shows.** Commits stall for over 8 s. A waiter is woken near the end by a write that is not yet durable, writes, and soon gets `Unknown`. Left asleep, it would have outlasted the stall.

**Cause.** Its age counts from its submission, so it fails as soon as the lease runs out.

**Fix.** Once the lease has missed a test, a member hands such a turn back, and the waiter sleeps on. It runs when the stall is over (`member/waiting.rs`). If the lease runs out first, it gets `Unavailable`, which is certain.

**Cost.** A waiter may wake a tenth of a second after a stall has ended. One that was woken in the first two seconds of a stall can still get `Unknown`, like any writer then.

**Test.** `a_waiter_outlasts_a_stall_though_its_item_came_late_in_it` in `crates/sim/tests/weak_spots.rs`.
