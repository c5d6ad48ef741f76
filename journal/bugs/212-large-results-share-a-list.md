# 212. Two tokens with large results get `TooLarge`

**Status:** fixed

**Found by.** A tester, at 9458b94e.

**How it showed.** With results of 600 kB, the library's token `t803` was refused for as long as `t439` was remembered. Among random tokens, about 2,400 such results give an even chance of that.

**Cause.** The library keeps receipts in 2^22 lists, and a list is one object of 1 MiB.

**Fix.** A list that overflows spills its largest results, be they old or new, until it fits. Each goes to a hidden object that is named by its token's digest (`api/receipts.rs`).
So no headroom is needed, and a transaction that fitted before does nothing new. The object ends with its receipt's stamp, by which the sweeper frees it. A backup has it, like any hidden key.

**Test.** `a_token_has_room_for_its_result_whatever_its_neighbour_has`, which also restores a backup, and `results_that_were_spilled_leave_nothing_behind`, in `crates/harbor/tests/library/transactions.rs`. Both failed without the fix.
`an_older_format_spills_nothing` is beside the code.

**Review.** A tester made 6,500 calls on 86 tokens in 12 shared lists. None got `TooLarge`, also after a restore and sweeping. Before the fix, 182 of 768 did.

**Cost.** It needs format 28; until then the second token is refused as before. The object is discovered, which takes a trip, and [may cost a declared body a run](72-declared-body-runs-again.md).
That the whole list counts towards a transaction's limits is [bug 232](232-receipt-of-a-neighbour-counts.md).
