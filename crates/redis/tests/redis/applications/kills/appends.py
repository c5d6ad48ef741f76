"""`appends.py PROGRAM SECONDS`: 200 clients append to one stream, so that they share transactions, while nodes are killed and paused.

It fails unless each acknowledged entry is there once under its own id, no refused one is, and ids follow the order of time.
"""

import asyncio
import itertools
import json
import subprocess
import sys
import tempfile
import time

PROGRAM, SECONDS, CLIENTS = sys.argv[1], float(sys.argv[2]), 200
FAULTS = ["kill role:hub", "pause role:hub", "kill minority", "pause minority"]
acknowledged, refused, in_doubt = {}, set(), set()
latest = (0, 0)


def harbor(folder, words):
    return subprocess.run([PROGRAM, *words.split(), "--dir", folder], check=True, capture_output=True).stdout


def parse(id):
    return tuple(map(int, id.split("-")))


async def produce(client, ports, end):
    global latest
    jobs = (f"{client}/{number}" for number in itertools.count())
    for port in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(ports)):
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            await asyncio.sleep(0.1)
            continue
        try:
            while time.time() < end:
                job, before = next(jobs), latest
                in_doubt.add(job)
                writer.write(f"XADD moves * job {job}\r\n".encode())
                # Some give up and hang up, in the midst of others who wait.
                line = await asyncio.wait_for(reader.readuntil(), 0.7 if client % 3 == 0 else 30)
                if line.startswith(b"-TRYAGAIN"):
                    refused.add(job)
                if line.startswith((b"-TRYAGAIN", b"-UNKNOWN")):
                    break
                assert line.startswith(b"$"), line
                acknowledged[job] = id = parse((await reader.readuntil()).decode())
                in_doubt.remove(job)
                assert id > before
                latest = max(latest, id)
        except (OSError, EOFError, asyncio.TimeoutError):
            pass
        writer.close()


def disturb(folder, end):
    for count, fault in enumerate(itertools.cycle(FAULTS)):
        time.sleep(1.5)
        if time.time() > end:
            return count
        harbor(folder, f"cluster fault {fault} --for-s 2")
        while json.loads(harbor(folder, "status --json"))["health"] != "healthy":
            time.sleep(0.2)


async def main(folder):
    ports = [int(node["resp"].split(":")[1]) for node in json.loads(harbor(folder, "status --json"))["nodes"]]
    end = time.time() + SECONDS
    producers = (produce(client, ports[client % 5 :] + ports[: client % 5], end) for client in range(CLIENTS))
    faults, *_ = await asyncio.gather(asyncio.to_thread(disturb, folder, end), *producers)
    stored, after = {}, "0-0"
    while words := subprocess.check_output(f"redis-cli -p {ports[0]} xrange moves ({after} + count 20000".split(), text=True).split():
        for after, job in zip(words[::3], words[2::3], strict=True):
            assert job not in stored, f"{job} is there twice"
            stored[job] = parse(after)
    assert acknowledged and acknowledged.items() <= stored.items() and not refused & stored.keys()
    assert stored.keys() <= acknowledged.keys() | in_doubt
    print(f"{faults} faults, {len(acknowledged)} acknowledged, {len(refused)} refused, {len(in_doubt - refused)} in doubt: all is well")


with tempfile.TemporaryDirectory() as temporary:
    try:
        harbor(f"{temporary}/cluster", "cluster up --nodes 5")
        asyncio.run(main(f"{temporary}/cluster"))
    finally:
        harbor(f"{temporary}/cluster", "cluster down --release-ports")
