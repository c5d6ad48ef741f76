#!/usr/bin/env python3
"""Runs a benchmark with every key watched and one `harbor changes`, and says how far behind that reader was.

    scripts/bench-feed.py HARBOR DIR WORKLOAD [FLAGS OF harbor bench]

It fails unless the benchmark verifies and the reader meets no gap. DIR is for the nodes' data.
"""

import re
import statistics
import subprocess
import sys
import threading
import time

KEEP_MB = "1024"


class Reader(threading.Thread):
    """Counts the lines, and notes the age of one commit in each block that it reads."""

    def __init__(self, harbor: str, folder: str) -> None:
        super().__init__()
        self.child = subprocess.Popen(
            [harbor, "changes", "", "--dir", folder], stdout=subprocess.PIPE, bufsize=0
        )
        self.lines, self.bytes, self.ages = 0, 0, list[float]()

    def run(self) -> None:
        assert self.child.stdout
        while block := self.child.stdout.read(1 << 20):
            self.lines, self.bytes = self.lines + block.count(b"\n"), self.bytes + len(block)
            if logged := re.search(rb'"unix_millis":(\d+),', block):
                self.ages.append(time.time() * 1000 - int(logged[1]))


def main(harbor: str, folder: str, *flags: str) -> int:
    command = [harbor, "bench", "--dir", folder, *flags]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert bench.stdout
    reader, had_gap = None, False
    for line in bench.stdout:
        print(line, end="", flush=True)
        if re.fullmatch(r"Loading .*\.\.\.\n", line):
            subprocess.run([harbor, "feed", "--watch", "", "--keep-mb", KEEP_MB, "--dir", folder], check=True)
        elif re.fullmatch(r"Running .*\.\.\.\n", line):
            reader = Reader(harbor, folder)
            reader.start()
        elif reader and re.fullmatch(r"Verifying .*\.\.\.\n", line):
            had_gap = reader.child.poll() is not None
            reader.child.terminate()
            reader.join()
            cuts = statistics.quantiles(reader.ages, n=100)
            print(f"The reader took {reader.lines:,} lines, of {reader.bytes / 1e6:,.0f} MB.", end=" ")
            print(
                f"Their age was {cuts[49]:.0f} ms at the median, {cuts[98]:.0f} at p99 and {reader.ages[-1]:.0f} last."
            )
    if reader:
        reader.child.kill()
    return bench.wait() or had_gap


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
