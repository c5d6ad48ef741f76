# 1734. A copy still overrules a cluster whose hub writes for its members

**Status:** fixed

**Found by.** A tester of the fix of [1700](1700-one-disk-of-another-branch-overrules-the-majority.md), of which it is a remainder.

**How it showed.** Three nodes had `shared_flushes`. Their disks were copied as they ran, and the copies started once. Any one member was later put back to its copy. After the next cold start every write since the copy was gone, and `status` said "Healthy".

**Cause.** Only a member's own marks stored the quorum, and here the hub made them all. And a lender's marks lie in its segments, which a cold start did not wait for.

**Fix.** A disk whose marks lack the quorum takes it from its Raft log. A node that shares flushes keeps out of a cold start until its log is loaded.

**Cost.** So long it counts as missing.

**Test.** `a_copy_of_any_disk_overrules_no_cluster_whose_hub_writes_for_its_members` in `crates/sim/tests/log/branches.rs`.
