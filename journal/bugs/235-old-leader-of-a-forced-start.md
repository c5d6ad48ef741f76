# 235. A node of an older release that leads a forced start may drop a slow survivor's log

**Status:** open

**Found by.** A developer, by reading. It is what is left of [bug 224](224-old-root-of-a-forced-view.md).

**How it showed.** In the simulator, a leader that speaks only format 27 makes a node like itself the root of a forced view. The old program's root has [bug 202](202-forced-view-does-not-wait.md).

**Cause.** The leader and the root both run the old program, and no message of format 27 lets a member refuse their plan.

**Tried.** `force-start` refuses while such a node answers, and a newer leader gives it no role. That leaves the library's `force_start`, which cannot see the others' releases, and an old node that starts just after the order and is elected.
To keep that from leading would change who may vote, in the middle of an upgrade.
A second gap is left of [bug 225](225-silent-survivor-is-written-off.md). No entry takes a write-off back. In format 28 a node's rejoining does, but an older program would not apply that.

**Test.** `not_even_by_a_leader_of_an_older_release` and `so_it_is_in_an_older_format` in `crates/sim/tests/log/forced.rs` are expected to fail.

**Review.** None, as there is no fix.

**Cost.** None.

**Known issue.** If a node of an older release leads a forced start, it may drop the log of a slow node. That takes the library's `force_start`, or an old node that starts while `force-start` runs. Give every node the new program first. Also, a node that one order did without, and that is back for the next, is still left out after 12 s of silence: in a format below 28, or if it did not have to rejoin. Copy the data directories first.
