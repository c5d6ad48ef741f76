#!/usr/bin/env python3
"""Holds the root, the sites and the slices of a running local cluster to 0.15 of a core each, until they stop.

One machine cannot offer enough to fill a root that has a whole core. This needs root, and version 1 control groups.
Start it once `harbor bench --dir DIR` says that it is running:

    experiments/slices/weaken.py target/release/harbor DIR
"""

import json
import subprocess
import sys
import time
from pathlib import Path

harbor, folder = sys.argv[1:]
status = json.loads(subprocess.check_output([harbor, "status", "--dir", folder, "--json"]))
groups = []
for node in status["nodes"]:
    if {"root", "site", "root-shard"} & set(node["roles"]):
        groups.append(Path(f"/sys/fs/cgroup/cpu/harbor-weak-{node['id']}"))
        groups[-1].mkdir()
        # The large share lets it have all of its quota on a full machine.
        limits = {"cpu.cfs_period_us": 10_000, "cpu.cfs_quota_us": 1_500, "cpu.shares": 65_536}
        for name, value in {**limits, "cgroup.procs": node["pid"]}.items():
            (groups[-1] / name).write_text(str(value))
for group in groups:
    while (group / "cgroup.procs").read_text():
        time.sleep(0.2)
    group.rmdir()
