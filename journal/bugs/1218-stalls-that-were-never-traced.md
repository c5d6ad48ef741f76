# 1218. Stalls that were never traced

**Status:** open

**Found by.** A reader of the project's records at 370d2925.

**How it shows.** Each of these was seen once or twice. A developer tried each again, briefly, on real processes in the development profile, at a load of 70 to 540 on 32 cores. **No stall returned.**

| What was seen | Tried again | Verdict |
|---|---|---|
| [A Python guest vanished](../promise-checks.md) 9 s into a freeze | Two audits with four such guests and one seed. In the first a frozen guest died of `SIGHUP`, and the shell that had put the audit in the background had ended during that freeze. A frozen `sleep` dies the same way, and lives if the shell stays | **Not Harbor's.** That fits the first sighting, whose signal was not recorded |
| [A cluster did not return](../promise-checks.md) after all three disks had been full | The audit's `full-disks`, 40 times on all three disks | Not seen. All served within 1.9 s |
| [A node had not committed](../../docs/performance.md) 20 s after `blackout` | That workload twice, on 120 nodes at a twentieth of its rate | Not seen. All committed within 8.2 s. The first had 600 nodes and a backlog, which was **not repeated** |
| [A run in a full cluster](166-full-cluster-ends-a-turn.md) printed nothing for 90 s | Such `WATCH` loops for four minutes, through 112 faults | Not seen. No command waited for over 3.8 s |
| [A node committed nothing](../steady-tests.md) for 60 s beside dead links | `signed_packets_go_around_dead_links`, 60 times | Not seen. Most likely [797](797-early-answers-miss-their-route.md), which is fixed |
| [Finding 7](../audit.md): large values paused commits for over 10 s | Its seed and its later episodes, once | Not seen. All promises were kept, and the longest wait was 8.5 s |
| [Finding 8](../audit.md): large values cost a view | Four writers of 15 MB on 7 nodes in sites 40 ms apart, three times for 20 s | Not seen. The view stayed |
| [`large_values.rs` got `Unknown`](../changed-tests.md) on a busy disk | Five times, but on a disk in memory | Not seen. A disk that stalls for longer than the lease would rightly cause it |
| In `a_frozen_node_that_returns_beside_its_stand_in_...`, a process that had just been started refused connections for 90 s, at a load of 150. Its log was not kept | 350 times at f52bcaeb, most of them 24 at once on four cores | Not seen |
| `a_pipeline_that_waits_twice_is_withdrawn_...` ran its write though the client had closed, at a load of 150 and the lowest priority | 40 tries at 44a5dffb | Not seen. The test gives its node a second to see the close |
| `a_caller_that_only_leaves_callbacks_is_held_back` ran out of 60 s | Seven times | **Slow work,** as far as we can tell. All passed: two in 7 s, with 3 s of processor time, and five in about a minute, with 40 s. Why it has two speeds was not traced |

**Cause.** Unknown for those that were not seen. They need not share one, and some may be the harness's, or fixed since.

**Proposed fix.** None. Keep the nodes' logs when one returns.

**One more, in the simulator.** On seed 52051381 of `--hung-disks`, nothing committed for 23 s after two disks had hung. A home was still rebuilding its shard, and reads were still moving, through a window of 2,256 bytes. It may be [the judge's mistake about tiny windows](../simulator-bugs.md#the-last-campaigns), but we did not run it on. 56840c1c fails it too.

Seeds 7307001069 and 7307001447 of `--feed` [may be the same](../promise-checks.md#the-20000-seeds), with windows of under 3 KB.

**Test.** `the_majority_commits_while_a_home_rebuilds_through_a_tiny_window` in `crates/sim/tests/random.rs` runs that seed, and is expected to fail. None of the others can be made to show.
