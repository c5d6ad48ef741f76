# Founding: one cluster never becomes two

**Decision.** An empty disk founds a cluster only if it was asked to, once. An id is never used again. A cold start heeds every sign that the cluster
has grown: in the log, and in the cluster file of any member. One case is left, and no rule can close it.

## The problem
A cluster grows from one node to three. Node 0 is then a minority, and the first promise lets its disk be emptied or put back. But on such a disk node 0 is
the whole cluster, and needs nobody. Only its cluster file said otherwise, and that failed in three ways: [an old file](bugs/02-emptied-founder.md),
[one that calls the others joiners](bugs/03-interrupted-add.md), and [one whose ids the old log had seen off](bugs/04-reused-ids.md).

## The rules
1. **Founding is asked for.** `harbor found` leaves a mark in an empty data directory, and the node removes it as it enters its first view. A cluster is
   founded only if every node of the file has the mark. `harbor node` with no flags, `Harbor::open` and `cluster up` leave it when they make up a new
   cluster's id. So does the first start of each node from a `Config::new`.
2. **An id is used once.** The leader strikes removed ids from an order to add. So a log of any age is right to ignore a node that it has seen off.
   `add` asks the cluster which ids it has known. A removal is logged even if the node was never added.
3. **A cold start waits for every member that any file lists,** unless the log has seen it off. The coordinator asks for the file of each member whose checksum differs from the log's.
4. **It waits for joiners too,** of any file or of the log, if the members could be a minority by now. The order to add was on a majority of the M members' disks.
   They can all have forgotten it only if ⌊M/2⌋ + 1 is a minority of M + J. So one joiner is not waited for. Two are, if M is odd, and three always.
   That holds only with all M disks here. A member that is missing or blank may have been replaced, and then every joiner is waited for.
5. **A branch is refused when it shows.** Every node that has the cluster's log was named in it first. So if the most advanced log has never heard of such a
   node, it is a branch. A cold start then refuses. A running node stops, if it hears such a node whose log is behind its own: as a leader, or asking for a cold start.

| Where the mark could be | |
|---|---|
| In the cluster file, or beside it | It is copied with the file, and comes back with an old one |
| A flag of `harbor node` | It stays in the unit file, and is given at every start |
| A command to the running nodes | As safe. But an embedded node may have no port, and every launcher would need a second step |
| **In the data directory** | It is lost with the disk, which is the point |

## What cannot be told
Take all the members of some earlier time, with their disks and files of that time, from before an `add` began. Call them A.

| | The cluster never grows | It grows |
|---|---|---|
| At noon | A stops | A's disks and files are copied |
| Later | | Others join, until A is a minority. They acknowledge a write. A stops, and the copies are put back |
| Then | A starts | A starts. The others are slow, or cut off |

A reads the same bytes in both, and gets the same messages: none from outside. In the first history every member is up on its own disk, so it must serve.
Whatever makes it serve there makes it serve in the second, without the write. Waiting does not help, since the others may be slower than any limit.
A clock does not, since A may have been off for as long. Only something that is not put back would: a witness outside the cluster, a counter in hardware,
or the operator's word at every start after a power cut. The last would end the promise that a cluster comes back by itself.

A disk that was copied between `harbor found` and the first view is such an old disk too. This is [bug 101](bugs/101-old-disks-with-old-files.md).
A waits if half its disks are empty, or if one of its files or disks names a newer member, or enough joiners for rule 4. The same proof covers a little more:
- A less a member that it may spare or write off, since it must start without that one in the first history too.
- A disk of A that was not put back, but was off while the cluster grew.
- Files or disks that name too few joiners for rule 4, if a later `add` has made A a minority.

## How we know
`crates/core/tests/model/growth.rs` founds a cluster of any size, grows and shrinks it, and puts a minority of disks back to any earlier state. It checks five nodes
with two changes, and seven with one. It uses the real `may_hide_growth`; the other rules are written again there. Each of four weakened rules is caught,
and so is the case above. It leaves out rule 5, joiners that only the log knows, write-offs, the erased disks of removed nodes, and the steps of a change. `crates/core/src/views/tests/founding.rs` runs the real code.

## Limits
- Rule 3 needs format 28. Before that, only the coordinator's file counts, so the others take their turns only if all files agree. Rule 2 needs a leader of this release, and does not undo ids that were used again before.
- `add` asks for the file to be copied to the old hosts first, but does not check it. An embedded node has no file that it could read again.
- Rule 5 cannot undo what a branch has answered. A branch whose log is not the further on is left to the older checks of logs and generations, which need a leader.
  So is any branch of a cluster that has ever been forced to start, while the rest have no leader.
- The disks of removed nodes are outside the promise. Erase them.
