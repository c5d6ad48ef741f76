# 853. A guest that has gone still blocks distant clients

**Status:** open

**Found by.** A tester of guests.

**How it shows.** A hostile guest, which need only be allowed to read, claims a round trip of 71 minutes, asks for a busy object, and hangs up. Distant clients of contended keys then wait for hours, or until the view ends. The priority token can be stuck as long.

**Cause,** by reading. The filter lets any `ToHub::Slow` pass, and `Resting::rest` postpones everybody's visit by eight times that, as in [866](866-thawed-guest-starves-distant-clients.md). Fencing the guest leaves its resting request in the scheduler.

**Proposed fix,** not tried. That of 866, and withdraw a fenced session's requests.

**Test.** `a_guest_that_has_gone_holds_nobody_up_whatever_it_said_of_its_link` in `crates/sim/tests/open_bugs.rs`. It does not cover the token.
