# 120. Slow members wait for the visits of transactions that have given up

**Status:** fixed

**How it showed.** A slow member's transactions had missed their deadlines. Another slow member's write of their key then had no answer in 8 s, on an idle cluster. An earlier story had 288 such requests, up to 4 minutes old.

**Cause.** A request went on resting after its transaction had ended. [Visits](../slow-members.md) take the oldest first, and a request that has been retried needs one to itself.

**Fix.** The member tells its hub. If that member may be resting, the hub takes the request out of its queue, or has the root withdraw it.

**Test.** `a_slow_member_does_not_wait_for_visits_of_transactions_that_have_given_up` in `crates/sim/tests/starvation.rs`. Without the fix the write starves.

**Review.** Left for a second reader.

**Cost.** Two new messages, both called `Abandoned`, in format 28: the fix works only from that format on. A member sends one for each transaction that ends while its request is out.
