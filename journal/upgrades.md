# Upgrades: one format number, raised by the operator, with a view

**Decision.** One number, the *format*, covers messages, data directories, Raft's state, stored values and backups. A build speaks a range of formats: its own, and at least the one before.
Raft records which one the cluster uses, and every node writes in that one, whatever it could do. `harbor cluster upgrade` raises it, once every member is up and speaks the newer one.
That begins a new view, so no view ever has two formats. Until that command, any node can go back to the old release. Whatever has been stored stays readable for ever.

## The problem
There were five version numbers: for the wire, the directory, Raft's file, the log's records and backups. Each had to match exactly. The wire's was at 25, so nearly every change had
been incompatible, and the only way across was a backup and a new cluster. Nothing failed if somebody forgot to raise one. And every build called itself 0.1.0.

## Options
These are choices of rule, so there was little to measure.

| Who decides what is sent | |
|---|---|
| Each link, at its greeting | Enough for a message between two nodes. But fragments, Raft's entries and objects are passed on and stored, and reach nodes that the writer never greeted |
| Nobody: encodings that skip unknown fields | A tag on every field of every message. An old node would also silently ignore what it must act on |
| The cluster, at a Raft entry | Nodes apply it at different times, so each change needs an argument for the moments between |
| **The cluster, at a view** | Data packets carry their view, and are dropped or held in any other. So the old and the new protocol never meet. It costs one view change |

| When it rises | |
|---|---|
| By itself, as the last node is upgraded | One step fewer. But the way back closes just as the new release first runs everywhere |
| **On the operator's word** | As in CockroachDB, Kafka and MongoDB. `harbor status` says so for as long as it is due |

| What notices a change | |
|---|---|
| Golden bytes for each message | Somebody must write a sample of some 200 variants, and remember to for each new one |
| Tracing the types with `serde-reflection` | Exact. But it must be given every nested enum, from inside each of three crates, since the types are private |
| **Reading the source with `syn`** | `crates/tidy` already does. It finds new types unasked. A mere rename trips it too, and is mended by hand |
| **Two real builds, and a backup of each format** | For what is packed by hand: blocks, fragments, buckets, the parts of collections, the hash of a key |

## How it works
- **Greeting.** Each end names the newest format that it speaks, and the oldest that it may still use. With none in common, both say so and hang up.
- **Raising.** Each answer to a heartbeat names the node's newest format. The leader proposes the order only if all are up and can follow it.
- **A race is harmless.** A node may be rolled back between its answer and the commit. It can read the entry, leaves the group before it enters any later view, and says why. It then counts as a failed node.
- **The directory** has the format in `identity.toml`. The driver raises that, durably, before it carries out anything that follows from the entry. An older build reads that file first, and touches nothing.
- **A backup** names the format of its view. A cluster that still uses an older one refuses it before it writes anything.
- **A new cluster** begins in the newest format of the node that founds it.

Nothing rewrites old data. A value can lie untouched for years, so readers of *stored* formats are never deleted. Only old writers, and the handlers of old messages, can go.

## How to change a format
1. In `crates/core/src/types/format.rs`, raise `NEWEST`, unless that was done since the last release. Put that release's commit in `formats/previous-build`.
2. Make the new shape tell itself from the old: a new variant at the end of an enum, a new `Kind`, a tag that was never written. A struct cannot change, so add one beside it.
3. Write the new shape only if `view.format` allows it. The control plane asks `state.format`, and the library `Inspect::format`. A feature that needs it must refuse until then.
4. If it is a new kind of value, add it to `crates/cli/tests/operate/support/samples.rs`.
5. Run `cargo test -p harbor-tidy` and `cargo test -p harbor-stm-cli --test operate upgrade`. The first run writes the new format's files in `formats/`, and fails to say so. Commit them, and note the format in the changelog.

The files of a released format change only with a rename. Those of an unreleased one may be deleted, and written again.
To drop an old writer, raise `OLDEST`, to no more than the previous release's `NEWEST`. The HTTP port's JSON is read by the releases on either side, so a new field there needs a default.

## The first change: format 27
We made one real change after pinning format 26, to see the mechanism carry it. Each entry of a checkpoint named its epoch, though nearly all in a block have the same. Now a repeat is one byte, in a tag that was never written.
That saves up to 3 bytes of an entry once a cluster has logged a million epochs. It is a small gain, and we did not measure it. We chose it because it is unforgiving: blocks cross the wire and lie on every disk,
and an old build would not refuse the new tag, but take it for epoch 0 and drop the object.

The change is ten lines in `log/block.rs`. With its test of the format removed, the two-builds test failed as it should: rolled back, the old build had lost a value.

## What is tested
The two-builds test starts five nodes of the previous build, with a bank's transfers on all of them. It replaces them one by one, and no other node may refuse anything. It rolls one back, and then cold-starts the old build on
the new one's disks, and the new on the old one's. It raises the format, checks that the old build is refused with its directory unchanged, and cold-starts again. The books and a value of every kind are checked throughout.

In seven runs, on a busy 32-core EPYC virtual machine, the longest wait on another node was 3 to 127 ms while a node was replaced (over 30 in only two of 42), and 9 to 37 ms while the format rose.
That is five clients and little data; `--nocapture` prints it. We have not upgraded a large cluster.

Not covered: a change of *meaning* with no change of shape shows only if that test happens to exercise it. The simulator runs one build, which plays the older by using its format. There the format rises under load while the leader dies, a home and its standby are wiped, or the power fails.

## What we got wrong
- A node that met a format that it did not speak stopped its process. The test that garbles messages then stopped healthy nodes with one bad byte in a snapshot. Now such a log is refused like any other unsound one.
