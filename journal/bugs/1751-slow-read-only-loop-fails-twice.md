# 1751. A read-only user's `WATCH` loop fails twice if each attempt takes over 200 ms

**Status:** fixed

**Found by.** A second reader of [1625](1625-watch-loop-that-slows-down-fails-again.md), which had listed it as a limit.

**How it shows.** Each attempt takes 250 ms, on the same keys. The second fails too, though the loop has not slowed down. It ends within its bound of 8.

**Cause.** A read-only user gets no long turn, so its first turn is taken back after 200 ms. But its first attempt has shown it to be slow, so the proof of 1625 does not apply.

**Fix.** If its first attempt took between 200 and 500 ms, its first turn is pinned, as its second would have been. No hub takes that back. A slower loop would not fit in any turn that [such a user may have](1215-read-only-watcher-delays-writers.md), and ends with an error.

**Test.** `a_read_only_user_that_thinks_for_so_long_fails_only_once` in `crates/sim/src/random/redis/watch_bound.rs`.

**Cost.** That turn has the priority token. Writers wait for it once, and not twice.
