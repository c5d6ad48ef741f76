# 175. The simulator calls a run stuck while it gets on slowly

**Status:** fixed

**Found by.** A random run: seed 11300888 of `--waiting`, at d0c39a45 and at ba04afe3.

**How it showed.** "Stuck after an episode", with open transactions on a healthy cluster. About one a second was committing all the while.

**Cause.** The simulator's fault, and not Harbor's. The seed draws a window of 2,238 bytes, to fit values of 30, and a round trip of 41 ms. So a link carries 54 kB a second.
But its Redis clients push items of 5,000 bytes, and read the whole list under tokens, whose receipts keep the replies. The data grows to 15 MB. Two assumptions then failed:
- That the open transactions get fewer. A Redis client sends more as it is answered, and again when it times out. In the last 120 s the clients' actions fell from 18 to 5, while the open transactions rose from 20 to 26.
- That 120 s are ample. One scan of that data takes longer, and several shared the links with the log. With only the first mended, the seed still failed, as stuck in a later wait or in a scan.

**Fix.** A run also gets on while the Redis clients' actions get fewer. Nothing adds to those meanwhile, so a run that is stuck is still found.
And a wait lasts at least as long as a link takes to carry the data eight times. That is over 120 s only where once takes 15 s. No draw has changed.

**Test.** `redis_clients_that_get_on_slowly_are_not_stuck` and `nor_is_a_scan_of_megabytes_through_a_tiny_window` in `crates/sim/src/random/trial.rs`. Each fails as stuck without its half of the fix. The seed passes on both commits with the fix, after 3,307 and 980 simulated seconds.

**Review.** A second reader agrees: see [the changed tests](../changed-tests.md). The eight is an estimate, and no bound.

**Cost.** Where data is so large beside the window, a hang is found later, and a pause that ends by itself may be longer and pass.
