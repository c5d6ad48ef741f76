# 4053. A group passes over most of an overwrite

**Status:** fixed

**Found by.** A tester of this round's fixes to streams and loads, on real processes. No release had it.

**How it showed.** A writer added one entry during an import of 100,000, and a group read it. The later batches went before that entry, so the group never delivered them.

**Cause.** A group only goes forward.

**Fix.** The import notes where each group is as it begins. It stops before it would add an entry that one has passed since, and says what to do. Setting the group back itself would deliver the writer's entry twice.

**Test.** `bug_4053_an_overwrite_stops_before_entries_that_a_group_has_passed_meanwhile` in `crates/harbor/src/records/tests.rs`.
