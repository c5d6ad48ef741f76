"""Runs `harbor bench` once, and prints each second's p99 beside what the disk wrote. See journal/new-segments.md.

Usage: timeline.py HARBOR WORKLOAD [FLAG...]
"""

import json
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path


def sample() -> tuple[float, float]:
    """The MB written to the disk, and the core-seconds stolen, so far."""
    sectors = int(Path("/sys/block/vda/stat").read_text().split()[6])
    return sectors * 512 / 1e6, int(Path("/proc/stat").read_text().split()[8]) / 100


def watch() -> None:
    while True:
        samples.append(sample())
        time.sleep(1)


samples: list[tuple[float, float]] = []
threading.Thread(target=watch, daemon=True).start()
with tempfile.NamedTemporaryFile() as output:
    run = subprocess.run([sys.argv[1], "bench", *sys.argv[2:], "--json", output.name], capture_output=True, text=True)
    report = json.loads(Path(output.name).read_text() or sys.exit(run.stderr[-1000:]))
stream = next(iter(report["streams"].values()))
print("MB/s", *(f"{after[0] - before[0]:.0f}" for before, after in zip(samples, samples[1:])))
print("p99", *(f"{second['p99_ms'] or 0:.0f}" for second in stream["seconds"]))
print(
    "verified" if report["verified"] else "NOT VERIFIED",
    "{p50} / {p99} / {max} ms,".format(**stream["latency_ms"]),
    *(f"{stage['name']} {stage['mean_ms']:.1f}/{stage['p99_ms']:.0f}" for stage in stream["stages"]),
    f"{report['cpu_us_per_commit']:.0f} us, {samples[-1][1] - samples[0][1]:.1f} s stolen,",
    f"{report['view_changes']} view changes",
)
