#!/usr/bin/env python3
"""What it costs when a node comes back. See journal/repair.md.

usage: away.py HARBOR MB NODES STEP,STEP,... [FLAGS OF `cluster up`]

It loads values of 1,000 bytes. Each step then kills one node for five seconds, beside a small write every 20 ms:
`member` has no role that commits need, `home` is a home, and `wipe` is a member that comes back empty.
At the end all nodes are killed, every disk is emptied that a step has left alone (a minority at most), and all is read back.
"""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any, Callable

HARBOR, MB, NODES, STEPS, FLAGS = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4].split(","), sys.argv[5:]
folder, now = tempfile.mkdtemp(prefix="harbor-away-"), time.monotonic


def harbor(*words: str) -> str:
    return subprocess.run([HARBOR, *words, "--dir", folder], capture_output=True, text=True).stdout


def nodes() -> list[dict[str, Any]]:
    return list(json.loads(harbor("status", "--json"))["nodes"])


def array(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def gives(node: dict[str, Any]) -> Callable[[bytes, bytes], bool]:
    host, port = node["resp"].split(":")
    link = socket.create_connection((host, int(port)), 300)
    replies = link.makefile("rb")

    def call(request: bytes, reply: bytes) -> bool:
        link.sendall(request)
        line = replies.readline()
        return reply.startswith(line) and line + replies.read(len(reply) - len(line)) == reply
    return call


def serves(node: dict[str, Any]) -> bool:
    try:
        return gives(node)(array(b"SET", b"probe", b"1"), b"+OK\r\n")
    except OSError:
        return False


def until(holds: Callable[[], bool]) -> None:
    while not holds():
        time.sleep(0.02)


def side_by_side(work: Callable[[int], object], count: int) -> None:
    threads = [threading.Thread(target=work, args=(index,)) for index in range(count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def io(pid: int, kind: str) -> int:
    return int(dict(line.split(": ") for line in open(f"/proc/{pid}/io"))[kind + "_bytes"])


def kill(node: dict[str, Any]) -> None:
    os.kill(node["pid"], signal.SIGKILL)
    until(lambda: not os.path.exists(f"/proc/{node['pid']}/fd/0"))


def is_settled() -> bool:
    return harbor("status").startswith("Healthy")


def step(name: str) -> int:
    all_nodes, done, waits = nodes(), threading.Event(), [0.0]
    ranked = sorted(all_nodes, key=lambda node: ("home" in node["roles"], len(node["roles"])))
    victim = ranked[-1 if name == "home" else 0]
    others = [node for node in all_nodes if node is not victim]

    def write() -> None:
        call = gives(others[0])
        while not done.wait(0.02):
            began = now()
            call(array(b"SET", b"tide", b"1"), b"+OK\r\n")
            waits.append(now() - began)
    writer = threading.Thread(target=write)
    writer.start()
    time.sleep(0.5)
    kill(victim)
    time.sleep(5)
    if name == "wipe":
        shutil.rmtree(f"{folder}/node-{victim['id']}")
    before, began, waits[:] = [io(node["pid"], "write") for node in others], now(), [0.0]
    threading.Thread(target=harbor, args=("cluster", "start", "--node", str(victim["id"]))).start()
    until(lambda: nodes()[victim["id"]]["pid"] is not None)
    pid = nodes()[victim["id"]]["pid"]
    reads: list[tuple[float, int]] = []
    first_write = threading.Thread(target=until, args=(lambda: serves(victim),))
    first_write.start()
    while first_write.is_alive() or not reads:
        first_write.join(0.02)
        reads.append((now() - began, io(pid, "read")))
    served, has_read = now() - began, next(at for at, read in reads if read >= 0.99 * reads[-1][1])
    until(lambda: all(node["state"] == "up" for node in nodes()))
    time.sleep(1)
    done.set()
    writer.join()
    written = max(io(node["pid"], "write") - old for node, old in zip(others, before))
    print(f"{name}: serves after {served:.2f} s, having read {io(pid, 'read') / 1e6:.0f} MB by {has_read:.2f} s, and written {io(pid, 'write') / 1e6:.0f}."
          f" Another node wrote {written / 1e6:.1f} MB at most, and a write there took {max(waits):.2f} s at most.", flush=True)
    until(is_settled)
    return int(victim["id"])


keys = [b"k:########:%04d" % i for i in range(500)]
values = [(key + os.urandom(500).hex().encode())[:1000] for key in keys]
mset, mget, found = array(b"MSET", *(word for pair in zip(keys, values) for word in pair)), array(b"MGET", *keys), array(*values)


def fill(text: bytes, batch: int) -> bytes:
    return text.replace(b"########", b"%08d" % batch)


def in_batches(request: bytes, reply: bytes) -> bool:
    right, targets = [], nodes()[:3]

    def work(first: int) -> None:
        call = gives(targets[first])
        right.append(all(call(fill(request, batch), fill(reply, batch)) for batch in range(first, 2 * MB, 3)))
    side_by_side(work, 3)
    return right == [True] * 3


try:
    harbor("cluster", "up", "--nodes", str(NODES), *FLAGS)
    assert in_batches(mset, b"+OK\r\n")
    until(is_settled)
    struck = {step(name) for name in STEPS}
    for node in nodes():
        kill(node)
    for untouched in sorted(set(range(NODES)) - struck)[:(NODES - 1) // 2]:
        shutil.rmtree(f"{folder}/node-{untouched}")
    side_by_side(lambda node: harbor("cluster", "start", "--node", str(node)), NODES)
    until(is_settled)
    assert in_batches(mget, found)
    print("All values are right.")
finally:
    harbor("cluster", "down", "--release-ports")
    shutil.rmtree(folder, True)
