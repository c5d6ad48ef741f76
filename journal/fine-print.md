# The fine print

[The list of promises](promises-list.md#where-the-fine-print-promises-less) found 22 places where the documents of 86b2857 promised less than the brief, and 13 where they contradicted each other.
Writing a breach down does not excuse it. So each is now fixed, shown to be unavoidable, or [a known issue](../README.md#known-issues). The numbers in the tables are those of [bugs](bugs/README.md).

## Less than the brief
| | It said | Now |
|---|---|---|
| F1 | A read-only user's `WATCH` misses a key that comes and goes | Fixed (18) |
| F2 | Four kinds of `WATCH` loop have no bound | Fixed, but for a client that takes over 500 ms, or retries where it is not known, or whose pop waits. Known issues (70, 168) |
| F3 | 32 stuck bodies stop their node | Fixed (42, 43). A thread cannot be ended from outside, so some number must do that. It is now 288, and the node says so |
| F4 | Some workloads never recover | A known issue (73) |
| F5 | A slow member waits for the others without bound | Fixed (61, 120). It waits longer than they do, and has its turns |
| F6 | A node that cannot reach its hub or the leader is cut off | Fixed (83, 125, 135), but for two known issues (169, 170) |
| F7 | A waiter may not notice that it has lost its hub | Fixed (65) |
| F8 | After a power cut, the cluster waits for all | [Unavoidable](cold-start.md#why-no-rule-can-do-better) while a disk may be old, and a known issue (88) |
| F9 | Empty or old disks may found a cluster, or serve alone | Fixed (2 to 4), but for [what cannot be told](founding.md#what-cannot-be-told), a known issue (101) |
| F10 | On one or two nodes, damage looks like a torn write | Fixed (12, 105), unless it takes the last write and also the record that says that it was whole. Such a disk is the same as one on which the write was torn, and there is no other to ask |
| F11 | One writable version, but only in the newest view | Unavoidable. A paused holder cannot be told that it has been replaced, and the brief forbids waiting for it. Nothing that it writes is acknowledged or read |
| F12 | A body may see writes that are not yet durable | No breach. The brief speaks of what is acknowledged, and such a body is acknowledged only after those writes. `tx.confirm()` waits for them |
| F13 | `SCAN`, `FLUSHALL` and `scan` are not single transactions, and may miss a key | The missed key is fixed (22), and `KEYS` reads one snapshot. `SCAN` promises no more in Redis. `FLUSHALL` is atomic there, but cannot be within a transaction's limits here: it says `UNKNOWN` if it is interrupted |
| F14 | An item is lost with a broken connection | Fixed for a client that has gone (14, 108). A reply can always be lost on its way, as in Redis. `BLMOVE` keeps the item |
| F15 | An aborted restore leaves broken collections, and no state that ever existed | The first is fixed (21). The second is what `--abort` asks for: without it, clients stay shut out |
| F16 | The bound on retries says nothing of time | [Nobody is overtaken without bound](starvation.md) now. Long waits are a known issue (73) |
| F17 | A stack overflow ends a hub; an endless type ends a process | Fixed (39, 53), but for a known issue (102) |
| F18 | A fast clock lets a token apply twice | Fixed (15) |
| F19 | An `EXEC` on a missing key may fail after 5 minutes | Fixed (130) |
| F20 | Shared flushes rest on ext4, and on nobody defragmenting | The second lost data, and is fixed (117). The first is [checked as far as Linux tells](shared-flushes.md#why-it-is-safe), and tested with power cuts. `shared_flushes = false` does without it |

## The 8 seconds
| | It said | Now |
|---|---|---|
| F21 | The lease of 8 s can be renewed, and has no hard bound | No word renews it on a node that hears no leader (126). What does renew it shows that the majority works, and a node that is with the majority may not refuse |
| F22 | Failed audits are reported as limits | They are a known issue (73), with tests that are expected to fail |

## Contradictions
| | | Now |
|---|---|---|
| C1 | "No wrong answer is known" | Gone. The README lists the known issues |
| C2 | Overload refuses nobody, yet closed connections | Fixed (52). The promise now names the refusals that are not for overload |
| C3 | No `Unknown` with the majority, but for `FLUSHALL` | It says so only if one of its transactions fails |
| C4 | Whether `KEYS` sees one state | It does |
| C5 | An expired key may be seen again | Fixed (22) |
| C6 | No inconsistent state, yet dry runs on a made-up one | A dry run is of a script, which can show nothing to the outside, and it leaves no trace. The promise says so |
| C7 | Whether a declared body is run again | Rivals no longer cause that, but on a large collection: a known issue (72) |
| C8 | How late a missed deadline is told | Both texts now except a procedure that its hub runs |
| C9 | How long a partial partition pauses commits | Both texts give what was measured |
| C10 | Whether starting a node is always safe | The runbook names the exceptions in the same breath |
| C11 | What `Cancelled` means in Python | Fixed (19) |
| C12 | What `UNKNOWN` means; whether a node that is catching up answers | The interface names both causes. Such a node does not answer (90) |
| C13 | Collections of any size | The limits say what works at any size, and what does not |
