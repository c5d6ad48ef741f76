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

## Still open
- In that one run of `signed_packets_go_around_dead_links`, a node committed nothing for 60 s. No node reaches all others there, and the disk kept stalling. It passed 32 further runs, half of them with stalls. Not traced.
- Some tests turn a failure into a hang, since a scoped thread waits for a flag that a panic never sets: `watch_bound.rs` and `limits.rs` of the Redis tests, and those with barriers in `redis/src/server/tests.rs`.
- Later, at a load of over 100, `a_node_that_serves_runs_all_that_a_client_sent_before_it_closed...` failed once with its data in memory. A node that is kept from the cores for 500 ms [drops closed connections](abandoned-requests.md), which would explain it. That is a guess; the test now says what it saw.
