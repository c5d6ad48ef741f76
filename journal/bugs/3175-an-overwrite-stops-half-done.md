# 3175. `import --overwrite` stops half done, at every run

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** A key that was a string in the export had become a list. Each run overwrote 19,001 of 20,000 keys, stopped, and called itself safe to repeat. So it was with a reserved key, and with two rows of different batches that had swapped a unique value.

**Cause.** With `--overwrite` nothing looked at the cluster before the first write.

**Fix.** Every import compares first. That names a key of another kind, and a row whose unique value is held by one that the file lacks. Rows of the file that pass unique values to one another are written first, in one transaction, and are refused if they are too many for one. An overwrite so costs one more pass of reads.

**Test.** `bug_3175_a_key_of_another_kind_is_named_before_anything_is_overwritten` in `crates/cli/tests/operate/data/files.rs`, and `bug_3175_rows_of_different_batches_may_swap_a_unique_value` in `crates/harbor/src/records/tests.rs`.
