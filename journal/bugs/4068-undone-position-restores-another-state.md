# 4068. A position that was undone restores another state

**Status:** fixed

**Found by.** A tester of archives, on real processes.

**How it showed.** A node went back to a snapshot of its disk, and its follower, which had stopped before that, went on. `restore --to` an undone position succeeded, without the five writes that the position had.

**Cause.** It was enough that the commit before the position had the same cold start's name. The archive did not know that this start had ended earlier.

**Fix.** As for [4067](4067-position-between-restarts-is-refused.md). A position counts only if the archive has been at one of the same start that is no earlier.

**Test.** `bug_4068_a_position_that_was_undone_is_refused_though_the_follower_never_saw_it` in `crates/harbor/src/backup/archive/tests.rs`.
