# 78. Recovery never ends if reports keep the links busy

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** The hub died, and the only other holder of the last epoch had rot in it. With reports longer than a packet, no recovery ended in 1,000 s.

**Cause.** Only fresh reports, in a new view, could end that recovery. But members repeated their whole reports, which kept the links busy. That passed for headway, so the root never complained.

**Fix.** Once its hub has said that recovery goes on, a member knows that the plan is made, and repeats only an empty report. The links fall quiet, and the root asks for a new view.

**Test.** `an_unreadable_tail_is_given_up_though_reports_are_longer_than_a_packet` in `crates/sim/tests/log/recovery.rs` is the first reproduction. Without the fix view 2 never finishes its recovery.

**Review.** By reading, an empty report cannot reach a root that has no plan. Only a hub that has the plan says that recovery goes on, in 86b2857 too, and each view starts afresh. A member of 86b2857 still repeats its whole report, so a mixed cluster can still show the bug.

**Cost.** None known. Older builds also ignore what a report says once there is a plan.
