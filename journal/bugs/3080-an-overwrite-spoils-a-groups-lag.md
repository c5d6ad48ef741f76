# 3080. `--overwrite` spoils a group's lag

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** After two overwrites of a stream of 3 with its own export, a group with nothing to deliver had a lag of 6.

**Cause.** The entries were removed and added again, and so counted again, while the group's count stayed.

**Fix.** An entry that is there already is left alone. Any other change among the past entries makes the groups forget their counts, so a lag is worked out afresh or is nil.

**Test.** `bug_3080_an_overwrite_leaves_a_groups_lag_right` in `crates/cli/tests/operate/data/files.rs`.
