# 4. With ids that `add` gave out again, one old disk serves alone, and later outranks the rest

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** Three nodes shrank to one and grew to three, under the old ids. The first node's disk was put back. It served alone, with the newest file, and its log won the next cold start.

**Cause.** A log ignores the nodes that it has seen off, and `add` counted on from the highest id in the file. Nothing noticed that two logs had forked.

**Fix.** The leader never adds a removed id, and `add` asks the cluster which ids it has known. A log that has never heard of another holder of the cluster's log [is a branch](../founding.md#the-rules): it wins no cold start, and its node stops when it hears the cluster.

**Test.** `an_id_is_not_used_again_so_an_old_log_is_right_to_ignore_it`, `a_disk_that_has_run_alone_does_not_outrank_the_cluster` and `a_node_whose_disk_has_run_alone_stops_when_it_hears_the_cluster` in `crates/core/src/views/tests/founding.rs`; `the_id_of_a_removed_node_is_not_given_out_again` in `crates/cli/tests/operate/founding.rs`. With the fix switched off, all four fail. The reproduction, with `harbor found` added to its set-up, no longer shows.

Four old tests added a removed id again, and had to change:
- The test of eviction now checks that the old ids stay out, and that new ones get in.
- `a_delayed_command_does_not_undo_a_later_one` takes back a removal that is still waiting, and removes a newcomer.
- The twin that returns after a removal must now stay out and commit nothing. It used to be added, and had to stop.
- The random runs still name a former member in an order to add, with the same draws. They now fail if it joins.

**Review.** Broken twice, and mended. A branch went on serving for good, though it heard the rest: if both had had one cold start and its log was the longer; and after a power cut, when the rest had no leader and waited for it. It now stops in both cases. `a_node_whose_disk_has_run_alone_stops_when_the_rest_ask_it_for_a_cold_start` and `a_node_whose_disk_has_run_alone_stops_though_its_group_has_the_clusters_number` fail without that. The refusal's advice was wrong for a node that a forced start had left out, and now names that case. Also run: `add`, `remove` and `replace` among nodes of 86b2857 and of this build. [The changed tests](../changed-tests.md#since-86b2857) were judged.

**Cost.** A removed or evicted node comes back only under a new id, on an empty disk. A cluster can use 65,536 ids in its life. A node's status lists the removed ids.
