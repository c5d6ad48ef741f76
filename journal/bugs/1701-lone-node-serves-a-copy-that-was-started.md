# 1701. A lone node serves an older copy that was once started

**Status:** fixed

**Found by.** A tester of the log and disks, by reading.

**How it showed.** A copy was started elsewhere, and then put in the place of a killed node's directory. It was served, though the kept marks were there.

**Cause.** The two files' marks were merged, and the copy's later view hid the kept one.

**Fix.** Each file is [a witness](../branches.md) by itself.

**Test.** `an_older_copy_that_was_once_started_is_not_served` in `crates/cli/tests/operate/older_copies.rs`.
