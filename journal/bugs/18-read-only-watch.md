# 18. A read-only user's `WATCH` confirms a state that never existed

**Status:** fixed

**Found by.** A reader of the Redis layer, and the outside check of the promises, at 86b2857.

**How it showed.** A watched key was made and deleted again, and the `EXEC` succeeded. It also failed when another client merely watched that missing key.

**Cause.** Such users left no placeholder, lest they fill the memory.

**Fix.** They leave placeholders like anybody else. Those expire, so a bound on their rate bounds their memory: each node allows its read-only users 16 MiB at once, and as much again in each lease of 10 minutes.
Beyond that a `WATCH` of a missing key waits its turn (`crates/redis/src/quota.rs`).

**Test.** `a_read_only_user_s_watch_of_a_missing_key_is_like_any_other` in `crates/redis/tests/redis/watch.rs`. Without the fix both its answers are wrong.
`a_read_only_user_s_placeholders_are_rationed` in `crates/redis/src/session/tests.rs` tests the bound. Neither reproduction shows now.
`each_role_may_do_only_its_share` had to change. It demanded that a `WATCH` of a missing key leave nothing. It now demands that of all else, and then exactly one placeholder.

**Review.** Read only: the quota inside a turn, and when a body is run again. No way round it was found. A `WATCH` that waits for the quota does not notice that its client has gone, and keeps its connection until then.

**Cost.** Such a `WATCH` is now a write: it costs a sync, and is refused at the memory limit. Read-only users can hold about 32 MiB of placeholders through each node, and one of them can make the others wait.
