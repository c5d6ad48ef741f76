# 43. A read-only user's scripts take all 32 threads, by their results

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** 48 scripts of 150 bytes each returned a table that named one large, empty table a million times. The node ran no transaction for over a minute.

**Cause.** Turning a result into a reply was bounded in size and depth, but not in time. A table can be slow to walk, or to copy from, and add almost nothing.

**Fix.** The time limit is checked at each table, as `cjson` and `cmsgpack` already did. One table's work is bounded by the script's memory.
And scripts take at most 24 of the 32 threads, so that plain commands go on. They get up to 8 more of their own, so 32 still compute at once. A script also stops once its run is abandoned.

**Test.** `making_the_reply_counts_toward_the_time_limit` in `crates/redis/tests/redis/script_time.rs`. Without the fix only the body's limit answers, and the thread goes on. In the reproduction the `SET` is now answered in 0.1 s. But its 48 scripts share two cores, and each now gets its whole second ([bug 28](28-time-limits-count-load.md)). So its wait of 10 s for the first one's error can run out, and was made longer in a copy.
`endless_scripts_leave_threads_to_plain_commands` is beside it. Without the ration, a `SET` waits until a script has ended.
`scripts_get_as_many_threads_as_other_bodies_and_still_leave_them_some` in `crates/harbor/tests/library/threads.rs` failed while scripts had only 24. The test of bug 41 beside it now blocks 32 scripts, where it blocked 24, to use their ration up.

**Review.** Run, on two cores: 64 endless scripts inside `WATCH` and `MULTI`, and 64 that first paused for 20 undeclared keys. At most 26 threads ran, and a `SET` took 0.24 s at most.
A script that resumes is not rationed, so better timing might take more threads. The ration also brought back [bug 41](41-no-thread-keeps-a-hot-key.md), which is mended there. The 8 further threads came after this review.
A second review ran 300 endless scripts that discover keys, on two cores, for a minute. At most 33 threads ran, and a `SET` took 0.7 s at most.
The reproduction times out because of its control: those 48 scripts now get their whole second each, and are still running when the next 48 come. With a pause between the two, and its own limits, it passes.

**Cost.** One reading of the clock for each table in a result. Up to 8 more threads while scripts are slow.
