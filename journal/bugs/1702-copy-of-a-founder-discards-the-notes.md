# 1702. A copy from before the first start discards the notes

**Status:** fixed

**Found by.** A tester of the core, on real processes.

**How it shows.** A lone node's directory is put back to a copy from between `harbor found` and its first start. It serves an empty store.

**Cause.** The start discarded the notes if it found the file `founder`, which such a copy has.

**Fix.** The order to found discards them. A founder that still finds marks of its own refuses to start, and names them. So it does if the order was given by another user, who could not see the spare: delete that file then.

**Test.** `a_copy_from_before_the_first_start_is_not_served` in `crates/cli/tests/operate/older_copies.rs`.
