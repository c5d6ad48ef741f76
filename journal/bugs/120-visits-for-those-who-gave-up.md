# 120. Live transactions wait behind the requests of those that have given up

**Status:** fixed

**Found by.** The developer who listed the queues, and the random run of clients that keep coming.

**How it showed.** A slow member's transactions had missed their deadlines. Another slow member's write of their key then had no answer in 8 s, on an idle cluster. An earlier story had 288 such requests, up to 4 minutes old.
In [the random run](../starvation.md#the-random-run), with no slow member, 15 clients with short deadlines kept a write waiting for over 318 s.

**Cause.** A request stayed in line after its transaction had ended, and it is older than the live ones. Its hub knew only the deadlines of first requests, and the schedulers knew none.
A resting one that had been retried took a whole [visit](../slow-members.md), and a parked one could take a lap.

**Fix.** The member tells its hub (`hub/abandoned.rs`). That takes the request out of its queue, or out of the scheduler that has it parked or resting. Any reservations that it made on its way end with it.

**Test.** `a_slow_member_does_not_wait_for_visits_of_transactions_that_have_given_up`, `nobody_waits_at_a_hub_behind_requests_that_were_given_up` and `requests_that_were_given_up_do_not_stay_parked` in `crates/sim/tests/starvation.rs`.
Each fails without the fix. In the seed that showed it, the longest wait is now 1 s.

**Review.** A second reader read each way out of the directory, and ran the tests. Nothing was found. Only a transaction that has ended is named, and a fencing forgets the names before they can be used again.
A parked request claims no object, and one that has been admitted is not found. A request that waited for a reservation as the word passed was not withdrawn, which is part of [152](152-storm-takes-a-lap-for-each-body.md).
A later reader had the hub ignore the word, and saw all three tests fail.
A tester's 174,000 missed deadlines of declared bodies held nobody up. Those of undeclared ones did: [bug 152](152-storm-takes-a-lap-for-each-body.md).

**Cost.** Two new messages, both called `Abandoned`, in format 28: the fix works only from that format on. A member sends one for each transaction that ends while its request is out.
While deadlines are missed, a hub looks through all its requests five times a second. That was not measured.
