# 4069. A position that a Rust program stored through serde cannot be read after the upgrade

**Status:** fixed

**Found by.** A tester of archives, by reading.

**How it showed.** A reader that had stored its `feed::Position` as a value, and not as text, would have got an error for a missing field. No release had it.

**Cause.** The fix of [3064](3064-positions-recur-in-another-history.md) gave positions a field with no default.

**Fix.** A position without that field has no cold start's name, like any from before format 32. That serves Harbor's own values, JSON, and every format that marks where a struct ends. One that does not, such as postcard, needs the position stored as text before the upgrade.

**Test.** `bug_4069_a_position_that_a_program_stored_under_format_31_is_read_back` in `crates/harbor/src/backup/archive/tests.rs`.
