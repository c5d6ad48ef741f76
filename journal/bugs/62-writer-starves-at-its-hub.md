# 62. A declared writer starves at its hub, behind bodies that skip the queue

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** 400 clients each read ten objects that they had not declared, and then wrote one berth. A transaction that declared the berth waited for a minute, in which 24,758 others wrote it.

**Cause.** Requests with reservations skip the hub's admission queue, and yet counted against the berth's share there. Whoever waited for that share never found room.

**Fix.** Whoever could not be made to wait is a *guest* of its objects (`Pass::Regardless`), and is not held against those who do wait.
Such requests can fill the hub's window too. That became [bug 119](119-storm-takes-every-place-at-a-hub.md).

**Test.** `requests_that_skip_the_hubs_queue_do_not_keep_an_objects_share` in `crates/sim/tests/starvation.rs`. Without the fix the writer starves.

**Review.** A second reader read the counting of guests, and ran the first reproduction again, in the simulator and in the real library. It no longer shows.

**Cost.** An object may have its share and its guests in the directory at once.
