"""RQ, unmodified: `rq_port.py PORT PORT`. This process uses one node, and RQ's own worker the other. Results are in streams."""

import subprocess
import sys

from redis import Redis
from rq import Queue

queue = Queue(connection=Redis("127.0.0.1", int(sys.argv[1])))
worker = subprocess.Popen([sys.executable, "-m", "rq.cli", "worker", "--url", f"redis://127.0.0.1:{sys.argv[2]}"])
try:
    jobs = [queue.enqueue("operator.mul", number, 2) for number in range(10)]
    # It waits with XREAD.
    assert [job.latest_result(timeout=60).return_value for job in jobs] == [*range(0, 20, 2)]
finally:
    worker.kill()
    worker.wait()
print("RQ ran 10 jobs")
