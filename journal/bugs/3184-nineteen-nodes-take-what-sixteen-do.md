# 3184. Nineteen nodes take no more data than sixteen

**Status:** open

**Found by.** A tester of large data, on real processes.

**How it shows.** With spread data, 19 nodes took 7.9 times `memory_limit_mb`, as 16 do, where N/2 is 9.5. By the same arithmetic, 32 to 47 nodes all take 16 times the limit. [The manual](../../docs/rust.md#sizing) now gives the true figure.

**Cause.** `views/placement/spread.rs::places` deals out 96 whole tables, and the fullest node decides. Some of 19 nodes get six.

**Proposed fix,** not tried. Split the data into more shards. Each costs an update in every epoch, so their number should grow with the cluster.

**Test.** `bug_3184_nineteen_nodes_each_hold_two_nineteenths` in `crates/sim/tests/open_bugs/spreading.rs` is expected to fail.
