# 849. A future that is dropped at a full node is applied

**Status:** fixed

**Found by.** A tester of the Rust library, by reading, at 370d2925.

**How it showed.** All 8,192 places were taken. Ten more transactions came, their futures were dropped at once, and all ten committed. The promise says that they are certainly not applied.

**Cause.** The library guessed whether the node was full from its own count of 65,536 transactions. Only the core knows whether the places are taken.

**Fix.** Every future can withdraw its transaction. The driver arms that as it submits, if the core has no place for a newcomer, or the count is passed.

To withdraw whatever has no place yet would be simpler. But a transaction also waits for its share of a hot key, and for a node that is starting. A program that drops a thousand futures on one key would then lose most of them on an idle node.

**Test.** `a_future_that_is_dropped_while_all_places_are_taken_is_not_applied`.

**Cost.** Two allocations for each future; `submit` has none. A program that dropped over 8,192 futures at once, and counted on them, must now keep them or use Rust's `submit`.
