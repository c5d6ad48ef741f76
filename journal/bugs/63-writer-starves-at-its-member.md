# 63. A declared writer starves at its member, behind bodies that cannot step back

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** 3,000 clients of one node each confirmed a read, and then discovered one berth. A transaction that declared the berth waited for a minute, in which 60,000 others wrote it.

**Cause.** That of [62](62-writer-starves-at-its-hub.md), at the member. A body that has confirmed or been retried may not step back, and yet counted against the share.

**Fix.** The same rule: a transaction is a guest of what it discovers, unless it has waited for that very share.

**Test.** `requests_that_cannot_step_back_do_not_keep_an_objects_share` in `crates/sim/tests/starvation.rs`. Without the fix the writer starves.

**Review.** A second reader read the counting of guests, and ran the first reproduction again, in the simulator and in the real library. It no longer shows.

**Cost.** An object may have its share and its guests open at once.
