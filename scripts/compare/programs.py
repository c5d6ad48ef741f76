"""One run of Harbor or of the floor, with its figures in a form that the two share."""

import json
import math
import re
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import machine
import tomllib

# The skeleton reads no workload file. These are the ones that it can imitate.
FLOOR_JOBS = {"shift-change": "zipf=0", "shift-peak": "zipf=0.6"}
# From saying that it runs until its warm-up begins, `harbor bench` leaves about so many seconds.
LEAD = 0.8


@dataclass
class Program:
    label: str
    path: Path
    arguments: list[str]

    @property
    def is_floor(self) -> bool:
        return self.path.name == "skeleton"


@dataclass
class Job:
    file: Path
    folder: Path
    duration: int | None
    warmup: int | None
    floor_duration: int
    profile: bool


@dataclass
class Figures:
    """Waits are in ms, and infinite where they fall on a transaction that was given up."""

    verified: bool
    given_up: float
    p50: float
    p99: float
    p99_by_second: list[float]
    stage_means: list[float]
    stage_p99s: list[float]
    # Of processor time for a commit: in all, at hubs, and at members with no role.
    microseconds: list[float]
    remarks: list[str]


@dataclass
class Result:
    label: str
    workload: str
    output: list[str] = field(default_factory=list)
    # None if the program gave no figures.
    figures: Figures | None = None
    measured: machine.Measured | None = None
    # All that `harbor bench --json` wrote.
    report: Any = None


@dataclass
class Window:
    roles: machine.Roles
    begins: float
    seconds: int


def run(program: Program, job: Job) -> Result:
    result = Result(program.label, job.file.stem)
    workload = tomllib.loads(job.file.read_text())
    duration = job.duration or int(workload["duration_s"])
    if program.is_floor:
        run_floor(program, job, min(duration, job.floor_duration), result)
    else:
        run_harbor(
            program, job, duration, workload.get("warmup_s", 0) if job.warmup is None else job.warmup, result
        )
    return result


def watch(command: list[str], job: Job, window_of: Callable[[str], Window | None], result: Result) -> None:
    """Runs the command, and measures the machine in the window that a line of its output announces."""

    def measure(window: Window) -> tuple[machine.Roles, machine.Measured]:
        time.sleep(max(window.begins - time.monotonic(), 0))
        # It stops a second early, while all the processes are still at work.
        return window.roles, machine.measure(window.roles, job.folder, window.seconds - 1, job.profile)

    measuring: Future[tuple[machine.Roles, machine.Measured]] | None = None
    with (
        ThreadPoolExecutor(1) as pool,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process,
    ):
        try:
            for line in process.stdout or []:
                if window := window_of(line):
                    measuring = pool.submit(measure, window)
                else:
                    result.output.append(line.rstrip())
            process.wait()
        finally:
            process.terminate()
    if measuring:
        roles, result.measured = measuring.result()
        if job.profile:
            result.measured.work = machine.read_profile(roles, job.folder)


def role_among(roles: list[str]) -> str:
    return "root" if "root" in roles else "hubs" if "hub" in roles else "others" if roles else "members"


def run_harbor(program: Program, job: Job, duration: int, warmup: float, result: Result) -> None:
    data, report = str(job.folder / "data"), job.folder / "report.json"

    def window_of(line: str) -> Window | None:
        if not re.fullmatch(r"Running .* \.\.\.\n", line):
            return None
        begins = time.monotonic() + LEAD + warmup
        status = subprocess.run([program.path, "status", "--json", "--dir", data], capture_output=True).stdout
        roles: machine.Roles = {"hubs": [], "root": [], "members": [], "others": []}
        for node in json.loads(status or '{"nodes": []}')["nodes"]:
            roles[role_among(node["roles"])] += [node["pid"]] if node["pid"] else []
        return Window(roles, begins, duration)

    places = ["--dir", data, "--json", str(report)]
    times = [
        f"--{name}={value}"
        for name, value in [("duration", job.duration), ("warmup", job.warmup)]
        if value is not None
    ]
    watch(
        [str(program.path), "bench", str(job.file), *places, *times, *program.arguments],
        job,
        window_of,
        result,
    )
    if report.exists():
        result.report = json.loads(report.read_text())
        result.figures = harbor_figures(result.report)


def harbor_figures(report: Any) -> Figures:
    """The waits are those of the largest stream."""

    def wait(ms: float | None) -> float:
        return math.inf if ms is None else ms

    def microseconds(chosen: Callable[[list[str]], bool]) -> float:
        cores = {name: usage["cores"] for name, usage in report["cpu_by_role"].items()}
        part = sum(cores[name] for name in cores if chosen(name.split("+")))
        return float(report["cpu_us_per_commit"] * part / (sum(cores.values()) or 1))

    stream = max(report["streams"].values(), key=lambda stream: stream["offered"])
    remarks = [
        f"{name} {report[name]}" for name in ["view_changes", "fencings", "growing_backlog"] if report[name]
    ]
    remarks += [
        f"{name} {report[f'{name}_per_commit']:.2f}" for name in ["wakeups", "packets", "system_calls"]
    ]
    remarks += [f"{name} {report['counters'].get(name, 0)}" for name in ["parked", "rerouted"]]
    return Figures(
        verified=report["verified"],
        given_up=(stream["refused"] + stream["unanswered"]) / max(stream["offered"], 1),
        p50=wait(stream["latency_ms"]["p50"]),
        p99=wait(stream["latency_ms"]["p99"]),
        p99_by_second=[wait(second["p99_ms"]) for second in stream["seconds"]],
        stage_means=[stage["mean_ms"] for stage in stream["stages"]],
        stage_p99s=[stage["p99_ms"] for stage in stream["stages"]],
        microseconds=[
            report["cpu_us_per_commit"],
            microseconds(lambda roles: "hub" in roles),
            microseconds(lambda roles: roles == ["member"]),
        ],
        remarks=remarks,
    )


def run_floor(program: Program, job: Job, duration: int, result: Result) -> None:
    def window_of(line: str) -> Window | None:
        found = re.fullmatch(r"measuring for (\d+) ms: (.*)\n", line)
        return Window(json.loads(found[2]), time.monotonic(), int(found[1]) // 1000) if found else None

    settings = [
        FLOOR_JOBS[job.file.stem],
        f"dir={job.folder}",
        "announce=1",
        "warm_ms=2000",
        f"run_ms={duration}000",
    ]
    watch([str(program.path), *settings, *program.arguments], job, window_of, result)
    result.figures = next((floor_figures(line) for line in result.output if " | p50 " in line), None)


def floor_figures(line: str) -> Figures:
    def numbers(pattern: str) -> list[float]:
        found = re.search(pattern, line)
        return [float(word) for group in found.groups() for word in re.split("[ +]", group)] if found else []

    p50, p99 = numbers(r"\| p50 (\S+) p99 (\S+)")
    spent, members, hubs = numbers(r"\| us (\S+) \(members (\S+) hubs (\S+)")
    offered, lost = numbers(r"\| of (\d+), (\d+) have no answer") or [1, 0]
    return Figures(
        verified="| verified in" in line,
        given_up=lost / offered,
        p50=p50,
        p99=p99,
        p99_by_second=numbers(r"p99 by second: ([^|]*) \|"),
        stage_means=numbers(r"means (\S+)"),
        stage_p99s=numbers(r"p99s (\S+)"),
        microseconds=[spent, hubs, members],
        remarks=re.findall(r"wakes \S+ packets \S+|hottest .* cold p99 \S+", line),
    )
