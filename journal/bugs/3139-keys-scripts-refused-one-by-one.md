# 3139. A cut-off node refuses `KEYS` scripts one by one, 8 s apart

**Status:** fixed

**Found by.** A tester of streams, at 4d2deb90.

**How it showed.** Eight clients of a node that had lost its majority were answered after 16, 24, 32 s and so on.

**Cause.** They waited for the turn to list where no lease runs, and each that got it began a transaction with a new 8 s.

**Fix.** That wait ends when a read finds the node cut off, as the other waits outside a transaction do.

**Test.** `bug_3139_a_cut_off_node_refuses_all_scripts_that_wait_to_list_together` in `crates/redis/tests/redis/late_closes.rs`.
