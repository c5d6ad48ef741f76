"""Each call runs the next argument: a comma-separated list of runs, each a list of switches."""
import json, os, pathlib, subprocess, sys, time

counter = pathlib.Path("sweep.count")
turn = int(counter.read_text()) if counter.exists() else 0
counter.write_text(str(turn + 1))


def stolen() -> int:
    return int(open("/proc/stat").readline().split()[8]) // 100


for run in sys.argv[1 + turn].split(","):
    switches = {"K_" + k: v for k, v in (pair.split("=") for pair in run.split())}
    job = "experiments/peak/backlog.toml --objects 1000000 --warmup 3 --duration 7"
    if "K_FULL" in switches:
        job = "workloads/shift-peak.toml --warmup 5 --duration " + switches["K_FULL"]
    out = pathlib.Path("sweep.json")
    out.unlink(missing_ok=True)
    began, before = time.time(), stolen()
    done = subprocess.run(f"timeout 150 target/release/harbor bench {job} --json {out}".split(), env=os.environ | switches, capture_output=True, text=True)
    if not out.exists():
        print(run, done.stderr[-300:])
        continue
    report = json.loads(out.read_text())
    plan = report["streams"]["plan"]
    print(f"[{run}] {time.time() - began:.0f}s stolen", stolen() - before, report["verified"], "views", report["view_changes"], "us", round(report["cpu_us_per_commit"]), "refused", plan["refused"], plan["latency_ms"]["p50"], plan["latency_ms"]["p99"], "cold", report["streams"].get("cold", plan)["latency_ms"]["p99"])
    print(" ", *(f'{s["p50_ms"] or -1:.0f}/{s["p99_ms"] or -1:.0f}/{s["acknowledged"] // 1000}' for s in plan["seconds"]))
    print(" ", *(f'{s["name"][:6]}={s["mean_ms"]:.0f}' for s in plan["stages"]), *(f"{k[:9]}={v}" for k, v in report["counters"].items() if any(w in k.lower().replace("_", "") for w in ("parked", "handoffs", "ringad", "lateturn", "revoc"))))
