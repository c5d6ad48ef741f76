# 24. Python's `Follow.next(timeout=)` says "no change" of a key that has changed

**Status:** fixed

**Found by.** A reader of the libraries, at 86b2857.

**How it showed.** `next(timeout=0)` raised `TimedOut` after a change had been acknowledged. So did a node that was cut off.

**Cause.** It raised `TimedOut` by the local clock, without a read.

**Fix.** The timeout is the transaction's, as in Rust's `next_within`. A node that is cut off raises `Unavailable` or `Unknown`.

**Test.** `test_a_follower_times_out_only_if_the_key_is_the_same` in `python/tests/test_waiting.py`. Without the fix it raises `TimedOut`. The first reproduction no longer shows.

**Review.** Read, and its test run. A question that is dropped loses no value, since only an answer that is taken counts as seen. Nothing found.

**Cost.** The call may outlast its timeout: by a read, or until a node that is cut off gives up.
