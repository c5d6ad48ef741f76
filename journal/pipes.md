# Pipes: short packets through shared memory

**Decision.** A busy data connection between a role holder and a node on the same machine gets a **pipe** in each direction: a ring of 32 KiB in shared memory, and an event counter as its bell.
Whatever finds no room goes by the socket, which also still shows that a process has ended. The code is `net/pipe.rs`, `net/outlet.rs` and `os/ring.rs`. `local_sockets = false` turns it off with the Unix sockets, and so does TLS.

## The problem
A packet of 1.5 KB took about 6 µs to write to a Unix socket, without the wake-up, and 6 to read. Little of that is the copy. The kernel allocates a buffer, charges it to a group, and frees it on another core, all in cold memory.
A busy member has one packet each way in a tick, so that was 13 µs of a commit. [We had passed it over](wire-path.md#not-built) as no use between machines. But a cell is on one machine wherever machines have many nodes, and that is where packets are many.

## What it gains
`shift-change` on 600 processes, [measured as the hub's loop was](hub-loop.md#how-we-measured). µs a commit.

| One run each | All roles | A hub's loop | p50 / p99, ms |
|---|--:|--:|--:|
| Sockets only | 169 | 49.5 | 47 / 81 |
| Pipes | 160 | 45.3 | 41 / 58 |

Nodes that have a machine each gain nothing. Between machines, only the packets within a cell do.

## Options
| | Verdict |
|---|---|
| A ring for everything, with waits for room | A pack of 180 KB would take many trips, or each link megabytes. And a second way to be blocked |
| Markers that switch between ring and socket | They need room of their own in a full ring |
| **Each record says how many bytes had gone by the socket** | Nobody waits, and either way can be taken at any frame |
| No bell while the reader is awake or naps | It would save a member about 1 µs a packet. But a hub must then look at all its rings, and a mistake loses a wake-up. [Built later](usual-lines.md), for hubs |
| **A bell for each record, to which `epoll` listens** | The loop's way of sleeping is unchanged |
| A pipe for each connection, from its greeting | Members have dozens that carry a few handoffs. So it is offered at the 64th write |

## What it costs
- 64 KiB and two descriptors for each such link, at both ends.
- A little unsafe code, in one file. The reader copies a record out before it looks at it, and frames kept their checksums [until later](usual-lines.md). The memory's size is sealed, so no peer can make an access fail.
- The simulator does not run it. `net/tests.rs` mixes pipe and socket, both threads, full sockets and either end's death.

## Wrong guess
That reading a ring would cost next to nothing. A hub paid 2.5 µs a commit for it: each ring is on small pages of its own, and was last written by another core. It now prefetches all that have rung before it reads the first.
