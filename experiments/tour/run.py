"""run.py PROGRAM 'ARGS' PHASE...: one unverified run of 600 processes whose switches change.

A phase is SECONDS:SWITCHES[:SECONDS STOPPED], and `drain` offers nothing until the machine is idle. Switches that are
words place the processes. It prints, for what was answered in each second: p50/p99 in ms; then the thousands a second,
µs a commit, and the percent of a core for a hub, the root, idle, stolen, and other programs.
"""
import ctypes, glob, json, os, shutil, signal, struct, subprocess, sys, time
program, args, *phases = sys.argv[1:]
name, base = os.environ.get("NAME", "run"), os.environ.get("BASE", "")
folder, data = f"/dev/shm/peak-{name}", os.environ.get("DATA", "/dev/shm") + "/peak-data"
for f in folder, data:
    shutil.rmtree(f, ignore_errors=True)
os.makedirs(folder)
words = lambda text: text.replace(",", " ").split()
def knobs(text):
    open(folder + "/new", "w").write(" ".join(w for w in words("1=1 " + text) if w[0].isdigit())); os.rename(folder + "/new", folder + "/knobs")
knobs(base + " 30=20")
bench = subprocess.Popen([program, "bench", os.environ.get("JOB", "workloads/shift-peak.toml"), "--dir", data, "--warmup=1", "--duration=600", *args.split()],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "PEAK": folder})
libc, placed, spans = ctypes.CDLL(None), {}, []
def place(text):
    """slice: the members', in µs. nice: the role holders'. pin: 1, role holders have cores of their own; 2, and each member has one of the rest; 3, each member has one of all."""
    global placed
    wanted = {k: int(v) for k, v in (w.split("=") for w in words(text) if not w[0].isdigit())}
    if wanted == placed: return
    placed, holders = wanted, roles["hub"] + roles["root"]
    for index, n in enumerate(nodes):
        pin, pid = wanted.get("pin", 0), n["pid"]
        if pid in holders: cores = [holders.index(pid)] if pin in (1, 2) else range(32)
        else: cores = [range(32), range(len(holders), 32), [len(holders) + index % (32 - len(holders))], [index % 32]][pin]
        for tid in map(int, os.listdir(f"/proc/{pid}/task")):
            try: os.sched_setaffinity(tid, cores)
            except OSError: pass
            if pid in holders or not n["roles"]:
                libc.syscall(314, tid, struct.pack("IIQiIQQQ", 48, 0, 0, wanted.get("nice", -12) if pid in holders else 0, 0, 0 if pid in holders else 1000 * wanted.get("slice", 0), 0, 0), 0)
def cpu():
    used = lambda pid: sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13]))
    stat = list(map(int, open("/proc/stat").readline().split()[1:]))
    return [sum(map(used, pids)) / len(pids) for pids in roles.values()] + [(stat[3] + stat[4]) / 32, stat[7] / 32, sum(used(n['pid']) for n in nodes) / 32]
try:
    next(line for line in bench.stdout if line.startswith("Running "))
    nodes = json.loads(subprocess.run([program, "status", "--json", "--dir", data], capture_output=True).stdout)["nodes"]
    roles = {r: [n["pid"] for n in nodes if r in n["roles"]] for r in ["hub", "root"]}
    time.sleep(2)
    for phase in phases:
        if phase == "drain":
            knobs(base + " " + spans[-1][0] + " 0=0 30=0")
            for _ in range(40):
                before = cpu(); time.sleep(0.2)
                if cpu()[4] - before[4] < 6: break
            continue
        seconds, switches, stop = (phase + "::").split(":")[:3]
        place(base + " " + switches); knobs(base + " " + switches); time.sleep(0.25)
        began, before = time.monotonic(), cpu()
        if stop:
            for n in nodes: os.kill(n["pid"], signal.SIGSTOP)
            time.sleep(float(stop))
            for n in nodes: os.kill(n["pid"], signal.SIGCONT)
        if "perf=1" in switches:
            subprocess.run(["perf", "record", "-q", "-p", str(roles["root"][0]), "-F", "3999", "-o", f"{folder}/perf{len(spans)}", "sleep", "1"])
        time.sleep(max(0, began + int(seconds) - time.monotonic()))
        spans.append((switches, stop, int(began * 1e6), int(seconds), [(b - a) / (time.monotonic() - began) for a, b in zip(before, cpu())]))
    knobs(base + " 30=0"); time.sleep(0.4)
    json.dump(roles, open(folder + "/roles", "w"))
    view = json.loads(subprocess.run([program, "status", "--json", "--dir", data], capture_output=True).stdout)["nodes"]
    if [n["pid"] for n in view if "hub" in n["roles"]] != roles["hub"]: print("the hubs have changed")
finally:
    bench.terminate(); bench.wait(); shutil.rmtree(data, ignore_errors=True)
answers = [w[1:3] for file in glob.glob(folder + "/*.bin") for w in struct.iter_unpack("4I64x", open(file, "rb").read()) if w[0] == 4]
for switches, stop, began, seconds, load in spans:
    each = [[] for _ in range(seconds)]
    for at, took in answers:
        if (second := (at - began) % 2**32 // 1_000_000) < seconds: each[second].append(took // 1000)
    each, rate = [sorted(s) or [0] for s in each], 8 * sum(map(len, each)) / seconds
    print(switches.replace(os.environ.get("HIDE", "?"), "") + (stop and " stop"), "|", *[f"{s[len(s) // 2]}/{s[len(s) * 99 // 100]}" for s in each], f"| {rate / 1000:.0f}k {load[4] * 320_000 / max(rate, 1):.0f}us", "h%.0f r%.0f i%.0f s%.0f x%.0f" % (*load[:4], 100 - sum(load[2:])), flush=True)
