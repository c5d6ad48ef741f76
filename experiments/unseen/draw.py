#!/usr/bin/env python3
"""Draws workloads that nobody has tuned for, and simulates each under the ring and under `fifo`. Prints CSV.

    experiments/unseen/draw.py target/release/harbor FIRST_SEED COUNT
"""

import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OBJECTS = 200_000


def stream(rng, name):
    discovers, only_reads = rng.random() < 0.25, rng.random() < 0.2
    if discovers:
        rate = rng.choice([300, 1000])
        writes, reads = ([0, 0], [1, 4]) if only_reads else (rng.choice([[1, 3], [2, 5]]), [0, 0])
    else:
        rate = rng.choice([2000, 5000, 10000])
        writes = [0, 0] if only_reads else rng.choice([[1, 1], [1, 3], [2, 8], [2, 8], [8, 16]])
        reads = rng.choice([[1, 4], [8, 30]] if only_reads else [[0, 0], [0, 0], [1, 4], [4, 12]])
    work_us, hot = rng.choice([0, 0, 0, 100, 1000]), rng.choice([200, 2000, 2000, 20000])
    zipf, share = rng.choice([0, 0.5, 0.7, 0.9]), rng.choice([0.1, 0.4, 0.8])
    affinity, drift = rng.choice(["none"] * 4 + ["rack", "site"]), rng.choice([0, 0, 0, 50, 2000])
    # No order could serve a hottest object that is asked for much more than this.
    hottest = rate * sum(writes) / 2 * share / sum(rank**-zipf for rank in range(1, hot + 1))
    rate = int(rate * min(1, (300 if work_us == 1000 else 600) / max(hottest, 1)))
    return f"""
[[stream]]
name = "{name}"
rate = {rate}
writes = {writes}
reads = {reads}
work_us = {work_us}
access = "{"discovered" if discovers else "declared"}"
pick = [
  {{ share = {share}, range = [0, {hot * (1 if affinity == "none" else 3)}], zipf = {zipf}, affinity = "{affinity}", drift_per_s = {drift} }},
  {{ share = {1 - share:.1f}, range = [60000, {OBJECTS}] }},
]
"""


def workload(seed):
    rng = random.Random(seed)
    cluster = f"""name = "unseen-{seed}"
nodes = {rng.choice([24, 48, 100, 150])}
objects = {OBJECTS}
value_bytes = {rng.choice([[64, 192], [64, 192], [8, 16], [500, 2000]])}
warmup_s = 2
duration_s = 6

[network]
sites = {rng.choice([1, 2, 3, 3, 5])}
racks_per_site = {rng.choice([1, 2, 3])}
rtt_ms = {{ rack = 0.2, site = 0.5, wide = {rng.choice([2, 4, 4, 10, 30])} }}
jitter = 0.1
"""
    return cluster + "".join(stream(rng, f"s{number}") for number in range(rng.choice([1, 2, 2, 3])))


def rows(harbor, seed):
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "workload.toml"), Path(folder, "report.json")
        file.write_text(workload(seed))
        for scheduler in ["ring", "fifo"]:
            flags = ["--scheduler", scheduler, "--seeds", f"{seed}..{seed + 1}", "--json", out]
            subprocess.run([harbor, "sim", file, *flags], check=True, capture_output=True)
            report = json.loads(out.read_text())
            assert report["verified"], seed
            for name, figures in report["streams"].items():
                waits = [figures["latency_ms"][share] for share in ["p50", "p99"]]
                waits = ["" if wait is None else round(wait) for wait in waits]
                yield [seed, name, scheduler, *waits, figures["refused"]]


if __name__ == "__main__":
    harbor, first, count = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    print("seed,stream,scheduler,p50_ms,p99_ms,refused")
    with ThreadPoolExecutor(8) as pool:
        for of_seed in pool.map(lambda seed: list(rows(harbor, seed)), range(first, first + count)):
            for row in of_seed:
                print(*row, sep=",")
