# 175. The simulator calls a run stuck while it gets on slowly

**Status:** fixed

**Found by.** A random run: seed 11300888 of `--waiting`, at d0c39a45 and at ba04afe3.

**How it showed.** "Stuck after an episode", with open transactions on a healthy cluster. About one a second was committing all the while.

**Cause.** The simulator's fault, and not Harbor's. The seed draws a window of 2,238 bytes, to fit values of 30, and a round trip of 41 ms. So a link carries 54 kB a second.
But its Redis clients push items of 5,000 bytes, and read the whole list under tokens, whose receipts keep the replies. The data grows to 15 MB. Two assumptions then failed:
- That the open transactions get fewer. A Redis client sends more as it is answered, and again when it times out. In the last 120 s the clients' actions fell from 18 to 5, while the open transactions rose from 20 to 26.
- That 120 s are ample. One scan of that data takes longer, and several shared the links with the log. With only the first mended, the seed still failed, as stuck in a later wait or in a scan.

**Fix.** For the first, a run also gets on while the Redis clients' actions get fewer. Nothing adds to those meanwhile, so a run that is stuck is still found.
For the second, all scans still have 120 s together. Time beyond that must be accounted for twice over: links were waiting for credit, and the window needs that long for the objects that the walks have got, each counted once.
A longer wait for everything was tried first, and undone, since a second reader judged it looser than the old limit. So was a limit for each walk, from its last new object.

**Test.** In `crates/sim/src/random/trial.rs`, `redis_clients_that_get_on_slowly_are_not_stuck` fails without the first mend, and `a_scan_of_megabytes_through_a_tiny_window_is_not_stuck` without the second.
`a_scan_that_is_slower_than_its_window_is_stuck` and `a_scan_that_gets_no_page_is_stuck` show that the check can still fail. The seed itself has passed since other fixes changed its run, so it shows nothing now.

**Review.** See [the changed tests](../changed-tests.md). A tester found the limit for each walk looser on every seed: a stall of nearly 240 s passed, and so did one new object every 120 s, for ever. What replaced it has no second reader yet.

**Cost.** A scan that waits long behind other traffic in a tiny window would still be called stuck; no seed is known to have one.
