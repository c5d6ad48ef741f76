# 690. A dead member's successor calls itself caught up too soon

**Status:** fixed

**Found by.** A second reader, before [resizing](../resizing.md) was merged.

**How it showed.** One of five members was replaced in one view. All five then counted as up. Two disks were wiped, and the log had a gap for good.

**Cause.** The old epochs had lost the leaver's disk, and the newcomer held none of them. Only `can_lose` in the status knew. The node's state and `/ready` did not, and the promise goes by those.
The random runs had been taught to heed the same number, which hid it.

**Fix.** A newcomer is not caught up while the log needs an epoch that is a disk short (`RecoveryPoint::owed_by`). The random runs have their old budget of faults again.

**Test.** `bug_690_a_minority_may_be_lost_once_all_count_after_a_healthy_member_is_swapped` in `crates/sim/tests/log/resizing.rs`, and `each_rule_for_old_epochs_is_needed` in the model.

**Cost.** Such a node answers no client until the checkpoint has ended.
