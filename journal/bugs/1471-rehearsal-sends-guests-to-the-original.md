# 1471. The runbook's rehearsal sends the copy's guests to the original

**Status:** fixed

**Found by.** A tester of the fix of [863](863-copy-of-the-disks-stops-the-original.md), on real processes at 85da50a6. The advice came with that fix.

**How it shows.** A cluster from `harbor init` has host names. Its disks are copied, and each node gets a new `peer` address, as the runbook said. Guests whose URLs named only the copy then committed in the original, in both of two runs.

**Cause.** The runbook named too few addresses. A node listens on every interface for a host name, so the old `guest` address does not stop it. It then sends guests to its hub's `guest` address, which is the original's, and has the same secret.

**Fix.** The runbook says to change every address. The program is unchanged: a file with a new `peer` and an old `guest` address is also what moving the nodes' own traffic to another network gives.

**Test.** None, since only the manual changed. With every address changed, the same rehearsal left the original alone.
