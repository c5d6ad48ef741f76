# 356. `replace` waits for a member that has been removed

**Status:** fixed

**Found by.** A second reader of the rules of growth.

**How it showed.** Node 3 of five is dead and being replaced, and node 4 dies before it has stored the order. The operator removes node 4, as `status` advises. `replace` still did not end. This was seen on real processes.

**Cause.** The list of those who have yet to store the order kept a node that had left. The leader passed over it, but the command waited for it.

**Fix.** The list holds only members and joiners.

**Test.** `a_member_that_is_removed_is_no_longer_awaited_by_joiners` in `crates/core/src/views/tests/growth.rs`.

**Cost.** None.
