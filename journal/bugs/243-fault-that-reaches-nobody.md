# 243. `cluster fault` reports success for a node that it cannot reach

**Status:** fixed

**Found by.** A tester.

**How it showed.** `cluster fault isolate` said that it had isolated nodes that were started by hand. They went on as before.

**Cause.** The launcher finds a node by the file in which it has noted its process, and took a node without one for dead.

**Fix.** The command refuses any fault if a target on this machine answers, and has no such file (`crates/bench/src/launcher/faults.rs`).

**Test.** `a_fault_is_refused_for_a_node_that_the_launcher_has_not_started` in `crates/cli/tests/operate/cluster.rs` fails without the fix.

**Review.** Not yet attacked.

**Cost.** None.
