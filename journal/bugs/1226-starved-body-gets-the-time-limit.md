# 1226. A starved body gets the error of the time limit

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is what [bug 28](28-time-limits-count-load.md) left.

**How it shows.** A body that gets under a 64th of a core, or of Python's GIL, in run after run uses up its retries. It fails, though it never worked for its 5 s.

**Cause.** A run is charged at least a 64th of the time that passes, so that a starved holder cannot keep its rivals waiting without end.

**Options,** by reasoning. While a body is starved and a rival wants its keys, one of three things must give.
- The rival waits for as long as that lasts. Then one sick node stops a hot key, and all who need the token.
- The body loses run after run, and takes the token again each time. That would commit it once the fault is over, but shuts its rivals out again and again, and `a_body_that_is_kept_from_running_does_not_keep_the_priority_token_for_ever` forbids it.
- The body fails, and has changed nothing. That is today's choice.

The second, with a growing rest between its tries, is the one left to try.

**Test.** `a_body_that_was_kept_from_running_in_run_after_run_commits_in_the_end` in `crates/harbor/tests/library/threads.rs` is expected to fail.
