# 3040. A late mark and one old directory pass for two histories

**Status:** fixed

**Found by.** A tester of stores, on real processes at 4d2deb90.

**How it showed.** Three nodes shared a store. Its keeper was frozen, the others went on, and the keeper then marked one more pack. All were killed, and one directory was put back to before the freeze. The cold start was refused: "the disks have two histories".

**Cause.** The directory that was put back had its bookmark open again. It listed the late pack, and so did the keeper's. The two passed for a write quorum that had stored an epoch which the recovery had left out.

**Fix.** A process that first finds its store sealed, or with a later view's mark, lists the tenure's new packs and reports them. But it adds none to its directory's marks, so it is no witness of them. [One case is left](../belief.md#who-is-a-witness), which also needs a power cut within a few milliseconds.

**Test.** `bug_3040_a_late_mark_and_a_directory_that_is_put_back_are_no_sign_of_another_branch` in `crates/sim/tests/log/belief.rs`, and `bug_3040_a_late_mark_and_a_directory_that_is_put_back_prove_no_branch` in `crates/core/tests/model/main.rs`.
