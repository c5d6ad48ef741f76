#!/usr/bin/env python3
"""Times the yard of python/examples/yard.py on five local nodes, each figure in turn with the one that it is held against.

    scripts/bench-yard.py HARBOR STACKS ROUNDS [import] [moves] [port]

import: its load, against Redis with `appendfsync always`. moves: its move, against one of plain keys. port: rows through the
Redis port, against plain keys there. It needs the Python package, redis-py, redis-server and redis-benchmark.
"""

import asyncio
import json
import multiprocessing
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import islice
from pathlib import Path

import redis
from harbor import Harbor, Object, Tx

sys.path.append(str(Path(__file__).parent.parent / "python/examples"))
import yard

PLANNERS, PROCESSES, SECONDS = 64, 2, 3


@contextmanager
def cluster(harbor: str) -> Iterator[tuple[str, str, Callable[..., bytes]]]:
    """Gives its URL, a Redis port, and what runs a command on it."""
    with tempfile.TemporaryDirectory() as folder:

        def run(*words: str) -> bytes:
            return subprocess.run(
                [harbor, *words, "--dir", f"{folder}/c"], check=True, capture_output=True
            ).stdout

        try:
            run("cluster", "up", "--nodes", "5")
            nodes = json.loads(run("status", "--json"))["nodes"]
            yield (
                "harbor://" + ",".join(node["guest"] for node in nodes),
                nodes[-1]["resp"].split(":")[1],
                run,
            )
        finally:
            run("cluster", "down", "--release-ports")


def import_into_redis(stacks: int) -> float:
    with tempfile.TemporaryDirectory() as folder:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        flags = f"--bind 127.0.0.1 --port {port} --dir {folder} --appendonly yes --appendfsync always --save"
        with subprocess.Popen(["redis-server", *flags.split(), ""], stdout=subprocess.DEVNULL) as server:
            try:
                time.sleep(0.5)
                client, rows, began = (
                    redis.Redis(host="127.0.0.1", port=port),
                    yard.arrivals(stacks),
                    time.time(),
                )
                while batch := [*islice(rows, 1000)]:
                    pipe, lists, sets = client.pipeline(), defaultdict(list), defaultdict(list)
                    blocks = defaultdict[str, dict[str, int]](dict)
                    pipe.mset({f"container:{id}": json.dumps(vars(row)) for id, row in batch})
                    for id, row in batch:
                        lists[f"stack:{row.stack}"].append(id)
                        sets[f"vessel:{row.vessel}"].append(id)
                        blocks[f"block:{row.block}"][id] = row.departure
                    for key, ids in lists.items():
                        pipe.rpush(key, *ids)
                    for key, ids in sets.items():
                        pipe.sadd(key, *ids)
                    for key, scores in blocks.items():
                        pipe.zadd(key, scores)
                    pipe.execute()
                return time.time() - began
            finally:
                server.terminate()


def bare_move(source: int, target: int, tx: Tx) -> str | None:
    """As `yard.move`, with a plain key for the row, and no index, order or log."""
    lower, higher = tx.get(bare_stack(source), []), tx.get(bare_stack(target), [])
    if not lower or len(higher) >= yard.HEIGHT:
        return None
    id = lower.pop()
    row = Object(f"bare:{id}", yard.Container)
    container = tx.get_for_update(row)
    assert container
    tx.set(bare_stack(source), lower)
    tx.set(bare_stack(target), [*higher, id])
    tx.set(row, replace(container, stack=target, block=yard.block_of(target)))
    return id


def bare_stack(number: int) -> Object[list[str]]:
    return Object(f"bare:{number}", list[str])


def fill_bare(rows: list[tuple[str, yard.Container]], tx: Tx) -> None:
    for id, row in rows:
        tx.set(Object(f"bare:{id}", yard.Container), row)
        tx.set(bare_stack(row.stack), yard.ids_in(row.stack))


def plan(url: str, stacks: int, is_bare: bool) -> int:
    move, stack = (bare_move, bare_stack) if is_bare else (yard.move, yard.stack)

    async def planner(node: Harbor, start: float) -> int:
        moved = 0
        while time.time() < start + SECONDS:
            a, b = random.sample(range(stacks), 2)
            id = await node.submit(partial(move, a, b), writes=[stack(a), stack(b)])
            moved += bool(id) and time.time() > start
        return moved

    async def run() -> int:
        with Harbor.connect(url) as node:
            start = time.time() + 1
            return sum(await asyncio.gather(*(planner(node, start) for _ in range(PLANNERS // PROCESSES))))

    return asyncio.run(run())


def compare_moves(node: Harbor, url: str, stacks: int, rounds: int) -> None:
    rows = yard.arrivals(stacks)
    while batch := [*islice(rows, 2000)]:
        keys = {key for id, row in batch for key in (f"bare:{id}", f"bare:{row.stack}")}
        node.atomically(partial(fill_bare, batch), writes=keys)
    with multiprocessing.get_context("spawn").Pool(PROCESSES) as pool:
        for _ in range(rounds):
            bare, whole = (
                sum(pool.starmap(plan, [(url, stacks, it)] * PROCESSES)) / SECONDS for it in (True, False)
            )
            print(f"moves: {whole:.0f} a second, and {bare:.0f} bare: {whole / bare:.2f}", flush=True)


def compare_through_port(port: str, rounds: int) -> None:
    def rate(clients: int, count: int, *command: str) -> float:
        flags = f"-h 127.0.0.1 -p {port} -c {clients} -n {count} -r 1000000000 -q".split()
        output = subprocess.run(
            ["redis-benchmark", *flags, *command], check=True, capture_output=True, text=True
        ).stdout
        return float(re.findall(r"([0-9.]+) requests per second", output)[-1])

    row = '{"vessel":"V__rand_int__","block":"B__rand_int__","stack":1,"departure":1,"tonnes":1}'
    for _ in range(rounds):
        keys = rate(256, 40_000, "SET", "key:__rand_int__", row)
        rows = rate(256, 20_000, "TABLE.SET", "yard", '"new __rand_int__"', row)
        ranges = rate(1, 300, "TABLE.RANGE", "yard", "BY", "by vessel", "EQUAL", '"V007"', "LIMIT", "100")
        print(f"port: {rows:.0f} inserts a second, and {keys:.0f} of keys: {rows / keys:.2f}.", end=" ")
        print(f"A range of 100 takes {1000 / ranges:.1f} ms", flush=True)


def main(harbor: str, stacks: int, rounds: int, cases: list[str]) -> None:
    for left in reversed(range(rounds if "import" in cases else 1)):
        with cluster(harbor) as (url, port, run), Harbor.connect(url) as node:
            began = time.time()
            yard.load(node, stacks)
            took = time.time() - began
            if "import" in cases:
                theirs = import_into_redis(stacks)
                print(f"import: {took:.1f} s, and Redis {theirs:.1f}: {took / theirs:.2f}", flush=True)
            if not left and "port" in cases:
                compare_through_port(port, rounds)
            if not left and "moves" in cases:
                run("feed", "--watch", "yard")
                compare_moves(node, url, stacks, rounds)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:])
