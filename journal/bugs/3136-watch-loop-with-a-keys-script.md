# 3136. A `WATCH` loop with a script that calls `KEYS` loses for ever

**Status:** open

**Found by.** A tester of the Redis port, on real processes.

**How it shows.** The loop's block has such a script, and three others keep writing the watched key. `EXEC` returned nil 30 times of 30. The script does the same between `WATCH` and `MULTI`.

**Cause.** The script's need for a listing ends the loop's turn, and the block then runs alone, outside it. The writers that had queued get in first.

**Proposed fix,** not tried. Remember that a failed block needed a listing, and hold the others up before the next turn begins. For a script ahead of `MULTI`, give the error that a loop gets if no turn can help it.

**Test.** `bug_3136_a_watch_loop_whose_script_lists_keys_loses_8_times_at_most` in `crates/redis/tests/redis/open_bugs.rs` is expected to fail.
