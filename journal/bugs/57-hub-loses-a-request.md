# 57. A hub loses a request, and a pop with a timeout is never answered

**Status:** fixed

**Found by.** A reader of the core, and a reader of the queues, at 86b2857.

**How it showed.** A member's link was slow for a second, while its hub's window was full. 291 of 900 `BLPOP`s then had no answer a minute after their timeouts, on a healthy cluster.

**Cause.** A waiter can have two requests out: the one that its hub let in to wake it, and the one that it sends when its alarm rings. The hub's admission queue was a map by transaction. When the old request gave way and went back there, it replaced the new one.

**Fix.** `DeadlineQueue` numbers its entries as they come, so none replaces another. Its map of late entries had the same fault.

**Test.** `a_waiter_whose_timeout_ends_as_it_is_woken_is_answered` in `crates/sim/tests/waiting.rs`. Without the fix the pop never ends.

**Review.** A second reader read the queue's other users, and ran all four first reproductions again, two of them on real processes. None shows.

**Cost.** None known.
