# 831. After a member's machine was paused, guests have their tokens applied twice

**Status:** open

**Found by.** A tester of clocks, at 370d2925.

**How it shows.** A member's monotonic clocks stood still for 50 s. A guest that connected later paid twice within 6 s, with a retention of 20 s. By reading, shorter pauses add up.

**Cause.** Guests from before and after the pause borrow the member's clock under one name. The earlier ones are now ahead, and their stamps move the sweeper's horizon past the others' new receipts.

**Proposed fix,** not tried. The counter of [830](830-guest-paused-in-connect-loses-tokens.md).

**Test.** `a_guest_keeps_its_tokens_though_its_members_clock_once_stood_still` in `crates/harbor/src/api/retention.rs` is expected to fail. It gives the sweeper's rule such stamps, with no cluster.
