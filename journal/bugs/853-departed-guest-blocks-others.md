# 853. A guest that has gone still blocks distant clients

**Status:** fixed

**Found by.** A tester of guests.

**How it showed.** A hostile guest, which need only be allowed to read, claims a round trip of 71 minutes, asks for a busy object, and hangs up. Distant clients of contended keys then wait for hours, or until the view ends. The priority token can be stuck as long.

**Cause.** The filter lets any `ToHub::Slow` pass, and `Resting::rest` postpones everybody's visit by eight times that, as in [866](866-thawed-guest-starves-distant-clients.md). Fencing the guest leaves its resting request in the scheduler.

**Fix.** The hub bounds each round trip, as in 866. Fencing a guest withdraws its requests from the schedulers, and so from the list that the token's next holder waits for.

**Elsewhere.** A forged echo and a report's `held_us` pass the same bound. A fenced member's requests still run empty, after a rest that is now bounded.

**Test.** `a_guest_that_has_gone_holds_nobody_up_whatever_it_said_of_its_link` in `crates/sim/tests/guest_bounds.rs`. It does not cover the token.

**Cost.** None.
