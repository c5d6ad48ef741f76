# 59. Most of a storm on one berth starves at a full hub

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** Beside lasting overload with six other backlogs, 522 of 3,000 transactions on one berth committed. The berth then lay idle for a minute.

**Cause.** The shares that might have room were kept on a stack. A full hub lets in only a few from its top, and each turn that ended pushed more. The berth's entry was buried, and the stack grew without bound.

**Fix.** They wait in a queue, each once, and take turns.

**Test.** `a_storm_on_one_berth_ends_though_its_hub_stays_full` in `crates/sim/tests/starvation.rs`. Without the fix 2,507 starve.

**Review.** A second reader read the change, and ran the first reproduction again. It no longer shows.

**Cost.** None known.
