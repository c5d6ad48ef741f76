# 4120. A cluster that shrinks to two never frees its stores

**Status:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** One of three nodes with stores was removed. Each store kept its 79 MiB of dead packs, on a disk of 120 MiB, and overwrites were soon refused for good.

**Cause.** The members of a pair take no seat in a store, and so named none. It then had no keeper, as in [3030](3030-nobody-trims-a-store-after-seven-views.md).

**Fix.** The same as there.

**Test.** `bug_4120_a_pair_frees_the_stores_that_it_had_as_three` in `crates/sim/tests/log/full_disks.rs`.
