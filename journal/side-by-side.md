# The tests, side by side

**Decision.** `scripts/test.sh` runs lanes that wait only for each other's output (`scripts/test-lanes.sh`). The deterministic tests fill the cores under `nice`.
Programs on real time run beside them, but one at a time. No test or seed has gone, and no test's limit has changed.

## The problem
CI took 46 minutes on 32 cores, and nothing said where. It was one sequence: lints, three builds, 73 programs of tests, and Python.
52 of those programs were the simulator's. Each was linked apart, and each waited for its own longest test.

## Where the time goes
One run from a fresh clone, with b3ee2c13's tests, on 32 cores that other builds kept at a load of 40 to 100. It ran three programs on real time at once, and took 34 minutes.
The niced steps got a few cores each, so read their processor time. That of the tests on real time leaves out the nodes that they do not wait for.

| Step | Wall, s | Cores × s |
|---|--:|--:|
| Tools: pip and Maven. With Debian's packages, apart, it took 49 s too | 50 | 30 |
| The workspace's build | 309 | 2,949 |
| The wheel's, and the production program's | 1,010 | 1,374 |
| Lints and packages | 886 | 562 |
| The simulator's 869 stories and random runs | 1,692 | 11,381 |
| The models; the unit tests of the core; those of the simulator | 623; 108; 448 | 293; 173; 164 |
| On real time: `operate`; Redis; Python; the library; the audit | 235; 174; 109; 105; 102 | 677 in all |
| All others on real time | 245 | 270 |
| **All** | 2,024 | **17,873** |

So 32 cores need over 9 minutes. The critical path is the build, and then 970 s of programs on real time. The stories need about 400 s beside those.
**We estimate 16 to 20 minutes on an idle machine, and have not measured it.**

`--quick` leaves out the integration tests on real time, the models, the hunts for planted bugs, and seven eighths of the seeds of `random.rs`. That takes the stories to 1,883 core-seconds.
Once built, it took 345 s with 8 threads a program on the same busy machine, and 2,273 core-seconds. We estimate 2 minutes on 32 idle cores, and 5 from a fresh clone.

## Options
| | Verdict |
|---|---|
| **The stories as one program** | Kept. The files stay in place, and a test fails if one is not a module. `poll_work` stays apart, since its allocator would make every `realloc` copy. The program grew to 12 GB with 32 threads |
| Three programs on real time at once, each in a network namespace so that addresses cannot clash | About 8 minutes sooner by estimate, but four tests failed: see below. [The patch](../experiments/side-by-side/three-at-once.patch) |
| **One program on real time at a time** | Kept. Those that mostly wait go first, while the cores are full. Redis's and the benchmark's go last, on an idle machine |
| A process for each test | Not tried. The library's tests count out their addresses within a process |
| One build for all | The wheel and the production program must be built without the tests' features. They share a target folder, off the critical path |
| **No incremental compilation or debug information in CI** | Kept, though neither gain was measured by itself. The three target folders come to 3 GB |

A machine with under 16 cores or 48 GiB free runs the lanes in turn. The 40 minutes after which a program counts as hung now cover all the stories, so under 8 cores that program gets more in proportion.

## What failed with three at once
The load reached 335.

| Test | Why |
|---|---|
| `failed_transactions_are_named_with_their_reason_and_a_healthy_run_has_no_warning` | The namespace. With only loopback, Chromium sometimes logs "Slow network is detected" to its console. That failed 1 more run of 3 inside one, and none of 4 outside |
| `a_pipeline_that_waits_twice_is_withdrawn_if_its_client_waits_and_then_closes` | Probably the load: its steps are 200 ms apart. It passed at a load of 45 |
| `three_hundred_watch_loops_on_one_key_stay_within_the_bound` | A read of redis-py timed out. It passed at a load of 45 |
| `an_orderly_stop_that_finds_a_copy_of_the_whole_folder_hands_on_its_own_marks` | It needs its pause to be short. By hand, a node that was paused for 1.5 or 4 s handed on no marks, probably since it had written its own over the copy's. It still refused to serve the copy: "epochs 5 to 5 of the log cannot be rebuilt" |

## Wrong guesses
- That the programs on real time were the bulk of the time, and had to overlap. Together they take 16 minutes even under that load.
- That a lack of cores fails no test, as [an earlier trial](steady-tests.md) had found.

## Whole runs
From a fresh clone on 32 cores, with other work beside it: 1,091 s at a4ad3b85, and 877 s at b66da2bf, which [calls off a hunt's other runs](changed-tests.md#hunts-that-end). They took 18,600 and 16,600 core-seconds. Both failed one test, which had found [a bug](bugs/2230-close-waits-behind-a-slow-drain.md).
