# 507. A guest that outlives a rollback of all disks may take another's outcome

**Status:** fixed

**Found by.** Reading, during the fix of [bug 486](486-guest-takes-an-outcome-from-another-founding.md). The simulator then showed it.

**How it showed.** A guest had a commit in doubt. All members' disks were put back from old copies, and the guest lived on. It then said that its transaction had committed, though the cluster had no trace of it.

**Cause.** Such a cluster keeps its id, and uses view ids again. So another guest got the same tenancy, and the first read that one's list as its own.

**Fix.** A guest draws 64 bits as it starts, as a member draws its incarnation. The hub logs them after the seat's list, and a guest takes only a list that has its own.
Another's of the same number leaves the outcome `Unknown`. A list of an earlier tenancy, or none, has the transaction run again, which is right: the cluster does not have it.

| Option | Verdict |
|---|---|
| Begin each seat's count at random | Nothing stored would change, but it leaves only 31 bits |
| Log the hub's incarnation | A machine that is put back with its memory has the same one again |
| **Log a name that the guest drew** | The guest is the one thing that has not gone back. It costs 8 bytes for each guest and epoch. No released format has seats |

**Test.** `a_guest_that_outlives_a_rollback_of_all_disks_takes_no_outcome_of_anothers` in `crates/sim/tests/guests.rs`. Without the fix the outcome is `Committed`.

**On the side.** The guests' fuzzer takes the tenancy from the end of `Seated`, where the fix of bug 486 had put the cluster's id. So its inputs were expelled as they attached. The tenancy is there again.
