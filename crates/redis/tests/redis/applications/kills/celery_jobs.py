"""For run.py: `celery_jobs.py PORT produce|work [TRANSPORT]`. Tasks are acknowledged once they have run, as Celery advises for work that must not be lost."""

import contextlib
import itertools
import sys
import time

from celery import Celery

app = Celery("jobs", broker=f"redis://127.0.0.1:{sys.argv[1]}")
app.conf.update(task_acks_late=True, broker_transport_options={"visibility_timeout": 5})
if sys.argv[3:]:
    app.conf.broker_transport = sys.argv[3]


def note(name, number):
    with open(name, "a") as file:
        file.write(f"{number}\n")


@app.task(name="lift")
def lift(number):
    time.sleep(0.02)
    note("done", number)


if sys.argv[2] == "work":
    app.worker_main(["--quiet", "worker", "--pool", "solo", "--without-mingle", "--loglevel", "critical"])
for number in itertools.count() if sys.argv[2] == "produce" else ():
    with contextlib.suppress(Exception):
        lift.apply_async([number], task_id=f"job-{number}.")
        note("queued", number)
    time.sleep(0.01)
