# 832. A machine that is put back to a snapshot has new tokens forgotten

**Status:** open

**Found by.** Testers of clocks and of reports, at 370d2925.

**How it shows.** A member returned with its old boot id and an uptime that was a minute less. Of 80 `ONCE` tokens, 14 ran again after 5 s, with a retention of 20 s.

**Cause.** A clock is named by its node and boot, and is trusted never to go back. `Horizon::has_passed` takes any lower reading for an older one.

**Proposed fix,** not tried. The counter of [830](830-guest-paused-in-connect-loses-tokens.md). Or name the clock afresh whenever its node is admitted.

**Test.** `a_member_whose_uptime_was_put_back_keeps_its_tokens` in `crates/harbor/src/api/retention.rs` is expected to fail. It gives the sweeper's rule such stamps, with no cluster.
