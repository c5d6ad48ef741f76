# 1318. After a pause, an abandoned `FLUSHALL` deletes a further page

**Status:** fixed

**Found by.** The author of the fix of [836](836-paused-node-runs-abandoned-requests.md), by reading.

**How it showed.** Only in its test. A client hung up while its node was paused in the middle of a `FLUSHALL`. The node went on deleting, which can take keys that were written since.

**Cause.** Each page asked only whether the sweep of clients had cancelled it. After a pause it may run before that sweep.

**Fix.** Each page's run ends with `Presence::check`, as every other write does. Since [bug 1201](1201-flushall-is-not-atomic.md), `FLUSHALL` has one such run, which decides it.

**Elsewhere.** `FLUSHDB` and `SCRIPT FLUSH` use the same code. A page that had passed its check before the pause is [bug 1312](1312-request-at-an-outages-start-counts-twice.md).

**Test.** `a_flushall_whose_client_has_left_in_a_pause_deletes_all_or_nothing` in `crates/redis/src/session/tests.rs` fails without that check.

**Cost.** One look at the driver's pulse for each page.
