# 71. A storm of undeclared bodies has more aborts than commits

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** 3,000 bodies that each wrote one berth and one of 50 cranes, and declared nothing, had about 4,300 aborts.
That case is mended. But with a third key, and spread over 48 simulated nodes, they still had 5,933.

**Cause.** Each gives the berth back when it discovers its crane, and loses that run. Its second run has both, so with two keys it loses no more: 2,999 aborts is a bound, and no luck.
With a third key it gave the berth back again, and lost again. And those beyond the berth's share had stepped back first, which cost a run and earned nothing.

**Tried.** Stepping back counts as a conflict, so the next run has reservations. A body that discovers an object which 256 open transactions of its node write has them from its first run.
And a second run [keeps its turn](../extensions.md) while it fetches up to two more keys that nobody else wants. Then no body of that storm loses more than one run.

That left a third key that others in the storm want too, or a longer walk. Reservations from the first turn on would end it, but every storm would go one trip at a time: some 15 s for 0.3, between three sites.

**Fix.** The bodies of a [crowd](../crowds.md) find their objects in a snapshot, and take one turn on them all. So each loses one run at most, and the first to commit none. Storms whose bodies must discover in turns are [bug 1631](1631-storm-that-discovers-in-turns.md).

**Test.** `a_storm_on_three_shared_objects_has_no_more_aborts_than_commits` in `crates/sim/tests/extensions.rs` had 5,345 aborts, and has 2,999. `crates/sim/tests/crowds.rs` spreads the storm in other ways.
Beside it, `a_body_in_a_storm_loses_one_run_at_most_if_its_third_object_is_its_own` passes. Without extensions, that storm on 24 nodes in three sites had 5,838 aborts.
`a_storm_of_undeclared_bodies_has_no_more_aborts_than_commits` in `crates/sim/tests/starvation.rs` is the first case. It has 4,701 aborts without the first two rules, and allows 2,200.

**Review.** A second reader ran the first reproduction against the first rule alone. It still showed in 5 runs of 6, with 2,852 to 3,443 aborts, since a holder may lose to an older one.
With the second it showed in none of 8, with 1,837 to 2,155. Those runs were of a test build, and the six of a release build.
Extensions had [a review of their own](../extensions.md#review). A storm that comes just after a long walk gets few of them, and so loses runs as before.

**Cost.** Nearly each body of a storm that has under 256 on every node still loses one run. Declared ones lose none. More bodies ask for reservations in a storm, and those skip their hub's admission queue.
[Crowds](../crowds.md#what-it-costs) have costs of their own.
