# 832. A machine that is put back to a snapshot has new tokens forgotten

**Status:** fixed

**Found by.** Testers of clocks and of reports, at 370d2925.

**How it shows.** A member returned with its old boot id and an uptime that was a minute less. Of 80 `ONCE` tokens, 14 ran again after 5 s, with a retention of 20 s.

**Cause.** A clock is named by its node and boot, and is trusted never to go back. `Horizon::has_passed` takes any lower reading for an older one.

**Fix.** [No writer's clock ages a token](../ageing.md). A sweeper's clock that goes back only loses time.

**Test.** `nothing_goes_within_its_term_whatever_the_clocks_do` in `crates/harbor/src/api/ageing/tests.rs`. It replaces a test that gave such stamps to the old rule, which is gone.

**What is left** is in [1558](1558-leaps-of-a-clock-shorten-tokens.md).
