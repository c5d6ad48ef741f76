# 1218. Stalls and deaths that were never traced

**Status:** open

**Found by.** A reader of the project's records at 370d2925.

**How it shows.** Each of these was seen once or twice.
- [Checks of the promises](../promise-checks.md): a Python guest vanished 9 s into a freeze, and a cluster did not return after all three disks had been full.
- [The benchmark](../../docs/performance.md): a node had not committed 20 s after `blackout`.
- The review of [bug 166](166-full-cluster-ends-a-turn.md): a run in a full cluster printed nothing for 90 s.
- [Steady tests](../steady-tests.md): a node committed nothing for 60 s beside dead links.
- [The audit](../audit.md), findings 7 and 8: large values cost views, and once paused commits for over 10 s.
- [Changed tests](../changed-tests.md): one got `Unknown` on a busy disk.

**Cause.** Unknown. They need not share one, and some may be the harness's, or fixed since.

**Proposed fix.** None. Keep the nodes' logs when one returns.

**Seen since.** Once, at a load of over 100, the last wait of `a_caller_that_only_leaves_callbacks_is_held_back` ran out after 60 s. It did so again at a load of about 50. By itself, at a load of 30, it takes 38 s, with one sync for a commit or with two.

**Test.** None, since none can be repeated.
