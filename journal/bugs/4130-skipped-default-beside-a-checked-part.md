# 4130. A Redis client can store a default that a Rust type skips, beside a part with code of its own

**Status:** open

**Found by.** The fixer of [3059](3059-redis-client-stores-what-its-program-cannot-read.md), by reading.

**How it shows.** A struct skips a field when that has its default of 3, and has another field whose type has code of its own. `TABLE.SET` stores the 3, and the program cannot read that row. A `Serialize` that changes only values that were not tried does the same.

**Cause.** Serde shows what a type writes only for a whole value, and none can be made up for a type with code of its own. Such code [has panicked](240-an-upgrade-is-given-invented-data.md) on made-up data.

**A fix.** Try the type on a row that the program has stored. Or let nothing in such a struct change, which would shut out the clients of every struct with a UUID.

**Test.** `bug_4130_a_skipped_default_beside_a_part_with_code_of_its_own_is_not_stored` in `crates/harbor/src/encoding/value_type/tests.rs` is expected to fail.
