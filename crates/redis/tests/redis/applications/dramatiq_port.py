"""Dramatiq, unmodified: `dramatiq_port.py PORT PORT`. A worker dies in a task, and one on another node must finish it.

Its clean-up of dead workers calls KEYS in a script. The broker's two settings only make that come sooner.
"""

import os
import signal
import subprocess
import sys
import time

import dramatiq
from dramatiq.brokers.redis import RedisBroker

broker = RedisBroker(url=f"redis://127.0.0.1:{sys.argv[1]}", heartbeat_timeout=2000, maintenance_chance=200_000)
dramatiq.set_broker(broker)


@dramatiq.actor
def lift(number):
    if broker.client.incr(f"tries:{number}") == 1 and number == 0:
        os.kill(os.getpid(), signal.SIGKILL)
    broker.client.sadd("done", number)


if sys.argv[2] == "work":
    dramatiq.Worker(broker, worker_threads=1, worker_timeout=200).start()
    time.sleep(120)
else:
    for number in range(5):
        lift.send(number)
    subprocess.run([sys.executable, __file__, sys.argv[1], "work"])
    worker = subprocess.Popen([sys.executable, __file__, sys.argv[2], "work"])
    try:
        while broker.client.scard("done") < 5:
            assert worker.poll() is None
            time.sleep(0.1)
    finally:
        worker.kill()
        worker.wait()
    print("Dramatiq ran 5 tasks")
