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
