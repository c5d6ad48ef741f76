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


@dataclass
class Schedule:
    """Each thread's nanoseconds on a core, those in the queue for one, and its turns on one."""

    at: float
    threads: dict[str, list[int]]

    @staticmethod
    def of(pid: int) -> "Schedule":
        counts = {thread: list(map(int, read(f"{thread}/schedstat").split())) for thread in threads(pid)}
        return Schedule(time.monotonic(), {thread: three for thread, three in counts.items() if three})

    def since(self, before: "Schedule") -> Figures:
        def rate(place: int) -> float:
            spent = (
                now[place] - before.threads.get(thread, [0] * 3)[place]
                for thread, now in self.threads.items()
            )
            return sum(spent) / (self.at - before.at)

        return {"running": rate(0) / 1e9, "queued": rate(1) / 1e9, "turns": rate(2)}


def waits_for_disk(pid: int) -> bool:
    def waits(thread: str) -> bool:
        state = read(f"{thread}/stat").rpartition(") ")[2][:1]
        return state == "D" or state == "S" and read(f"{thread}/wchan") == "read_events"

    return any(map(waits, threads(pid)))


def measure(roles: Roles, folder: Path, seconds: int, profile: bool) -> Measured:
    """Watches for so many seconds from now."""
    perf = "perf record -q -B --synth=no -a -g --kernel-callchains -e cpu-clock -F 29 -o".split()
    samples = folder / "perf.data"
    profiler = subprocess.Popen([*perf, samples, "--", "sleep", str(seconds)]) if profile else None
    moments = [counters(folder)]
    before = {pid: Schedule.of(pid) for pids in roles.values() for pid in pids}
    watched = {role: pids[:: max(len(pids) // WATCHED, 1)] for role, pids in roles.items()}
    on_disk: Counter[str] = Counter()
    for half in range(1, 2 * seconds + 1):
        time.sleep(max(moments[0]["at"] + half / 2 - time.monotonic(), 0))
        if half % 2 == 0:
            moments.append(counters(folder))
        on_disk.update({role: sum(map(waits_for_disk, pids)) for role, pids in watched.items()})
    spent = {pid: Schedule.of(pid).since(schedule) for pid, schedule in before.items()}
    if profiler:
        profiler.wait()
    shares = {
        role: {name: sum(spent[pid][name] for pid in pids) / len(pids) for name in spent[pids[0]]}
        | {"disk": on_disk[role] / (2 * seconds * len(watched[role])), "processes": len(pids)}
        | {"busiest": max(spent[pid]["running"] for pid in pids)}
        for role, pids in roles.items()
        if pids
    }
    return Measured(rates(moments[0], moments[-1]), list(map(rates, moments, moments[1:])), shares)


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
