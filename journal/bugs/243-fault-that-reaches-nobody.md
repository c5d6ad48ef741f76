# 243. `cluster fault` reports success for a node that it cannot reach

**Status:** fixed

**Found by.** A tester.

**How it showed.** `cluster fault isolate` said that it had isolated nodes that were started by hand. They went on as before.

**Cause.** The launcher finds a node by the file in which it has noted its process, and took a node without one for dead.

**Fix.** The command refuses any fault if a target on this machine holds the lock of its data directory, and has no such file (`crates/bench/src/launcher/faults.rs`). `heal` tells such a node too. `cluster down` stops the others, names it, and fails.

**Test.** `a_fault_is_refused_for_a_node_that_the_launcher_has_not_started` in `crates/cli/tests/operate/cluster.rs` fails without the fix, as do the four tests after it.

**Review.** A tester found that all seven faults were refused while the node answered, which is what the first fix asked. But a paused one passed for dead, and `wipe` deleted its directory.
`heal` left such a node cut off, and `down` left it running, and both reported success. All three are mended. That held for another tester, also in 79 rounds of overlapping commands; `heal` was not tried.
`up` beside such a node starts a second process, which waits for the directory, and soon gives up. Until then a fault hits that one instead. `wipe` and `rewind` look again before they touch the disk.

**Cost.** None.
