# 540. A guest lingers at members that are cut off

**Status:** fixed

**Found by.** An audit, in which guests stayed with the minority for over 12 s.

**How it showed.** In the simulator, the first 7 of 15 members in a guest's URL were cut off. Its transaction failed as `Unavailable` after 8 s, though the majority served.

**Cause.** A guest doubles its patience for each line that fails, for the sake of slow links. It did so too when the member had promptly said that it has no leader. So each cost 2.6 s.

**Fix.** Only silence earns more patience. A member that is cut off now costs 0.8 s. To leave at its first word would send all guests round at each election.

**Test.** `a_guest_soon_passes_over_all_the_members_that_are_cut_off` in `crates/sim/tests/guests.rs`. The audit was not run again.
