# 60. A body that confirms on a busy node is retried without end

**Status:** fixed

**Found by.** A reader of the queues, at 86b2857.

**How it showed.** A declared body that confirmed five times, on a node whose threads were busy with bodies of 4 s, had 52 runs in ten minutes and never committed.

**Cause.** The longest turn allows for one wait for a thread, but the body waits anew after each confirmation. So it was revoked again and again. Only a body that had strayed took the priority token, which brings a thread of its own.

**Fix.** One rule, `Txn::needs_token`: the sixth retry takes the token, whatever has caused them. That includes a revocation after which nothing has changed, where the run would have gone on and been revoked again.

**Test.** `a_body_that_confirms_on_a_busy_node_keeps_the_bound_on_retries` and `a_body_that_is_only_ever_revoked_keeps_the_bound_on_retries` in `crates/sim/tests/starvation.rs`. Without the fix neither commits in 200 s.

**Review.** A second reader ran bodies that confirm and discover on a slow member, beside a crowd. They kept the bound. By reading, a run that starts over for the token never records its early writes twice. Both first reproductions no longer show, one of them in the real library.

**Cost.** A declared transaction that has had six retries, as it may during faults, now queues for the token too. A run that is revoked for the sixth time starts over.
