# 830. A guest that was paused as it connected has its tokens applied twice

**Status:** open

**Found by.** A tester of guests, at 370d2925.

**How it shows.** A guest was stopped for 50 s before it had read its welcome. Long afterwards it repeated a payment within 6 s, and paid twice. The retention was 20 s.

**Cause.** `Retention::of_guest` takes the welcome's stamp for the present. The guest's copy of the member's clock lags for good, so the sweeper, which has seen other guests' stamps of that clock, takes its receipts for old.

**Proposed fix,** not tried. Let writers record no time. The sweeper keeps one stored counter, advances it by short spans that it has measured, and dates a receipt when it first sees it. That takes a new format, and one more write for each receipt. Timing the welcome would mend this case alone.

**Test.** `a_guest_that_has_read_its_welcome_late_keeps_its_tokens` in `crates/harbor/src/api/retention.rs` is expected to fail. It gives the sweeper's rule such stamps, with no cluster.
