"""summary.py FOLDER [-s] [RUN...]: a line for each run. FOLDER holds each host's results, in folders that end in its number.

With -s it adds each second's p50/p99 in ms and thousands answered, and what a trial build has noted.
"""

import json
import re
import sys
from collections import defaultdict
from pathlib import Path


def ms(wait: float | None) -> str:
    return "-" if wait is None else f"{wait:.0f}"


def shares(file: Path, begin: float, end: float) -> tuple[float, float]:
    """The percent of that host's time that was stolen, and that it was busy."""
    rows = [[float(it) for it in line.split()] for line in file.read_text().splitlines()]
    rows = [row[1:9] for row in rows if begin <= row[0] <= end]
    spent = [after - before for before, after in zip(rows[0], rows[-1])]
    return 100 * spent[7] / sum(spent), 100 * (sum(spent[:3]) + sum(spent[5:7])) / sum(spent)


def print_notes(folders: list[Path]) -> None:
    notes: dict[str, dict[int, list[int]]] = defaultdict(lambda: defaultdict(lambda: [0, 0]))
    for file in (it for folder in folders for it in folder.glob("notes")):
        for second, name, count, total, _ in map(str.split, file.read_text().splitlines()):
            notes[name][int(second)][0] += int(count)
            notes[name][int(second)][1] += int(total)
    last = max((second for seconds in notes.values() for second in seconds), default=0)
    for name, seconds in sorted(notes.items()):
        cells = [seconds[second] for second in range(last + 1)]
        is_counted = name in ["round", "leg", "lateleg", "lateround", "dropped", "#copies"]
        means = (f"{n}x" * is_counted + f"{total / n / 1000:.0f}" if n else "." for n, total in cells)
        print(f"  {name:9}", *means)


def print_run(folders: list[Path], by_second: bool) -> None:
    log = [line.split(" ", 1) for line in (folders[0] / "log").read_text().splitlines()]
    print(folders[0].name, re.sub(r"\S*/", "", log[0][1]))
    if "skeleton" in log[0][1]:
        begin = next((float(at) for at, text in log if "measur" in text), float(log[0][0]))
        end = begin + int((re.findall(r"run_ms=(\d+)", log[0][1]) or [20000])[0]) / 1000
        print("  ", *(text for _, text in log[1:] if "p50" in text or "NOT" in text))
    elif (folders[0] / "report.json").exists():
        report = json.loads((folders[0] / "report.json").read_text())
        end = next(float(at) for at, text in log if text.startswith("Waiting for the last"))
        begin, stream = end - report["duration_s"], report["streams"]["plan"]
        print(
            "  ",
            "verified" if report["verified"] else f"NOT VERIFIED: {report['violation']}",
            "/".join(ms(stream["latency_ms"][it]) for it in ["p50", "p99", "max"]),
            f"refused {stream['refused']} unanswered {stream['unanswered']} of {stream['offered']},",
            f"{report['cpu_us_per_commit']:.0f} us, views {report['view_changes']}, stages",
            *(ms(it["mean_ms"]) for it in stream["stages"]),
            *(f"| {it['do']} at {it['at_s']}: back after {it['back_after_s']}" for it in report["faults"]),
        )
        if by_second:
            cells = (
                f"{ms(it['p50_ms'])}/{ms(it['p99_ms'])}/{it['acknowledged'] // 1000}"
                for it in stream["seconds"]
            )
            print("  ", *cells)
            print_notes(folders)
    else:
        print("  ", *(text for _, text in log[-4:]))
        return
    hosts = [shares(folder / "cpu", begin, end) for folder in folders]
    print("   stolen", *(f"{it:.0f}" for it, _ in hosts), " busy", *(f"{it:.0f}" for _, it in hosts))


folder, *names = sys.argv[1:]
hosts = sorted(Path(folder).iterdir(), key=lambda it: int(re.findall(r"\d+", it.name)[-1]))
runs = sorted((it.parent for it in hosts[0].glob("*/log")), key=lambda it: (it / "log").read_text()[:13])
for run in runs:
    if run.name in names or not set(names) - {"-s"}:
        print_run([host / run.name for host in hosts], "-s" in names)
