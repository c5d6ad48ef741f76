"""Runs builds of Harbor and the floor in turn, and prints a row for each run. It needs Linux and Python 3.11.

    cargo build --release && cargo build --release --manifest-path experiments/skeleton/Cargo.toml
    python3 scripts/compare --rounds 3 old=/path/to/harbor new=target/release/harbor \\
        'cells=target/release/harbor --cell-size 50' floor=experiments/skeleton/target/release/skeleton

A program is LABEL=PATH and any arguments of its own. One whose file is named `skeleton` is the floor.
It exits with 1 if any run did not verify. journal/where-the-time-goes.md explains the figures.
"""

import argparse
import dataclasses
import json
import shlex
import signal
import sys
import tempfile
import time
from pathlib import Path

import rows
from programs import FLOOR_JOBS, Job, Program, run

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads"


def program(text: str) -> Program:
    label, _, command = text.partition("=")
    words = shlex.split(command)
    if not words or not Path(words[0]).is_file():
        raise argparse.ArgumentTypeError(f"{text!r} is not LABEL=PATH of a program")
    return Program(label, Path(words[0]).resolve(), words[1:])


def workloads(text: str) -> list[Path]:
    files = [Path(name) if name.endswith(".toml") else WORKLOADS / f"{name}.toml" for name in text.split(",")]
    for file in files:
        if not file.is_file():
            raise argparse.ArgumentTypeError(f"there is no {file}")
    return files


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "compare", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("programs", nargs="+", type=program, metavar="LABEL=PATH")
    add("--workloads", type=workloads, default="shift-change,shift-peak", help="names or files, with commas")
    add("--rounds", type=int, default=1)
    add("--duration", type=int, help="measured seconds (default: the file's)")
    add("--warmup", type=int, help="Harbor's seconds of warm-up (default: the file's)")
    add("--floor-duration", type=int, default=20, help="the floor measures no longer than this (default: 20)")
    add(
        "--rest",
        type=float,
        default=13,
        help="seconds before each run, for a disk that allows bursts (default: 13)",
    )
    add("--dir", type=Path, default="/var/tmp", help="on the disk to be measured (default: /var/tmp)")
    add("--out", type=Path, default="target/compare", help="for each run's JSON (default: target/compare)")
    add("--details", action="store_true", help="also say where the time went")
    add("--profile", action="store_true", help="the same, and split the processor time by `perf record -a`")
    parsed = parser.parse_args()
    if parsed.duration is not None and parsed.duration < 3:
        parser.error("--duration must be at least 3")
    return parsed


def main() -> int:
    given = options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    given.out.mkdir(parents=True, exist_ok=True)
    turns = [
        (file, each)
        for file in given.workloads
        for each in given.programs
        if not each.is_floor or file.stem in FLOOR_JOBS
    ]
    print(rows.HEADING, flush=True)
    all_verified = True
    for file, each in turns * given.rounds:
        time.sleep(given.rest)
        with tempfile.TemporaryDirectory(dir=given.dir, prefix="compare-") as folder:
            job = Job(file, Path(folder), given.duration, given.warmup, given.floor_duration, given.profile)
            result = run(each, job)
        name = f"{time.strftime('%Y%m%d-%H%M%S')}-{each.label}-{file.stem}.json"
        (given.out / name).write_text(json.dumps(dataclasses.asdict(result), indent=1))
        print(rows.row(result), flush=True)
        for violation in (line for line in result.output if line.startswith("NOT VERIFIED")):
            print(violation[:600], flush=True)
        if given.details or given.profile:
            print(*rows.details(result), sep="\n ", flush=True)
        all_verified &= result.figures is not None and result.figures.verified
    return 0 if all_verified else 1


if __name__ == "__main__":
    sys.exit(main())
