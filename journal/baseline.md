# The baseline

The tag `baseline` is commit `9b7b57527c814db781dae014ac07460c5d51902f`, an early version that ran the main job from end
to end. Its figures were taken afterwards, on an otherwise idle 32-core EPYC virtual machine, the slower of our
[two kinds](one-machine.md). Every run verified, with no refusal and no retry. They are short: 4 to 6 measured seconds.

| workload | rate held | p50 / p99, ms | processor a commit, µs | median node, MB | moves a commit |
|---|---|---|---|---|---|
| shift-change, a third | 50,000 | 102 / 454 | 502 | 16 | 5.0 |
| own-yard, a third | 50,000 | 73 / 129 | 426 | 17 | 0.21 |
| thousand, a tenth | 15,000 | 114 / 160 | 1,183 | 16 | 5.0 |

## Against it
The main job at a third of its rate, the two versions in turn, three times each (`results/baseline.csv`). Medians and ranges:

| | p50, ms | p99, ms | processor a commit, µs | written to disk, MB/s | median node, MB |
|---|---|---|---|---|---|
| baseline | 102 (94–107) | 454 (446–648) | 502 (499–515) | 199 | 16 |
| `fbc7406` | 88 (80–88) | 127 (109–127) | 477 (475–478) | 138 | 19 |

![p99 and processor time](../results/plots/baseline.svg)

The p99 flatters us. Each baseline run has one stall of about half a second in the ledger, near its third second; in its other
seconds p99 is 119 to 156 ms. A longer run would dilute that stall, unless it recurs. The steady gains are modest: 5% of the
processor time, and 30% of the disk's bytes, from a larger k.

We did not search for the baseline's highest rate, so that comparison is missing.
