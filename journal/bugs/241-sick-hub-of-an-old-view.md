# 241. A sick hub keeps its roles for one more view if the cluster has been running for a while

**Status:** open

**Found by.** A developer, while testing a fallback that is called off.

**How it showed.** In the simulator, the root of 9 or 16 nodes lost its data links after 20 s. It took three views to replace it, and its members refused their first transactions. In a young cluster, as the tests of [bug 215](215-sick-hub-ends-no-view.md) have, it takes two.

**Cause.** A view that had served for 8 s did not count as a failure. So the fallback began a view later, and the hub's members, who hear of no view, outlasted their lease.

**Tried.** Counting such a view as the first failure of a row mends the test. That has not had enough random runs.

**Test.** `a_sick_hub_loses_its_roles_as_soon_in_an_old_view_as_in_a_young_one` is expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** A hub whose data links fail after its view has served for 8 s is replaced one view later than otherwise, and its members may refuse meanwhile. Send those requests again with their tokens.
