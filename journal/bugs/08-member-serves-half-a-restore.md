# 8. A member that the operator's file lacks serves a half-restored state

**Status:** fixed

**Found by.** A reader of the views and the operator's commands, at 86b2857.

**How it showed.** The operator's file was from before a node was added. That node served part of the backup, and the restore overwrote a write that it had acknowledged.

**Cause.** The command told the nodes of its own file to look for the marker. Nothing told the others, or those with no `metrics` address.

**Fix.** A restore writes its marker, asks for a new view with `Reason::Restore`, and commits once in that view before it writes a key. A node that enters such a view,
or has missed a view, looks for the marker before it serves. A node in an older view can neither commit nor read. Transactions and pages that were asked for earlier look too.

**Test.** `a_restore_shuts_out_the_clients_of_nodes_that_nobody_told` in `crates/harbor/tests/library/backups.rs`.
`a_backup_of_three_nodes_is_restored_into_one_only_if_that_is_empty_or_may_be_overwritten` asserted that a program cannot restore into three nodes. It now asserts that it can.
Without the fix another node commits in the middle of the restore. The first reproduction no longer shows.

**Review.** In the [races of bug 7](07-restore-joins-another.md), a client on each node read large lists throughout, and never saw part of one. Calls that a hub runs were checked by reading only.
The refusal in an older format had no test. The test of upgrades now checks it.

**Cost.** One change of view for each restore. A new complaint and a new reason in format 28, so a cluster of several nodes in an older format refuses a restore until it is upgraded.
After a view that a node has missed, or one that was assigned around dead links, its open transactions and its next one also read the marker.
