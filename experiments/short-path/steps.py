#!/usr/bin/env python3
"""Counts instructions and cache lines by function, in traces from step.c. It needs the package `capstone`.

    steps.py PROGRAM TRACE...            the mean wake-up, by function
    steps.py --tree PROGRAM TRACE        one wake-up's calls, each with its instructions and new lines of code

A line counts for the function that touches it first.
"""

import bisect
import re
import struct
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import capstone

REGISTERS = "r15 r14 r13 r12 rbp rbx r11 r10 r9 r8 rax rcx rdx rsi rdi orig rip cs flags rsp ss fs".split()
RECORD = struct.Struct("27Q")
CALLS = {0: "read", 1: "write", 20: "writev", 44: "send", 45: "recv", 46: "sendmsg", 202: "futex", 286: "timerfd"}
# Longer wake-ups are not usual ones.
MOST_STEPS = 250_000
DECODER = capstone.Cs(capstone.CS_ARCH_X86, capstone.CS_MODE_64)
DECODER.detail = True


@cache
def image(path: str) -> tuple[bytes, list[tuple[int, int]], list[int], list[str]]:
    """Its bytes, its segments' addresses and offsets, and its functions' addresses and names."""
    data = Path(path).read_bytes()
    (start,), (size, count) = struct.unpack_from("Q", data, 32), struct.unpack_from("HH", data, 54)
    headers = [struct.unpack_from("IIQQ", data, start + size * index) for index in range(count)]
    lines = subprocess.run(["nm", "-Cn", path], capture_output=True, text=True).stdout.splitlines()
    symbols = [(int(line[:16], 16), re.sub(r"::h\w{16}.*", "", line[19:])) for line in lines if line[0] != " "]
    segments = sorted((address, offset) for kind, _, offset, address in headers if kind == 1)
    return data, segments, [0] + [at for at, _ in symbols], [Path(path).name] + [name for _, name in symbols]


@cache
def decode(path: str, at: int) -> tuple[str, str, int, list[tuple[str, str, int, int]]]:
    """The function, the operation, its length, and the base, index, scale and offset of what it touches."""
    data, segments, starts, names = image(path)
    address, offset = segments[bisect.bisect(segments, (at, 1 << 62)) - 1]
    place = at - address + offset
    name, code = names[bisect.bisect(starts, at) - 1], next(DECODER.disasm(data[place : place + 15], at), None)
    if code is None:
        return name, "?", 0, []
    touches = code.mnemonic not in ("lea", "nop")
    places = [operand.mem for operand in code.operands if touches and operand.type == capstone.x86.X86_OP_MEM]
    bases = [code.reg_name(place.base) or code.reg_name(place.segment) for place in places]
    return name, code.mnemonic, code.size, [(b, code.reg_name(p.index), p.scale, p.disp) for b, p in zip(bases, places)]


def steps(program: str, trace: str) -> Iterator[tuple[str, str, dict[str, int], list[int]]]:
    """The function, the operation, the registers, and the addresses of the data."""
    maps = [line.split() for line in Path(trace + ".maps").read_text().splitlines()]
    files = sorted((int(m[0].split("-")[0], 16), m[5]) for m in maps if len(m) > 5 and int(m[2], 16) == 0)
    for values in RECORD.iter_unpack(Path(trace).read_bytes()):
        registers = dict(zip(REGISTERS, values))
        base, path = files[bisect.bisect(files, (registers["rip"], "~")) - 1]
        if path == "[vdso]":
            yield "the clock", "ret", registers, []
            continue
        name, operation, size, places = decode(path if ".so" in path else program, registers["rip"] - base)
        after = registers | {"rip": registers["rip"] + size}
        data = [(after.get(b, 0) + after.get(i, 0) * scale + offset) % (1 << 64) for b, i, scale, offset in places]
        yield name, operation, registers, data + [registers["rsp"] - 8] * (operation in ("push", "call"))


def table(program: str, traces: list[str]) -> None:
    counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    traces = [trace for trace in traces if 0 < Path(trace).stat().st_size < MOST_STEPS * RECORD.size]
    for trace in traces:
        seen: set[tuple[str, int]] = set()
        was_call = False
        for name, operation, registers, data in steps(program, trace):
            at = registers["rip"]
            new = {("code", at >> 6), ("sites", at), ("code pages", at >> 12)}
            new |= {(kind, address >> bits) for address in data for kind, bits in [("data", 6), ("pages", 12)]}
            kinds = ["steps"] + [kind for kind, _ in new - seen] + ["calls"] * (was_call or name == "the clock")
            kinds += ["locked"] * (operation.startswith("lock") or operation == "xchg" and bool(data))
            seen |= new
            was_call = operation == "call"
            for part in (name, "all"):
                counts[part].update(kinds)
            if operation == "syscall":
                counts[f"system call {CALLS.get(registers['rax'], registers['rax'])}"]["calls"] += 1
    columns = ["steps", "sites", "code", "code pages", "data", "pages", "locked", "calls"]
    print(f"The mean of {len(traces)} wake-ups\n" + "".join(f"{column:>11}" for column in columns))
    for name, row in sorted(counts.items(), key=lambda item: -item[1]["code"] - item[1]["data"]):
        print("".join(f"{row[column] / len(traces):11.1f}" for column in columns), name[:150])


def tree(program: str, trace: str) -> None:
    calls: list[list[int]] = []  # The depth, the first step, the last, and the stack pointer.
    stack: list[list[int]] = []
    names, was_call, lines, fresh = [], False, set(), [0]
    for step, (name, operation, registers, _) in enumerate(steps(program, trace)):
        lines.add(registers["rip"] >> 6)
        fresh.append(len(lines))
        if was_call or operation == "syscall":
            calls.append([len(stack), step, step, registers["rsp"]])
            names.append(name if was_call else f"system call {CALLS.get(registers['rax'], registers['rax'])}")
            stack += calls[-1:] * was_call
        while operation == "ret" and any(call[3] == registers["rsp"] for call in stack):
            stack.pop()[2] = step
        was_call = operation == "call"
    for (depth, first, last, _), name in zip(calls, names):
        print(f"{first:6} {last - first + 1:5} {fresh[last + 1] - fresh[first]:4} {' ' * depth}{name[:130]}")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    tree(*sys.argv[2:]) if sys.argv[1] == "--tree" else table(sys.argv[1], sys.argv[2:])
