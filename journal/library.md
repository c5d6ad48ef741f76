# The library's front

**Decision.** `Harbor` has twelve methods to start, use and stop a node, and two handles: `inspect()`, with plain types of its own, and `admin()`.
What only our other crates need, the protocol's layout among it, is in the hidden module `harbor::internal`. Injected delay and faults are built only with
the feature `faults`. The backup's format, saving and restoring are in `harbor::backup`. The layers of the crate are listed at the top of its `lib.rs`.

## The problem
A review counted 35 public methods on `Harbor`, five of them for one caller each. `View`, `Status`, `Counters` and `Command` were public, so any change to
the protocol changed the API. Every packet of a production node passed the injector's checks, and a queue on each side. A program that embedded Harbor
could take a snapshot, but could not write the file that `harbor restore` reads.

## Choices
| Question | Chosen | Not chosen |
|---|---|---|
| Where our own crates get the protocol's state | One hidden module, and `harbor.internal()` | Plain copies of `View` and `Status`: `harbor status`, `top` and `why` use most of their fields, so the copies would be the layout again. A feature: the Redis layer and the admin port both need it, so it would always be on |
| How injection leaves the send path | `net/injection.rs` has the held packets and the rules. Without the feature it is absent; with it, a node looks at one flag until it has a `[network]` section or is given a fault | A wrapper round the sockets: which end adds the delay depends on the packet and on the roles |
| A build without the feature meets `[network]` | It refuses to start | Ignoring it: the experiment would measure no delay, and not say so |
| Restoring from a program | One call on a cluster of one node; the steps of `Restore` on a larger one | One call everywhere: the other running nodes must be told to refuse clients, and only the program can reach them |

Packets are the same in both builds, so they can share a cluster.

## Is it slower?
Not that we could see. `workloads/small.toml`, which injects delay, with and without these changes alone, in turn, on seeds 1 to 4. A 32-core Xeon, loaded by other work.

| | p50, ms | p99, ms | Processor time for a commit, µs |
|---|---|---|---|
| Before | 14.8, 13.9, 13.9, 14.1 | 25.2, 18.1, 17.5, 19.4 | 515, 600, 605, 579 |
| After | 14.1, 14.3, 13.9, 13.9 | 19.0, 22.4, 17.1, 17.8 | 592, 564, 603, 599 |

We did not measure the path without injection, nor a caller that blocks.

## Libraries
| Our code | Verdict |
|---|---|
| `epoll`, `eventfd`, `timerfd`, the clock, timer slack, `madvise` | `rustix`. Of the 12 `unsafe` blocks in what is now `os/`, two are left, both for `epoll_pwait2`. `rustix` makes that call only with its feature `linux_5_11`, which would bind every program that links Harbor to that kernel. Without it, waits are whole milliseconds |
| A pending result | `futures-channel`'s one-shot channel, and `pollster` to block on it. The crate `oneshot` makes a receiver choose between blocking and being a future, and neither kind is `Sync`; `Pending` is all three |
| Threads for blocking calls | Kept. `blocking` has one pool for the whole process. We need a limit for each use: one thread to free memory, and four for the disk, which look-ups of host names must not take |
| Reading the processors' load | Kept. `procfs` could replace the dozen lines that parse `/proc/stat`, but not the larger part, which reads the quotas of control groups |
| Asynchronous I/O | Kept on `libc`: `rustix` lacks those calls |
