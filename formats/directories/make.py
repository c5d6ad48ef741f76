#!/usr/bin/env python3
"""Has released programs write the clusters in this folder. See ../README.md.

    make.py FOLDER_OF_PROGRAMS [NAME...]

The programs are named `harbor-COMMIT` and, built from `library.rs` and `spoil.rs`, `library-COMMIT` and `spoil-COMMIT`.
A cluster that exists is left alone.
"""

import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path

HERE = Path(__file__).resolve().parent
COMMITS = {26: "4064d247", 27: "86b2857", 28: "7147bca1", 29: "370d2925", 30: "b3ee2c13", 31: "4d2deb90"}
# The disks remember their peers' addresses, and whoever opens them tries those too. So nothing else uses this one.
HOST = f"127.29.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
ACCOUNTS = 20
SCRIPT = "return redis.call('GET', KEYS[1])"

Reply = None | int | str | list["Reply"]


def port_of(node: int) -> int:
    return 15_000 + 3 * node


class Client:
    def __init__(self, node: int) -> None:
        self.stream = socket.create_connection((HOST, port_of(node)), timeout=60).makefile("rwb")

    def ask(self, *words: object) -> Reply:
        items = [str(word).encode() for word in words]
        self.stream.write(b"*%d\r\n" % len(items) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in items))
        self.stream.flush()
        return self.read()

    def read(self) -> Reply:
        line = self.stream.readline().decode().rstrip()
        match line[:1], line[1:]:
            case ("$" | "*", "-1"):
                return None
            case ("$", length):
                return self.stream.read(int(length) + 2)[:-2].decode()
            case ("*", count):
                return [self.read() for _ in range(int(count))]
            case (":", number):
                return int(number)
            case ("+", text):
                return text
        raise OSError(line or "the node has hung up")


