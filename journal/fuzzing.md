# Fuzzing

**Decision.** We run real nodes, mangle their own traffic and files, and repair the checksums. No input may cause a panic, a hang or runaway memory. We use no coverage-guided fuzzer.

`cargo run -p harbor-fuzz -- TARGET --inputs 10000000 --threads 6`, on a very busy 32-core Xeon virtual machine.
The development profile is optimized and keeps overflow checks. The tests run a little of each target.

| Target | An input is | Inputs | Past the first checks | Seconds | Panics, hangs, runaway memory |
|---|---|---|---|---|---|
| `client` | A few Redis requests, to a real node | 10,025,000 | 52% | 232 | 0 |
| `frames` | A connection to a real node's port for peers | 10,040,000 | 21% | 209 | 0 |
| `packets` | A packet in a busy cluster of 2 to 7 nodes | 10,004,365 | 38% | 53 | 0 |
| `disk` | A disk that a cluster starts on | 10,002,000 | 78% | 263 | 0 |
| `values` | A bucket with its envelope, read as seven types and as bytes (on 4 threads) | 3,006,000 | 29% | 145 | 0 |
| `collections` | A queue or a map with one mangled object, and 20 operations on it (on 4 threads of an EPYC) | 2,001,000 | 82% | 65 | 0 |

## Why not libFuzzer
Decoders are the easy part: ours are `postcard` behind a checksum. The danger is in what a node *does* with a
value that decodes, and the state in which it matters takes hundreds of correct messages to reach. So we run a
real cluster, mangle its own traffic and files, and repair the checksums. That needs no corpus and no nightly
compiler. It has no feedback from coverage, so it will miss what needs several exact bytes at once. It also does
not change the membership, take a backup or read a configuration file.

## What it found
The last column is after these fixes. The client protocol and the frames were clean from the start. The
others were not, and the first failures came within a hundred episodes:

| Lie | Result | Now |
|---|---|---|
| A plan whose tail is 2 billion epochs long | Asked for 51 GB | Tails are bounded |
| A recovery point with no shards, or billions, or an absurd k | Index out of range; huge allocation; overflow | `RecoveryPoint::fits` |
| An epoch or a record's serial near 2^64 | Overflow | They decode only up to 2^60 |
| A recovery point of another view | The hub went live without the log, and panicked at its first read | The view ends |
| A fetch from a hub that is not the home; an order to give on another hub's copy | Assertions; the second showed twice in 10 million | The view ends |

One fix was itself wrong. The greatest epoch also stood for "no end yet" in a record on disk, which then
no longer decoded; the simulator caught it, with 3 stuck seeds in 2,000.

Surviving a lie is all that is claimed. A peer with the cluster's certificate, or a disk that forges its own
checksums, can still cause wrong answers.

Fresh seeds at 3288264 found one more: [a forged place in a listing](bugs/238-forged-place-in-a-listing.md). At d02f18b, each of the six targets ran a million inputs from seed 8000000, with no failure.
