"""What the machine and a run's processes do during the measured time, as the kernel counts it."""

import os
import re
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

Figures = dict[str, float]
Roles = dict[str, list[int]]

CORE_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
DISK_FIELDS = {"sectors_read": 5, "writes": 7, "sectors": 9, "write_ms": 10, "busy_ms": 12, "flushes": 18}
# Of each role, so many are asked twice a second whether they wait for the disk.
WATCHED = 12
# A sample in the kernel counts as the first of these that is on its stack.
KERNEL_WORK = {
    "disk": re.compile(r"ext4|jbd2|blk_|virtblk|iomap|vfs_fsync|sys_io_(submit|getevents)"),
    "send": re.compile(r"sendmsg|sendto|sock_write_iter|net_rx_action"),
    "receive": re.compile(r"recvmsg|recvfrom|sock_read_iter"),
    "sleep": re.compile(r"schedule|epoll|futex|timerfd|hrtimer_start|nanosleep|eventfd|try_to_wake_up"),
}


@dataclass
class Measured:
    machine: Figures
    # The same for each second.
    seconds: list[Figures]
    # Shares of one process's time, as means over the role. Its threads add up.
    roles: dict[str, Figures]
    # Where in the kernel each role was found waiting for the disk, the commonest first.
    disk_waits: dict[str, dict[str, int]]
    # Shares of each role's processor time, if it was profiled.
    work: dict[str, Figures] = field(default_factory=dict)


def read(path: Path | str) -> str:
    """A thread may end while it is read."""
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def counters(folder: Path) -> Figures:
    stat = read("/proc/stat")
    counts = dict(zip(CORE_STATES, map(float, stat.split()[1:])), at=time.monotonic())
    device = folder.stat().st_dev
    number = [str(os.major(device)), str(os.minor(device))]
    disks = [line.split() for line in read("/proc/diskstats").splitlines() if line.split()[:2] == number]
    counts |= {name: sum(float(disk[place]) for disk in disks) for name, place in DISK_FIELDS.items()}
    links = [line.split(":")[1].split() for line in read("/proc/net/dev").splitlines()[2:]]
    counts["sent"], counts["packets"] = (sum(float(link[place]) for link in links) for place in (8, 9))
    return counts


def rates(before: Figures, after: Figures) -> Figures:
    spent = {name: after[name] - before[name] for name in after}
    seconds, ticks = spent["at"], max(sum(spent[state] for state in CORE_STATES), 1)
    return {
        "user": (spent["user"] + spent["nice"]) / ticks,
        "kernel": (spent["system"] + spent["irq"] + spent["softirq"]) / ticks,
        "idle": (spent["idle"] + spent["iowait"]) / ticks,
        "stolen": spent["steal"] / ticks,
        "writes": spent["writes"] / seconds,
        "flushes": spent["flushes"] / seconds,
        "written_mb": spent["sectors"] * 512e-6 / seconds,
        "read_mb": spent["sectors_read"] * 512e-6 / seconds,
        "write_ms": spent["write_ms"] / max(spent["writes"], 1),
        "disk_busy": spent["busy_ms"] / 1e3 / seconds,
        "packets": spent["packets"] / seconds,
        "sent_mb": spent["sent"] / 1e6 / seconds,
    }


