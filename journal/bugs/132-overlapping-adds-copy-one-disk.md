# 132. Of two `add`s at once in a local cluster, one fails though its nodes have joined

**Status:** open

**How it showed.** The audit killed an `add`, and ran it again twice at once. In 2 of 13 such episodes one command ended with "cannot copy the disk of node 18: Directory not empty". The change of members had been made.
It was a release build of 9c169ae: `harbor-audit local --nodes 3,4 --seed 392836 --clients 8 --queues 2 --quitters 2`, with the episodes `interrupted-change,backups,interrupted-change,restores` eight times over.

**Cause.** By reading: in a test cluster, `add` ends by saving each new disk for the `rewind` fault (`launcher/disks.rs::save_disks`). It holds no lock for that, so one command erases the folder that the other is filling. The copy may then be a mix of both.

**Tried.** Nothing yet. We would take the cluster's lock there.

**Test.** `adds_that_overlap_do_not_fail_each_other` in `crates/cli/tests/operate/membership.rs`, expected to fail. It is a race, so it may pass by chance.

**Review.** Left for a second reader.

**Cost.** None known.

**Known issue.** In a cluster made by `harbor cluster up`, one of two `harbor cluster add`s that overlap may fail with "cannot copy the disk". The nodes have joined all the same, as `harbor status` shows.
