# 241. A sick hub keeps its roles for one more view if the cluster has been running for a while

**Status:** fixed

**Found by.** A developer, while testing a fallback that is called off.

**How it showed.** In the simulator, the root of 9 or 16 nodes lost its data links after 20 s. It took three views to replace it, and its members refused their first transactions. In a young cluster, as the tests of [bug 215](215-sick-hub-ends-no-view.md) have, it takes two.

**Cause.** A view that had served for 8 s did not count as a failure. So the fallback began a view later, and the hub's members, who hear of no view, outlasted their lease.

**Fix.** Such a view counts as the first failure of a row, unless dead links explain it or a fallback is on. And a view that has failed is no sign of calm while it waits for the next (`views/leader/view_changer.rs`). Who may vote, coordinate or count is unchanged.

**Test.** `a_sick_hub_loses_its_roles_as_soon_in_an_old_view_as_in_a_young_one` in `crates/sim/tests/sick_nodes.rs` fails without the fix.

**Review.** A tester attacked it. It held for 11 sick hubs, and the longest gap was 5.4 s.

**Cost.** Each step of a fallback comes one view sooner than it did in a running cluster. After a single complaint, the next view has twice as long to recover.
