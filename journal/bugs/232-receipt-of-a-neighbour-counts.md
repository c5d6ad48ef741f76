# 232. The receipt of another token counts toward a transaction's limits

**Status:** fixed

**Found by.** A developer. [Bug 212](212-large-results-share-a-list.md) had left it.

**How it showed.** One token had a result of 1 MB. With another of the same list, a transaction got `TooLarge` as it wrote just under 16 MiB, or read just under 64 MiB.

**Cause.** A list of receipts is one object, which the transaction reads and writes whole.

**Fix.** Hidden objects do not count toward the 16 MiB (`Tx::check_written_bytes`). The protocol cannot tell a receipt from a key, so its limits on what is read and written have 2 MiB more: a list, and a result that it has spilled.

**Cost.** A transaction with no token may pass the published 64 MiB, or the 20 with collections, by as much.

**Test.** `the_receipt_of_a_neighbour_leaves_room_for_all_that_may_be_written` and `the_receipt_of_a_neighbour_leaves_room_for_all_that_may_be_read` in `crates/harbor/tests/library/transactions.rs`.
