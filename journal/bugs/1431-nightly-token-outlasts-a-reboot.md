# 1431. After a reboot or a restore, a short-lived program may never forget a token

**Status:** open

**Found by.** The author of the fix of [1430](1430-nightly-token-is-not-forgotten.md), by reading.

**How it shows.** A lone node only ever runs for moments. A token from before a reboot or a restore is answered with its old result for many runs, and in a large store perhaps for good.
If the program never closes its node, every second run is answered so.

**Cause.** The notes of its stops are by the clock of one boot. Other receipts are left to the sweeper, which gets no time.

**Proposed fix.** Let a repeat date the receipt that it finds, and end it a term later, by the tally.

**Test.** `a_nightly_token_is_forgotten_though_the_machine_reboots` in `crates/harbor/tests/library/expiry.rs`, which is expected to fail.
