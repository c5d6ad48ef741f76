# 831. After a member's machine was paused, guests have their tokens applied twice

**Status:** fixed

**Found by.** A tester of clocks, at 370d2925.

**How it shows.** A member's monotonic clocks stood still for 50 s. A guest that connected later paid twice within 6 s, with a retention of 20 s. By reading, shorter pauses add up.

**Cause.** Guests from before and after the pause borrow the member's clock under one name. The earlier ones are now ahead, and their stamps move the sweeper's horizon past the others' new receipts.

**Fix.** [No writer's clock ages a token](../ageing.md). A sweeper's clock that stands still only loses time.

**Test.** `nothing_goes_within_its_term_whatever_the_clocks_do` in `crates/harbor/src/api/ageing/tests.rs`. It replaces a test that gave such stamps to the old rule, which is gone.
