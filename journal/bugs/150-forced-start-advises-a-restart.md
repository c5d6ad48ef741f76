# 150. `force-start` says to restart nodes that it has removed

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** After a forced start with one node of three, the command said to wipe the others and start them again. They had been removed, and an id is never used again.

**Cause.** Fewer than a majority can serve only by becoming the whole cluster. The command had one message for both cases.

**Fix.** It names the nodes that have been removed, and says to `remove` them from the file and `add` their machines. So does the runbook, and so does `write-off`, of a node that was leaving anyway.

**Test.** `a_forced_start_says_whom_it_has_removed` in `crates/cli/tests/operate/membership.rs`, which also follows the advice. It fails without the fix.

**Review.** A second reader, by reading only, found the advice right for the nodes that it names. But it names those that were down when the command began. One that joins meanwhile is still called missing, and one that answers the command but not its peers was removed without being named. A tester then showed the latter on real processes: [bug 179](179-forced-by-a-cut-off-node.md), whose fix names every member that was removed.

**Cost.** None.
