"""A model of one member's log on the flat main job, from the end of loading. See journal/new-segments.md."""

import math
from collections import deque

K, OBJECTS, OBJECT_BYTES, EPOCH_S = 200, 5e6, 148, 0.015
WRITES, COLD_WRITES = 11_250, 6_750
BUDGET = 3 * OBJECTS * (OBJECT_BYTES + 1) / K + 2 * 2**21


def run(start: float, target: float, step: float, hurry: float) -> None:
    """In budgets: where checkpoints begin, where they aim, the most that one frees, and where they speed up."""
    log = deque([(4.3e6 / 300, OBJECTS / 300)] * 300)
    size = peak = 4.3e6
    surviving, due, zeros, late_zeros, repeats = 1.0, 0.0, 0.0, 0.0, 0.0
    to_trim = began = 0
    for epoch in range(8000):
        surviving *= math.exp(-COLD_WRITES / 4.95e6)
        if not to_trim and size > start * BUDGET:
            over, due, began = min(size - target * BUDGET, step * BUDGET), 0.0, epoch
            while over > 0:
                over, due, to_trim = over - log[to_trim][0], due + log[to_trim][1], to_trim + 1
        repeated = min(due * surviving, WRITES * min(1, 0.125 + 2 * max(0, size / BUDGET - hurry)))
        due -= repeated / surviving
        if due * surviving < 1 and epoch - began >= 55:
            size -= sum(log.popleft()[0] for _ in range(to_trim))
            to_trim = 0
        record = math.ceil(((WRITES + repeated) * OBJECT_BYTES / K + 465) / 4096) * 4096
        log.append((record, (COLD_WRITES + repeated) / surviving))
        size += record
        growth, peak = max(0, size - peak) * 600 / 1e9, max(peak, size)
        zeros += growth
        late_zeros += growth * (epoch * EPOCH_S >= 10)
        repeats += repeated * (epoch >= 4000) / 4000 / WRITES
    print(f"zeros {zeros:.1f} GB, after warm-up {late_zeros:.1f}; checkpoints then add {repeats:.1%}")


run(1, 0.875, math.inf, 1)
run(1, 0.875, 0.0625, 1)
run(0.5, 0.4, 0.0625, 1)
run(0.75, 0.6, 0.0625, 0.875)
