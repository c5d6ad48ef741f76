# 71. A storm of undeclared bodies has more aborts than commits

**Status:** fixed

**How it showed.** 3,000 bodies that each wrote one berth and one of 50 cranes, and declared nothing, had about 4,300 aborts.

**Cause.** Each gives the berth back when it discovers its crane, and loses that run. That earns it reservations, so it loses no more. But those beyond the berth's share had stepped back first, which cost a run and earned nothing. They lost two.

**Fix.** Stepping back counts as a conflict, so the next run has reservations.

**Test.** `a_storm_of_undeclared_bodies_has_no_more_aborts_than_commits` in `crates/sim/tests/starvation.rs`. It has 4,701 aborts without the fix, and 3,000 with it.

**Cost.** There is no margin: nearly every such body still loses one run. Declared ones lose none. More bodies ask for reservations in a storm, and those skip their hub's admission queue.
