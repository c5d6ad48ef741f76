# 232. The receipt of another token counts toward a transaction's limits

**Status:** open

**Found by.** A developer. [Bug 212](212-large-results-share-a-list.md) had left it.

**How it showed.** One token had a result of 1 MB. With another of the same list, a transaction got `TooLarge` as it wrote just under 16 MiB, or read just under 64 MiB.

**Cause.** A list of receipts is one object, which the transaction reads and writes whole.

**Tried.** Writes are mended: hidden objects do not count toward the 16 MiB (`Tx::check_written_bytes`). Receipts share the 4 MiB that the parts of collections have besides.
Reads are not. The hub counts those before the body runs, and cannot tell a receipt from a key. More room there would move the limit for every transaction, and for older releases too, so we did not build it.

**Test.** In `crates/harbor/tests/library/transactions.rs`, `the_receipt_of_a_neighbour_leaves_room_for_all_that_may_be_written` fails without the fix. `the_receipt_of_a_neighbour_leaves_room_for_all_that_may_be_read` is expected to fail.

**Review.** A tester only read the change.

**Cost.** No format changes.

**Known issue.** A library transaction with a token may get `TooLarge` within 1 MiB of the 64 that it may read, or within 2 MiB of the 20 that it may write with collections, if another token in its list has a large result. Two tokens share a list once in four million. Leave that much room.
