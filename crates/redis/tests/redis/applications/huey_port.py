"""huey, unmodified: `huey_port.py PORT PORT`. This process uses one node, and huey's own consumer the other.

The priority queue is a sorted set that workers wait on with BZPOPMIN, and the schedule is another.
"""

import os
import subprocess
import sys

from huey import PriorityRedisHuey

huey = PriorityRedisHuey("port", host="127.0.0.1", port=int(os.environ.get("PORT") or sys.argv[1]))
redis = huey.storage.conn


@huey.task()
def unload(ship, containers):
    redis.rpush("unloaded", ship)
    return containers * 2


@huey.task(retries=2)
def moor():
    if redis.incr("attempts") < 3:
        raise RuntimeError("too much wind")
    return "moored"


def consumer(workers):
    command = [sys.executable, "-m", "huey.bin.huey_consumer", "huey_port.huey", "-q", "-w", str(workers)]
    environment = {**os.environ, "PORT": sys.argv[2]}
    return subprocess.Popen(command, cwd=os.path.dirname(os.path.abspath(__file__)), env=environment)


def main():
    ranked = [unload(f"ship-{rank}", rank, priority=rank) for rank in (2, 9, 5)]
    worker = consumer(1)
    try:
        assert [result.get(blocking=True, timeout=60) for result in ranked] == [4, 18, 10]
        assert redis.lrange("unloaded", 0, -1) == [b"ship-9", b"ship-5", b"ship-2"]
        # The worker is blocked by now.
        later, retried = unload.schedule(("late", 21), delay=1), moor()
        many = [unload(f"barge-{number}", number) for number in range(50)]
        assert sum(result.get(blocking=True, timeout=60) for result in many) == 2450
        assert later.get(blocking=True, timeout=60) == 42
        assert redis.llen("unloaded") == 54 and huey.pending_count() == huey.scheduled_count() == 0
        assert redis.get("attempts") == b"3" and retried.get(blocking=True, timeout=60) == "moored"
    finally:
        worker.kill()
        worker.wait()
    print("huey ran 55 tasks")


if __name__ == "__main__":
    # Tasks are named after their module.
    from huey_port import main

    main()
