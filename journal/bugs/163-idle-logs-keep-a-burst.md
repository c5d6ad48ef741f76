# 163. Beside a home with a slow disk, the others' logs keep a burst until the next write

**Status:** fixed

**Found by.** A random run: seed 11100260 of `--long-partitions`, at d0c39a4.

**How it showed.** After a burst of small epochs, three members of five kept 377 kB of log for 568 bytes of data, for as long as the cluster was idle.

**Cause.** An idle hub makes epochs only to trim a log that is far over its budget, and it judged that by its own disk. [The fix of bug 94](94-slow-home-bloats-other-logs.md) had mended the same measure for a busy hub only.

**Fix.** It also counts what it has sent, as of its last epoch, since a member hears of a trim only with the next (`Ledger::held_bytes`).

**Test.** `logs_beside_a_slow_home_are_trimmed_after_a_burst_though_nothing_more_is_written` in `crates/sim/tests/log/log.rs` fails without the fix. The seed now passes.

**Review.** A second reader ran 32 bursts on 3 and 5 nodes, each ending with a restart of one node, the hub too. Every cluster came to rest, so the new measure made no endless epochs. In three, the restarted member missed the trim: [bug 177](177-member-misses-a-trim.md).

**Cost.** A few empty epochs after such a burst.