def threads(pid: int) -> list[str]:
    try:
        return [f"/proc/{pid}/task/{name}" for name in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return []


def stat_of(path: str) -> list[str]:
    """From the third field on."""
    return read(f"{path}/stat").rpartition(") ")[2].split()


@dataclass
class Schedule:
    at: float
    # Seconds on a core, with those of threads that have ended.
    running: float
    # Each living thread's nanoseconds on a core, those in the queue for one, and its turns on one.
    threads: dict[str, list[int]]

    @staticmethod
    def of(pid: int) -> "Schedule":
        running = sum(map(int, stat_of(f"/proc/{pid}")[11:13])) / os.sysconf("SC_CLK_TCK")
        counts = {thread: list(map(int, read(f"{thread}/schedstat").split())) for thread in threads(pid)}
        living = {thread: three for thread, three in counts.items() if three}
        return Schedule(time.monotonic(), running, living)

    def since(self, before: "Schedule") -> Figures:
        def of_living(place: int) -> int:
            return sum(
                now[place] - before.threads.get(thread, [0] * 3)[place]
                for thread, now in self.threads.items()
            )

        spent = {"running": max(self.running - before.running, 0), "seen": of_living(0) / 1e9}
        spent |= {"queued": of_living(1) / 1e9, "turns": of_living(2)}
        return {name: amount / (self.at - before.at) for name, amount in spent.items()}


def shares_of(processes: list[Figures]) -> Figures:
    """Harbor replaces its threads, and their counts end with them. They are taken to have fared as the living did."""
    total = {name: sum(process[name] for process in processes) for name in processes[0]}
    running = total["running"] / len(processes)
    scale = running / total["seen"] if total["seen"] else 0
    return {
        "processes": len(processes),
        "running": running,
        "busiest": max(process["running"] for process in processes),
        "queued": total["queued"] * scale,
        "turns": total["turns"] * scale,
    }


def disk_wait(pid: int) -> str | None:
    """The kernel's function in which some thread waits for a write, or cannot be interrupted."""
    for thread in threads(pid):
        state, place = stat_of(thread)[:1], read(f"{thread}/wchan")
        if state == ["D"] or place == "read_events":
            return "just woken" if place in ("", "0") else place
    return None


def measure(roles: Roles, folder: Path, seconds: int, profile: bool) -> Measured:
    """Watches for so many seconds from now."""
    perf = "perf record -q -B --synth=no -a -g --kernel-callchains -e cpu-clock -F 29 -o".split()
    samples = folder / "perf.data"
    profiler = subprocess.Popen([*perf, samples, "--", "sleep", str(seconds)]) if profile else None
    moments = [counters(folder)]
    before = {pid: Schedule.of(pid) for pids in roles.values() for pid in pids}
    watched = {role: pids[:: max(len(pids) // WATCHED, 1)] for role, pids in roles.items()}
    waits: dict[str, Counter[str]] = {role: Counter() for role in roles}
    for half in range(1, 2 * seconds + 1):
        time.sleep(max(moments[0]["at"] + half / 2 - time.monotonic(), 0))
        if half % 2 == 0:
            moments.append(counters(folder))
        for role, pids in watched.items():
            waits[role].update(filter(None, map(disk_wait, pids)))
    spent = {pid: Schedule.of(pid).since(schedule) for pid, schedule in before.items()}
    if profiler:
        profiler.wait()
    shares = {
        role: shares_of([spent[pid] for pid in pids])
        | {"disk": waits[role].total() / (2 * seconds * len(watched[role]))}
        for role, pids in roles.items()
        if pids
    }
    places = {role: dict(counts.most_common()) for role, counts in waits.items()}
    return Measured(rates(moments[0], moments[-1]), list(map(rates, moments, moments[1:])), shares, places)


def read_profile(roles: Roles, folder: Path) -> dict[str, Figures]:
    """Call it once the run has ended, since it takes a core for some seconds."""
    command = ["perf", "script", "--no-inline", "-F", "pid,ip,sym", "-i", str(folder / "perf.data")]
    text = subprocess.run(command, capture_output=True, text=True).stdout
    role_of = {pid: role for role, pids in roles.items() for pid in pids}
    counts: dict[str, Counter[str]] = {}
    for pid, stack in re.findall(r"^ *(\d+) *\n((?:\t.*\n)*)", text, re.MULTILINE):
        if role := role_of.get(int(pid)):
            kinds = (kind for kind, names in KERNEL_WORK.items() if names.search(stack))
            counts.setdefault(role, Counter())[next(kinds, "kernel") if stack else "compute"] += 1
    return {
        role: {kind: count[kind] / count.total() for kind in ["compute", *KERNEL_WORK, "kernel"]}
        for role, count in counts.items()
    }
