"""Counts the jobs that a queue loses while its workers and Harbor's nodes are killed. It fails if there are any.

    run.py PROGRAM bullmq|celery|celery-plus SECONDS FAULT...

PROGRAM is `harbor`, or `redis-server` to compare. Each FAULT is `worker`, or a target of `harbor cluster fault kill`, such as
`role:hub` or `minority`. They come in turn. It needs Celery, or Node with `bullmq` in NODE_PATH.
`celery-plus` is Celery with the transport of the package `celery-redis-plus`.

Clients reach five nodes through a relay that tries them in turn. The producer and the workers note each job in a file, outside Harbor.
The relay notes which of Celery's jobs it has seen in a reply.
"""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = Path(__file__).parent
WORKERS = 4
handed_out = set()


def relay(ports):
    listener, turns = socket.create_server(("127.0.0.1", 0)), itertools.cycle(ports)

    def pump(source, target, has_replies):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if has_replies:
                    handed_out.update(number.decode() for number in re.findall(rb"job-(\d+)\.", data))
                target.sendall(data)
        for end in source, target:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            client, node = listener.accept()[0], None
            while node is None:
                with contextlib.suppress(OSError):
                    node = socket.create_connection(("127.0.0.1", next(turns)))
            for ends in (client, node, False), (node, client, True):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return listener.getsockname()[1]


def main(stack, program, queue, seconds, *faults):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))

    def harbor(*words):
        return subprocess.run([program, *words, "--dir", folder / "cluster"], check=True, capture_output=True).stdout

    def spawn(*command):
        process = subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL, start_new_session=True)
        stack.callback(kill, process)
        return process

    def kill(process):
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    if "redis-server" in program:
        with socket.create_server(("127.0.0.1", 0)) as free:
            ports = [free.getsockname()[1]]
        spawn(program, *f"--bind 127.0.0.1 --port {ports[0]} --appendonly yes --appendfsync always".split())
    else:
        stack.callback(harbor, "cluster", "down", "--release-ports")
        harbor("cluster", "up", "--nodes", "5")
        ports = [int(node["resp"].split(":")[1]) for node in json.loads(harbor("status", "--json"))["nodes"]]
    app = ["node", HERE / "bullmq.js"] if queue == "bullmq" else [sys.executable, HERE / "celery_jobs.py"]
    app.append(str(relay(ports)))
    # That transport looks for a dead worker's jobs once a minute.
    transport, patience = (["celery_redis_plus.transport:Transport"], 150) if queue == "celery-plus" else ([], 45)
    work = [*app, "work", *transport]
    workers, producer = [spawn(*work) for _ in range(WORKERS)], spawn(*app, "produce", *transport)

    def noted(name):
        return (folder / name).read_text().split() if (folder / name).exists() else []

    def replace_the_dead():
        workers[:] = [worker if worker.poll() is None else spawn(*work) for worker in workers]

    end, kills = time.time() + float(seconds), 0
    for fault in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(faults)):
        time.sleep(random.uniform(1, 2))
        if fault == "worker":
            kill(random.choice(workers))
        else:
            harbor("cluster", "fault", "kill", fault, "--for-s", "1")
            while json.loads(harbor("status", "--json"))["health"] != "healthy":
                time.sleep(0.2)
        kills += 1
        replace_the_dead()
    kill(producer)
    queued, left, last_change = {*noted("queued")}, None, time.time()
    while left != set() and time.time() < last_change + patience:
        time.sleep(1)
        if left != (left := queued - {*noted("done")}):
            last_change = time.time()
        # Celery hands out a dead worker's jobs when another starts.
        if time.time() > last_change + 8:
            kill(workers[0])
            replace_the_dead()
            time.sleep(4)
    again = len(noted("done")) - len({*noted("done")})
    print(f"{queue}: {len(queued)} jobs, {kills} faults, {len(left)} lost, {again} run again")
    if left and queue != "bullmq":
        print(f"{len(left & handed_out)} of those lost had been sent to a worker")
    return bool(left) or not queued


with contextlib.ExitStack() as stack:
    sys.exit(main(stack, *sys.argv[1:]))
