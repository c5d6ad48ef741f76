"""What one `get` and one `set` cost a body, in microseconds of its thread's time. It takes about half a minute."""

import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from harbor import Harbor, Object, Tx


@dataclass
class Ship:
    name: str
    draught: float
    tons: int
    flag: str
    pilot: str | None
    is_moored: bool


@dataclass
class WiderShip(Ship):
    tugs: list[str] = field(default_factory=list)


SHIPS = [Ship(f"ship {number}", 11.3, number, "NO", None, True) for number in range(1000)]

# The value, the type that writes it, and the type that reads it.
CASES: dict[str, tuple[Any, Any, Any]] = {
    "an int": (7, int, int),
    "a dataclass of six fields": (SHIPS[0], Ship, Ship),
    "the same, read with a field added": (SHIPS[0], Ship, WiderShip),
    "a list of 1,000 of them": (SHIPS, list[Ship], list[Ship]),
    "the list, read with a field added": (SHIPS, list[Ship], list[WiderShip]),
    "the list as dicts, with no type": ([vars(ship) for ship in SHIPS], Any, Any),
    "a list of 10,000 floats": ([number / 7 for number in range(10_000)], list[float], list[float]),
    "a dict of 1,000 ints": ({ship.name: ship.tons for ship in SHIPS}, dict[str, int], dict[str, int]),
    "a set of 1,000 strings": ({ship.name for ship in SHIPS}, set[str], set[str]),
}


def best_micros(node: Harbor, call: Callable[[Tx], object], calls: int) -> float:
    def batch(tx: Tx) -> float:
        start = time.thread_time()
        for _ in range(calls):
            call(tx)
        return (time.thread_time() - start) / calls * 1e6

    return min(node.atomically(batch, writes=["value"]) for _ in range(15))


def measure(node: Harbor, value: Any, writes: Any, reads: Any) -> str:
    written, read, calls = (
        Object("value", writes),
        Object("value", reads),
        3 if hasattr(value, "__len__") else 500,
    )
    sets = best_micros(node, lambda tx: tx.set(written, value), calls)
    return f"set {sets:9.1f}   get {best_micros(node, lambda tx: tx.get(read), calls):9.1f}"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Harbor.open(folder) as node:
        for name, case in CASES.items():
            print(f"{name:36} {measure(node, *case)}")
