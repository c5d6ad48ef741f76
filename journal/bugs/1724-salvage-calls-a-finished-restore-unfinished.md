# 1724. A salvage says that a finished restore had not ended

**Status:** fixed

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** A copy from the middle of a restore was among the sources, and a later record was damaged. The salvage advised restoring that backup, which would have overwritten newer keys.

**Cause.** As in [1720](1720-lost-end-of-a-flush-empties-the-salvage.md), a marker of any age was believed.

**Fix.** If anything is known from beyond the gap after the marker, the salvage says that it cannot tell, and advises nothing.

**Test.** `a_restore_whose_end_is_lost_is_not_called_unfinished` in `crates/harbor/tests/library/salvage.rs`.
