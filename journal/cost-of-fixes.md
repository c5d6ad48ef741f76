# What the fixes since 370d2925 cost

The log's records gained addresses and seals, and its syncs became stricter. So we timed 370d2925 and 59eee64f in turn, three times each, on one machine of 32 cores with other tenants.
Each run was `harbor bench workloads/NAME.toml --duration 30`, at full rate on 600 processes, built with thin LTO. The two workloads ran back to back, with no rest for the disk. All twelve runs verified.

| Workload | Commit | p50, ms | p99, ms | Given up | µs a commit | Stolen, core-s |
|---|---|---|---|---|---|---|
| `shift-change` | 370d2925 | 1,764; 354; 65 | 3,371; 2,225; 487 | None | 140; 134; 126 | 92; 41; 4 |
| | 59eee64f | 83; 69; 883 | 564; 192; 3,853 | None | 129; 127; 139 | 76; 15; 14 |
| `shift-peak` | 370d2925 | 181; 6,889; 120 | None; none; 8,244 | 8.5; 18.9; 0.5% | 164; 180; 156 | 113; 203; 8 |
| | 59eee64f | 5,718; 121; 4,738 | None; 8,783; none | 19.8; 0.7; 14.8% | 177; 155; 174 | 193; 12; 88 |

**No cost is shown, and one of a few percent is not ruled out.** Runs of the peak with like stolen time nearly match. But the new code's last round was its worst on `shift-change` with little stolen, and its median processor time for a whole round, loading included, was 2.4% higher, and above the old range.

Other costs are in each bug's file: a pair's second sync, the wait for other programs' writes on ext4, reads of expired keys, and Python's maps of ints.

## With marks at every size, and full address randomization
The same method, at 85da50a6. Every commit now waits for two syncs, and the code has no huge pages. All twelve runs verified.

| In the order of the runs | 370d2925 | 85da50a6 |
|---|---|---|
| `shift-change`: µs a commit | 128.7; 127.6; 134.8 | 134.4; 157.1; 134.6 |
| p50, ms | 58; 58; 62 | 64; 6,489; 63 |
| p99, ms | 93; 100; 122 | 139; none; 116 |
| Given up, % | 0; 0; 0 | 0; 6.5; 0 |
| Core-seconds that the host took away | 14; 5; 40 | 2; 174; 5 |
| `shift-peak`: µs a commit | 155.7; 382.8; 161.2 | 174.4; 286.9; 157.1 |
| p50, ms | 90; none; 94 | 410; 9,537; 92 |
| Given up, % | 1.2; 64.8; 2.6 | 10.5; 48.0; 0.6 |
| Core-seconds that the host took away | 35; 537; 18 | 33; 177; 2 |

In the quiet runs of `shift-change`, a commit takes about 5% more processor time and 5 ms longer. `shift-peak` is too noisy to judge, but its first pair of runs suggests a loss there too.

## At 393f91da
The same method. All twelve runs verified, with no death and no view change. "None" means that over 1% were given up, so there is no p99.

| In the order of the runs | 370d2925 | 393f91da |
|---|---|---|
| `shift-change`: µs a commit | 135.7; 116.4; 125.9 | 133.2; 132.4; 139.4 |
| p50, ms | 1,589; 61; 78 | 121; 120; 835 |
| p99, ms | 3,439; 678; 2,216 | 914; 1,037; 3,680 |
| Given up, % | 0; 0; 0 | 0; 0; 0 |
| Core-seconds that the host took away | 99; 1; 3 | 7; 6; 5 |
| `shift-peak`: µs a commit | 160.0; 148.5; 151.1 | 232.2; 155.4; 158.5 |
| p50, ms | 140; 71; 99 | 8,053; 158; 203 |
| p99, ms | None; 171; 2,305 | None; 1,524; none |
| Given up, % | 5.5; 0; 0 | 33.9; 0; 1.9 |
| Core-seconds that the host took away | 77; 3; 1 | 96; 3; 6 |
| Both, with loading and verifying: processor seconds | 2,209; 1,979; 2,045 | 2,442; 2,219; 2,263 |

**The fixes now show a cost.** By the medians, a commit takes 6% more processor time on `shift-change` and 5% more on `shift-peak`, though the ranges overlap. A whole round takes 11% more, and there they do not.
The second and third pairs were quiet, and the new code lost both on every figure of processor time and latency: 11 to 14% more a commit on `shift-change`, and 5% on `shift-peak`. Its p50 was about twice the old one in three of those four comparisons, and eleven times in the fourth.
It also seems to have less headroom. In its last round, with little stolen, both workloads built a backlog and the peak gave up 1.9%. With much stolen, the peak gave up 33.9%, against 5.5%.

The sizes are uncertain. There are only three runs of each, the new code always ran second, and the host took a little more from it in the quiet rounds. The old code's quiet p99 on `shift-change` was far worse than in the section above, so something besides stolen time varied, perhaps the disk, which we did not measure.
These runs do not say which changes cost the time, nor what a cluster with processors to spare would see.
