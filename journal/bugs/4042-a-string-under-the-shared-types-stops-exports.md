# 4042. A string under `harbor:types` makes every export and import fail

**Status:** fixed

**Found by.** A tester of users' daily work, who saw it once.

**How it showed.** After a Redis `SET` of that key, neither command worked for any prefix.

**Cause.** Both read it as types before anything else.

**Fix.** To them a string there shares no type, and is exported as any other.

**Test.** `bug_3078_stored_bytes_and_the_files_own_types_are_checked_too` in `crates/cli/tests/operate/data/files.rs`.
