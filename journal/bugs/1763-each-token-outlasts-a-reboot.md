# 1763. After a reboot, a short-lived program finds each of its tokens used once more

**Status:** open

**Found by.** A second reader of the proof in [1431](1431-nightly-token-outlasts-a-reboot.md), by reading. No machine was rebooted for it.

**How it shows.** A lone node only ever runs for moments. After a reboot it repeats a nightly token, and days later a weekly one. The weekly one gets its old result too, unless the sweeper has had time. The promises let a reboot lengthen a token's time, but [the proof](1762-token-outlasts-a-reboot.md) covers only the first run.

**Cause.** A receipt gets a sighting in the new boot only from its own repeat.

**Proposed fix,** not tried. Store one sighting at the first start in each boot, which stands for all receipts that were sighted in earlier boots. It must be read before the first body, and dropped whenever the disk has been in another boot.

**Test.** `a_token_of_an_earlier_boot_is_forgotten_a_term_after_the_repeat_of_another` in `crates/harbor/src/api/receipts.rs` is expected to fail.
