# Upgrades: a build speaks one format, and reads all that was ever stored

**Decision.** One number, the *format*, covers messages, data directories, Raft's state, stored values and backups. A build speaks exactly one. Builds of one format are replaced node by node, under load.
To change format, the operator stops every node, installs, and starts every node. Whatever has been stored since format 26 stays readable for ever. [`formats/`](../formats/README.md) says how to change a format.

## The problem
At first there were five version numbers: for the wire, the directory, Raft's file, the log's records and backups. Each had to match exactly. The wire's was at 25, so nearly every change had
been incompatible, and the only way across was a backup and a new cluster. Nothing failed if somebody forgot to raise one.

So for formats 26 to 28 we built rolling upgrades. A build spoke a range of formats. Raft recorded the one in use, and `harbor cluster upgrade` raised it, with a new view, once every member could follow.
That worked: in seven runs of five nodes on a busy 32-core EPYC virtual machine, clients of the other nodes waited 3 to 127 ms while one was replaced, and 9 to 37 ms while the format rose.

But every fix that needed a message then had to leave the faulty behaviour in place for the older format. After one round of fixes the source asked for the format in 34 places, in 29 files.
One known loss of data needed a node of an older release to lead. No message could lose a field or a variant, which ruled out any redesign of the protocol. And nothing had been published, so nobody had used it.

## Options
These are choices of rule, so there was little to measure.

| Who decides what is sent | |
|---|---|
| Each link, at its greeting | Enough for a message between two nodes. But fragments, Raft's entries and objects are passed on and stored, and reach nodes that the writer never greeted |
| Nobody: encodings that skip unknown fields | A tag on every field of every message. An old node would also silently ignore what it must act on |
| The cluster, at a Raft entry | Nodes apply it at different times, so each change needs an argument for the moments between |
| The cluster, at a view, on the operator's word | Formats 26 to 28; commit 7147bca1 has the code. No pause, and a way back until the word is given. Two protocols in one program |
| **The build** | One protocol. A change of format costs a cold start, and the only way back is a backup |

| When a directory is marked as the new format's | |
|---|---|
| As the node opens it | Simplest. But whoever replaces one program out of habit has then lost that node until all are replaced |
| **Before the node's first write** | It writes nothing until it meets a peer, and old peers hang up. So that mistake can be undone |

| What notices a change to what is stored | |
|---|---|
| Golden bytes for each type | Somebody must write a sample of each variant, and remember to for each new one |
| Tracing the types with `serde-reflection` | Exact. But it must be given every nested enum, from inside each of three crates, since the types are private |
| Reading every serialized type with `syn` | Formats 26 to 28: three files, of 1,080 lines. Each change to a message tripped it |
| **Reading only the stored types, and all that they contain** | A message that shares a stored type cannot change it unnoticed. We copied only the Raft file's types, which had to change. The log's head still shares `Progress` with the wire: a copy would guard nothing that the pin does not |
| Building the previous commit in the test | Formats 26 to 28. It needed the git history and minutes of compiling, and covered one older build |
| **Real directories and backups of each format** | For what is packed by hand. They take 4.4 MB, nearly all of it parity, which does not compress |

## How it works
- **The greeting** begins as it always has, with a range of formats, which is one wide. Either end hangs up on another, and an old build does so in its own words.
- **A command** on the HTTP port names its format, and so does each answer, the challenge before a command included. Both ends check, because an old node would not: the step of a restore that asks a question has the number by which an old node finishes one.
- **The directory** has the format in `identity.toml`. An older build reads that file first, and touches nothing.
- **The first start** on old files is an ordinary cold start. Its recovery logs the whole state afresh, as for a change of members. Old segments go only after that recovery point, so a crash merely repeats it.
- **Values are not converted.** One can lie untouched for years, so the readers of old receipts, markers and strings stay.

## What is tested
Ten clusters were written by the real programs of formats 26, 27 and 28, and killed under load: of one node and of seven, after a forced start, after changes of members, and after two rolling upgrades.
Each is opened on real processes. Every acknowledged value is read, by Redis and by the library, before and after another cold start.
One of each format is also put on disks that forget what was not flushed. The power is cut after 10 ms, and then a fifth later at each start, until one has served: about 12 cuts for one node and 23 for several. After every cut, a directory is either unchanged or marked.
Others start with the disks of a minority emptied, or with each node in turn killed as it enters its first view.

Not covered: old programs do not run in the tests, so that they refuse a marked directory and a new peer was checked only by hand. No old directory is large, or holds an unfinished restore.

## What we got wrong
- At first only changes and their challenges named a format. Against real nodes of format 28, the new `status` then said "Format 29", and `cluster remove` waited in silence. So every answer names it.
- We meant to pin five nodes with k over 1. Five always get k = 1, so the erasure-coded clusters have seven.
- A hub used to repeat the news of a fencing, for members of format 27, which did not ping it. We tried to keep the test of that for format 29, with cuts of 0 to 60 s, reset links, and the member's control lane held. The member found out by itself each time, so the reminders went.
- In format 27 a checkpoint's entry could leave out its epoch, by a tag that was never written. An old build would not have refused that tag, but taken it for epoch 0 and dropped the object. So a new tag needs a new format, even where nothing fails to parse.
- A node that met a format that it did not speak stopped its process. The test that garbles messages then stopped healthy nodes with one bad byte in a snapshot.
