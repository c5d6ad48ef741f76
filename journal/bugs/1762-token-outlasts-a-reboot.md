# 1762. The first run after a reboot finds an old token still used

**Status:** limit

**Found by.** The author of the fix of [1431](1431-nightly-token-outlasts-a-reboot.md). It is what that left.

**How it shows.** A lone node only ever runs for moments, and reuses a token. Its first run after a reboot gets the old result, and its body does not run. If the machine boots before every run, that goes on for good.

**Why no design can mend it.** Take a night with the machine off, and a reboot of ten seconds after which the wall clock is a day fast. The disk and all clocks are the same, and in the second case the token must be remembered.
The time since the boot proves nothing either, for the disk may have come from another machine a moment ago. [The limits](../../docs/limits.md#tokens-that-are-used-again) say so.

The proof ends once the node has run in the new boot. A node that starts a term after that [forgets all such tokens](1763-each-token-outlasts-a-reboot.md).

**Test.** `a_token_of_an_earlier_boot_is_forgotten_a_term_after_its_first_repeat` in `crates/harbor/src/api/receipts.rs` demands the old result in that run.
