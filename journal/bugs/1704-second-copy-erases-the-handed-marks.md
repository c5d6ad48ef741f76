# 1704. A second copy overwrites the handed marks with the first copy's

**Status:** fixed

**Found by.** A tester of the core, on real processes.

**How it shows.** Copies are put under running nodes, which then rightly refuse. After a second copy and a restart they serve the old state.

**Cause.** A node handed on the bytes of its directory's `marks`, in place of the earlier note. By then those were the first copy's.

**Fix.** What is handed on keeps every slot of the earlier notes (`disk/outer_marks.rs`).

**Test.** `a_second_copy_does_not_erase_the_marks_that_were_handed_on` in `crates/cli/tests/operate/older_copies.rs`.
