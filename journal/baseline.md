# The baseline

**Decision.** Progress is measured against one fixed commit, the *baseline*: `9b7b57527c814db781dae014ac07460c5d51902f`, an early version that ran the main job from end to end.
This entry is the first such comparison. [One machine](one-machine.md) and [the early figures](early-figures.md) have later ones.

We ran the baseline and `41fc439` in turn, three times each, on an otherwise idle 32-core EPYC virtual machine with one virtio
disk: the slower of our [two kinds](one-machine.md). Every run verified, on a fresh seed, with default settings.

| the main job: median (range) | baseline | `41fc439` |
|---|---|---|
| highest rate held, a second | 90,000 (all three) | **172,500** (172,500–195,000) |
| p99 at 90,000 a second, ms | 744 (698–847) | **112** (110–129) |
| processor time a commit at 90,000 a second, µs | 306 (299–306) | **284** (282–285) |

![Commits, p99 and processor time as the rate rises](../results/plots/baseline.svg)

## The ladder
Each turn offered 0.33, 0.6, 1.0 and 1.3 times the job's rate until one was not held, and then went half a step back. A rate is
*held* if nothing is refused or unanswered, and p99 is under 500 ms in one of the last two seconds. That lets a stall pass,
and not a backlog. `results/baseline.csv` has every run and the command.

| offered a second | version | held | refused | p50, ms | p99, ms | µs a commit |
|---|---|---|---|---|---|---|
| 49,500 | baseline | 3 of 3 | none | 95 (93–96) | 513 (366–666) | 508 (508–514) |
| | `41fc439` | 3 of 3 | none | 76 (76–78) | 109 (107–110) | 436 (432–439) |
| 90,000 | baseline | 3 of 3 | none | 189 (173–241) | 744 (698–847) | 306 (299–306) |
| | `41fc439` | 3 of 3 | none | 82 (82–86) | 112 (110–129) | 284 (282–285) |
| 120,000 | baseline | 0 of 3 | 0.3 to 22% | 1,121 (765–1,279) | 2,085 in one; refused in two | 244 (234–294) |
| 150,000 | baseline | 0 of 3 | 37 to 45% | 2,456 (2,281–4,925) | refused | 296 (290–331) |
| | `41fc439` | 3 of 3 | none | 115 (111–119) | 167 (156–169) | 179 (179–181) |
| 172,500 | `41fc439` | 2 of 2 | none | 143 and 156 | 221 and 334 | 157 and 158 |
| 195,000 | `41fc439` | 1 of 3 | 0.7% in one | 297 (175–812) | 880 (297–1,931) | 142 (141–143) |

The median node took 16 to 19 MB in the baseline, and 19 to 21 in `41fc439`.

## How to read it
- **The runs are short:** 4 s of warm-up and 8 measured. A rate slightly too high can pass for that long, so 195,000 is the
  edge and not a rate to plan on. The steps are coarse too: the baseline's limit lies somewhere between 90,000 and 120,000.
- **Much of the gain in p99 is the end of a stall.** Every baseline run at the two lower rates stalled twice, for 0.4 to 0.9 s.
  In its other seconds, p99 at 49,500 is 113 to 152 ms, against 97 to 119 in `41fc439`. Shorter runs had shown only one stall, in the
  log, and we guessed that a longer run might dilute it. It recurs.
- **At equal rates a commit is only 7 to 14% cheaper.** Both versions batch more as the load rises, so a commit's cost falls with
  the rate, and 179 µs against 306 would compare two loads.
- **The target of 100 ms is missed on this machine at every rate,** narrowly at the lower two.

## The peaked job
`d4bd3de`, from before the last work on pacing and the scheduler, against `18837b7`: the same kind of machine, in turn, three
times each, 5 s of warm-up and 20 measured (`results/baseline-peak.csv`). **Neither holds the full rate here.** Every run verified.

| offered a second | version | committed a second | refused | p50, ms | p99, ms | µs a commit |
|---|---|---|---|---|---|---|
| 90,000 | `d4bd3de` | 90,000 | 0.005 to 0.14% | 139 (122–220) | 7,003 (2,779–7,402) | 289 (286–291) |
| | `18837b7` | 90,000 | none | 92 (91–98) | 282 (260–329) | 285 (284–285) |
| 150,000 | `d4bd3de` | 93,100 (88,500–96,600) | 36 to 41% | 564 (524–652) | refused | 293 (283–309) |
| | `18837b7` | 117,600 (116,900–128,200) | 15 to 22% | 184 (160–195) | refused | 227 (209–229) |

At 90,000 the older code falls behind, and the newer is within the job's 500 ms. We did not try the rates between the two.

## Earlier figures
The baseline on the same kind of machine, in runs of 4 to 6 measured seconds. All verified, with no refusal and no retry.

| workload | rate held | p50 / p99, ms | processor a commit, µs | median node, MB | moves a commit |
|---|---|---|---|---|---|
| shift-change, a third | 50,000 | 102 / 454 | 502 | 16 | 5.0 |
| own-yard, a third | 50,000 | 73 / 129 | 426 | 17 | 0.21 |
| thousand, a tenth | 15,000 | 114 / 160 | 1,183 | 16 | 5.0 |

The first row is the median of three runs (p99 446 to 648 ms), in turn with `fbc7406`, which lies between the two versions above.
That had p50 88 (80–88), p99 127 (109–127) and 477 µs (475–478). It wrote 138 MB a second to disk against 199, from a larger k.
