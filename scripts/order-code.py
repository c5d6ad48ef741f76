#!/usr/bin/env python3
"""Writes crates/cli/hot.ld, which has the linker put the functions that busy nodes run side by side.

    perf record -o bench.data -F 10000 -- target/release/harbor bench workloads/shift-change.toml --nodes 100 --rate-scale 0.17
    scripts/order-code.py target/release/harbor bench.data redis.data > crates/cli/hot.ld

Give it profiles of a release build, the most important first. A list that is out of date only gains less.
journal/short-path.md has the measurements.
"""

import re
import subprocess
import sys
from collections import Counter, defaultdict
from statistics import median

# A process with so many times the samples of the median one holds a role. Its caches are warmer, so it comes later.
ROLE_HOLDER = 3
# Of a group's samples. The rest are spread over many functions that seldom run.
COVERED = 0.985
# A name stands for all instances of a generic function, which would keep the others apart.
MOST_BYTES = 64 << 10
# The benchmark's own client is no part of a node.
NOT_A_NODE = re.compile(r"harbor_(bench|workload|sim)")


def output(*command: str) -> list[list[str]]:
    text = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return [line.split() for line in text.splitlines()]


def pattern(symbol: str) -> str:
    """Without the hashes that change from build to build, in either of Rust's manglings."""
    if symbol.startswith("_R"):
        return re.sub(r"Cs[0-9A-Za-z]{8,11}_", "Cs*_", symbol.partition(".")[0])
    return re.sub(r"17h[0-9a-f]{16}E.*", "17h*", symbol)


def groups(profile: str, sizes: Counter[str]) -> list[Counter[str]]:
    """The samples of plain members, and those of role holders."""
    by_process: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for words in output("perf", "script", "-i", profile, "-G", "--no-demangle", "-F", "pid,ip,sym"):
        name = pattern(words[-1])
        if 0 < sizes[name] <= MOST_BYTES and not NOT_A_NODE.search(name):
            by_process[words[0]][name] += 1
    usual = median(samples.total() for samples in by_process.values())
    both: list[Counter[str]] = [Counter(), Counter()]
    for samples in by_process.values():
        both[samples.total() > ROLE_HOLDER * usual].update(samples)
    return both


def hottest(samples: Counter[str], sizes: Counter[str]) -> list[str]:
    """Those with the most samples for their size first."""
    names, left = [], COVERED * samples.total()
    for name, count in samples.most_common():
        if left > 0:
            names.append(name)
        left -= count
    return sorted(names, key=lambda name: (sizes[name] / samples[name], name))


def main(program: str, profiles: list[str]) -> None:
    sizes: Counter[str] = Counter()
    for words in output("nm", "--print-size", program):
        if len(words) == 4 and words[2] in "tT":
            sizes[pattern(words[3])] += int(words[1], 16)
    names = [name for profile in profiles for group in groups(profile, sizes) for name in hottest(group, sizes)]
    print("/* Written by scripts/order-code.py. */\nSECTIONS { .text.hot : {")
    for name in dict.fromkeys(names):
        print(f"*(.text*.{name})")
    print("} } INSERT BEFORE .text;")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2:])
