# One state and one time explain all that a run sees

**Decision.** Only a run judges expiry (`body/expiry.rs`), for Rust, Python and Redis alike, and its verdict is checked before anyone can hear it.
Nothing is ever called gone and left stored. A listing filters nothing: it takes a state that has no expired key.

## The problem
Expiry had been mended case by case, in bugs [129](bugs/129-time-of-a-transaction-that-waits.md), [267](bugs/267-confirm-shows-an-expired-key.md), [274](bugs/274-run-stands-with-its-old-time.md) and others.
Testers then found nine more, 820 to 828. In each, a fresh clock met a value of unknown age. Writers came out right only because a deletion takes a turn, and only once they committed.

## Runs
- **Alive.** A run's time is that of its last news, and cannot pass the expiry of a key that it found alive. News after that ends the run before the body sees it.
  The node says what is news, since objects that were held throughout are none. So a declared body may still outlast its lease, confirm, and renew it.
- **Gone.** The run holds the key for writing, and an empty record is acknowledged after the expiry. One covers all the expired keys at hand. It is not counted among the body's confirmations.
  The key does not count as read until then, so a renewal, or another's deletion, costs no run.
  A Redis job shows nothing before it commits, so the commit of the deletion is its proof. We first made it pause too, which was [1071](bugs/1071-reading-script-stops-a-caches-writers.md); the costs below were measured so.
  No key is deleted before the clock has passed its expiry, though a job's time may be ahead ([1072](bugs/1072-refused-script-deletes-live-keys.md)).

| Option | |
|---|---|
| Trust a turn that was asked for after the expiry, with no confirmation | Free. But a hub that was paused and replaced still grants old values |
| Date a snapshot by its request | Shows expired keys beside later writes |
| Commit the deletion early | A lost record with writes costs the run |
| No slack at all | `SET ... EX` would repeat for every trip. The 10 ms stay for a time that a job has shown, and never cover a key's expiry |
| **An empty confirmation** | One more acknowledgement for a run that reads an expired key |

A guest that may only read has its hub delete the key, by the earlier of their two clocks. Waiting for the hub's clock instead would take an hour if the guest's is an hour fast.
Letting the guest send the deletion would weaken the filter, which refuses it every write.

## Listings
Leaving expired keys out of a snapshot is not serializable. A transaction may have found one alive, and commit after the cut; the answer then lacks both the key and what became of it.

| Option | |
|---|---|
| Delete, and take another state until it has none | Never ends on a busy cache |
| Lock the keys that are about to expire, then cut and filter | Misses keys with lifetimes shorter than that takes |
| Stop all turns at the hubs, then cut and filter | Waits for the slowest body, must recall every cache, and a slow clock can still renew a key that was left out |
| **Delete, and let the homes say whether anything else was written** | The state's time stands still while nothing was. If three tries fail, members are asked to begin no turn |

No answer rests on that *hush*. If it is lost or runs out, the listing sees a write, and asks for one twice as long.

## Long bodies
We first accepted that runs now end earlier. That was wrong. A Python body that discovers 1,000 keys of a cache, of which 200 expire each second, had taken 2 runs and 0.7 s.
It took 11 runs and 5.4 s, the last under the token, and ended only when all its keys had expired. Each expired key took it out of its snapshot, and by its return another had expired.

It cannot go back to the old snapshot, for the reason that a listing cannot filter. So after two such losses it begins in a *lull* (`api/lull.rs`): the keys are deleted as for a listing,
the run takes its snapshot, and the homes vouch that nothing was written in between. That snapshot has the time of the sweep, and no expired key.

## Costs
Five processes on a memory disk, and five clients that `GET` in pipelines and `SET` what they miss. The host was at a load of over 100 on 32 cores. Before is a release build and after a test build,
so only large differences mean anything. Two runs each.

| | 370d2925 | Now |
|---|--:|--:|
| Commands a second, with lifetimes of 1 to 200 ms | 13,100 and 14,000 | 10,600 and 11,500 |
| `DBSIZE` meanwhile, median in ms | 26 and 48, with expired keys | 85 and 113 |
| A script that discovers 1,000 keys of 0.5 to 5 s, median in ms | 56 and 111 | 246 and 335 |
| The clients' longest wait meanwhile, in ms | 79 and 100 | 461 and 727 |
| A Python body that does | 2 runs; 0.7 and 1.2 s | 3 runs; 2.0 s (one trial) |

## The same mistake elsewhere
| Place | Verdict |
|---|---|
| `commit_early` and the upgrade before a body took objects without moving the time | Fixed: `take_objects` does that for all |
| The member tested `is_overtaken` only before a record | A resumed run now checks for itself. A waiter shows nothing, and wakes by the expiry. `TooLarge` was [1320](bugs/1320-too-large-weighs-later-objects.md) |
| Hosted procedures skip `at_one_moment` | Safe: every `Tx` has a moment from its start, and one that meets an expired key pauses, and so goes home |
| Redis's `Keyspace::load` was a second judge | It calls `Tx::get_unexpired`. A job keeps its own `Moment`, and its first pass still runs on while behind, to fetch keys. Nothing comes of that pass |
| A panic skipped the last check for a restore | Fixed |
| `confirm` under the token let such a state out | Fixed: the check is the run's own |
| A discovered `Queue` or `Map` with an expiry; reading on after 32 discoveries; Python | The same code |
| `scan` read the clock before its page | It reads it afterwards |
| `count_keys` on a guest; a cell's 17th snapshot; a snapshot that is lost and asked for again | The time is read after the state has come |
| `time_to_live` and `PTTL` on a snapshot | Fixed later, as [1317](bugs/1317-time-to-live-on-a-snapshot-is-short.md) |
| A backup marked expired keys with no turn | That mark is gone, by the fix of restores |

## How we know
The simulator's real bodies now run under `at_one_moment`. `crates/sim/src/random/expiry.rs` notes what every run sees after each read, on members and guests that are paused and cut off,
and catches both planted bugs. Listings and lulls need threads, so only `crates/harbor/tests/library/one_time.rs` runs them.
