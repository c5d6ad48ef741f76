# 73. Some workloads wait for over 12 s, or never drain their backlog

**Status:** open

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** The long audit failed its limit of 12 s on findings 1 to 5 of [its journal](../audit.md): many members that turn slow at once, undeclared bodies on hot keys, and faults between distant sites. `harbor sim --stability` failed 23 draws of 300.

**Cause.** Not one. [The journal](../stability.md#with-extensions) traces each. We found nobody who is overtaken without bound.
- Undeclared bodies on one half-busy object lost runs in a backlog, and then passed reservations on slowly. That kept the backlog up. **This is mended.**
- Long bodies on several of a few objects hold some while they queue for the rest. Within a tenth of what Harbor can do, that too keeps a backlog up.
- Undeclared bodies that meet head-on go one after another, a few round trips each. Between distant sites that is about ten a second. Such loads fall behind with no disturbance.
- So do loads on one hub for several sites. And a view change may move the hub away from the work, where it stays.
- The view that takes a node back stalls everybody once more.

**Tried.** Bugs 57 to 64 and 66 ended the starvation that was known. [Extensions](../extensions.md) end the first cause. They made draw 20202 collapse, whose walks are too long for them. That is mended: a hub stops extending turns once walks have outrun them.
[The audit's cases were run again](../audit-runs.md#after-the-fixes-to-starvation). Findings 1 and 2 passed, and so did seed 281703. Findings 4 and 5 still show. Finding 3 failed on an overfull machine, but so did its control, which has no undeclared bodies.
The count of failing draws is nearly as it was: 23 of 300, for 24.
For the second cause we tried only admission in order of arrival, which does not drain either; [earlier rules](../stability.md#tried-and-dropped) helped some draws and hurt others. A scheduler that admits a long body only when all its objects are free is what we would try.
The last two need other rules for placing roles, which we did not try.

**Test.** In `crates/sim/tests/stability.rs`, `a_backlog_of_undeclared_bodies_does_not_keep_itself_up` passes. Without extensions its draw has a p99 of 1,434 ms, where it allows 200.
`a_long_walk_teaches_its_whole_cell` in `crates/sim/tests/extensions.rs` fails without the hub's rule.
These are expected to fail: `long_bodies_on_several_of_a_few_objects_drain_their_backlog`, `undeclared_bodies_that_meet_head_on_keep_up`, `a_small_distant_cluster_answers_within_12_seconds`, `one_hub_for_three_sites_keeps_up`, `undeclared_bodies_drain_their_backlog` and `the_view_that_takes_a_node_back_spares_bystanders`.

**Review.** [Run](../extensions.md#review). The hub's rule stopped extensions for thousands of runs after one long walk, which is mended.
The worst stream of draw 20202 has a p99 of 2.7 s with no extensions, 3.5 with no such rule, and 2.8 now. Its limit is 3, so other changes may tip it either way.

**Cost.** [Extensions](../extensions.md#what-it-costs) halve the rate of some undeclared bodies on one hot key, and are two new messages in format 28.

**Known issue.** Long bodies on several of a few hot keys may never drain a backlog if they are offered nearly all that Harbor can do, and undeclared bodies that share several hot keys can wait for over 12 s, above all between distant sites. So can healthy nodes now and then, beside many slow members. A view change can leave a small cluster's hub further from its work. Declare hot keys, leave headroom, set deadlines, and name the nodes that should hold roles.
