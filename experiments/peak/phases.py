"""Runs one workload, and changes the switches as it goes: phases.py SECONDS "A=1 B=2,A=2,..." [bench's arguments]"""
import ctypes, json, mmap, os, re, signal, statistics, struct, subprocess, sys, tempfile, time

STATS = "late batch turn_us batch_us followers left_out full supplied touring urgent rtt_us stretch to_hub_us handoff_us loop_us boosts body_us layered x y z".split()
span, phases, job = int(sys.argv[1]), sys.argv[2].split(","), sys.argv[3:] or ["workloads/shift-peak.toml"]
phases = [f"{os.environ.get('BASE', '')} {phase}" for phase in phases] * int(os.environ.get("ROUNDS", 1))
shared = tempfile.NamedTemporaryFile(dir="/dev/shm")
shared.truncate(8 * (512 + 64 * 128))
words = memoryview(mmap.mmap(shared.fileno(), 0)).cast("Q")
data = tempfile.TemporaryDirectory()
out = tempfile.NamedTemporaryFile(suffix=".json")


def switch(phase: str) -> dict[str, int]:
    switches = {name: int(value) for name, value in (pair.split("=") for pair in phase.split())}
    new = [0] * 509
    for name, value in switches.items():
        slot = 0
        for byte in name.encode():
            slot = (slot * 131 + byte) % 509
        new[slot] = value + 1 if name.isupper() else new[slot]
    for slot, value in enumerate(new):
        words[slot] = value
    return switches


def sleep_until(second: float) -> None:
    time.sleep(max(0, words[511] / 1e6 + second - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)))


def threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def used(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)


def parent(pid: str) -> int:
    try:
        return int(open(f"/proc/{pid}/stat").read().rsplit(") ")[-1].split()[1])
    except OSError:
        return 0


def sample() -> tuple[float, list[float], list[int], list[int]]:
    machine = [int(word) for word in open("/proc/stat").readline().split()[1:]]
    return time.time(), [used(pid) for pid in nodes], machine, [sum(words[512 + at :: 128]) for at in range(3 * len(STATS))]


def place(switches: dict[str, int]) -> None:
    if (own := switches.get("pin")) is None:
        return
    for rank, pid in enumerate(nodes):
        cores = range(32) if not own else range(own, 32) if rank >= 13 else [rank] if own == 13 else range(own)
        cores = range(32) if rank < 13 and switches.get("roam") == 2 else cores
        if rank >= 13 and "groups" in switches:
            groups = switches["groups"]
            cores = cores[(ids[pid] // 50 if groups == 4 else ids[pid]) % groups :: groups]
        for thread in threads(pid):
            try:
                os.sched_setaffinity(thread, range(own, 32) if thread == pid else cores)
                nice, slice_us = os.getpriority(0, thread), switches.get("hubslice" if rank < 13 else "slice", 0)
                nice = -switches.get("nice", 12) if rank < 13 else nice
                ctypes.CDLL(None).syscall(314, thread, struct.pack("IIQiIQQQ", 48, 0, 0, nice, 0, slice_us * 1000, 0, 0), 0)
            except OSError:
                pass


switch(phases[0])
command = [os.environ.get("HARBOR", "target/release/harbor"), "bench", *job, "--warmup", "3", "--duration", str(span * len(phases)), "--json", out.name, "--dir", data.name + "/run"]
bench = subprocess.Popen(command, env=os.environ | {"TRIAL_FILE": shared.name}, stdout=open("target/last.txt", "w"), stderr=subprocess.STDOUT)
while not words[511]:
    assert bench.poll() is None, open("target/last.txt").read()[-500:]
    time.sleep(0.1)
nodes = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and parent(pid) == bench.pid]
arguments = {pid: open(f"/proc/{pid}/cmdline").read() for pid in nodes}
ids = {pid: int(re.search(r"--id.(\d+)", line)[1]) for pid, line in arguments.items()}
sleep_until(-2.8)
began = {pid: used(pid) for pid in nodes}
sleep_until(-2)
nodes.sort(key=lambda pid: began[pid] - used(pid))
rows, placed = [], None
place(switch(phases[0]))
for number, phase in enumerate(phases):
    sleep_until(number * span - 0.1)
    switches = switch(phase)
    if placed != (placed := {name: switches[name] for name in ("pin", "slice", "hubslice", "nice", "roam", "groups") if name in switches}):
        place(placed)
    if "stop" in switches:
        for sign in (signal.SIGSTOP, signal.SIGCONT):
            for pid in nodes:
                os.kill(pid, sign)
            time.sleep(switches["stop"] / 1000 * (sign == signal.SIGSTOP))
    sleep_until(number * span + (0.8 if span > 2 else 0.15))
    before = sample()
    if "perf" in switches:
        open("target/roles.txt", "w").write(" ".join(map(str, nodes)))
        subprocess.Popen(f"perf record -q -a -F 1500 -o target/perf.data sleep {span - 1.5}".split())
    sleep_until((number + 1) * span - 0.15)
    rows.append((phase, before, sample()))
bench.wait()
report = json.load(open(out.name))
plan = report["streams"].get("plan") or next(iter(report["streams"].values()))
for phase in dict.fromkeys(phases):
    numbers = [number for number, other in enumerate(phases) if other == phase]
    spans = [rows[number][1:] for number in numbers]
    rates = lambda at: zip(*([(b - a) / (after[0] - before[0]) for a, b in zip(before[at], after[at])] for before, after in spans))
    cpu, machine, stats = ([statistics.median(rate) for rate in rates(at)] for at in (1, 2, 3))
    seconds = [second for number in numbers for second in plan["seconds"][number * span :][:span]]
    waits = [f'{s["p50_ms"] or -1:.0f}/{s["p99_ms"] or -1:.0f}/{s["acknowledged"] // 1000}' for s in seconds]
    if len(numbers) > 1:
        waits = ["p99 quartiles", *(round(q) for q in statistics.quantiles((s["p99_ms"] or 9999 for s in seconds), method="inclusive"))]
    print(f"[{phase.removeprefix(os.environ.get('BASE', '')).strip()}]", *waits, f"cpu {sum(cpu[:13]):.1f}+{sum(cpu[13:]):.1f} st {machine[7] / 100:.1f}", end=" ")
    counts = zip(STATS, stats[::3], stats[1::3])
    shown = os.environ.get("SHOW", "batch_us").split()
    print(*(f"{name[:3]}={n:.0f}x{total / n:.0f}" for name, n, total in counts if n and name in shown))
print("verified", report["verified"], "views", report["view_changes"], "refused", plan["refused"], plan["latency_ms"], *(f'{s["name"]}={s["mean_ms"]:.1f}' for s in plan["stages"]))
