"""Runs the clients of `scripts/bench-features.sh` in turn, and prints their times as a Markdown table.

Usage: feature_table.py HARBOR RUST_CLIENT CLUSTER_FILE REDIS_URL [GROUP...]
"""

import itertools
import os
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

SIZES = 100, 10_000
# The likeliest to be cut short is last, so that what it leaves running slows no other group.
GROUPS = "keys", "values", "waiting", "queue", "map", "hash", "set", "table", "stream", "feed", "undeclared"
NOT_IN_THE_LIBRARY = "hash", "set"
LIMIT_SECONDS = 15
PEER = "Redis"

# A client's name, and a size.
Run = tuple[str, int]


def main(program: str, rust: str, cluster_file: str, peer: str, *groups: str) -> None:
    def address(kind: str) -> str:
        return str(re.findall(f'^{kind} = "(.*)"', Path(cluster_file).read_text(), re.MULTILINE)[-1])

    def feed(order: str) -> None:
        command = [program, "feed", order, "key:", "--dir", str(Path(cluster_file).parent)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    guest, harbor = f"harbor://{address('guest')}", f"redis://{address('resp')}"
    os.environ["HARBOR_URL"] = guest
    clients = {
        "Rust": [rust, guest],
        "Python": [sys.executable, str(Path(__file__).with_name("feature_times.py")), guest],
        "Redis protocol": [rust, harbor],
        PEER: [rust, peer],
    }
    print(f"| Milliseconds, at n = {SIZES[0]} / {SIZES[1]:,} | {' | '.join(clients)} | Worst ratio |")
    print("|---|" + "--:|" * (len(clients) + 1))
    for group in groups or GROUPS:
        features: dict[str, dict[Run, float]] = defaultdict(dict)
        cut_short: set[Run] = set()
        if group == "feed":
            feed("--watch")
        for size, (name, command) in itertools.product(SIZES, clients.items()):
            if guest in command and group in NOT_IN_THE_LIBRARY:
                continue
            empty(peer if name == PEER else harbor)
            try:
                said = subprocess.check_output([*command, group, str(size)], timeout=LIMIT_SECONDS)
            except subprocess.TimeoutExpired as late:
                said = late.output or b""
                cut_short.add((name, size))
            for feature, seconds in (line.split("\t") for line in said.decode().splitlines()):
                features[feature][name, size] = float(seconds)
        if group == "feed":
            feed("--unwatch")
        for feature, times in (features or {group: {}}).items():
            print(f"| {feature} | {' | '.join(cells([*clients], times, cut_short))} |", flush=True)


def empty(url: str) -> None:
    said = subprocess.check_output(["redis-cli", "-u", url, "flushall"], text=True)
    assert said == "OK\n", said


def cells(clients: list[str], times: dict[Run, float], cut_short: set[Run]) -> list[str]:
    def lacks_it(name: str) -> bool:
        return any((name, size) not in {*times, *cut_short} for size in SIZES)

    def cell(run: Run) -> str:
        return rounded(times[run] * 1000) if run in times else "cut short"

    row = ["" if lacks_it(name) else " / ".join(cell((name, size)) for size in SIZES) for name in clients]
    ratios = [
        time / times[PEER, size]
        for (name, size), time in times.items()
        if name != PEER and (PEER, size) in times
    ]
    if any("cut short" in cell for cell in row):
        return [*row, "unknown"]
    return [*row, rounded(max(ratios)) if ratios else ""]


def rounded(number: float) -> str:
    """To two digits."""
    return f"{float(f'{number:.2g}'):,g}"


if __name__ == "__main__":
    main(*sys.argv[1:])
