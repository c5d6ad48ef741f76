# 1431. After a reboot or a restore, a short-lived program may never forget a token

**Status:** fixed

**Found by.** The author of the fix of [1430](1430-nightly-token-is-not-forgotten.md), by reading.

**How it shows.** A lone node only ever runs for moments. A token from before a reboot or a restore is answered with its old result for many runs, and in a large store perhaps for good.
If the program never closes its node, every second run is answered so.

**Cause.** The notes of its stops are by the clock of one boot. Other receipts are left to the sweeper, which gets no time.

**Fix.** The file of stops is gone. Before a lone member answers for a token, a second transaction stores a *sighting* with the receipt: both clocks, read after the commit (`api/sighting/`).
A repeat does so too, if the receipt has no sighting of this boot. A node that starts a term after a sighting ignores the receipt. So it does not matter how the program ends, and after a reboot or a restore one run gets the old result, and not many.

**What was left.** We first thought that no design could spare that one run. That is true of [the first run after a reboot](1762-token-outlasts-a-reboot.md), but not of [a restore](1761-restored-token-outlasts-its-term.md), nor of [other tokens in later runs](1763-each-token-outlasts-a-reboot.md).

**Options.** To date the receipt by the tally, the repeat would have to discover the tally, and hold it through the user's body. Sightings in a file would spare the commit, but need their own compaction, and a write on the node's thread.

**Cost.** On a lone member, a library transaction with a token takes two commits, and its receipt about 20 bytes more. Guests, Redis and larger clusters pay nothing.

**Test.** `a_nightly_token_is_forgotten_though_its_node_notes_nothing_as_it_stops` in `crates/harbor/tests/library/expiry.rs` is the test that failed, renamed, since it never changed the boot.
`a_token_of_an_earlier_boot_is_forgotten_a_term_after_its_first_repeat` in `crates/harbor/src/api/receipts.rs` does. `a_nightly_token_is_forgotten_though_it_was_restored` covers restores.
