# 225. A forced start drops the log of a survivor that falls silent for 12 s, and reports success

**Status:** fixed

**Found by.** A tester. It is what is left of bugs [187](187-cut-off-after-its-order.md) and [202](202-forced-view-does-not-wait.md).

**How it showed.** Two disks of three were emptied. The third node had every write, and was killed or cut off for 30 s once the forced view had begun. After 12 s the command said that the cluster serves, and 0 of 300 keys were left, in 5 runs of 5.
The node then dropped its log. An absence of 5 s loses nothing. Before the fix of bug 202, 1 s was enough.

**Cause.** The names in the order bound only the coordinator. Once the group was founded, the leader wrote off any member after 12 s of silence. Three more timers did the same:
the root's in format 27 (which a second tester showed with a disk that stalls), the coordinator's if the order named nobody, and the command's, which chose new names if its coordinator died.

**Fix.** Only the operator gives a member up. The leader leaves out none that the cluster's state does not list as written off (`views/leader/survivors.rs`), and the root waits for all others in any format.
A forced founding lists those that are absent. A later order lists those that it does not name (`views/requests.rs`), and so does `write-off`. The command names every member but those that it has said it will do without, and never drops a name.
An order with no names, as the library's, founds one group at most, and waits for all that were heard in the 12 s before it. `status` says whom the leader waits for. Who may vote, coordinate or count is unchanged.

**Test.** In `crates/sim/tests/log/forced.rs`: `a_forced_start_keeps_a_survivor_that_takes_half_a_minute_to_restart`, `a_survivor_that_an_order_names_is_kept_whenever_it_falls_silent`,
`a_forced_view_of_an_older_format_waits_as_long_for_a_report` and `a_member_that_was_missing_is_counted_on_once_it_is_back`. In `crates/core/src/views/tests/cold_start.rs`: `but_not_by_the_same_order`.
On real processes: `a_node_that_dies_once_it_has_its_order_is_still_counted_on`. Each fails without the fix, and the testers' scripts keep every key. Five older tests demanded the timers, and [now give the order](../changed-tests.md).

**Review.** A tester attacked it. 69 random forced starts, with absences of up to 28 s, lost no key. Two finds, each with a command that had failed before, became bugs [252](252-failed-forced-start-drops-later-writes.md) and [253](253-write-off-is-not-taken-back.md).

**Cost.** If a survivor dies for good, the command gives up after a minute, and must be run again. The library's caller must write off a dead member that has joined the leader. No message has changed.
