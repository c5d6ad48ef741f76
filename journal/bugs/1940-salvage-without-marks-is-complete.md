# 1940. A salvage is called complete though the marks are gone

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes at 56840c1c.

**How it showed.** A lone node lost its last writes and its marks. It refused to serve, but `salvage` said "Complete", and saved 25 of 30 keys.

**Cause.** The salvage took ruined marks for empty ones.

**Fix.** From format 30 on, a disk that has epochs but no marks does not count as up to date.

**Test.** `a_salvage_is_not_complete_if_the_marks_went_with_the_last_write` in `crates/sim/tests/log/damage.rs`.

**Cost.** If half the disks have lost only their marks, a salvage needs `--accept-data-loss`.
