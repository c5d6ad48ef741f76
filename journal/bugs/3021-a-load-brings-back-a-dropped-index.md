# 3021. A load brings back an index that was dropped

**Status:** fixed

**Found by.** A tester of tables, with a script.

**How it showed.** An index was dropped while another process's load was filling it. It came back, ready. A table that was deleted then was made again, with no types.

**Cause.** The load declared the unfinished indexes on a new handle, and called `build_indexes`, whose every round adds what is declared and missing.

**Fix.** `IndexWork::to_finish` fills only those that the table has unfinished when it looks. It adds no index, and makes no table. An import makes a new table in one step, and stops if that is deleted or gets another type.

**Test.** `bug_3021_a_load_brings_back_no_index_and_no_table` in `crates/harbor/src/records/tests.rs`.
