"""arq, unmodified: `arq_port.py PORT PORT`. The producer uses one node, and two workers compete through the other.

Its queue is a sorted set, and a worker claims a job with WATCH.
"""

import asyncio
import sys

from arq import Retry, Worker, create_pool
from arq.connections import RedisSettings


async def unload(context, containers):
    await context["redis"].incr("unloaded")
    return containers * 2


async def moor(context):
    if context["job_try"] < 3:
        raise Retry(defer=0.1)
    return "moored"


async def main():
    here, there = (RedisSettings(host="127.0.0.1", port=int(port)) for port in sys.argv[1:])
    redis = await create_pool(here)
    retried, later = await redis.enqueue_job("moor"), await redis.enqueue_job("unload", 21, _defer_by=0.3)
    many = [await redis.enqueue_job("unload", number, _job_id=f"barge-{number}") for number in range(50)]
    assert await redis.enqueue_job("unload", 0, _job_id="barge-0") is None
    workers = [Worker([unload, moor], redis_settings=there, burst=True, poll_delay=0.05) for _ in range(2)]
    await asyncio.wait_for(asyncio.gather(*(worker.main() for worker in workers)), 60)
    assert sum([await job.result(timeout=60) for job in many]) == 2450
    assert (await later.result(timeout=60), await retried.result(timeout=60)) == (42, "moored")
    assert await redis.get("unloaded") == b"51" and await redis.queued_jobs() == []
    print("arq ran 52 tasks")


asyncio.run(main())
