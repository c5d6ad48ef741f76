# 450. A hub's late write destroys a fragment that a restarted member has acknowledged

**Status:** fixed

**Found by.** Reading f795a274, and then reproduced in the simulator. No release had it.

**How it showed.** Three nodes acknowledged a write, and lost one disk. The other two could not recover.

**Cause.** A link broke during a round, so a record was on the member's disk with no receipt. The member lent again from that same place, and the hub began a longer record there.
The member restarted before that landed. It listed the first record, and acknowledged its epoch. Then the second record replaced it.
The rules kept a member from writing where a hub might, but not a hub from writing where a start might read. The model has only one loan.

**Fix.** After a loan, a member writes one record itself before it lends again. That takes the place of any that had no receipt.
It also keeps the serial number of a hub's record within one step of the disk's, which a start assumes.
It costs a synced page for each member, after a broken link or a view change that logs nothing again.

**Test.** It went with lending, which [stores](../stores.md) have replaced.
