# 257. One disk from the other side of a forced start outranks the cluster, and costs every write since

**Status:** fixed

**Found by.** A tester, at 6c73e848. It is as old as 86b2857. A developer found the second case, while attacking the fix of the first.

**How it showed.** A forced start served, from a survivor that had missed two cold starts. Later the power failed, and one node started on a disk from before that start.
The cluster stayed stopped, and neither a write-off nor erasing that disk helped. A second `force-start` left 0 of 100 new keys, in 7 runs of 7.
The second case is the mirror image. A forced start was undone after it had opened two views, but one of its disks was not erased. The next cold start took that log, and served without the writes since.

**Cause.** A cold start takes the log with the highest group number. A forced start counted on from the highest that it had heard of, which may be below that of a lost disk.
And a node [refused a forced start's log](252-failed-forced-start-drops-later-writes.md) only until that had recovered a second view.

**Tried.** Most such losses are now stops.
- From format 28 on, a forced start adds a million to its group number (`views/bootstrap.rs`). So its log outranks those from before it.
- A node that had no part in that start refuses the log while it has no live view, however many it has had, unless its history still shows that node's last view (`ClusterState::is_forced_past`).
  That holds even if the log was recovered from a higher view than the node's, and if the node has begun another forced start.
- From format 28 on, a forced start's views begin at a million that is drawn from the next 65,536 (`ClusterState::refound`). So of two starts that know nothing of each other, each sees that it had no part in the other.
- A node that has recovered a view since a forced start refuses a log that has no live view, and has certainly gone another way (`has_forked_from`). That log ends before its view, has another view of that id, or has another log id from no later.
- So an undone start may have far higher view ids than the cluster. A process that has been in such a view stops, once it is admitted to a live log of a lower million, or whose view has the same id and another root (`has_undone`).
  A disk whose birth mark is from such a view gets the mark that an empty disk would have got, but only once it has caught up in a live view (`renew_mark`). Until then it counts as lost.

The model checker does not cover a forced start. In other starts a node only refuses more than it did. Four cases are left.
1. *Two forced starts that know nothing of each other.* The one from the later group wins, or else the longer log. A start that was founded twice has added the gap twice.
   If the undone one wins, the refusals make that a stop, unless both have the same million. That takes bad luck, or format 27, where nothing is drawn.
   Then, once the undone log's history has dropped the view in question, and it has a newer log id, a sound node looks like one that is merely behind. A test shows that in format 27.
   To refuse in doubt would stop ordinary cold starts. To rank by time would need a wall clock, which the core has not, and would be wrong if it is the second start that is undone.
2. *Format 27.* The gap was tried there, and undone: an older release has no refusal, so a disk of an undone start silently won over it. Without the gap a disk from before the start may outrank it, if the survivor had missed cold starts.
   This release then refuses that log, and an older one takes it. No number is right for both cases.
   The drawing was tried there too, and undone: an older release's only guard is that the later start has the higher view ids.
3. *A minority that was forced to start alone*, while the rest went on after all. It has removed them, so it is the whole of its own log's membership, and starts by itself. They are never offered that log.
   It cannot wait for them, since a forced start that stands leaves just the same disk. Only the advice of `status` was changed, which now speaks of two clusters.
4. *The paused leader of an undone start.* Its heartbeats name generations that the cluster has not reached, so the sound nodes stop as replaced. Nothing is lost. It was found last, and no fix was built: the groups of two such starts may tie.

Nodes that refuse a log have already promised the number of its group, and a cold start's safety needs that. So their next group outranks the undone one, which is good.
But it may also outrank a later forced start from a survivor that has missed it. The last refusal is the guard there too; that case was only reasoned.

**Test.** All are in `crates/sim/tests/log/forced.rs`. `nor_does_it_outrank_that_start_there`, `and_has_done_so_in_an_older_format`, `the_paused_leader_of_an_undone_start_stops_no_sound_node` and `the_lone_node_of_a_forced_start_that_was_undone_does_not_serve` are expected to fail. The simulator has no release without the refusals, so the first shows only the wrong order.
`nor_does_such_a_disk_outrank_that_start` fails without the gap, and `a_disk_of_a_forced_start_that_was_undone_after_several_views_costs_no_write` without the first refusal.
`of_two_forced_starts_the_one_from_the_later_group_is_kept` fails if the number is rounded, and `in_an_older_format_a_forced_start_that_was_undone_is_outranked_by_later_cold_starts` if format 27 has the gap.
`and_the_second_is_kept_if_both_are_from_the_same_group`, `even_if_the_first_was_forced_twice` and `in_an_older_format_a_disk_from_before_a_forced_start_costs_no_write` failed without the last refusal, before the million was drawn.
`a_disk_of_a_start_that_was_forced_twice_and_undone_costs_no_write`, `even_if_the_first_was_forced_three_times`, `nor_if_it_was_undone_with_older_copies` and `nor_if_an_empty_disk_has_taken_its_log` fail with the rule of 02036d95.
`nor_if_the_others_have_begun_a_forced_start_of_their_own` fails if any forced start counts as a part in this one, and `even_if_the_first_has_changed_its_members` if the million is not drawn.
`a_disk_of_an_undone_start_counts_once_it_has_caught_up` fails without the new mark, and `a_process_that_was_paused_in_an_undone_start_stops` without the stop.

**Review.** A tester attacked the first fix, at ba983b04. The first report's three variants kept every key, and so did the two of [bug 263](263-write-off-goes-to-a-node-that-keeps-out.md).
Four forced starts in a row held, as did eight under random faults in formats 27 and 28. So did a rollback, mixed cold starts and an upgrade, after a start that was not undone.
The tester found two regressions that lost data. The number was rounded to the next million, so two forced starts tied; and format 27 had the gap. Both are mended. The tester also found cases 1 and 3, which are older.
The mends and the last refusal were run through that tester's scripts.

A second tester attacked them at 02036d95, and found a regression that lost data. A start that was forced twice had added the gap twice. Once it was undone, a disk of it won a later cold start, where 6c73e848 had only stopped.
The sound nodes took its log, because that was recovered from a higher view than theirs. That tester found the changed tests as strict as before, by reading.
On three real processes, 0 of 100 new keys were left, both when old disks undid the start and when another forced start did (there the first was forced three times). Now both stop, and keep every key once that disk is erased.
The developer then swept 4,320 stories of three nodes in the simulator: one to three forcings, views on each side, three ways to undo, either end for the odd disk, and a slow or an empty disk.
That showed more losses: older copies, sound nodes that had begun a forced start, and a first start whose early views had failed. With the mends none loses a write.

A third tester attacked 804f5b69. A forced start that stands held: with five nodes, latecomers, empty disks, a removal, backups, beside the previous release, and in 44 rounds of interrupted forced starts.
That tester found three regressions of the drawing, each after an undone start that had drawn the higher million. After a rollback in format 27, a disk of it won in silence, where the older release used to stop.
A disk that was empty in it rejoined, but counted as lost at every later cold start. And a process that was paused in it was admitted, entered no view, and the next failure stopped the cluster.
All three are mended, and were run through that tester's scripts. The rollback stops again (3 of 3), and a further forced start then loses the new keys, as before the drawing. The disk counts (5 of 5 with the first start higher).
The paused process stops (5 of 5). If it is started again on that disk while the cluster is down, the cluster stays stopped until the disk is erased, and then has every key (2 of 2).

A fourth tester attacked those at e4d223f3. No sound node stopped in 37 rounds of forced starts that were doubled, paused and killed, and a renewed disk kept every key through two later losses.
But in format 27, with nothing drawn, an older loss was back: a paused process went on in a view of the same id, and 298 of 300 writes that it had acknowledged were lost. It now stops, and `so_does_one_whose_view_has_the_same_id_as_the_cluster_s` failed before. That tester also found case 4.
A fifth reran that loss at 5af36b95: the process stops, 3 of 3. No sound node stopped in about 110 faults after forced starts, or in 16 interrupted ones. In format 27, a paused process whose undone view has a higher id stays up, and is not ready.

**Cost.** The losses become the stops of [bug 235](235-old-leader-of-a-forced-start.md), and those are now more likely. A disk from either side of a forced start may stop a cold start, however long ago that was.
So may a node that only missed a forced start, until it is written off. If the odd disk outranks the rest, it is the sound nodes that keep out, and their coordinator remembers its log.
A write-off alone then may not end the stop, nor may erasing that disk while the others run. Stop every node, erase it, and start all; or restart the others without it, and write it off.
A node that missed a forced start and the last view before it may now keep out from that start's first view on, and not only from its second. So may one that took part only in an earlier try.
A node with an empty disk takes the odd log, and must then be erased again with the odd disk. A process that outlived an undone start may stop with exit code 3. From format 28 on, view ids after a forced start have up to eleven digits, or more after several.
An older release that coordinates a forced start skips no group. No format changes.

**Fix.** The forced start has gone, so no new fork can arise: [a salvage](../salvage.md) goes into a cluster of another identity. The two sides of an old fork [count as two clusters](../old-raft-files.md), and neither overwrites the other's disks.
A minority that an older release forced to start alone is still a cluster, and serves its own data if it is started.
The tests above went with it. In their place are `crates/core/src/views/tests/old_logs.rs`, and in `crates/cli/tests/operate/salvage.rs` `disks_from_both_sides_of_a_forced_start_are_never_mixed_and_each_side_can_be_had` and `a_new_cluster_on_the_old_addresses_refuses_the_old_disks_and_nodes`.
