# 1763. After a reboot, a short-lived program finds each of its tokens used once more

**Status:** fixed

**Found by.** A second reader of the proof in [1431](1431-nightly-token-outlasts-a-reboot.md), by reading. No machine was rebooted for it.

**How it shows.** A lone node only ever runs for moments. After a reboot it repeats a nightly token, and days later a weekly one. The weekly one gets its old result too, unless the sweeper has had time. The promises let a reboot lengthen a token's time, but [the proof](1762-token-outlasts-a-reboot.md) covers only the first run.

**Cause.** A receipt gets a sighting in the new boot only from its own repeat.

**Fix.** A hidden key has the first sighting by the present clock (`api/sighting/`). Every transaction that stores a sighting reads it, and replaces it if it is by another clock. So all sightings by other clocks are older than it, wherever the disk has been.
A lone member also replaces it as it starts. A repeat that finds a receipt with another clock's sighting gives the receipt that one. If it is a term old, the transaction is sent again before anybody is answered, and its body then runs.

**Options.**
- A file in the data directory could be read before the first body. But a log can be copied without it, and a token would then apply twice. The key is in the same log as the receipts.
- The token's transaction could read the key itself. To discover it would cost the body its [whole turn](72-declared-body-runs-again.md). If it were declared, its writer would wait for every body with a token.

**Cost.** A lone member reads one key as it starts, and with each sighting. If it has ever used tokens, it writes that once in each boot. The first use of an old token takes four commits in place of two.

**Test.** `a_token_of_an_earlier_boot_is_forgotten_a_term_after_the_repeat_of_another` in `crates/harbor/src/api/sighting/tests.rs` replaces the test of that name, which went past `Transaction` to the list.
Its neighbours cover a run with no token, repeats that race, and a disk that goes to another boot and comes back.
