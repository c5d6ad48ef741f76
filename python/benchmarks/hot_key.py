"""Python bodies on one hot key, from several processes that are the nodes of one cluster.

Each transaction adds one to the key, and returns the sum. The sums that were acknowledged must be 1 to n, once each,
and the key must then hold n. The target is 20,000 commits a second, with three processes.
"""

import argparse
import asyncio
import collections
import multiprocessing
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import write_cluster_file

from harbor import Harbor, Object, Pending, Tx

COUNTER = Object("hot", int)


def add_one(tx: Tx) -> int:
    total = tx.get(COUNTER, 0) + 1
    tx.set(COUNTER, total)
    return total


class Load:
    """Keeps `in_flight` transactions open for some seconds, and notes each one's sum and how long it took."""

    def __init__(self, node: Harbor, options: argparse.Namespace) -> None:
        self.node, self.in_flight = node, options.in_flight
        self.declared = [] if options.undeclared else [COUNTER]
        self.end = time.monotonic() + options.seconds
        self.record: list[tuple[int, float]] = []

    def with_threads(self) -> None:
        def client(_: int) -> None:
            while (start := time.monotonic()) < self.end:
                total = self.node.atomically(add_one, writes=self.declared)
                self.record.append((total, time.monotonic() - start))

        with ThreadPoolExecutor(self.in_flight) as pool:
            list(pool.map(client, range(self.in_flight)))

    def with_asyncio(self) -> None:
        async def client() -> None:
            while (start := time.monotonic()) < self.end:
                total = await self.node.atomically_async(add_one, writes=self.declared)
                self.record.append((total, time.monotonic() - start))

        async def clients() -> None:
            await asyncio.gather(*(client() for _ in range(self.in_flight)))

        asyncio.run(clients())

    def with_submit(self) -> None:
        window: collections.deque[tuple[Pending[int], float]] = collections.deque()
        while window or time.monotonic() < self.end:
            while len(window) < self.in_flight and (start := time.monotonic()) < self.end:
                window.append((self.node.submit(add_one, writes=self.declared), start))
            if window:
                pending, start = window.popleft()
                self.record.append((pending.wait(), time.monotonic() - start))


def compute() -> None:
    while True:
        sum(range(100))


def member(file: Path, id: int, options: argparse.Namespace, barrier: Any) -> Any:
    with Harbor.start(file, id) as node:
        node.wait_until_serving(60)
        node.atomically(lambda tx: None)
        sys.setswitchinterval(options.switch_interval)
        if options.busy_thread:
            threading.Thread(target=compute, daemon=True).start()
        barrier.wait(120)
        start, load = time.monotonic(), Load(node, options)
        getattr(load, f"with_{options.style}")()
        end = time.monotonic()
        barrier.wait(120)
        stored = node.atomically(lambda tx: tx.get(COUNTER), reads=[COUNTER])
        barrier.wait(120)
        return start, end, stored, load.record


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--style", choices=["asyncio", "threads", "submit"], default="asyncio")
    parser.add_argument("--in-flight", type=int, default=200, help="in each process")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--undeclared", action="store_true", help="let the bodies discover the key")
    parser.add_argument("--busy-thread", action="store_true", help="add a thread that always wants the GIL")
    parser.add_argument("--switch-interval", type=float, default=sys.getswitchinterval(), help="of the GIL")
    parser.add_argument("--dir", help="where to keep the data; it should be on a real disk")
    options = parser.parse_args()

    context, count = multiprocessing.get_context("spawn"), options.processes
    with tempfile.TemporaryDirectory(dir=options.dir) as folder, context.Manager() as manager:
        file, barrier = write_cluster_file(Path(folder), count), manager.Barrier(count)
        with context.Pool(count) as pool:
            reports = pool.starmap(member, [(file, id, options, barrier) for id in range(count)], chunksize=1)

    starts, ends, stored, records = zip(*reports)
    totals = sorted(total for record in records for total, _ in record)
    if totals != list(range(1, len(totals) + 1)) or set(stored) != {len(totals)}:
        raise SystemExit(
            f"WRONG: {len(totals)} acknowledged, {len(set(totals))} different, the key holds {stored}"
        )
    waits = sorted(1000 * wait for record in records for _, wait in record)
    print(
        f"{len(totals)} commits, all verified; waits: median {waits[len(waits) // 2]:.1f} ms,",
        f"p99 {waits[len(waits) * 99 // 100]:.1f} ms, longest {waits[-1]:.0f} ms;",
        f"{len(totals) / (max(ends) - min(starts)):.0f} commits/s",
    )


if __name__ == "__main__":
    main()
