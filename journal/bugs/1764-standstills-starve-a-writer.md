# 1764. A chain of standstills can starve a writer

**Status:** open

**Found by.** A tester of the fix of [154](154-keys-that-keep-expiring-cost-retries.md), which caused it, with real processes.

**How it shows.** Four workers keep outliving their leases, so one standstill follows another. Two more write one key with bodies of 2.5 s. A guest that is 20 ms away declares that key and needs no time.
It waited 78 s, until the load ended, and 17 later writers overtook it. With no standstills it waited 5 s at most. No answer is wrong.

**Cause.** A writer that gets its turn in a standstill gives it up, and with it its place in the queue (`member/hush.rs::hold_still`). Afterwards a nearer rival asks first, and keeps the key until the next standstill. The writer has not run, so it counts no retry, and never comes to the priority token.

**Fix of the starving.** A transaction that has lost its place three times before its body has run asks for the priority token (`member/hush.rs`). No standstill can begin while it has that, so it keeps its place until it commits.
- It goes on as if it had used up its retries, as a pinned one does. So procedures, sweeps and `WATCH` turns meet no rule that is new to them. Its trace counts only the retries that it has had.
- Only the oldest such transaction of a member does so, which keeps a backlog out of the token's queue.
- It counts as a minute older, and so goes before those who queue for the next standstills. They cannot starve, since only a standstill sends anybody there.

**Still open.** It does lose its place those three times, so a few later writers overtake it. In the test it now waits for 5 or 6 slow commits, where a plain queue gives 3.

**Tried,** six runs of the test each. None kept to 4 commits in all. The test was then too kind: its standstills could stop after a few, once the pages that its workers discover were cached. They now discover a new key each time.

| It takes the token after | Runs that kept to 4 |
|---|---|
| One lost place | 3 by the test, but two of those counted 5 as they ended |
| Two | 0 |
| Two, even if its run has finished | 0 |
| Three | 5 |

With fewer, the slow writers take the token too, and all who waited for one holder go before the next.

**Options,** by reasoning.
- A writer could ask again at once, and its hub hold all requests in their order until the standstill ends. That would mend the rest within a cell. A distant cell would still need the token.
- A writer could keep its turn until the standstill's run wants its objects. That run may want them each time, and the wait would come out of the writer's turn.

**Cost.** The next standstill waits for such writers, and for those ahead of them in their queues. Such a writer may go before one whose run has finished, [which then runs again](1965-standstill-costs-a-declared-body-its-run.md).
A tester ran chains of standstills beside three slow and three quick writers of one key, twice for 100 s. The quick ones committed 30 and 31 times, where they had 57 and 69, and missed 23 and 29 deadlines, for 13 and 14. That was not traced.

**Test.** `standstills_do_not_starve_a_quick_writer` in `crates/harbor/tests/library/standstill.rs` shows the bound: without the token it starved in four runs of four. `a_quick_writer_is_not_overtaken_again_and_again_between_standstills` still allows 4 commits, and is expected to fail.
