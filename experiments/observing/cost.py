#!/usr/bin/env python3
"""What it costs the main job to be watched. Run it from the repository's root, alternately with each argument:

    experiments/observing/cost.py unwatched|watched [flags for `harbor bench`]

`unwatched` turns the logs off, and asks nothing. `watched` keeps them, scrapes every node each 15 s as Prometheus
would, and asks node 0 what an open page asks. We stand in for both because they would run on other machines.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import Counter
from itertools import cycle
from pathlib import Path

SCRAPE_PERIOD_S = 15
TOUR_PERIOD_S = 0.125
answers = Counter()


def ask(address, path):
    try:
        urllib.request.urlopen(f"http://{address}/{path}", timeout=10).read()
        answers[path] += 1
    except OSError:
        answers["failed"] += 1


def repeat(addresses, path, period_s):
    due = time.monotonic()
    for address in cycle(addresses):
        ask(address, path)
        due = max(due + period_s, time.monotonic() - 1)
        time.sleep(max(0, due - time.monotonic()))


def watch(cluster_file):
    while not cluster_file.exists():
        time.sleep(0.1)
    nodes = [node["metrics"] for node in tomllib.loads(cluster_file.read_text())["node"]]
    scrapers = [(nodes[first::4], "metrics", 4 * SCRAPE_PERIOD_S / len(nodes)) for first in range(4)]
    page = [(nodes[:1], "api/overview", max(1, 0.003 * len(nodes))), (nodes[:1], "api/why?key=0", TOUR_PERIOD_S)]
    for job in scrapers + page:
        threading.Thread(target=repeat, args=job, daemon=True).start()


def main(mode, *flags):
    watched = {"watched": True, "unwatched": False}[mode]
    with tempfile.TemporaryDirectory() as scratch:
        cluster, report = Path(scratch, "cluster"), Path(scratch, "report.json")
        command = ["target/release/harbor", "bench", "workloads/shift-change.toml", "--dir", cluster, "--json", report]
        if watched:
            threading.Thread(target=watch, args=[cluster / "cluster.toml"], daemon=True).start()
        logs = {"HARBOR_LOG": "info" if watched else "off"}
        subprocess.run([*command, *flags], env=os.environ | logs, stdout=subprocess.DEVNULL, check=True)
        run = json.loads(report.read_text())
    plan = run["streams"]["plan"]
    print(mode, dict(answers), plan["latency_ms"], f"refused {plan['refused']}, views {run['view_changes']}")
    print(f"{plan['per_s']:.0f} a second, {run['cpu_us_per_commit']:.1f} us a commit")


main(*sys.argv[1:])
