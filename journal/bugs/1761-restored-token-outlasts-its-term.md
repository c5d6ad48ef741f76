# 1761. A short-lived program gets the old result once for each restored token

**Status:** fixed

**Found by.** A second reader of the proof in [1431](1431-nightly-token-outlasts-a-reboot.md), and then with real processes.

**How it showed.** A backup with three tokens is restored into a lone node, which then only runs for moments, two terms apart. Each run uses one of the tokens. The first three were all answered with the old results, and did not run.

**Cause.** A receipt got its sighting only from a repeat. The proof said that no design could do better, but it holds only for a reboot. A restore knows that its receipts have committed.

**Fix.** A restore on a lone member stores a sighting with each result (`api/receipts/restoring.rs`). A withheld receipt gets none.

**Cost.** About 20 bytes for each such receipt. If the node restarts, a restored token's term counts from the writing of its result, a little before the restore's end.

**Test.** `a_restored_token_is_forgotten_by_a_node_that_starts_a_term_after_the_restore` in `crates/harbor/tests/library/expiry.rs`.
