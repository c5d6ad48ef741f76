# 16. The library's tokens never expire after a restart

**Status:** fixed

**Found by.** A reader of the libraries, and a reader of the views and the operator's commands, at 86b2857.

**How it showed.** A nightly script with the token "nightly invoice" ran once, and was then acknowledged without running. Receipts filled the memory, and no client could delete them.

**Cause.** Only a timer in the process that wrote a receipt removed it, in one attempt that could be too large. A repeat never looked at its age.

**Fix.** A node judges its own [stamps](15-token-on-a-wrong-clock.md) as it reads them, and the time since boot goes on while its process is down. The root's sweeper (`api/sweeper.rs`) frees all receipts,
in batches that are halved if they are too large, and meets on its next pass what it could not delete. It stores how long it has seen other clocks' stamps, so a new root goes on counting.
It also frees what older releases left behind.

**Test.** `a_token_is_forgotten_by_a_node_that_is_nearly_always_down` and `receipts_are_freed_though_their_writers_have_restarted` in `crates/harbor/tests/library/expiry.rs`.
Without the fix the second night's invoice is not written, and the receipts stay. Neither reproduction shows any more.
A node's judging its own stamps caused [833](833-token-is-forgotten-as-it-commits.md). [The rule that replaced it](../ageing.md) brought this bug back as [1430](1430-nightly-token-is-not-forgotten.md).

**Review.** A second reader sent `ONCE` to three nodes at about 50,000 tokens a second, in a build with little optimization, on a busy machine. The sweeper fell behind, and then freed about 50,000 a second.
Tokens that come faster than it frees them pile up, as expired keys always have. Tokens that were restored from a backup were honoured.

**Cost.** Receipts are freed at the pace of a scan of all keys, which [breaks no promise](15-token-on-a-wrong-clock.md). While there are other nodes' receipts, the root commits up to once a second, to a new hidden key of format 28.
No monotonic clock spans a reboot. So after one, a token lasts for another retention from when the sweeper first sees it.
During an upgrade, a root of the older release frees none of the library's receipts that newer nodes write.
