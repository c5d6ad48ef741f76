# 2120. After a rollback of all disks, a guest works in the middle of a restore

**Status:** fixed

**Found by.** Reading all that a guest concludes from a view's id, since the manual still warned of [bug 507](507-guest-outlives-a-rollback.md). Three real nodes then showed it.

**How it showed.** All disks were put back to copies from the midst of a restore, and a guest lived on. The members refused their clients, but the guest read the half-restored keys.

**Cause.** A guest looked for the restore's marker only if it had missed a view, or a restore had asked for the new one. After a rollback, view ids are used again, so the new view seemed to be its last, or the next.

**Fix.** A guest trusts the sequence of ids only along one line, which no rollback outlasts. On each new line it looks for the marker. That replaces the same rule for a cluster that was founded again.

| Option | Verdict |
|---|---|
| Look after each cold start | A guest may miss that view, and a machine that is put back with its memory has none |
| Give each view a random name, and the name of the one before | It changes what Raft stores, to spare one read |
| **Look on each new line** | After a reconnection, transactions read one more object until the first has committed |

**Test.** `bug_2120_a_guest_is_shut_out_of_a_restore_that_has_come_back_with_old_copies_of_all_disks` in `crates/harbor/tests/library/guests.rs`.

**The warning itself was out of date.** It was written before the fix of bug 507, which logs a name that the guest has drawn beside each tenancy. The planted bug `TrustTenancyAlone` ignores that name, and the guest is then told of another's commit.
One guest can get the same tenancy twice, but it numbers its records on, so the first list covers none of the later ones: `a_guest_that_gets_one_tenancy_twice_takes_no_outcome_of_the_first_time` in `crates/sim/tests/guests.rs`. Snapshots' cursors are random.
