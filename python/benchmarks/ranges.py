"""What an entry of a map's range costs, in nanoseconds of the body's thread, with all of its parts at hand."""

import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any

from harbor import Harbor, Map, Tx

ENTRIES = 50_000


@dataclass
class Box:
    owner: str
    tonnes: int


def measure(node: Harbor, name: str, keys: Any, entry: Callable[[int], Any], read_as: Any = None) -> None:
    entries = [*map(entry, range(ENTRIES))]
    writer = Map(name, keys, type(entries[0][1]))
    reader = Map(name, keys, read_as) if read_as else writer
    for first in range(0, ENTRIES, 2000):
        node.atomically(lambda tx: [writer.insert(tx, *it) for it in entries[first : first + 2000]])
    if read_as:
        entries = [(key, read_as(value)) for key, value in entries]

    def read(tx: Tx) -> int:
        began = time.thread_time_ns()
        found, spent = reader.range(tx), time.thread_time_ns() - began
        assert found == entries
        return spent

    best = min(node.atomically(lambda tx: min(read(tx), read(tx))) for _ in range(3))
    print(f"{name:32} {best // ENTRIES:6}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Harbor.open(folder) as node:
        measure(node, "int to int", int, lambda at: (at, at))
        measure(node, "(str, int) to str", tuple[str, int], lambda at: (("north", at), "free"))
        measure(node, "datetime to int", datetime, lambda at: (datetime.fromtimestamp(at, timezone.utc), at))
        measure(node, "int to a dataclass", int, lambda at: (at, Box("Aurora", at)))
        measure(node, "int to int, read as a float", int, lambda at: (at, at), float)
