# 1703. Marks that are cut short or missing pass for never written

**Status:** open

**Found by.** A tester of the core, on real processes.

**How it shows.** On one or two nodes, the newest segment loses its end, and `marks` its length or its name. The cluster serves without acknowledged writes.

**Cause.** Only the file's length tells ruined marks from a torn first write.

**Proposed fix,** not tried. Write `marks` whole before the disk's first record, and say so in that record's label. Records alone prove nothing: a lender has no `marks`, nor has a disk of an older format, and the power may fail before the first mark.

**Test.** `a_lone_node_does_not_serve_without_its_last_write_though_its_marks_are_gone` in `crates/cli/tests/operate/older_copies.rs` is expected to fail.
