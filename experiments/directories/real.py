#!/usr/bin/env python3
"""Writes results/directories-real.csv: Harbor's own code in `harbor sim`, on the cases that the models ran."""
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# Workload, nodes, share of its rate, scheduler, seconds of warm-up, seconds measured.
CASES = [("own-yard", 600, 1, "ring", 8, 1)]
CASES += [("shift-peak", 600, scale, "ring", 0.5, 3) for scale in (1, 0.8, 0.6, 0.4, 0.1)]
CASES += [("shift-peak", 600, scale, "fifo", 0.5, 3) for scale in (0.5, 0.3)]
CASES += [("one-berth", 600, 1, scheduler, 0.5, 2) for scheduler in ("fifo", "ring")]
CASES += [("shift-change", nodes, 1, "fifo", 0.5, 2) for nodes in (100, 300, 600, 1000)]


def rows(case):
    workload, nodes, scale, scheduler, warmup, duration = case
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "workload.toml"), Path(folder, "report.json")
        # As in the models, a storm comes at the start.
        file.write_text((ROOT / f"workloads/{workload}.toml").read_text().replace("start_s = 5", "start_s = 0.001"))
        flags = f"--nodes {nodes} --rate-scale {scale} --scheduler {scheduler} --warmup {warmup} --duration {duration}"
        command = [ROOT / "target/release/harbor", "sim", file, "--json", out, "--link-interval-us", "0", *flags.split()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        report = json.loads(out.read_text())
    text = ""
    for name, stream in report["streams"].items():
        wait = sum(stage["mean_ms"] for stage in stream["stages"] if stage["name"] != "log")
        figures = [wait, *(stream["latency_ms"][key] for key in ("p50", "p99", "max")), report["packets_per_commit"]]
        cells = ",".join("" if figure is None else f"{figure:.2f}" for figure in figures)
        text += f"{workload},{nodes},{150_000 * scale:.0f},{scheduler},{name},{cells},{stream['refused']}\n"
    return text


subprocess.run(["cargo", "build", "--release"], cwd=ROOT, check=True)
commit = subprocess.check_output(["git", "rev-parse", "--short", "HEAD"], cwd=ROOT, text=True).strip()
with ThreadPoolExecutor(5) as pool:
    (ROOT / "results/directories-real.csv").write_text(
        "# Harbor's own code, on the cases of the directory models. Only mean_wait_ms leaves out the ledger.\n"
        f"# Simulated, seed 1. Commit: {commit}. Command: experiments/directories/real.py\n"
        "workload,nodes,rate,scheduler,stream,mean_wait_ms,p50_ms,p99_ms,max_ms,packets_per_commit,refused\n"
        + "".join(pool.map(rows, CASES))
    )
