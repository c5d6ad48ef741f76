#!/usr/bin/env python3
"""Runs `harbor bench` once, and prints one line: the report's main figures, and what the machine and its disk did meanwhile.

    measure.py LABEL PROGRAM FILE [OPTIONS OF harbor bench]
"""
import json, math, os, subprocess, sys, tempfile, time

label, program, *options = sys.argv[1:]


def counters(folder):
    """The time; the processors' ticks; and the counters of the folder's device."""
    device = os.stat(folder).st_dev
    disk = open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read().split()
    return [time.time()], [int(n) for n in open("/proc/stat").readline().split()[1:9]], [int(n) for n in disk]


with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
    command = [program, "bench", *options, "--dir", f"{folder}/data", "--json", f"{folder}/report.json"]
    run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    lines = [(line, counters(folder)) for line in run.stderr]
    if run.wait() and not os.path.exists(f"{folder}/report.json"):
        sys.exit(f"{label}: {lines[-1][0]}")
    report = json.load(open(f"{folder}/report.json"))

running = [sample for line, sample in lines if line.startswith("Running")]
[seconds], cpu, disk = ([b - a for a, b in zip(*pair)] for pair in zip(running[0], running[-1]))
stream = max(report["streams"].values(), key=lambda stream: stream["offered"])
ms, cores = {name: ms or math.inf for name, ms in stream["latency_ms"].items()}, {role: use["cores"] for role, use in report["cpu_by_role"].items()}
usual = sorted(second["p99_ms"] or math.inf for second in stream["seconds"])
print(
    f"{label}: {'verified' if report['verified'] else 'WRONG'}",
    f"p50 {ms['p50']:.0f} p99 {ms['p99']:.0f} (usual second {usual[len(usual) // 2]:.0f})",
    f"lost {sum(stream['offered'] - stream['committed'] for stream in report['streams'].values())} views {report['view_changes']};",
    "stages " + "/".join(f"{stage['mean_ms']:.0f}" for stage in stream["stages"]) + ";",
    f"{report['cpu_us_per_commit']:.0f}us, hubs {cores.get('hub+home', 0):.1f} members {cores.get('member', 0):.1f};",
    f"busy {100 - 100 * (cpu[3] + cpu[4]) / sum(cpu):.0f}% stolen {100 * cpu[7] / sum(cpu):.1f}%;",
    f"wakeups {report['counters']['wakeups'] / report['duration_s'] / 1e3:.0f}k syncs {report['counters']['syncs'] / report['duration_s'] / 1e3:.1f}k;",
    f"disk {disk[4] / seconds / 1e3:.0f}k {disk[6] / seconds / 2e3:.0f}MB, {disk[15] / seconds:.0f} flushes of {disk[16] / max(disk[15], 1):.1f}ms;",
    f"rss {report['rss_mb']['median']}",
    *(f"burst {json.dumps(burst)}" for stream in report["streams"].values() for burst in stream["bursts"]),
)
