# 3101. `harbor changes --snapshot` of a 25 MiB set ends nodes

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** A set had two million members, and each node could take 2 GiB. The node that served the snapshot aborted. The command said to run it again, which ended a second node.

**Cause.** The node gathered the collections, and built a tree of JSON values with a map for each member: about 1.5 KB each.

**Fix.** The node sends each page's entries as they are stored, and holds nothing else. The command gathers them, as the manual says, and writes each edit straight from its note.
So the parts of other prefixes' collections now cross the network too.

**Test.** `bug_3101_a_snapshot_of_a_large_set_takes_little_of_its_node_s_memory` in `crates/cli/tests/operate/feed.rs`.
