# 355. Old disks remember a write-off, and start a second cluster on it

**Status:** fixed

**Found by.** A second reader of the rules of growth, who compared the cold start with the model.

**How it showed.** Three nodes start with node 2 written off, and the disks of 0 and 1 are copied during that start. Node 2 comes back, and the cluster grows to five.
The copies are put back, with their old cluster file. With no command given, the two served, without the later writes. `status` said that they held all the data. This was seen on real processes.

**Cause.** A write-off stays in Raft's state until the next recovery point, and a cold start heeded it there. So that state could start on two nodes, where the bound on growth reckoned with three.
The model has a write-off only as the operator's act at the start in question.

**Fix.** A cold start heeds only the orders that its coordinator has been given, and a new group begins with no others. The coordinator asserts that.
We could have lowered the bound at each write-off instead. But that would make every write-off cost growth, and still let an old log excuse a member that has come back.

**Test.** `old_disks_do_not_start_on_a_write_off_that_they_remember` in `crates/core/src/views/tests/growth.rs`.

**Cost.** If the power fails again before the cluster serves, the write-off must be given again. `harbor cluster write-off` repeats it by itself while it runs.