class Cluster:
    def __init__(self, programs: Path, folder: Path, number: int, nodes: int) -> None:
        self.programs, self.folder, self.number = programs, folder, number
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.answers: list[tuple[list[str], Reply]] = []
        self.tellers: dict[str, int] = {}
        self.library_prefixes: list[str] = []
        self.restored = number
        # The cluster file as the upgrade steps leave it, if they change it.
        self.last_file: str | None = None
        text = f'cluster = "{secrets.token_hex(8)}"\nsecret = "{secrets.token_hex(16)}"\n'
        text += "\n[settings]\ntoken_retention_s = 1e9\n"
        for node in range(nodes):
            resp, peer, metrics = (f'"{HOST}:{port_of(node) + offset}"' for offset in range(3))
            text += f'\n[[node]]\nid = {node}\npeer = {peer}\nresp = {resp}\nmetrics = {metrics}\n'
            text += f'data_dir = "node-{node}"\n'
        (folder / "cluster.toml").write_text(text)
        (folder / "logs").mkdir()

    def command(self, line: str) -> list[str]:
        return [str(self.programs / f"harbor-{COMMITS[self.number]}"), *line.split()]

    def run(self, line: str) -> None:
        subprocess.run(self.command(line), cwd=self.folder, check=True)

    def members(self) -> list[int]:
        return [node["id"] for node in tomllib.loads((self.folder / "cluster.toml").read_text())["node"]]

    def start(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            with open(self.folder / f"logs/node-{node}.log", "ab") as log:
                line = f"node --config cluster.toml --id {node}"
                self.processes[node] = subprocess.Popen(self.command(line), cwd=self.folder, stderr=log)

    def kill(self, nodes: Iterable[int]) -> None:
        processes = [self.processes.pop(node) for node in list(nodes)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def lose(self, nodes: list[int]) -> None:
        self.kill(nodes)
        for node in nodes:
            shutil.rmtree(self.folder / f"node-{node}")

    def await_health(self) -> None:
        for _ in range(300):
            status = subprocess.run(self.command("status --json --dir ."), cwd=self.folder, capture_output=True)
            if json.loads(status.stdout or "{}").get("health") == "healthy":
                return
            time.sleep(0.2)
        raise TimeoutError(status.stdout.decode())

    def found(self) -> None:
        """The backup brings the library's values, and a restore's marker."""
        if self.number >= 28:
            for node in self.members():
                self.run(f"found --config cluster.toml --id {node}")
        self.start(self.members())
        self.await_health()
        self.run(f"restore --dir . {HERE.parent}/{self.number}.backup")

    def write(self, prefix: str) -> None:
        """A value of each kind, some that are gone again, and enough besides for segments to be recycled."""
        node = max(self.processes)
        self.kill([node])
        library = self.programs / f"library-{COMMITS[self.number]}"
        subprocess.run([library, str(node), prefix], cwd=self.folder, check=True, timeout=60)
        self.library_prefixes.append(prefix)
        self.start([node])
        self.await_health()
        client = Client(min(self.processes))

        def expect(reply: Reply, *words: object) -> None:
            assert client.ask(*words) == reply, words
            self.answers.append(([str(word) for word in words], reply))

        text, lasting, brief, gone, fee, large = (f"{prefix}:{name}" for name in "text lasting brief gone fee large".split())
        client.ask("SET", text, "Aurora")
        client.ask("SET", lasting, "Borealis", "PXAT", 99_000_000_000_000)
        client.ask("SET", brief, "Calypso", "PX", 20_000)
        self.answers.append((["GET", brief], None))
        client.ask("SET", gone, "Delphi")
        items = [f"container {number:030}" for number in range(400)]
        pairs = [str(word) for number, item in enumerate(items) for word in (number, item)]
        client.ask("RPUSH", f"{prefix}:list", *items)
        client.ask("SADD", f"{prefix}:set", *items)
        client.ask("HSET", f"{prefix}:hash", *pairs)
        client.ask("ZADD", f"{prefix}:sorted", *pairs)
        expect(900, "ONCE", f"{prefix}:token", "INCRBY", fee, 900)
        script = client.ask("SCRIPT", "LOAD", f"{SCRIPT} -- {prefix}")
        for turn in range(70):
            client.ask("SET", large, chr(ord("a") + turn % 26) * 100_000)
        client.ask("DEL", gone)
        expect(None, "GET", gone)
        expect("900", "GET", fee)
        expect("Aurora", "EVALSHA", script, 1, text)
        expect(99_000_000_000_000, "PEXPIRETIME", lasting)
        expect("r" * 100_000, "GET", large)
        expect(items, "LRANGE", f"{prefix}:list", 0, -1)
        expect(pairs[1::2], "ZRANGE", f"{prefix}:sorted", 0, -1)
        expect(items, "HMGET", f"{prefix}:hash", *range(len(items)))
        expect([1] * len(items), "SMISMEMBER", f"{prefix}:set", *items)

    def kill_under_load(self) -> None:
        """Each teller's nth transfer adds n to its list. The last that it sent may have been applied or not."""

        def transfer(name: str, client: Client) -> None:
            try:
                while True:
                    number = self.tellers[name]
                    client.ask("MULTI")
                    client.ask("INCRBY", f"account:{secrets.randbelow(ACCOUNTS)}", number)
                    client.ask("DECRBY", f"account:{secrets.randbelow(ACCOUNTS)}", number)
                    client.ask("RPUSH", name, number)
                    assert client.ask("EXEC")
                    self.tellers[name] += 1
            except OSError:
                pass

        clients = {f"teller:{len(self.tellers) + at}": Client(node) for at, node in enumerate([*self.processes] * 2)}
        self.tellers |= dict.fromkeys(clients, 0)
        threads = [threading.Thread(target=transfer, args=teller) for teller in clients.items()]
        for thread in threads:
            thread.start()
        while min(self.tellers[name] for name in clients) < 50:
            assert all(thread.is_alive() for thread in threads)
            time.sleep(0.01)
        self.kill(self.processes)
        for thread in threads:
            thread.join()

    def save(self, archive: Path) -> None:
        manifest = {
            "commit": COMMITS[self.number],
            "format": self.number,
            "restored_format": self.restored,
            "accounts": ACCOUNTS,
            "library_prefixes": self.library_prefixes,
            "tellers": self.tellers,
            "answers": self.answers,
        }
        (self.folder / "manifest.json").write_text(json.dumps(manifest))
        file = self.folder / "cluster.toml"
        file.write_text((self.last_file or file.read_text()).replace(f"{self.folder}/", ""))
        disks = [f"node-{node}" for node in self.members()] + [path.name for path in self.folder.glob("apart-*")]
        disks += [path.name for path in self.folder.glob("store")]
        command = ["tar", "-I", "xz -9", "-cf", str(archive), "cluster.toml", "manifest.json", *disks]
        subprocess.run(command, cwd=self.folder, check=True)


def forced(cluster: Cluster) -> None:
    """Three disks of five are lost. The two others hold everything, since k is 1 and the cluster had gone idle."""
    time.sleep(2)
    cluster.lose([0, 2, 4])
    cluster.kill(cluster.processes)
    force(cluster)


def split(cluster: Cluster) -> None:
    """The same, but the three had gone on alone first. Their disks are kept, as `apart-N`."""
    time.sleep(2)
    cluster.kill([1, 3])
    Client(0).ask("SET", "side", "majority")
    cluster.kill(cluster.processes)
    for node in (0, 2, 4):
        (cluster.folder / f"node-{node}").rename(cluster.folder / f"apart-{node}")
    force(cluster)


def holed(cluster: Cluster) -> None:
    """The same, but each disk has lost one of the transactions that filled the hash `holed`, so its parts disagree."""
    client = Client(0)
    for batch in range(10):
        client.ask("MULTI")
        client.ask("HSET", "holed", *(word for number in range(200) for word in (f"{batch} {number:060}", number)))
        client.ask("SET", f"batch:{batch}", f"the mark of batch {batch}")
        client.ask("EXEC")
    time.sleep(2)
    cluster.kill(cluster.processes)
    for node in (0, 2, 4) if len(cluster.members()) > 1 else ():
        shutil.rmtree(cluster.folder / f"node-{node}")
    for segment in cluster.folder.glob("node-*/segment-*"):
        segment.write_bytes(segment.read_bytes().replace(b"the mark of batch 6", b"no  mark of batch 6"))
    force(cluster)


def force(cluster: Cluster) -> None:
    is_lone = len(cluster.members()) == 1
    cluster.start([0] if is_lone else [1, 3])
    time.sleep(5)
    cluster.run("cluster force-start --dir . --accept-data-loss")
    if not is_lone:
        cluster.run("cluster remove --dir . --node 0,2,4")


def changed(cluster: Cluster) -> None:
    """Four nodes become six, one is removed, and one is given an empty disk."""
    cluster.run(f"cluster add --dir . --hosts {HOST}:{port_of(4)},{HOST}:{port_of(5)}")
    cluster.run("cluster remove --dir . --node 0" + " --old-copies-destroyed" * (cluster.number >= 30))
    # That command has started the new nodes itself.
    cluster.kill(cluster.processes)
    cluster.run("cluster down --dir .")
    cluster.start(cluster.members())
    cluster.await_health()
    cluster.lose([1])
    cluster.start([1])


def rehearsed(cluster: Cluster) -> None:
    """The disks are copied, as `apart-copy-N`. Other copies are started and run on for long: one is kept, as `apart-started`."""
    folder, nodes = cluster.folder, cluster.members()

    def put_copies_in_place() -> None:
        for node in nodes:
            shutil.rmtree(folder / f"node-{node}", ignore_errors=True)
            shutil.copytree(folder / f"apart-copy-{node}", folder / f"node-{node}")

    cluster.kill(nodes)
    for node in nodes:
        (folder / f"node-{node}").rename(folder / f"apart-copy-{node}")
    put_copies_in_place()
    for _ in range(5):
        cluster.start(nodes)
        cluster.await_health()
        client = Client(0)
        for turn in range(600):
            client.ask("SET", "rehearsal", turn)
        cluster.kill(nodes)
    (folder / "node-2").rename(folder / "apart-started")
    put_copies_in_place()
    cluster.start(nodes)


def lent(cluster: Cluster) -> None:
    """The hub writes its members' segments and marks, as it did where a hundred nodes shared an ext4 disk."""
    file = cluster.folder / "cluster.toml"
    usual = file.read_text()
    cluster.kill(cluster.processes)
    file.write_text(usual.replace("[settings]\n", "[settings]\nshared_flushes = true\n"))
    cluster.start(cluster.members())
    cluster.await_health()
    cluster.last_file = usual


def followed(cluster: Cluster) -> None:
    """The nodes share a store, and the feed is kept. A backup follows a flush and a restore, into `apart-archive`."""
    file = cluster.folder / "cluster.toml"
    cluster.kill(cluster.processes)
    file.write_text(file.read_text().replace("data_dir =", 'store = "store"\ndata_dir ='))
    cluster.start(cluster.members())
    cluster.await_health()
    cluster.run("feed --dir . --watch fed: --keep-s 1000000000")
    follower = subprocess.Popen(cluster.command("backup apart-archive --follow --dir ."), cwd=cluster.folder)
    try:
        time.sleep(5)
        client, flusher = Client(0), threading.Thread(target=Client(1).ask, args=["FLUSHALL"])
        client.ask("MSET", *(word for number in range(9000) for word in (f"flushed:{number}", 1)))
        flusher.start()
        while client.ask("GET", "flushed:0"):
            pass
        client.ask("SET", "spared", "Europa")
        assert flusher.is_alive(), "the flush has ended first"
        flusher.join()
        cluster.answers += [(["GET", "spared"], "Europa"), (["GET", "flushed:0"], None)]
        cluster.run(f"restore --dir . --overwrite {HERE.parent}/{cluster.number}.backup")
        present = client.ask("CHANGES", "fed:", "$")
        assert isinstance(present, list)
        commands = ["SET fed:text Fortuna PXAT 99000000000000", "RPUSH fed:list a b", "LPOP fed:list", "HSET fed:hash a 1"]
        commands += ["ZADD fed:sorted 1.5 a", "XADD fed:stream 1-1 a 1", "DEL fed:text", "SET fed:end 1"]
        for command in commands:
            client.ask(*command.split())
        question = ["CHANGES", "fed:", str(present[0]), "COUNT", str(len(commands) - 1)]
        # A page may end early, at what the hub has fetched so far.
        while '"deleted"' not in str(page := client.ask(*question)):
            time.sleep(0.1)
        cluster.answers.append((question, page))
        cluster.write("last")
        time.sleep(5)
    finally:
        follower.kill()


def spoiled(cluster: Cluster) -> None:
    """With a store, what `spoil.rs` leaves. Its exports are in `apart-exports`, and a backup of it is `apart-backup`."""
    file = cluster.folder / "cluster.toml"
    cluster.kill(cluster.processes)
    text = file.read_text().replace("data_dir =", 'store = "store"\ndata_dir =')
    for node in cluster.members():
        text = text.replace(f"id = {node}\n", f'id = {node}\nguest = "{HOST}:{port_of(9) + node}"\n')
    file.write_text(text)
    *others, last = cluster.members()
    cluster.start(others)
    spoil = cluster.programs / f"spoil-{COMMITS[cluster.number]}"
    subprocess.run([spoil, str(last)], cwd=cluster.folder, check=True, timeout=120)
    cluster.start([last])
    cluster.await_health()
    (cluster.folder / "apart-exports").mkdir()
    for name in ("leases.csv", "leases.jsonl", "ships.jsonl", "sound.jsonl", "first:text.csv", "first:lasting.jsonl"):
        cluster.run(f"export {name.split('.')[0]} --dir . --out apart-exports/{name.replace(':', '-')}")
    cluster.run("backup apart-backup --dir .")


def upgraded(cluster: Cluster) -> None:
    """Its disks hold what the programs of every format wrote."""
    for number in (27, 28):
        cluster.kill_under_load()
        cluster.number = number
        cluster.start(cluster.members())
        cluster.await_health()
        cluster.run("cluster upgrade --dir .")
        cluster.write(f"format {number}")


# The first format, the first number of nodes, and what happens to them. Of seven nodes, two rebuild a block.
CLUSTERS: dict[str, tuple[int, int, Callable[[Cluster], None] | None]] = {
    **{f"{number}-one": (number, 1, None) for number in COMMITS},
    **{f"{number}-seven": (number, 7, None) for number in COMMITS},
    "27-forced": (27, 5, forced),
    "28-forced": (28, 5, forced),
    "27-split": (27, 5, split),
    "28-split": (28, 5, split),
    "28-holed": (28, 5, holed),
    "28-one-holed": (28, 1, holed),
    "28-changed": (28, 4, changed),
    "28-upgraded": (26, 5, upgraded),
    "29-changed": (29, 4, changed),
    "29-rehearsed": (29, 3, rehearsed),
    "30-changed": (30, 4, changed),
    "30-lent": (30, 7, lent),
    "31-followed": (31, 3, followed),
    "31-spoiled": (31, 3, spoiled),
}


def make(programs: Path, name: str, archive: Path) -> None:
    number, nodes, story = CLUSTERS[name]
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(programs, Path(folder), number, nodes)
        try:
            cluster.found()
            # What the first loses is left to chance, so its manifest could promise no answer. The second needs none, and the third has its own.
            write = cluster.write if story not in (holed, rehearsed, followed) else lambda _: None
            write("first")
            if story:
                story(cluster)
                cluster.await_health()
                write("last")
            cluster.kill_under_load()
        finally:
            cluster.kill(cluster.processes)
        cluster.save(archive)


if __name__ == "__main__":
    for name in sys.argv[2:] or CLUSTERS:
        if not (archive := HERE / f"{name}.tar.xz").exists():
            make(Path(sys.argv[1]).resolve(), name, archive)
