# 805. `status` advises a write-off beside damage that it reports, and that loses a write

**Status:** fixed

**Found by.** A tester of suspected losses, on real processes.

**How it showed.** A write was on nodes 0 and 1 of three. Node 1 stopped, and node 0's scrub found that record damaged. `status` named the damage, and offered a write-off of node 1.
The cluster took it, and the write was gone for good.

**Cause.** Found damage only made a node doubtful, as a restart does, and the rules assume that at most f of the doubtful are wrong. Only emptied disks were counted as known losses.

**Fix.** A node says that it has found damage, in its report to a recovery and in its presence at a cold start, until it has caught up.
Both count it as a lost disk before they offer or take a write-off, and `status` has its advice from them. So does a change of members (bug 859).

To call such a disk emptied would be simpler, but a node of one or two would then never start again after any damage. So a recovery that has heard every member counts it only if it may hide an epoch after the last that the reports show: an earlier loss is a gap, which is refused anyway.
With every disk present, half of them may be damaged, since the other half shows each durable epoch.

| Elsewhere | Verdict |
|---|---|
| `can_spare`, in a recovery and in a cold start | The same bug, and the same fix |
| `can_empty` and `can_lose` | Sound: they count only nodes that have caught up |
| A restart forgets the damage | Bug 811 |

**Test.** `no_write_off_is_offered_or_taken_beside_damage_that_may_hide_a_write` in `crates/sim/tests/log/scrub.rs`.

**Cost.** Such a cluster waits for the missing disk. If that is gone, it takes a salvage.
