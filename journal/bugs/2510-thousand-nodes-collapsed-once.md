# 2510. A thousand nodes on one machine once gave up most of their load

**Status:** open

**Found by.** The last timing runs, at bcdfe1df: `python3 experiments/failovers/faults.py target/release/harbor workloads/thousand.toml --duration 10`, with seed 850082209.

**How it shows.** The run had two changes of view with no fault, and gave up 90% of its transactions. Its history verified. The machine ran nothing else, and its host stole 5 core-seconds.
Two more runs held the rate, with a p99 of 64 and 651 ms. The one run of f39b30f7 had 76, so we do not know whether this is new.

**Cause.** Not found, since the script keeps no logs. Another run had just used the disk, which [allows only a burst](../floor.md#the-disk). We set the third run up in the same way, and it held.
One guess is that a change of view makes members write their own files for a while, which a slow disk cannot take from a thousand.

**Test.** None.
