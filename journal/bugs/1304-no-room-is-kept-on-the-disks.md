# 1304. No room is kept on the disks, so writes can stop every node

**Status:** fixed

**Found by.** The author of [the checks of room](../room.md), by reading.

**How it shows.** Ordinary writes and restores are taken until the disks are full. Equal disks fill together, and all their nodes stop. A rewrite can end so too, if another program takes the space after the check, or if nodes in separate containers each counted the same space. So can a checkpoint, on a disk with far less room than its home's, unless the view began with that member's restart or with a change of members. And a rewrite does not wait for every report, so a short member that reports late fills its disk.

**Cause.** Room is measured only before a rewrite or a checkpoint, and never reserved.

**Tried.** Each member told its hub how large its log could grow. Writes that add data were refused, as at the memory limit, once no majority had room for the log's budget and a margin: about four times the data.
That refused a cluster whose disks were half empty, which `bug_861_a_rewrite_that_cannot_fit_waits_for_room_while_the_old_members_serve` forbids. And a look every 2 s came too late for this bug's own test. It was taken out.

**Fix.** Members report their room, and three steps follow as it runs out ([the reasons](../room.md#in-a-live-view)). The log's budget shrinks. Then writes that add data are refused, as at the memory limit. Then so are all writes that remove nothing, until a checkpoint has made room. A refusal begins only when the members that have room are no majority. `status` names those that are short.

| Elsewhere | Verdict |
|---|---|
| A restore | Its data is refused once the disks are full. At first [so was its abort](1740-full-disks-refuse-the-end-of-a-restore.md) |
| A checkpoint, a late report | [1421](1421-catching-up-fills-other-disks.md), [1420](1420-rewrite-skips-a-late-report.md) |
| A minority's disks fill | Those nodes stop, as at any failed write. One disk must not stop all writes |
| Another program takes the space between two looks, or during a rewrite | The node stops. That is part of [1743](1743-restart-fills-disks-that-refuse-writes.md) |
| A burst, containers, a view's beginning | [1741](1741-burst-outruns-the-reserve-on-the-disks.md), [1742](1742-containers-count-the-same-space.md), [1744](1744-one-short-disk-refuses-as-a-view-begins.md) |

**Test.** `writes_that_do_not_fit_on_the_disks_stop_no_node`, and the two on disks that are nearly full, in `crates/sim/tests/log/room.rs`.

**Cost.** Data is refused once a member's disk cannot hold one and a half times its share, and 12 MiB. Near that, checkpoints write up to eight times what transactions do.
