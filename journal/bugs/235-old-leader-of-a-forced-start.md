# 235. A node of an older release that leads a forced start may drop a slow survivor's log

**Status:** fixed

**Found by.** A developer, by reading. It is what is left of [bug 224](224-old-root-of-a-forced-view.md).

**How it showed.** In the simulator, a leader that speaks only format 27 makes a node like itself the root of a forced view. The old program's root has [bug 202](202-forced-view-does-not-wait.md).

**Cause.** The leader and the root both run the old program, and no message of format 27 lets a member refuse their plan.

**Tried.** `force-start` refuses while such a node answers, and a newer leader gives it no role. The library's `force_start` now fails while such a node is connected to its own, as an old leader is (`harbor/src/admin.rs`).
That leaves an order that is given at an old node, and an old node that starts or connects just after the order and is elected.
To keep that from leading would change who may vote, in the middle of an upgrade.
A second gap is left of [bug 253](253-write-off-is-not-taken-back.md). An older program would not apply the entry that takes a write-off back, and the library's order names nobody.
A third is left of [bug 252](252-failed-forced-start-drops-later-writes.md). The first order stands, so a latecomer held it up only while it answered. Now one that keeps out has the leader take its write-off back (`views/joining.rs`).
The start then waits for it, even if it restarts or falls silent, until a new order gives it up. That needs format 28, a leader that has offered it the log, and a start that has no recovery point yet.
And a latecomer knows that it is ahead only from its Raft files, which note an opened view a moment late.
A fourth: disks that are put back also forget the group numbers that they promised. So a disk of the undone start that is not put back may outrank the cluster's log in every later cold start.
The others now refuse its log, which turns a loss into a stop. To pass that log over, a census would have to rank logs by more than their position, which every cold start's safety rests on. That was not tried.
The coordinator remembers that log, so a write-off may not end this stop. Erasing the disk does, with every node stopped. So does a write-off after the sound nodes have restarted without it.
A fifth came with that refusal, and a tester found it. A cold start voids the view, so a forced start that has served looks like one that may not have opened.
A node on a disk from before it keeps out, and the cold start waits for that node. It need have no later writes, if the log's history no longer shows its last view.
A write-off ends the stop. A node that only missed the forced start may cause it too. The fourth and the fifth could still lose data; [bug 257](257-old-disk-outranks-a-forced-start.md) says what is left of that. The refusal stays, since data was lost without it. Only the advice was changed.

**Test.** `not_even_by_a_leader_of_an_older_release`, `so_it_is_in_an_older_format`, `nor_does_it_stop_the_next_cold_start` and `a_disk_from_before_a_forced_start_that_has_served_does_not_stop_a_cold_start` in `crates/sim/tests/log/forced.rs` are expected to fail.
`a_latecomer_with_later_writes_is_kept_though_it_restarts` and `or_falls_silent_until_a_new_order_gives_it_up` there, and `the_library_forces_no_start_beside_a_peer_of_an_older_release` in `net/tests.rs`, fail without the two changes.

**Review.** A tester attacked the first of those two changes, and it held. A latecomer that kept out and died holds the start up, and a second order gives it up. The library's check was only read.

**Cost.** `Admin::force_start` returns a `Result`. A latecomer that has kept out holds the start up even after it is stopped, until the order is given again.

**Fix.** The forced start has gone, and a build speaks one format, so no older release can lead. [A salvage](../salvage.md) uses every disk that it is given, and writes to none, so a latecomer only means a second salvage.
The tests above went with it. In their place are `one_new_disk_among_old_copies_gives_the_later_views_writes` in `crates/sim/tests/log/salvage.rs`, and `a_forced_start_that_has_failed_does_not_hide_the_later_view_of_a_latecomer` in `crates/core/src/log/salvage/lineage.rs`.
