# 3079. `harbor get` prints another key's row

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** `"B7 "` gave the entry of `B7`, and `'=x` the row of `=x`.

**Cause.** The argument was read as a cell of CSV, which trims and unguards, and that reading was tried first.

**Fix.** A text stands for itself. Only what is JSON of another kind, such as `7`, stands for that too.

**Test.** `bug_3079_get_prints_the_entry_of_that_very_key` in `crates/cli/tests/operate/data/files.rs`.
