# Steady tests: a disk in memory

**Decision.** `scripts/test.sh` gives the tests an ext4 of their own in memory, where it can (`scripts/on-memory-disk.sh`). No limit was changed.

## The problem
The suite passed in 1,483 s, and the same commit then failed after 3,722 s. The output was lost, and **we never found the cause.** Either the host was slow, or a test hung until the runner ended it after 40 minutes.

We ran the tests that use real time again and again, on 32 cores with a load of 40 to 270 from other builds.

| Where the data lay | Runs of each program | What failed |
|---|---|---|
| The host's disk | 4 to 9 | One race in a test: it defragmented a segment that was still empty |
| ext4 in memory | 2 or 3 | Nothing |
| The same, frozen for 2 s after every 1 to 8 | 2 or 3 | Two tests of `shutdown.rs`, whose nodes are set to give up after 2 s. Once, `signed_packets_go_around_dead_links` |

Nothing hung. In these runs a lack of cores, even with 32 clusters at once, failed no test, and a disk that stalls did. Two loops of these tests kept the host's disk at about 250 MB and 25,000 writes a second.

## Options
| | Verdict |
|---|---|
| Longer limits | They would be less strict, and no limit outlasts every stall |
| Fewer tests at once | Slower, and the host may still stall. Not tried |
| Plain tmpfs | Lending needs ext4, so its tests would skip themselves |
| ext4 in memory, in a mount namespace | It needs no cleaning up. But a claim of ports lapses when its directory cannot be seen, so two runs took each other's ports |
| **ext4 in memory, mounted for all** | Direct writes, `FIEMAP` and lending all work. A run that gets `SIGKILL` leaves its mounts behind |

**The cost.** Such a run no longer meets a slow disk by accident. Stalls and power cuts that are made on purpose remain: in the audit, on the volatile disks and in the simulator. A plain `cargo test` still uses the host's disk.

## Wrong guesses
- A lost wake-up in `os/locks.rs`. We found none by reading.
- `a_node_halts_though_callbacks_block_all_its_threads` could wait for ever, if a callback before the last took the watchdog. It passed 99 runs of 99 on a stalling disk. Its waits now have a limit.

## Failures that became hangs
A scope waits for its threads even after a panic, and the runner shows a test's output only when it ends. So we read every scope, barrier and open loop of the tests that use real time.

| Where | What waited for ever | Now |
|---|---|---|
| Redis's `watch_bound.rs`, `limits.rs` and `faults.rs`; the library's `threads.rs` and `cluster.rs` | A busy client, for a flag | The flag is set on unwinding too (`scopeguard`) |
| `redis/src/server/tests.rs` | Clients, at a barrier | The barrier fails them |
| The library's `collections.rs` and `waiting.rs` | Consumers and a follower, for a writer that had failed | They fail too |
| The library's `overload.rs` | A caller, for nodes that were never started, for ten minutes | They are started on unwinding too |
| Redis's `blocking.rs` | Clients that tried again after each refusal | They give up after five minutes |

A later failure, at a load of over 100, led to [bug 732](bugs/732-stall-drops-what-was-sent-before.md).

## Still open
- In that one run of `signed_packets_go_around_dead_links`, a node committed nothing for 60 s. No node reaches all others there, and the disk kept stalling. It passed 32 further runs, half of them with stalls. A later failure like it was [bug 797](bugs/797-early-answers-miss-their-route.md).
- A stall of over half a second can still fail the test of bug 732, if it comes at its very start or near its end.
