# 84. One dead link blocks a cold start

**Status:** fixed

**How it showed.** After a power cut all five nodes ran, and three reached everybody. The first could not reach the last, and the cluster waited for ever.

**Cause.** Only the member with the lowest id coordinated, or the second if that was missing.

**Fix.** While there is no leader, the other members also try, in turn, for 8 s each. The rules of a start are the same for any coordinator. The model has never named one, so it covers this as it is.

**Test.** `any_member_that_reaches_all_others_may_lead_a_cold_start` in `crates/core/src/views/tests/cold_start.rs`. Without the turns it fails. The reproduction, with `harbor found` added to its set-up, no longer shows.

**Cost.** While a cluster waits, about one more node at a time takes a census. The start waits 8 s for each member that is ahead of the first one to reach everybody.
