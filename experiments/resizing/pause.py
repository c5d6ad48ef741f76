"""The longest wait for a commit while the members change. Usage: pause.py HARBOR DIR KEYS STEP..."""

import json
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from multiprocessing.sharedctypes import Synchronized

HARBOR, DIR, KEYS = sys.argv[1], sys.argv[2], int(sys.argv[3])
LOADERS, BATCH = 10, 1000


def harbor(command: str) -> str:
    done = subprocess.run([HARBOR, *command.split(), "--dir", DIR], capture_output=True, text=True)
    assert done.returncode == 0 or command.startswith("status"), done.stderr
    return done.stdout


def nodes() -> list[dict]:
    return json.loads(harbor("status --json"))["nodes"]


def connect(address: str) -> socket.socket:
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)))


def write(link: socket.socket, keys: range) -> None:
    pairs = b"".join(b"$16\r\nkey:%012d\r\n$32\r\n%032d\r\n" % (key, key) for key in keys)
    link.sendall(b"*%d\r\n$4\r\nMSET\r\n" % (2 * len(keys) + 1) + pairs)
    reply = link.recv(1000)
    assert reply == b"+OK\r\n", reply


def load(address: str, share: int) -> None:
    link = connect(address)
    for first in range(share * BATCH, KEYS, LOADERS * BATCH):
        write(link, range(first, first + BATCH))


def probe(address: str, key: int, longest: Synchronized, commits: Synchronized) -> None:
    link = connect(address)
    while True:
        key, began = (key + 7_654_321) % KEYS, time.monotonic()
        write(link, range(key, key + 1))
        waited = time.monotonic() - began
        with longest.get_lock():
            longest.value = max(longest.value, waited)
            commits.value += 1


def measure() -> None:
    plain, began = nodes()[-1]["resp"], time.monotonic()
    with multiprocessing.Pool(LOADERS) as pool:
        pool.starmap(load, [(nodes()[share % 5]["resp"], share) for share in range(LOADERS)])
    print(f"{KEYS} keys loaded in {time.monotonic() - began:.0f} s", flush=True)
    longest, commits = multiprocessing.Value("d"), multiprocessing.Value("q")
    probes = [multiprocessing.Process(target=probe, args=(plain, key, longest, commits), daemon=True) for key in range(16)]
    for process in probes:
        process.start()
    time.sleep(1)
    for step in sys.argv[4:]:
        home = next(node["id"] for node in nodes() if "home" in node["roles"])
        longest.value, commits.value, began = 0, 0, time.monotonic()
        if step == "nothing":
            time.sleep(2)
        elif step == "replace-dead":
            dead = next(node for node in nodes() if not node["roles"] and node["resp"] != plain)
            os.kill(dead["pid"], signal.SIGKILL)
            harbor(f"cluster replace --node {dead['id']}")
        else:
            harbor("cluster add --nodes 1" if step == "add" else f"cluster {step} --node {home}")
        took = time.monotonic() - began
        assert all(process.is_alive() for process in probes)
        print(f"{step}: {longest.value * 1000:.0f} ms, in {took:.1f} s at {commits.value / took:.0f} commits/s", flush=True)


if __name__ == "__main__":
    harbor("cluster up --nodes 5")
    try:
        measure()
    finally:
        for child in multiprocessing.active_children():
            child.kill()
        harbor("cluster down")
        shutil.rmtree(DIR)
