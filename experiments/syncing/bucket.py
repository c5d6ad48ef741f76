"""A model of one member's log on the flat main job, from the end of loading. See journal/log-bytes.md."""

import math
import random
from collections import deque

K, OBJECTS, OBJECT_BYTES, EPOCH_S = 250, 5e6, 148, 0.015
WRITES, COLD_WRITES = 11_250, 6_750
BUDGET = 3 * OBJECTS * (OBJECT_BYTES + 1) / K + 2 * 2**21
LOADED, LOADING_S, DRAIN_GB_S = 3.6e6, 7, 0.52


def run(start: float, step: float, segment: int = 2**21) -> None:
    """In budgets: where checkpoints begin, and the least that one frees."""
    random.seed(1)
    log = deque([(LOADED / 300, OBJECTS / 300)] * 300)
    size = peak = LOADED
    bucket = fullest = (2 * size + 1.6 * segment) * 600 / 1e9 - LOADING_S * DRAIN_GB_S
    surviving, due, repeats, rate = 1.0, 0.0, 0.0, 0.0
    to_trim = began = 0
    for epoch in range(8000):
        surviving *= math.exp(-COLD_WRITES / 4.95e6)
        if not to_trim and size > start * BUDGET:
            over, due, began = max(size - 0.875 * BUDGET, step * BUDGET), 0.0, epoch
            while over > 0:
                over, due, to_trim = over - log[to_trim][0], due + log[to_trim][1], to_trim + 1
        repeated = min(due * surviving, WRITES * min(1, 0.125 + 2 * max(0, size / BUDGET - 1)))
        due -= repeated / surviving
        if due * surviving < 1 and epoch - began >= 55:
            size -= sum(log.popleft()[0] for _ in range(to_trim))
            to_trim = 0
        record = math.ceil(((WRITES + repeated) * OBJECT_BYTES / K + 500 + random.gauss(0, 90)) / 4096) * 4096
        log.append((record, (COLD_WRITES + repeated) / surviving))
        size += record
        zeros, peak = max(0, size - peak), max(peak, size)
        bucket = max(0, bucket + (record + zeros) * 600 / 1e9 - DRAIN_GB_S * EPOCH_S)
        fullest = max(fullest, bucket)
        repeats += repeated * (epoch >= 4000) / 4000 / WRITES
        rate += record * (epoch >= 4000) / 4000 * 600 / EPOCH_S / 1e6
    print(f"log {peak / 1e6:.1f} MB, bucket {fullest:.1f} GB; then {rate:.0f} MB/s, and checkpoints add {repeats:.1%}")


run(1, 0)
run(0.75, 1 / 16)
run(0.5, 1 / 16)
run(0.5, 1 / 16, 2**20)
