"""Reads the traces that rounds.patch leaves, and prints when an epoch reaches each stage: mean/p99 ms after it first closed."""

import collections
import statistics
import sys
from pathlib import Path

OF_EPOCH = ["close", "whole", "built", "told", "durable"]
STAGES = "close whole built began submitted written flushed receipts done told durable step".split()
times: dict[str, dict[tuple[Path, int], int]] = collections.defaultdict(dict)
ticks, returned = [], 0
for hub in Path("/dev/shm/logtrace").iterdir():
    last: dict[str, int] = collections.defaultdict(int)
    for name, number, at in map(str.split, hub.read_text().splitlines()):
        returned += name == "returned"
        ticks += [int(number)] * (name == "step")
        epoch = int(number) if name in OF_EPOCH else last["durable" if name == "step" else "built"]
        for each in range(max(last[name], epoch - 20) + 1, epoch + 1):
            times[name][hub, each] = int(at)
        last[name] = max(last[name], epoch)
    hub.unlink()
closed: dict[int, int] = {}
for (_, epoch), at in times["close"].items():
    closed[epoch] = min(at, closed.get(epoch, at))
# The traffic begins after the pause that follows the loading.
pauses = [e for e in closed if e > 100 and closed[e] - closed.get(e - 1, closed[e]) > 600_000]
start = closed[min(pauses, default=min(closed))]
for begin, end in zip(sys.argv[1::2], sys.argv[2::2]):
    chosen = {epoch for epoch, at in closed.items() if int(begin) <= (at - start) / 1e6 < int(end)}
    print(f"{begin}-{end} s, {len(chosen)} epochs:", end="")
    for name in STAGES:
        waits = sorted((at - closed[epoch]) / 1000 for (_, epoch), at in times[name].items() if epoch in chosen)
        print(f" {name} {statistics.mean(waits):.1f}/{waits[len(waits) * 99 // 100]:.0f}" if waits else "", end="")
    print()
print(f"tick {statistics.mean(ticks or [0]):.0f} us, {returned} loans returned")
