# 255. A node that is cut off holds a woken waiter for a second lease

**Status:** fixed

**Found by.** A random run: seed 23015964 of `--long-partitions`, at 32882645 and at c8db1723.

**How it showed.** "Node 1 is cut off, and does not give up on [Ticket(290)]". Node 1 was a hub with a backlog. The transaction came at 7.22 s, and waited for a change.
When the lease ran out, at 15.17 s, it was not quite 8 s old. Older ones failed and made room for a write, which could never commit, but which woke it. It was still held at 16.95 s.

**Cause.** A waking must not renew a transaction's 8 s. So `give_up` counts from the first submission, for those that are open or suspended.
But a woken waiter that finds no place is neither. It is in the queue for places, where `give_up` counted from `bounds.submitted`, and a waking moves that.
It failed once it got a place, or 8 s after the waking. So the answer was right, but up to one lease later than [promised](../../docs/promises.md).

**Fix.** `give_up` counts from the first submission in that queue too, and in those for shares.

**Test.** `a_waiter_that_is_woken_on_a_cut_off_node_and_finds_no_place_fails_in_time` in `crates/sim/tests/waiting.rs` fails without the fix. The seed passes.

**Review.** A tester saw a woken `BLPOP` on a cut-off node held for 12.1 s before the fix, and for 8.1 s with it. In 42 random rounds of cuts, pauses and kills, with up to 1,500 waiters, no refusal was early or over a second late, and no item was lost or doubled. Only Redis clients were used.

**Cost.** While a node gives up, each check of its timeouts also looks at those that have stepped back.
