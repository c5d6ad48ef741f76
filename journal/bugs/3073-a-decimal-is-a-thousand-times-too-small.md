# 3073. With semicolons, a `Decimal` of `1.250` is stored as 1.25

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** The fees `980` and `1.250` were stored as 980 and 1.25, and `12,50` was refused.

**Cause.** Only floats were read as numbers, and checked for a second reading. A `Decimal` is stored as text, and was passed on as such.

**Fix.** One parser reads every number, whatever its type, and says whether it has two readings. `1.250` is a decimal only where the file shows that it has decimal points. With tabs and no such sign it was taken before, and is now refused.

**Test.** `bug_3073_what_has_two_readings_is_refused_with_both` in `crates/cli/tests/operate/data/files.rs`.
