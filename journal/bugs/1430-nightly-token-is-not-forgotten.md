# 1430. A short-lived program's reused token is acknowledged without running

**Status:** fixed

**Found by.** A tester of [the sweeper's tally](../ageing.md), which brought [bug 16](16-tokens-never-expire.md) back.

**How it shows.** A program opens a lone node, counts under one token, and closes. The retention is 1 s, and it runs eight times, 3 s apart. It counted twice, and once if 50,000 other keys were stored. The earlier rule counted eight times.

**Cause.** Only the sweeper ended a receipt. It must meet that twice, from a random cursor, before the program exits.

**Fix.** A lone member notes its clocks in the file `stops`, once it has stopped and its disk is quiet. That is after every commit, so [833](833-token-is-forgotten-as-it-commits.md) does not return.
If it starts a term after a note, by both clocks, it ignores the library's receipts that it had stamped by then. `Harbor::open` makes a note too, for a program that never closes. Restored receipts are flagged, and left to the sweeper.

That file has since been [replaced](1431-nightly-token-outlasts-a-reboot.md).

**Options.** A whole pass at each start and stop takes as long as the data is large. A second commit that dates each receipt doubles a token's latency. A halt cannot commit.

**Cost.** One small write with no sync, and a millisecond, at each stop and `open`. After a kill, the token is forgotten one run later.

**Test.** `a_token_is_forgotten_at_once_by_a_node_that_was_down_for_its_retention`, `a_new_token_outlasts_a_restart_though_an_earlier_stop_is_old` and `a_restored_token_is_not_judged_by_the_stops_of_its_new_node` in `crates/harbor/tests/library/expiry.rs`.
