# 3007. Members of a lost store repair only the last view's part

**Status:** fixed

**Found by.** A tester of stores, on real processes at 4d2deb90.

**How it showed.** Nine nodes had three stores. One was deleted while two of its members stood still, and the third was restarted. All became `up`. After the same in a second store, `status` said that four nodes could be lost. Without four, the cluster did not start.

**Cause.** A keeper removes the files of earlier views once the log needs none of them. So a member excused a missing tenure as soon as the store had any later mark, and never asked whether the log still needed it. Its index went on listing those slices.

**Fix.** A running member remembers how far it has seen each mark. One that has gone back beside a later view's is [judged](../belief.md#marks-that-go-back) once the member knows that view's history and log start. If the log needs the tenure, the member counts as damaged, and repairs all of it. Until the judgement it does not report itself as caught up.

**Test.** `bug_3007_a_member_that_sleeps_while_its_store_is_lost_repairs_every_view` in `crates/sim/tests/log/belief.rs`, and the random damage there.
