# 41. A member with no free thread keeps a hot key from all other nodes

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** With all 32 threads of one member taken, an `INCR` on another node had no answer in 65 s. And one stuck body made 300 undeclared increments take 21 s.

**Cause.** Each of the member's transactions was granted the key, found no thread, and kept it until its turn was revoked after 200 ms. Likewise each run that was suspended on a stuck thread kept it for 100 ms before it started over.

**Fix.** While a run has waited over 100 ms for its first thread, younger ones give a hot turn back at once, and ask again when a thread comes to them. A run that is resumed on a thread that has long been busy starts over at once.

**Test.** `a_member_with_no_free_thread_keeps_no_hot_object_from_others` and `runs_that_are_suspended_on_a_stuck_thread_do_not_each_hold_up_their_object` in `crates/sim/tests/threads.rs`. Without the fix, the other node waits 44 s in the first, and the runs over 2 s in the second. The reproduction no longer shows, with stuck bodies or with legal ones.

**Review.** Run. [The ration of scripts](43-script-result-takes-threads.md) brought the bug back. Each plain body that began made the member forget that older scripts waited, and so 93 of 100 scripts kept a hot key until their turns were revoked.
A run is now forgotten only when a thread comes to it. `scripts_that_wait_for_their_ration_keep_no_hot_object_from_others` in `crates/harbor/tests/library/threads.rs` failed before that.
A third reader read the repair, ran its tests, and found nothing.

**Cost.** On a node that is short of threads, a transaction on a hot key may ask for its turn several times. That is no retry.
