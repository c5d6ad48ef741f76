# 508. Below a site's vertex, a link that turns slow may hold up others for too long

**Status:** open

**Found by.** A first fix of [bug 506](506-bursts-collapse-between-near-sites.md), which gave the stories' usual cluster its sites' vertices back.

**How it showed.** `a_link_that_turns_slow_costs_others_three_round_trips_at_most_and_then_a_small_share` failed with a wait of 494 ms.
`a_link_that_stands_still_holds_up_nobody_for_long` failed too, with 23.9 ms against 23.6. That one was adapted to having no vertices, which may be all.

**Cause.** Not traced. [The ring by sites](../ring-by-sites.md) came after that cluster had lost its vertices, so these stories never tried it with them.
Sites that have several cells and are 5 ms apart or more have such vertices today.

**Test.** `a_link_that_turns_slow_costs_no_more_below_a_site_s_vertex` in `crates/sim/tests/isolation.rs`, with the same 494 ms.
Its cases are the 3 of 48 that took over 400 ms with vertices. The older story's own six no longer do.
Without vertices, 2 of those 48 did too, with 474 ms: onsets at 315 and 335 ms, with every fifth stack from afar. So the vertex may not be the cause.
