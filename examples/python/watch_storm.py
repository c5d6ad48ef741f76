"""300 connections each add 1 to one key 10 times, with WATCH.    python3 watch_storm.py HOST:PORT..."""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis

CONNECTIONS, INCREMENTS, KEY = 300, 10, "storm:counter"
addresses = sys.argv[1:]
everyone = threading.Barrier(CONNECTIONS)


def connect(number):
    return redis.Redis.from_url(f"redis://{addresses[number % len(addresses)]}", socket_timeout=60)


def increment(client):
    """Returns how often it had to retry."""
    retries = 0
    with client.pipeline() as pipe:
        while True:
            try:
                pipe.watch(KEY)
                value = int(pipe.get(KEY))
                pipe.multi()
                pipe.set(KEY, value + 1)
                pipe.execute()
                return retries
            except redis.WatchError:
                retries += 1


def work(client):
    everyone.wait()
    return [increment(client) for _ in range(INCREMENTS)]


clients = [connect(number) for number in range(CONNECTIONS)]
for client in clients:
    client.ping()
clients[0].set(KEY, 0)
began = time.monotonic()
with ThreadPoolExecutor(CONNECTIONS) as threads:
    retries = [count for counts in threads.map(work, clients) for count in counts]
print(json.dumps({
    "total": int(clients[0].get(KEY)),
    "retries_per_commit": round(sum(retries) / len(retries), 2),
    "most_retries": max(retries),
    "seconds": round(time.monotonic() - began, 1),
}))
