# 253. A forced start does without a node that it names, if that was written off before

**Status:** fixed

**Found by.** A tester of the fix of [bug 225](225-silent-survivor-is-written-off.md).

**How it showed.** Only one node of three had the keys, and it was missing. A `write-off` or a `force-start` without it failed. It turned up, and the next `force-start` counted on it.
It then fell silent, and after 12 s the command reported success with 0 of 200 keys, in 9 runs of 9.

**Cause.** Only a node's rejoining took a write-off back. A founding even added the old ones again, and a queued one was sent on to the new leader.

**Fix.** A founding takes back the write-offs of those that are there, and of those that the order names (`views/bootstrap.rs`). A forced one overrules those that are still queued.
If there is a leader, the order takes them back with an entry (`views/requests.rs`). Below format 28 there is no such entry, so `force-start` refuses, and asks for a restart of all nodes.
Fewer are written off than before, so the model checker is unchanged.

**Test.** `a_write_off_that_has_failed_does_not_hold_in_a_forced_start`, `nor_does_that_of_an_earlier_forced_start` and `and_so_is_one_that_did_not_have_to_rejoin` in `crates/sim/tests/log/forced.rs`. Each fails without the fix, and the tester's scripts keep every key.
`nor_if_an_earlier_command_would_drop_a_log_that_it_counts_on`, beside the command's rule, fails without the refusal below format 28. It tests the rule, and not that the command calls it.

**Review.** A tester attacked it. Its cases held, warm and cold, as did the refusal in format 27 and its advice.

**Cost.** In format 28, `ForceStartWith` is also an entry of Raft's log. A cold start that resumes a forced one waits 4 s for those that are written off. What is left is in [bug 235](235-old-leader-of-a-forced-start.md).
