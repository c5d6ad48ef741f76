# 3176. An export with a wide bound cannot be imported

**Status:** fixed

**Found by.** A tester of users' daily work, with a script.

**How it showed.** The unchanged export of a table with `Field(lt=2**96)` was refused: "has over 64 bits".

**Cause.** The check for integers that the parser would round ran over definitions too, whose bounds are parsed in full.

**Fix.** It runs only over lines with a key or a value.

**Test.** `bug_3176_a_definition_may_have_a_bound_of_over_64_bits` in `crates/cli/tests/operate/data/files.rs`.
