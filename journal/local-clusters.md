# A thousand processes on one machine, with no daemon

**Decision.** `harbor cluster` has no supervisor: a cluster is its directory. Ports are claimed in a shared folder, processes are signalled through pidfds, and the faults in force are a file.

## The problem

Every benchmark and fault test stands on `harbor cluster`. Several clusters run at once. Their nodes are killed by
scripts that we do not control, and must come back at their old addresses. A flaw here looks like a flaw in Harbor.

We keep no supervisor: it would be one more thing to be paused or killed. All that is known of a cluster is in its
directory. That leaves three things that can go stale: ports, pids and injected faults.

## Ports

| Option | Fails when |
|---|---|
| Bind port 0, note it, close it | Any outgoing connection takes the port first. 1,000 nodes list 3,000 of the 28,232 ephemeral ports, and open thousands of connections as they start |
| Pass bound sockets to the children | A node is dead: someone must keep its sockets, and a kept listener makes it look paused, not dead |
| A loopback address for each cluster | A script passes only the port to `redis-cli` |
| **Ports outside the ephemeral range, claimed in a shared folder** | An unrelated server binds one while its node is down. The node then says so |

A claim is a symbolic link to the cluster's directory, so it lasts while the cluster is stopped, and lapses when the
directory is deleted. The folder itself stayed for ever, until we had `bench`, `demo` and `cluster down --release-ports` remove it
with its last claim. A plain `down` keeps the claim: the addresses are in the cluster's log, and must still be free at the next `up`. We chose by reasoning, and did not build the others.

## Pids

A pid file outlives its process, and a machine that starts nodes by the thousand soon reuses pids. Comparing the start
time and then calling `kill` still leaves a gap. We open a pidfd first and compare afterwards, so a signal reaches that
process or none. The pidfd also tells when *all* threads have gone. `/proc` shows a killed process as a zombie while
one of its threads may still be in a sync, holding the lock on the data directory.

For `bench` and `demo`, nodes die with their parent. To Linux the parent is the thread that started them, so a node
restarted by a short-lived thread would die with it. All nodes are started by one thread that never ends.

## Faults

Sending "isolate" and "heal" as commands goes wrong twice: a restarted node forgets its partition, and a paused one
misses its cure. So the faults in force are a file, and the command only says "read it again".

`rewind` needs an old disk, so `cluster up` copies each new node's. Those are 2 MB of preallocated zeros each; skipping
the zeros makes it 80 KB.

## The cluster file is part of the protocol

We took the file for a list of addresses, since the membership is in the log. It is more. Grow a cluster from one node to
three, and give the first node an empty disk, or the one that it had before the growth. All that it knows says that it
is the only member, so it serves alone, with old data. `cluster add` now ends by rewriting the file, which cures the
empty disk. The old disk was still wrong, in the simulator and then on real processes, until a cold start also waited for
every node of the file that its log has never heard of.

One window remains: between a change and the moment that the new file reaches a host, that host's node must not lose
its disk if the nodes that it knows of could start alone. The runbook says to copy the file at once.

## Measured

On a 32-core Xeon virtual machine with one virtio disk, shared with other work (load average 130 to 330), in a build
with `opt-level = 2`. The clusters held almost no data.

| | |
|---|---|
| `cluster up`: 600 nodes, 1,000 nodes | 3.5 s, 6.7 s |
| `cluster down`, 1,000 nodes, most of them paused | 0.26 s |
| `cluster up` again, 606 nodes, with their data | 2.4 s |
| `cluster start` of 299 wiped nodes, 8 at a time; then until all were `up` | 2.6 s; 1.3 s |
| `cluster add` of 10 to 600; `cluster remove` of 4 | 1.8 s; 0.9 s |
| An idle node among 1,000: resident memory, and the part of it not shared with the others | 15.3 MB, 2.9 MB |

`cluster down` kills. A graceful stop hands roles to the others, and when all stop, that is a storm of view changes
for nobody's benefit. It also means that every `down` and `up` tests recovery from a crash.
