# Founding: one cluster never becomes two

**Decision.** An empty disk founds a cluster only if it was asked to, once. An id is never used again. And a cluster grows only so that no minority
of its members can start an earlier membership, whatever their disks and files say. Past that bound the operator gives a word, since no rule can do without one.

[Removed nodes](removed-nodes.md) later widened rule 4 to removals, and made rule 6 needless. What is said of them below, and the model's figures, are from before that.

## The problem
A cluster grows from one node to three. Node 0 is then a minority, and the first promise lets its disk be emptied or put back. But on such a disk node 0 is
the whole cluster, and needs nobody. Only its cluster file said otherwise, and that failed in three ways: [an old file](bugs/02-emptied-founder.md),
[one that calls the others joiners](bugs/03-interrupted-add.md), and [one whose ids the old log had seen off](bugs/04-reused-ids.md).
We mended those by heeding every member's file. That left [bug 101](bugs/101-old-disks-with-old-files.md): a host that is put back as a whole has an old file too.

## The rules
1. **Founding is asked for.** `harbor found` leaves a mark in an empty data directory, and the node removes it as it enters its first view. A cluster is
   founded only if every node of the file has the mark. `harbor node` with no flags, `Harbor::open` and `cluster up` leave it when they make up a new
   cluster's id. So does the first start of each node from a `Config::new`.
2. **An id is used once.** The leader strikes removed ids from an order to add. So a log of any age is right to ignore a node that it has seen off.
   `add` asks the cluster which ids it has known. A removal is logged even if the node was never added.
3. **Joiners become members only once every member that stays has stored the order.** So a disk that does not know of them was put back, and counts against f.
   The leader logs who has stored it, so a new leader need not ask again.
4. **A cluster has at most twice as many members as the fewest that could ever start it.** A membership of M can start on M nodes, or on M - 1 if M is even and over 2.
   So 1 may become 2, 2 may become 4, 3 and 4 may become 6, and 600 may become 1,198. Those few are then more than f.
   With `--old-copies-destroyed` the joiners come in anyhow, and the figure begins again from the membership that they join.
5. **A cold start waits for the joiners that the log names,** if the members could be a minority by now. The change was on a majority of the M members' disks.
   They can all have forgotten it only if ⌊M/2⌋ + 1 is a minority of M + J. So one joiner is not waited for. Two are, if M is odd, and three always.
   That holds only with all M disks here. If a member is missing or blank, every joiner is waited for.
6. **Whoever is written off counts against f, even if it was removed,** and so does a removed node that is started on an empty disk. `write-off` refuses a node that its cluster file has dropped.

Two more rules keep no promise. They catch an operator whose word was wrong.
- The coordinator of a cold start waits for the members of every file of those who are there, and for their joiners as in rule 5.
- A branch is refused when it shows. Every node that has the cluster's log was named in it first. So if the most advanced log has never heard of such a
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

**We took this to mean that bug 101 had no fix. That was a wrong guess.** The second history needs A to become a minority, and the cluster can refuse that step.
The word is then asked once, at the `add`, and not at each power cut. A disk that was copied between `harbor found` and the first view is such an old copy too.

## Write-offs
Rules 3 and 4 were first checked without write-offs. With them there is a second cluster, if a removed node may be written off for nothing:
grow 3 to 6, remove node 0, put back the disks of 1 and 2, and write off 0, for which they wait. Two disks of five have failed.

| Option | Verdict |
|---|---|
| Take one off the figure at each removal | The removal itself then breaks the bound, as above, and the removal of a dead node cannot be refused |
| At most ⌈M/2⌉ newcomers to any earlier membership of M, while most of it remains | By hand, it closes the case above. But 3 could only become 5, and could then replace none of the first three. It needs a record of each membership |
| Any rule on growth | **None is enough.** The model needs one removal and no growth: 4 become 3, the removed node is started empty, one disk is put back, and one member is spared |
| **Count the removed node against f** | It takes an old cluster file and the operator's own act. Those written off were always counted, and the command can check its file |

The model takes a write-off for the operator's act at the start in question. The code at first also heeded one that it found in the log, so two old disks [could start by themselves](bugs/355-remembered-write-off.md).

## `replace`
A dead member cannot store the order. We meant to remove it first, but 3 would then pass through 2, and could later grow only to 4.
So rule 3 spares those that leave. `replace` orders the add, waits until the joiner is ready, and orders the removal. Both then take effect in one change, with one pause.
The same serves a cluster that is as large as it may be. Beside a member that runs, and with room, the joiner comes first, as before.

## A cluster from an older format
Formats 26 to 28 kept no smallest size. But they kept the last order about each node, and a member that no order has ever named was in every membership.
The figure is that of those members, and at least 1. A cluster that has never changed gets its true figure. One that has written off or replaced members gets too small a one, and is asked for the word sooner.
A cluster that is past its bound already serves, and may replace members. Nobody has given the word for its old copies, so the changelog asks for them to be destroyed.

## How we know
`crates/core/tests/model/growth.rs` founds a cluster of any size. A step is an order to add, with or without the word; the withdrawal of a joiner; or a change that takes in any of the joiners and drops any members.
In each state it looks for a start from an earlier membership, with every file old, one member spared, and a minority emptied, put back or written off. It uses the real functions of `quorum.rs`.

| Nodes | Steps | States | |
|--:|--:|--:|---|
| 5 | 6 | 1,512,074 | |
| 7 | 4 | 2,498,248 | |
| 8 | 4 | 15,345,365 | By hand: `--ignored` |
| 7 | 5 | 53,116,742 | The same |
| 5 | 4 | 27,715 | The word is broken, and the coordinator has the newest file |

None has a second cluster. Twelve weakened rules each have one: among them no rule 3, no bound, a bound one higher, a figure that forgets the spared member or a shrinking, and a broken word.
Since no file is heeded, we took out the exchange of files between nodes. That weakened the guard against a broken word, so it is back:
a node's presence carries the ids of its file that its own log does not place. `old_disks_heed_the_file_of_any_one_of_them` fails without that.

Our first model forgot that a *spared* member makes a start wait for every joiner, and it found a second cluster: 4 become 5, one has only the order, two are put back to it, and the fourth is spared.
The code had that rule for another reason. It is now one of the twelve.

The model leaves out the branch that shows, and the moment between a change's recovery point and its new voters. A start from there waits for both memberships, so it needs more than a start from either.
`crates/core/src/views/tests/growth.rs` and `founding.rs` run the real code, and `crates/cli/tests/operate/growth.rs` real processes.

## Limits
- The word is not checked, and covers copies that are made until the joiners are members.
- If it is broken, only a newer file helps, on any node of the start. Disks that are put back with all their files [cannot be told](#what-cannot-be-told). An embedded node has no file that it could read again.
- A branch that shows cannot undo what it has answered. One whose log is not the further on is left to the checks of logs and generations, which need a leader.
