# 347. A Redis server with no client wakes ten times a second

**Status:** fixed

**Found by.** A profile of plain members in the main job, after the fix of [bug 313](313-abandoned-request-runs-later.md).

**How it showed.** Two threads woke for each look at the node, which took 4.6% of a member's processor time.

**Cause.** Those looks were the only way to notice a pause, and so went on always.

**Fix.** They [stop while there is no client](../abandoned-requests.md#how-it-works), and the kernel says how long a new connection's input has waited.

**Test.** `a_server_with_no_client_sleeps_and_yet_tells_a_pause_from_a_client_that_only_sends` in `crates/cli/tests/operate/abandoned.rs`. It was not run without the fix.

**Cost.** An outage that begins while there is no client counts only from the first one's coming.
