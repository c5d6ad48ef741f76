# 1450. A lone node serves an older copy of its whole folder

**Status:** open

**Found by.** A tester of the fix of [1150](1150-copy-written-over-a-running-node.md), on real processes.

**How it shows.** `harbor node --dir D` runs, and an operator puts an older copy of `D` back. The next start serves it with no complaint, if the node was killed before it had looked. If the copy is of a running node and is written in place, it is served even after SIGTERM.

**Cause.** The kept marks are in `D/node-0.kept-marks`, so the copy replaces or removes them too. `/var/tmp` is used only if that file cannot be written. An orderly stop sees that `marks` are not its own, but only leaves the kept ones as they are.

**Proposed fix,** not tried. Keep the marks outside the folder that the user has named. A stop that finds other marks should hand on its own from memory.

**Test.** `an_older_copy_of_the_whole_folder_is_not_served` in `crates/cli/tests/operate/older_copies.rs` is expected to fail.
