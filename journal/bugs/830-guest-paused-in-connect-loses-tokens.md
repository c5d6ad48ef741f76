# 830. A guest that was paused as it connected has its tokens applied twice

**Status:** fixed

**Found by.** A tester of guests, at 370d2925.

**How it shows.** A guest was stopped for 50 s before it had read its welcome. Long afterwards it repeated a payment within 6 s, and paid twice. The retention was 20 s.

**Cause.** `Retention::of_guest` takes the welcome's stamp for the present. The guest's copy of the member's clock lags for good, so the sweeper, which has seen other guests' stamps of that clock, takes its receipts for old.

**Fix.** [No writer's clock ages a token](../ageing.md), which also has the options and the costs. A guest borrows no clock, and its welcome has no stamp.

**Test.** `nothing_goes_within_its_term_whatever_the_clocks_do` in `crates/harbor/src/api/ageing/tests.rs`. It replaces a test that gave such stamps to the old rule, which is gone.
