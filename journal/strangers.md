# Strangers, descriptors and greedy clients

**Decision.** Nobody who has not proved who they are can exhaust a node, and no client that has can make it buffer without bound.

- **Descriptors are shared out once**, from the process's real limit (`config/descriptors.rs`). The disk and the links come first. Of the rest,
  the Redis port gets half, and the HTTP port and the peer port's strangers an eighth each.
- **A full port closes its oldest stranger**, and lets the newcomer in. A stranger is a connection that has not yet proved who it is.
- **TLS handshakes are worked out off the node's loop and the Redis port's,** and a long chain of certificates is refused unread.
- **A lack of descriptors is no failure of the disk.** Opening a file waits, for the program around a node can use them up too.
- **All that passes before a Redis login is charged**, in both directions: 4 KiB each, and 4 MiB that strangers share among themselves.
- **Nothing that can be overheard lets anyone act.** On plain TCP, peers answer a challenge. The operator signs each change.
- **Running scripts and replies that wait for their commits share 1 GiB.** A body that finds no room gives up, and its connection waits for some. It is never refused.

Figures are from a 32-core Xeon virtual machine, loaded by other work.

## What was wrong
| | Before | Now |
|---|---|---|
| 1,074 silent connections to a node with 1,024 descriptors | It stopped: "the disk failed" | It serves |
| 2,100 silent connections to the peer port | A peer's call was not answered until theirs timed out | The peer gets in at once |
| 90 strangers that send `a\n` and never read | 1,713 MB | 35 MB |
| A peer's conversation, recorded on plain TCP and played again | Its packet was accepted | Refused |
| The header of `harbor status`, overheard without TLS | It could restore, back up and give commands | It can look |

Each port had a limit of its own, and each limit was sensible alone. Nobody had added them up, and no test lowered `ulimit -n`.
The tests of buffers all logged in first. The last two rows were known, and excused because such a network is "trusted"; but
with `clients = false` the operator's token crossed the very network against which the nodes used TLS, whenever anyone opened the web page.

## Who must go
| Option | |
|---|---|
| Stop accepting while full, as we did | Idle connections keep everyone out, for as long as someone renews them |
| Close the oldest only once it is a second old | A flood then fills the kernel's queue, and real callers wait behind it |
| A small cap on Redis strangers | A pool that opens 2,000 connections and then logs in on each would lose half |
| **Close the oldest when the port is full** | To push a real caller out, one must fill the whole port within its handshake |

## Peers on plain TCP
Each hello is signed with the cluster's secret, which replaces the fingerprint. A challenge costs a round trip before the first
packet, so it is used only where nothing else vouches for the other end. TLS has certificates, and on a Unix socket the kernel says that the
caller is our own user. So neither a production cluster nor 600 nodes on one machine pay a round trip.

## The operator
A change is signed over its node, path and body, and over a challenge that the node gives to that connection for one request.
Signing the time would save a round trip, but then clocks must agree, and a restarted node would forget what it had seen.
The hooks of a test cluster still take the token, because a paused node must find its orders when it wakes.

## Replies
`MGET big big ...` is 240 bytes that ask for 60 MB. Socket buffers were bounded, but replies on their way to them were not.
Refusing would be simple, but a full node must make callers wait. A body cannot wait while it holds keys, so it aborts, and runs
again once its connection has room for the largest reply. That costs one more run, and only while the room is short.
With 600 such clients behind one counter, a node's peak fell from 5.9 GB to 3.6.

**Wrong guess:** that this was all. With no counter to put the bodies in line, the peak fell only from 38 GB to 22, because each body
had a thread, and built its reply before it asked for room. With [few threads for bodies](running-bodies.md) it was 2.4 to 2.8 GB.

## Under a flood
Three nodes on plain TCP, each with 1,024 descriptors. For 14 s, two of them were sent 1.15 million connections, silent or with rubbish,
on all three ports, while the third was killed and restarted. It rejoined. Six clients that logged in afresh every 20 commands
had 11,600 increments acknowledged and no error, and the counter agreed. The two held about 750 descriptors, and 68 MB at most.

## Still open
- Without TLS, whoever can *change* traffic can take over a link after its greeting, and a backup or a password can be read on its way.
- A flood of new connections can still push out a slow caller. Sharing places fairly among addresses would help, and is not built.
- Several nodes in one process each take a whole share of its descriptors.

## The operator's key
Every node holds the secret, so a removed machine could give commands with it. They are now also signed with a key that no node holds. [Bug 1208](bugs/1208-removed-node-keeps-its-rights.md) has the options.
