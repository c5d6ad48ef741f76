# 168. A `WATCH` loop whose blocking pop waits in each attempt may lose for ever

**Status:** open

**Found by.** A tester of the fixes in the Redis layer.

**How it showed.** Beside two busy writers, a loop that sent `BLPOP none 0.005` before its `MULTI` never ended.

**Cause.** A pop that finds nothing ends its connection's turn, which could otherwise keep out the push that it waits for.
By reading, a command that is refused with `-OOM` ends the turn too, as does a placeholder or a script beyond [the turns' quota](166-full-cluster-ends-a-turn.md) in a full cluster.

**Tried.** Nothing was built. To wait beside the turn is to hold and wait, which was [bug 138](138-watch-loops-block-each-other.md). To sleep inside it would hold the list, so that the pop times out though a producer has an item.

**Test.** `a_loop_may_wait_in_vain_for_an_item` in `crates/sim/src/random/redis/watch_bound.rs` is expected to fail.

**Review.** None yet.

**Cost.** None.

**Known issue.** A `WATCH` loop has no bound on its failures if, between `WATCH` and `MULTI` of each attempt, a blocking pop finds nothing at first, or a command gets `-OOM`. Send that command before the `WATCH`.
