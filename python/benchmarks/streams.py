"""The figures of journal/streams.md: `streams.py BUILT [SECONDS] [ROUNDS]`, where BUILT has `harbor` and `examples/stream_figures`.

It starts five nodes, and a Redis with `appendfsync always`. In each round 256 producers add entries of 40 bytes, one to
a transaction, through each kind of client in turn. Redis clients use all nodes alike, and the libraries are four guests.
"""

import asyncio
import json
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path

from harbor import Harbor, Stream

PRODUCERS, GUESTS = 256, 4


@dataclass
class Job:
    job: str


def output(*command: object) -> str:
    return subprocess.run([*map(str, command)], check=True, capture_output=True, text=True).stdout


def by_redis(ports: list[int], streams: int, seconds: float, *options: str) -> float:
    """Five processes share the producers, so that none of them is the limit. The streams' counts tell the rate."""
    keys = [f"s{number:012}" for number in range(streams)]

    def added() -> int:
        script = "local n = 0 for _, k in ipairs(KEYS) do n = n + (redis.pcall('xinfo', 'stream', k)[12] or 0) end return n"
        return int(output("redis-cli", "-h", "127.0.0.1", "-p", ports[0], "eval_ro", script, streams, *keys))

    with ExitStack() as stack:
        for at in range(5):
            flags = f"-h 127.0.0.1 -p {ports[at % len(ports)]} -c {(PRODUCERS + at) // 5} -r {streams} -n 1000000000"
            command = [
                "redis-benchmark",
                *flags.split(),
                "xadd",
                "s__rand_int__",
                *options,
                "*",
                "job",
                "x" * 40,
            ]
            stack.callback(stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL)).kill)
        time.sleep(0.5)
        before, began = added(), time.perf_counter()
        time.sleep(seconds)
        return (added() - before) / (time.perf_counter() - began)


def one_guest(url: str, streams: int, seconds: float) -> float:
    async def produce(guest: Harbor, stream: Stream[Job], end: float) -> int:
        count = 0
        while time.perf_counter() < end:
            await guest.submit(lambda tx: stream.add(tx, Job("x" * 40)), writes=[stream])
            count += 1
        return count

    async def run(guest: Harbor) -> float:
        handles, began = [Stream(f"s{number:012}", Job) for number in range(streams)], time.perf_counter()
        producers = (
            produce(guest, handles[at % streams], began + seconds) for at in range(PRODUCERS // GUESTS)
        )
        return sum(await asyncio.gather(*producers)) / (time.perf_counter() - began)

    with Harbor.connect(url) as guest:
        return asyncio.run(run(guest))


def main(stack: ExitStack, built: Path, seconds: int = 2, rounds: int = 3) -> None:
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    harbor, rust, where = built / "harbor", built / "examples/stream_figures", ("--dir", f"{folder}/cluster")
    stack.callback(output, harbor, "cluster", "down", "--release-ports", *where)
    output(harbor, "cluster", "up", "--nodes", 5, *where)
    nodes = json.loads(output(harbor, "status", "--json", *where))["nodes"]
    url = "harbor://" + ",".join(node["guest"] for node in nodes)
    ports = [int(node["resp"].split(":")[1]) for node in nodes]
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    flags = f"--bind 127.0.0.1 --port {port} --dir {folder} --appendonly yes --appendfsync always"
    redis = subprocess.Popen(["redis-server", *flags.split(), "--save", ""], stdout=subprocess.DEVNULL)
    stack.callback(stack.enter_context(redis).kill)
    guests = stack.enter_context(ProcessPoolExecutor(GUESTS, get_context("spawn")))
    time.sleep(1)

    def show(what: str, *rates: object) -> None:
        print(f"{what:36}", *(f"{float(str(rate)):8.0f}" for rate in rates), flush=True)

    print(f"{'Entries a second':36}    Redis   Harbor     Rust   Python")
    for streams in [1, 16] * rounds:
        rates = by_redis([port], streams, seconds), by_redis(ports, streams, seconds)
        by_rust = output(rust, url, "add", streams, seconds)
        by_python = sum(guests.map(one_guest, *([it] * GUESTS for it in (url, streams, seconds))))
        show(f"{streams} streams", *rates, by_rust, by_python)
    for streams in 1, 16:
        show(f"{streams} streams, worked off in Rust", output(rust, url, "work", streams, seconds))
    for length in 1000, 100_000, 10_000_000:
        output("redis-cli", "-h", "127.0.0.1", "-p", ports[0], "del", f"s{0:012}")
        output(rust, url, "fill", f"s{0:012}", length)
        show(
            f"Harbor, kept at {length:,}",
            *(by_redis(ports, 1, seconds, "maxlen", str(length)) for _ in range(rounds)),
        )


if __name__ == "__main__":
    with ExitStack() as stack:
        main(stack, Path(sys.argv[1]), *map(int, sys.argv[2:]))
