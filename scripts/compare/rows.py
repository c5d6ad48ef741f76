"""A run's figures, as few characters."""

import math
import statistics
from collections.abc import Iterable, Iterator

from machine import Figures as Shares
from machine import Measured
from programs import Figures, Result

HEADING = """\
run, given up | ms: p50 p99 median second's p99 | stage means | us: all hubs members | disk: writes/s MB/s | stolen
stages: submit directory queue travel body log; the floor's: ask run log"""
# The course of a run is shown in so many spans.
SPANS = 12


def short(value: float) -> str:
    if not math.isfinite(value):
        return "none"
    return f"{value:.0f}" if value >= 9.95 else f"{value:.1f}".removesuffix(".0")


def many(values: Iterable[float]) -> str:
    return " ".join(map(short, values))


def percents(shares: Shares, names: Iterable[str]) -> str:
    return " ".join(f"{name} {short(100 * shares[name])}" for name in names)


def row(result: Result) -> str:
    name, figures = f"{result.label} {result.workload.removeprefix('shift-')}", result.figures
    if figures is None:
        return f"{name} FAILED: {' / '.join(result.output[-2:])[-200:]}"
    parts = [
        f"{name} {'ok' if figures.verified else 'NOT VERIFIED'} {100 * figures.given_up:.2g}%",
        many([figures.p50, figures.p99, statistics.median(figures.p99_by_second)]),
        many(figures.stage_means),
        many(figures.microseconds),
    ]
    if result.measured:
        machine = result.measured.machine
        parts += [
            f"{short(machine['writes'] / 1e3)}k {machine['written_mb']:.0f}",
            f"{short(100 * machine['stolen'])}%",
        ]
    return " | ".join(parts)


def details(result: Result) -> Iterator[str]:
    figures, measured = result.figures, result.measured
    if figures is None or measured is None:
        return
    machine = measured.machine
    yield f" stage p99s {many(figures.stage_p99s)} | {', '.join(figures.remarks)}"
    yield (
        f"cores % {percents(machine, ['user', 'kernel', 'idle'])}"
        f" | disk busy {100 * machine['disk_busy']:.0f}% write {machine['write_ms']:.2f} ms"
        f" flushes {machine['flushes']:.0f}/s read {machine['read_mb']:.0f} MB/s"
        f" | IP {machine['packets'] / 1e3:.0f}k/s {machine['sent_mb']:.0f} MB/s"
    )
    for role, shares in measured.roles.items():
        line = (
            f"{shares['processes']:.0f} {role} % {percents(shares, ['running', 'busiest', 'queued', 'disk'])}"
        )
        line += "".join(f" ({place})" for place in list(measured.disk_waits[role])[:1])
        work = measured.work.get(role)
        yield f"{line} turns {shares['turns']:.0f}/s" + (f" | {percents(work, work)}" if work else "")
    yield from course(figures, measured)


def course(figures: Figures, measured: Measured) -> Iterator[str]:
    """Each span's worst p99, beside what the machine did then."""
    step = math.ceil(len(measured.seconds) / SPANS)
    starts = range(0, len(measured.seconds), step)
    yield f"each {step} s: worst p99 {many(max(figures.p99_by_second[at : at + step]) for at in starts)}"
    for name, key, scale in [
        ("stolen %", "stolen", 100),
        ("idle %", "idle", 100),
        ("k writes", "writes", 1e-3),
        ("MB/s", "written_mb", 1),
        ("write ms", "write_ms", 1),
    ]:
        spans = (measured.seconds[at : at + step] for at in starts)
        yield f"{name} {many(scale * statistics.fmean(second[key] for second in span) for span in spans)}"
