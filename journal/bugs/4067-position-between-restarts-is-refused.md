# 4067. A position between two restarts is refused as one of another history

**Status:** fixed

**Found by.** A tester of archives, on real processes.

**How it showed.** A position was noted between two cold starts, with no commit between them. `restore --to` refused it, though the feed took it. No release had it.

**Cause.** The archive knew the names of only those cold starts that had a commit.

**Fix.** The archive [records where each start ended](../archives-by-position.md#a-positions-history). That costs the follower one more question after a cold start.

**Test.** `bug_4067_a_position_is_restored_however_many_cold_starts_lie_around_it` in `crates/harbor/src/backup/archive/tests.rs`.
