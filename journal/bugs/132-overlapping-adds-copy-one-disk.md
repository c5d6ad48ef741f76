# 132. Of two `add`s at once in a local cluster, one fails though its nodes have joined

**Status:** fixed

**Found by.** The outside check of the promises, at 9c169ae.

**How it showed.** The audit killed an `add`, and ran it again twice at once. In 2 of 13 such episodes one command ended with "cannot copy the disk of node 18: Directory not empty". The change of members had been made.
It was a release build of 9c169ae: `harbor-audit local --nodes 3,4 --seed 392836 --clients 8 --queues 2 --quitters 2`, with the episodes `interrupted-change,backups,interrupted-change,restores` eight times over.

**Cause.** In a test cluster, `add` ends by saving each new disk for the `rewind` fault (`launcher/disks.rs::save_disks`). It held no lock for that, so one command erased the folder that the other was filling.

**Fix.** Saving a disk, and putting it back, take the cluster's lock.

**Test.** `adds_that_overlap_do_not_fail_each_other` in `crates/cli/tests/operate/membership.rs`. It failed without the fix, though it is a race, and may pass by chance. With the fix it passed 40 times of 40.

**Review.** Its finder ran the first case again on ce48f41: it showed in none of 28 episodes.
A second reader read the fix: no caller holds the lock already, and a command that is killed lets it go. Without it the test failed in 3 of 3 runs.
A `wipe` of a new node during its `add` could still fail that command in the same way: [bug 160](160-wipe-fails-an-add.md).

**Cost.** None known.
