# 29. Remembered hints make small commands "too large"

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** `EXISTS` of 40 lists with large items was refused on the node that had met them, and answered on another. In the library, so was `len` of 350 maps that had once been large.

**Cause.** The parts that hints suggest were fetched with the rest, and counted against the transaction's limits whether or not they were used.

**Fix.** A Redis job that is too large is tried once more with no guesses at all, be they hints or dry runs.
In the library a guessed part does not count as read until it is used, so it goes at the next trip. Near a limit nothing is guessed (`Tx::guess`).

**Test.** `what_a_node_remembers_of_lists_puts_no_command_over_a_limit` in `crates/redis/tests/redis/large.rs`, and `what_handles_remember_puts_no_transaction_over_a_limit` in `crates/harbor/tests/library/collections.rs`.
Without the fix both are refused as too large. The reproduction no longer shows.

**Review.** Read: whether an answer can rest on a part that was only peeked at. A leaf that fits is then read, and one that does not sends the search to the top. Nothing was found.
Later run: such lists under `ONCE`, `WATCH`, `MULTI`, `BLPOP`, `EXPIRE` and `DEL`. None was refused.

**Cost.** A Redis command that hints put over a limit takes a second transaction. A body may fetch a guessed part twice, if it discovers another before it uses that one.
