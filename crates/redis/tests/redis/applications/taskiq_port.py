"""Taskiq, unmodified: `taskiq_port.py PORT PORT`. Its client uses one node, and its worker a group of a stream on the other."""

import asyncio
import os
import sys

from taskiq.api import run_receiver_task
from taskiq_redis import RedisAsyncResultBackend, RedisStreamBroker


async def start(port):
    url = f"redis://127.0.0.1:{port}"
    broker = RedisStreamBroker(url).with_result_backend(RedisAsyncResultBackend(url))
    task = broker.register_task(lambda containers: containers * 2, "unload")
    await broker.startup()
    return broker, task


async def main():
    (_, unload), (worker, _) = await start(sys.argv[1]), await start(sys.argv[2])
    receiver = asyncio.create_task(run_receiver_task(worker))
    sent = [await unload.kiq(number) for number in range(20)]
    assert sum([(await it.wait_result(timeout=60)).return_value for it in sent]) == 380 and not receiver.done()
    print("Taskiq ran 20 tasks", flush=True)
    os._exit(0)


asyncio.run(main())
