#!/usr/bin/env python3
"""What each routine event costs a local cluster that holds gigabytes. See journal/large-data.md.

Four fifths of the data are values of 1,000 bytes, and the rest values of 30. Every node is sent a small write every
40 ms. A step's `pause_ms` is the longest wait of such a write, repeats included, on a node that the step left running.
After each step one batch of the data in twenty is compared, and every small write that was acknowledged.
"""
import argparse
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

CLIENTS, BLANK = 4, b"########"
# By the size of its values: a kind's share of the data, and its keys in a batch.
KINDS = {1000: (0.8, 500), 30: (0.2, 2000)}
# What `harbor status` counts for a key beside its value.
KEY_BYTES = 41
now = time.monotonic
Figures = dict[str, Any]


def array(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


class Client:
    def __init__(self, address: str) -> None:
        host, port = address.split(":")
        self.link = socket.create_connection((host, int(port)), 1800)
        self.replies = self.link.makefile("rb", 1 << 20)

    def line(self, request: bytes) -> bytes:
        self.link.sendall(request)
        return self.replies.readline()

    def expect(self, request: bytes, reply: bytes) -> None:
        line = self.line(request)
        if not (line and reply.startswith(line) and line + self.replies.read(len(reply) - len(line)) == reply):
            raise ConnectionError(f"{request[:60]!r} got a wrong reply, which began {line[:200]!r}")


def batches(size: int, gb: float) -> int:
    share, keys = KINDS[size]
    return round(gb * 1e9 * share / (size + KEY_BYTES) / keys)


def pass_over(address: str, size: int, numbers: range, writes: bool) -> None:
    keys = [b"k%d:%s:%04d" % (size % 7, BLANK, index) for index in range(KINDS[size][1])]
    values = [(key + random.Random(key).randbytes(size).hex().encode())[:size] for key in keys]
    pairs = [word for pair in zip(keys, values) for word in pair]
    texts = (array(b"MSET", *pairs), b"+OK\r\n") if writes else (array(b"MGET", *keys), array(*values))
    client = Client(address)
    for number in numbers:
        client.expect(*(text.replace(BLANK, b"%08d" % number) for text in texts))


def write_small(pipe: Connection) -> None:
    """Is sent a node and its address, or None. To that it answers with each node's longest wait, and the keys, since the last."""
    longest: dict[int, float] = {}
    waiting: dict[int, float] = {}
    keys: list[bytes] = []

    def write(node: int, address: str) -> None:
        client = None
        while True:
            key, waiting[node] = b"small:" + os.urandom(8).hex().encode(), now()
            while True:
                try:
                    client = client or Client(address)
                    client.expect(array(b"SET", key, key), b"+OK\r\n")
                    break
                except OSError:
                    client = None
                    time.sleep(0.01)
            longest[node] = max(longest.get(node, 0), now() - waiting.pop(node))
            keys.append(key)
            time.sleep(0.04)

    while True:
        if target := pipe.recv():
            threading.Thread(target=write, args=target, daemon=True).start()
            continue
        waits, longest, taken = longest, {}, keys[:]
        del keys[: len(taken)]
        for node, since in list(waiting.items()):
            waits[node] = max(waits.get(node, 0), now() - since)
            waiting[node] = now()
        pipe.send((waits, taken))


def until(holds: Callable[[], object]) -> None:
    deadline = now() + 900
    while not holds():
        assert now() < deadline, "a quarter of an hour has passed"
        time.sleep(0.05)


class Trial:
    def __init__(self, options: argparse.Namespace, pool: ProcessPoolExecutor) -> None:
        self.options, self.pool = options, pool
        self.folders = [Path(tempfile.mkdtemp(prefix="harbor-large-", dir=it)) for it in options.dirs.split(",")]
        self.backup_file, self.home = self.folders[0] / "backup", self.folders[0] / "cluster"
        self.pids: dict[int, int] = {}
        self.stopped: set[int] = set()
        self.small: list[bytes] = []
        self.saved: list[bytes] = []
        self.peaks = [0, 0]
        self.is_empty = True

    def harbor(self, *words: object) -> str:
        done = subprocess.run([self.options.harbor, *map(str, words), "--dir", self.home], capture_output=True, text=True)
        assert done.returncode == 0 or words[0] == "status", done.stderr
        return done.stdout

    def nodes(self) -> dict[int, dict[str, str]]:
        return {node["id"]: node for node in tomllib.loads((self.home / "cluster.toml").read_text())["node"]}

    def status(self) -> Any:
        status = json.loads(self.harbor("status", "--json"))
        self.pids = {node["id"]: node["pid"] for node in status["nodes"] if node["pid"]}
        return status

    def page(self, node: int, path: str) -> str:
        try:
            with urllib.request.urlopen(f"http://{self.nodes()[node]['metrics']}/{path}") as page:
                return str(page.read().decode())
        except OSError:
            return ""

    def metric(self, node: int, name: str) -> float:
        found = re.search(rf"^harbor_{name}\S* (\S+)$", self.page(node, "metrics"), re.M)
        return float(found[1]) if found else 0

    def shards(self) -> list[dict[str, int]]:
        return list(json.loads(self.page(min(self.nodes()), "api/view"))["shards"])

    def shares(self) -> dict[int, float]:
        pairs = [(shard["home"], shard["standby"]) for shard in self.shards()]
        return {node: sum(node in pair for pair in pairs) / len(pairs) for node in self.nodes()}

    def client(self, index: int = 0) -> Client:
        return Client(list(self.nodes().values())[index]["resp"])

    def found(self) -> None:
        self.harbor("cluster", "up", "--nodes", self.options.nodes, "--sites", 1, "--racks-per-site", 1)
        if len(self.folders) > 1:
            self.harbor("cluster", "down")
            text = (self.home / "cluster.toml").read_text()
            for node in self.nodes():
                moved = shutil.move(self.home / f"node-{node}", self.folders[node % len(self.folders)])
                text = text.replace(f'"node-{node}"', f'"{moved}"')
            (self.home / "cluster.toml").write_text(text)
            self.harbor("cluster", "up")
        self.pipe, theirs = multiprocessing.Pipe()
        self.writer = multiprocessing.Process(target=write_small, args=(theirs,), daemon=True)
        self.writer.start()
        self.settle()

    def write_to_all(self) -> None:
        for node, entry in self.nodes().items():
            self.pipe.send((node, entry["resp"]))

    def end(self) -> None:
        self.writer.kill()
        self.status()
        self.kill(list(self.pids), signal.SIGKILL)
        self.harbor("cluster", "down", "--release-ports")
        if self.options.logs:
            shutil.copytree(self.home / "logs", Path(self.options.logs) / str(int(now())))
        for folder in [self.home, *(it for folder in self.folders for it in folder.glob("node-*"))]:
            shutil.rmtree(folder)

    def settle(self) -> None:
        """Until all is well, and no table has moved for six seconds."""
        last, since = None, now()

        def is_calm() -> bool:
            nonlocal last, since
            time.sleep(0.3)
            status = self.status()
            if status["view"] != last or status.get("recoding") or not self.harbor("status").startswith("Healthy"):
                last, since = status["view"], now()
            return now() - since > 6

        until(is_calm)

    def kill(self, nodes: list[int], how: signal.Signals) -> None:
        self.stopped.update(nodes)
        pids = [self.pids.pop(node) for node in nodes]
        for pid in pids:
            os.kill(pid, how)
        until(lambda: not any(os.path.exists(f"/proc/{pid}/fd/0") for pid in pids))

    def start(self, nodes: list[int]) -> Figures:
        began = now()
        with ThreadPoolExecutor(len(nodes)) as threads:
            list(threads.map(lambda node: self.harbor("cluster", "start", "--node", node), nodes))

        def commits_in_all_shards() -> bool:
            request = array(b"MSET", *(b"small:%d" % (word // 2) for word in range(600)))
            try:
                return Client(self.nodes()[nodes[0]]["resp"]).line(request) == b"+OK\r\n"
            except OSError:
                return False

        until(commits_in_all_shards)
        served = now()
        until(lambda: all(self.page(node, "ready") for node in nodes))
        self.status()
        return {"serves_s": served - began, "ready_s": now() - began}

    def resident_mb(self) -> dict[int, int]:
        pages = {node: Path(f"/proc/{pid}/statm").read_text().split()[1] for node, pid in list(self.pids.items())}
        return {node: int(count) * 4096 // 10**6 for node, count in pages.items()}

    def processor_s(self) -> float:
        fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in self.pids.values()]
        return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")

    def watch_size(self) -> None:
        while True:
            time.sleep(1)
            try:
                files = sum(file.stat().st_blocks for folder in self.folders for file in folder.rglob("*"))
                sizes = [sum(self.resident_mb().values()), files * 512 // 10**6]
            except OSError:
                continue
            self.peaks = list(map(max, self.peaks, sizes))
            if sum(sizes) > self.options.most_gb * 1000:
                print(f"Memory and files have passed --most-gb: {sizes} MB", flush=True)
                return os.kill(os.getpid(), signal.SIGINT)

    def pass_over_all(self, size: int, one_in: int, writes: bool) -> None:
        addresses, first = [node["resp"] for node in self.nodes().values()], random.randrange(one_in)
        numbers = range(first, batches(size, self.options.gb), one_in)
        parts = [(addresses[it * len(addresses) // CLIENTS], size, numbers[it::CLIENTS]) for it in range(CLIENTS)]
        for future in [self.pool.submit(pass_over, *part, writes) for part in parts]:
            future.result()

    def longest_wait_ms(self) -> int:
        self.pipe.send(None)
        waits, keys = self.pipe.recv()
        self.small += keys
        counted = [wait for node, wait in waits.items() if node in self.nodes() and node not in self.stopped]
        self.stopped.clear()
        return round(1000 * float(max(counted, default=0)))

    def step(self, name: str) -> None:
        self.longest_wait_ms()
        view, began, self.peaks = self.status()["view"], now(), [0, 0]
        figures = getattr(self, name)()
        took = now() - began
        self.settle()
        figures = {"s": took, "pause_ms": self.longest_wait_ms()} | figures
        fullest = max(self.shares().values()) * len(self.nodes())
        figures |= {"settled_s": now() - began - 6, "views": self.status()["view"] - view}
        figures |= {"fullest_times_n": fullest, "resident_mb": [*self.resident_mb().values()]}
        figures |= {"peak_memory_mb": self.peaks[0], "peak_files_mb": self.peaks[1], "load": os.getloadavg()[0]}
        if not self.is_empty:
            for size in KINDS:
                self.pass_over_all(size, 20, False)
            client = self.client()
            for at in range(0, len(self.small), 2000):
                client.expect(array(b"MGET", *self.small[at : at + 2000]), array(*self.small[at : at + 2000]))
        print(name, *(f"{key}={round(it, 2) if isinstance(it, float) else it}" for key, it in figures.items()), flush=True)

    def load(self) -> Figures:
        figures: Figures = {}
        sizes, self.is_empty = [], False
        for size in KINDS:
            began = now()
            self.pass_over_all(size, 1, True)
            figures[f"values_of_{size}_s"] = now() - began
            self.settle()
            sizes.append(self.resident_mb())
        keys, status = batches(30, self.options.gb) * KINDS[30][1], self.status()
        grown = [((sizes[1][node] - sizes[0][node]) * 1e6, share) for node, share in self.shares().items()]
        figures["bytes_a_small_key"] = [round(grown / (keys * share)) for grown, share in grown if share]
        return figures | {"data_mb": status["object_bytes"] // 10**6, "objects": status["objects"]}

    def lone(self) -> Figures:
        medians = []
        for index in range(len(self.nodes())):
            client, times = self.client(index), []
            for _ in range(300):
                began = now()
                client.expect(array(b"SET", b"small:%d" % random.randrange(10**9), b"1"), b"+OK\r\n")
                times.append(now() - began)
            medians.append(round(sorted(times)[150] * 1000, 2))
        return {"set_ms": medians}

    def scan(self) -> Figures:
        client, cursor, seen, spent = self.client(1), b"", 0, self.processor_s()
        while cursor != b"0":
            assert client.line(array(b"SCAN", cursor or b"0", b"COUNT", b"5000")) == b"*2\r\n"
            _, cursor, count = (client.replies.readline().strip() for _ in range(3))
            lines = [client.replies.readline() for _ in range(2 * int(count[1:]))]
            seen += sum(not key.startswith(b"small") for key in lines[1::2])
        assert seen == sum(batches(size, self.options.gb) * keys for size, (_, keys) in KINDS.items())
        return {"processor_s": self.processor_s() - spent}

    def kill_home(self) -> Figures:
        """It stays away for five seconds."""
        home = self.shards()[0]["home"]
        others = [node for node in self.nodes() if node != home]
        self.kill([home], signal.SIGKILL)
        time.sleep(5)
        before = [self.metric(node, "disk_written_bytes_total") for node in others]
        figures = self.start([home])
        written = [self.metric(node, "disk_written_bytes_total") - old for node, old in zip(others, before)]
        return figures | {"most_written_mb": max(written) / 1e6}

    def roll(self) -> Figures:
        pauses, waits = [], []
        for node in self.nodes():
            self.kill([node], signal.SIGTERM)
            waits.append(round(self.start([node])["ready_s"], 1))
            time.sleep(0.1)
            pauses.append(self.longest_wait_ms())
        return {"pause_ms": pauses, "ready_s": waits}

    def add(self) -> Figures:
        self.harbor("cluster", "add", "--nodes", 1)
        return {}

    def remove(self) -> Figures:
        self.harbor("cluster", "remove", "--node", self.shards()[0]["home"])
        return {}

    def cold(self) -> Figures:
        self.kill(list(self.nodes()), signal.SIGKILL)
        return self.start(list(self.nodes())) | {"processor_s": self.processor_s()}

    def backup(self) -> Figures:
        self.saved, spent = self.small[:], self.processor_s()
        self.harbor("backup", self.backup_file)
        return {"processor_s": self.processor_s() - spent, "file_mb": self.backup_file.stat().st_size // 10**6}

    def restore(self) -> Figures:
        self.end()
        self.found()
        began, self.small = now(), self.saved
        self.harbor("restore", self.backup_file)
        figures = {"s": now() - began, "processor_s": self.processor_s()}
        self.backup_file.unlink()
        self.write_to_all()
        return figures

    def flush(self) -> Figures:
        self.client(1).expect(array(b"FLUSHALL"), b"+OK\r\n")
        self.is_empty = True
        return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("harbor", help="the program")
    parser.add_argument("--gb", type=float, default=1)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--steps", default="scan,kill_home,roll,cold,add,remove,backup,restore,flush", help="or lone")
    parser.add_argument("--dirs", default=tempfile.gettempdir(), help="the nodes' files are dealt out to these")
    parser.add_argument("--most-gb", type=float, default=60, help="give up if memory and files take more")
    parser.add_argument("--logs", help="keep the nodes' logs here")
    options = parser.parse_args()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with ProcessPoolExecutor(CLIENTS, multiprocessing.get_context("spawn")) as pool:
        trial = Trial(options, pool)
        try:
            trial.found()
            trial.write_to_all()
            threading.Thread(target=trial.watch_size, daemon=True).start()
            for name in ["load", *filter(None, options.steps.split(","))]:
                trial.step(name)
        finally:
            trial.end()
            for folder in trial.folders:
                shutil.rmtree(folder)


if __name__ == "__main__":
    main()
