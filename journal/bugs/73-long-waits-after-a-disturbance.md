# 73. Some workloads wait for over 12 s, or never drain their backlog

**Status:** open

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** The long audit failed its limit of 12 s on findings 1 to 5 of [its journal](../audit.md): many members that turn slow at once, undeclared bodies on hot keys, and faults between distant sites. `harbor sim --stability` failed 23 draws of 300.

**Cause.** Not one. [The journal](../stability.md#with-extensions) traces each. We found nobody who is overtaken without bound.
- Undeclared bodies on one half-busy object lost runs in a backlog, and then passed reservations on slowly. That kept the backlog up. **This is mended.**
- Long bodies on several of a few objects hold some while they queue for the rest. Within a tenth of what Harbor can do, that too kept a backlog up. **This is mended.**
- Undeclared bodies that meet head-on go one after another, a few round trips each. Between distant sites that is about ten a second. Such loads fall behind with no disturbance.
- So do loads on one hub for several sites. And a view change may move the hub away from the work, where it stays.
- The view that takes a node back stalls everybody once more.

**Tried.** Bugs 57 to 64 and 66 ended the starvation that was known. [Extensions](../extensions.md) end the first cause. They made draw 20202 collapse, whose walks are too long for them. That is mended: a hub stops extending turns once walks have outrun them.
[The audit's cases were run again](../audit-runs.md#after-the-fixes-to-starvation). Findings 1 and 2 passed, and so did seed 281703. Findings 4 and 5 still show. Finding 3 failed on an overfull machine, but so did its control, which has no undeclared bodies.
[Bundles](../bundles.md) end the second cause: after its surge draw 20057 has 272 ms, for 5,402. After later changes it has 421 ms, where it had 273 before the surge, which misses the limit for a recovery. Which change did that was not traced. So its test is expected to fail, as it was before the bundles, and another demands that it does not collapse. [The fresh draws](../stability.md#with-bundles) still fail for the other causes, so the bug is open.
- For bodies that meet head-on we tried discovery in a snapshot. Their keys depend on the values, so draw 20112 stayed at 3.7 s, for 3.5.
- A hub in each site from 2 ms on cures 20141, 10113 and 10140, but not 10224, and 10257's bystanders then meet a further view. We did not keep it: every small cluster that names its sites would copy its log into new shards at its upgrade, and each fault would pause all of it.
- For a hub that has moved away from the work, and for the view that takes a node back, we tried nothing.

**Test.** In `crates/sim/tests/stability.rs`, `a_backlog_of_undeclared_bodies_does_not_keep_itself_up` passes. Without extensions its draw has a p99 of 1,434 ms, where it allows 200.
`a_long_walk_teaches_its_whole_cell` in `crates/sim/tests/extensions.rs` fails without the hub's rule.
`long_bodies_on_several_of_a_few_objects_drain_their_backlog` fails without bundles.
These are expected to fail: `undeclared_bodies_that_meet_head_on_keep_up`, `a_small_distant_cluster_answers_within_12_seconds`, `one_hub_for_three_sites_keeps_up`, `undeclared_bodies_drain_their_backlog` and `the_view_that_takes_a_node_back_spares_bystanders`.

**Review.** [Run](../extensions.md#review). The hub's rule stopped extensions for thousands of runs after one long walk, which is mended.
The worst stream of draw 20202 has a p99 of 2.7 s with no extensions, 3.5 with no such rule, and 2.8 now. Its limit is 3, so other changes may tip it either way.

**Cost.** [Extensions](../extensions.md#what-it-costs) halve the rate of some undeclared bodies on one hot key, and are two new messages in format 28.

**Known issue.** Undeclared bodies that share several hot keys can wait for over 12 s, above all between distant sites. So can healthy nodes now and then, beside many slow members. A view change can leave a small cluster's hub further from its work. Declare hot keys, leave headroom, set deadlines, and name the nodes that should hold roles.
