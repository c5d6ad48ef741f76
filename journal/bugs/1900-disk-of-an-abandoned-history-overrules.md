# 1900. After a rollback, one disk of the abandoned history overrules the majority

**Status:** fixed

**Found by.** A tester of the core, on real processes at 56840c1c. 370d2925 has it too.

**How it showed.** A whole cluster was put back to snapshots, and took writes. Then one member got a snapshot from 36 views further along the history that had been given up. At the next cold start it won, and all writes since the rollback were gone, under "Healthy".

**Cause.** A history names only its last 32 views that have no epochs left. It could not place the majority's marks, and that passed for agreement.

**Fix.** Each member tells a cold start the last view in its own Raft log. If the best log has forgotten those of a majority, the cluster refuses (`Trouble::FarApart`). Every view is in a majority's logs, so that takes copies.

| Option | Verdict |
|---|---|
| Name more views | It only moves the bound |
| Refuse if a majority's marks are that old | Built first. An idle view marks nothing, so a sound cluster can look like that |
| **Refuse if a majority's Raft logs are that old** | Chosen |

**Test.** `one_disk_of_a_long_history_that_was_given_up_overrules_no_majority` in `crates/sim/tests/log/branches.rs` served the wrong history before. The test after it shows that sound clusters still start.

**Cost.** A cluster waits for its operator if the disks that were put back, and those that were down for over 32 views, are together a majority.
