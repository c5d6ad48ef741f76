# TLS between nodes

**Decision.** Each cluster has one authority, and each node a certificate of its own. We use rustls. It costs about a fifth more processor time for a commit, mostly on plain members.

## The choices
- **One authority for each cluster, one certificate for each node**, named `node-7.harbor`. A caller says in its greeting
  which node it is, and must hold that node's certificate. A certificate shared by all would have been simpler to hand out,
  but then any one node could vote as all the others. The name is the node's id and not its host, so addresses can change.
- **rustls with ring.** Its default provider, aws-lc, is a far larger C build. The price is no post-quantum key exchange.
- **No session resumption.** Links last for days, and a cache in each of a thousand processes would buy nothing.
- **The cluster's id and its secret are checked with or without TLS**, the secret by [a signature](strangers.md#peers-on-plain-tcp).
  Without TLS, packets can still be read and changed on their way, which is why the peer port stays on loopback unless told otherwise.
- We feed rustls from one large read of our own, as its own reads take 4 KB a system call.

We had feared its buffers: tens of KB for each connection would rule out a mesh of 600. But there is no mesh. A member
talks to its hub, its leader and a few neighbours.

## What it costs
The main job's load for each node (250 transactions a second, links paced at 3.5 ms), on two 48-node clusters side by side on
a busy 32-core Xeon virtual machine, one of them under `harbor bench --tls`:

| | in the clear | TLS |
|---|---|---|
| processor time a commit | 177 µs | 210 µs |
| hubs, cores | 0.73 | 0.78 |
| members, cores | 1.14 | 1.46 |
| median memory | 27 MB | 28 MB |

We expected the cost to follow the bytes, and so to fall on hubs. It fell on members, who encrypt little. Our guess is that
they pay for running more code on a cold cache at each wake-up; we have not confirmed it.

## What went wrong
A node without TLS that called one with it got no explanation. The server's alert is 7 bytes, shorter than our frame's
header, so the caller saw only a closed connection. It now recognizes the alert and says what is missing.

## A storm of reconnections
After a restart, 5,000 clients called a node with one core, which needs 4 s for them all. With a timeout of 1 s, 162 got in within 16 s, in 77,000 tries. Hellos were answered oldest first, so each just as its caller gave up, or after.

To pass over those who have left would not do by itself: the oldest who is still there has no time left either. So the newest hello goes first, after any later step of a handshake, and one whose caller closes leaves the line (`tls/handshakes.rs`).
All 5,000 then got in within 4.7 s, in 11,565 tries. Patient clients took 4.0 s, and 3.8 before. Each is one run, at a load of 60 to 100 from other work.

All four ports share the rule. The guest and HTTP ports had worked hellos out on their own threads, where the line was the kernel's, and could not be reordered.
The price is that an old hello waits for as long as newer ones keep the threads busy. Oldest first, all would wait then.
