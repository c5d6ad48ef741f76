# 3038. A change of members fills one node past the ceiling

**Status:** fixed

**Found by.** A tester of spread data, by reading, and then on real processes.

**How it showed.** Five nodes held what four can. While one was removed, writes were refused for 5 s.

**Cause.** Shards that had lost a table got their new one at once, while the others kept their old ones for a later view. Nothing counted the sum.

**Fix.** [Homes are placed first, and standbys share the room that is left](../spreading.md#room). Near the limit a move may take more than three views, and some shards go without a standby meanwhile.

**Test.** `bug_3038_no_step_of_any_one_change_of_members_takes_a_node_past_the_limit` in `crates/core/src/views/tests/spreading.rs`, for 4 to 50 nodes.
