# 204. `force-start` takes disks that have only begun to catch up for a majority with data

**Status:** fixed

**Found by.** A tester of the operator's tools, at 9458b94e.

**How it showed.** Two disks of five were replaced, and a third node lagged. While they caught up, the two nodes with every write were cut off from them, and still answered the command. It forced a start without those, and 0 of 300 keys were left.

**Cause.** The last mend of [bug 179](179-forced-by-a-cut-off-node.md) counted every disk that had a segment. An emptied one has that as soon as it enters a view.

**Fix.** A node reports whether its disk is behind, which it remembers across restarts. Such a disk does not count, nor does a node that has missed the last poll (`has_data` in `crates/admin/src/cluster/coordinator.rs`).
A disk that was put back to an older copy cannot know it, and still counts.

**Test.** `nor_by_a_majority_of_disks_that_have_fragments_and_are_behind` in `crates/cli/tests/operate/membership.rs` fails without the fix. The tester's script holds.

**Review.** It held when a tester ran its case.
But `a_start_is_not_forced_by_a_node_that_is_cut_off` then failed once. Its founders were killed before they had marked their new disks as sound, and so counted as behind. A founder's first disk now counts until the members change.
`founders_that_die_before_they_have_marked_their_disks_as_sound_are_not_behind` failed first.

**Cost.** One more field in a node's report. A node of an older release lacks it, and is judged as before.
