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
