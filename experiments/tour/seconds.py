"""seconds.py PROGRAM WORKLOAD STOP_AT ARGUMENT...: one verified run, with each second's p50/p99 in ms and thousands answered.

Unless STOP_AT is 0, all nodes stop for 500 ms at that measured second. The warm-up lasts 4 s.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time

program, workload, stop_at, *arguments = sys.argv[1:]
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    data, out = f"{folder}/data", f"{folder}/report.json"
    command = [program, "bench", f"workloads/{workload}.toml", "--dir", data, "--json", out, "--warmup=4"]
    with subprocess.Popen(command + arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        for line in bench.stdout or []:
            if float(stop_at) and line.startswith("Running ") and line.endswith("...\n"):
                stop = time.monotonic() + 4.8 + float(stop_at)
                status = subprocess.run([program, "status", "--json", "--dir", data], capture_output=True).stdout
                for sign, at in (signal.SIGSTOP, stop), (signal.SIGCONT, stop + 0.5):
                    time.sleep(max(0, at - time.monotonic()))
                    for node in json.loads(status)["nodes"]:
                        os.kill(node["pid"], sign)
    with open(out) as file:
        report = json.load(file)


def ms(wait: float | None) -> str:
    return "-" if wait is None else f"{wait:.0f}"


print(workload, *arguments, "ok" if report["verified"] else "NOT VERIFIED", f"{report['cpu_us_per_commit']:.0f}us")
for name, stream in report["streams"].items():
    waits, lost = stream["latency_ms"], stream["refused"] + stream["unanswered"]
    print(name, "lost", lost, *(ms(waits[it]) for it in ["p50", "p99", "max"]), "stages", *(ms(it["mean_ms"]) for it in stream["stages"]))
    busy = [it for it in stream["seconds"] if it["acknowledged"]]
    print(*(f"{ms(it['p50_ms'])}/{ms(it['p99_ms'])}/{it['acknowledged'] / 1000:.0f}" for it in busy))
