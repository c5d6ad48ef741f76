"""Celery, unmodified: `celery_port.py PORT PORT`. This process uses one node, and Celery's own worker the other.

Workers wait with BRPOP, bindings are sets, and what is not yet acknowledged is in a sorted set. Remote control, events
and results go by publish/subscribe.
"""

import os
import subprocess
import sys

from celery import Celery, chain

URL = f"redis://127.0.0.1:{os.environ.get('PORT') or sys.argv[1]}"
app = Celery("celery_port", broker=URL, backend=URL)
app.conf.update(task_acks_late=True)


@app.task
def unload(containers):
    return containers * 2


@app.task(bind=True)
def moor(self):
    if self.request.retries < 2:
        raise self.retry(countdown=0.1)
    return "moored"


def main():
    command = [sys.executable, "-m", "celery", "--quiet", "--app", "celery_port", "worker", "--pool", "solo"]
    environment = {**os.environ, "PORT": sys.argv[2]}
    worker = subprocess.Popen(command, cwd=os.path.dirname(os.path.abspath(__file__)), env=environment)
    try:
        retried, later = moor.delay(), unload.apply_async([21], countdown=0.3)
        many = [unload.delay(number) for number in range(50)]
        assert sum(result.get(timeout=60) for result in many) == 2450
        assert (later.get(timeout=60), retried.get(timeout=60)) == (42, "moored")
        # The worker is blocked by now.
        assert chain(unload.s(1), unload.s(), unload.s())().get(timeout=60) == 8
        assert len(app.control.ping(timeout=60, limit=1)) == 1
    finally:
        worker.kill()
        worker.wait()
    print("Celery ran 55 tasks")


if __name__ == "__main__":
    main()
