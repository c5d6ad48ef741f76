"""faults.py PROGRAM WORKLOAD ARGUMENT...: one verified run, with what each fault cost the transactions of other nodes."""

import json
import subprocess
import sys
import tempfile

program, workload, *arguments = sys.argv[1:]
with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    command = [
        program,
        "bench",
        workload,
        "--dir",
        f"{folder}/data",
        "--json",
        f"{folder}/report.json",
        *arguments,
    ]
    output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout
    try:
        with open(f"{folder}/report.json") as file:
            report = json.load(file)
    except FileNotFoundError:
        sys.exit(output[-900:])


def ms(wait: float | None) -> str:
    return "-" if wait is None else f"{wait:.0f}"


verdict = "verified" if report["verified"] else f"NOT VERIFIED {report['violation']} {report['problems']}"
print(report["workload"], verdict, "seed", report["seed"], "views", report["view_changes"])
for name, stream in report["streams"].items():
    waits = (ms(stream["latency_ms"][it]) for it in ["p50", "p99", "max"])
    print(
        name,
        "offered",
        stream["offered"],
        "refused",
        stream["refused"],
        "unanswered",
        stream["unanswered"],
        *waits,
    )
print("p99 by second", *(ms(second["p99_ms"]) for second in report["streams"]["plan"]["seconds"]))
for fault in {int(fault["at_s"]): fault for fault in report["faults"]}.values():
    start = int(fault["at_s"])
    seconds = [it for stream in report["streams"].values() for it in stream["seconds"][start - 1 : start + 4]]
    longest = max(it["max_ms"] or float("inf") if it["committed"] else 0 for it in seconds)
    print(
        fault["do"], fault["target"], "at", start, "longest", ms(longest), "back after", fault["back_after_s"]
    )
