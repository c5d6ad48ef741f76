# 71. A storm of undeclared bodies has more aborts than commits

**Status:** fixed

**How it showed.** 3,000 bodies that each wrote one berth and one of 50 cranes, and declared nothing, had about 4,300 aborts.

**Cause.** Each gives the berth back when it discovers its crane, and loses that run. That earns it reservations, so it loses no more. But those beyond the berth's share had stepped back first, which cost a run and earned nothing. They lost two.

**Fix.** Stepping back counts as a conflict, so the next run has reservations. And a body that discovers an object which 256 open transactions of its node write has them from its first run.

**Test.** `a_storm_of_undeclared_bodies_has_no_more_aborts_than_commits` in `crates/sim/tests/starvation.rs`. It has 4,701 aborts without the fix, and 3,000 with its first half alone. It now allows 2,200.

**Review.** A second reader ran the first reproduction against the first half alone. It still showed in 5 runs of 6, with 2,852 to 3,443 aborts, since a holder may lose to an older one.
With the second half it showed in none of 8, with 1,837 to 2,155. Those runs were of a test build, and the six of a release build.

**Cost.** Each body that steps back still loses one run. So does nearly each in a storm that has under 256 on every node, which has no margin: 2,999 aborts on 24 and on 48 simulated nodes, and not tried on real ones. Declared ones lose none. More bodies ask for reservations in a storm, and those skip their hub's admission queue.
