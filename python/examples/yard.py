"""A container yard in a table. Planners move containers, cranes get their orders, and the feed is the log.

    python yard.py

Nobody keeps an index or a log by hand, so no writer can forget either.
"""

import random
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import partial

from harbor import Harbor, Index, Object, Queue, Table, Tx

BLOCKS, VESSELS, CRANES, HEIGHT = 60, 100, 40, 8


@dataclass
class Container:
    vessel: str
    block: str
    stack: int
    departure: int
    tonnes: int


YARD = Table(
    "yard",
    str,
    Container,
    indexes=[Index("by vessel", ["vessel"]), Index("by block", ["block", "departure"])],
)
ORDERS = [Queue(f"crane:{number}", str) for number in range(CRANES)]


def stack(number: int) -> Object[list[str]]:
    return Object(f"stack:{number}", list[str])


def block_of(stack: int) -> str:
    return f"B{stack % BLOCKS:02}"


def ids_in(stack: int) -> list[str]:
    return [f"MSKU{4 * stack + tier:07}" for tier in range(4)]


def arrivals(stacks: int) -> Iterator[tuple[str, Container]]:
    rng = random.Random(1)
    for number in range(stacks):
        for id in ids_in(number):
            vessel, departure = f"V{rng.randrange(VESSELS):03}", 1_800_000_000 + rng.randrange(10**6)
            yield id, Container(vessel, block_of(number), number, departure, rng.randrange(2, 30))


def fill_stacks(numbers: range, tx: Tx) -> None:
    for number in numbers:
        tx.set(stack(number), ids_in(number))


def load(node: Harbor, stacks: int) -> None:
    batches = [range(first, min(first + 1000, stacks)) for first in range(0, stacks, 1000)]
    in_flight = [node.submit(partial(fill_stacks, it), writes=map(stack, it)) for it in batches]
    node.load(YARD, arrivals(stacks))
    for pending in in_flight:
        pending.wait()


def move(source: int, target: int, tx: Tx) -> str | None:
    """Moves the top container of one stack to another, and returns its id."""
    lower, higher = tx.get(stack(source), []), tx.get(stack(target), [])
    if not lower or len(higher) >= HEIGHT:
        return None
    id = lower.pop()
    container = YARD.get(tx, id, for_update=True)
    assert container, "a stack holds only containers of the yard"
    tx.set(stack(source), lower)
    tx.set(stack(target), [*higher, id])
    YARD.insert(tx, id, replace(container, stack=target, block=block_of(target)))
    # Last, since it is the busiest: the body fetches nothing more while others want it.
    ORDERS[source % CRANES].push_back(tx, id)
    return id


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, Harbor.open(folder) as node:
        load(node, stacks=1500)
        node.watch("yard")
        snapshot = node.snapshot_of("yard", Container)
        copy = {edit.key: edit.value for change in snapshot for edit in change.edits}
        log = node.changes("yard", Container, after=snapshot.position)

        pairs = [random.sample(range(1500), 2) for _ in range(200)]
        plans = [node.submit(partial(move, a, b), writes=[stack(a), stack(b)]) for a, b in pairs]
        moved = [id for plan in plans if (id := plan.wait())]
        for _ in moved:
            copy.update((edit.key, edit.value) for change in log.next().changes for edit in change.edits)
        assert copy == dict(node.atomically(YARD.range().rows, reads=[YARD]))
        print(f"{len(moved)} moves, all in the log")

        print(
            node.atomically(YARD.by("by vessel").equal("V007").count, reads=[YARD]), "containers are for V007"
        )
        for id, container in node.atomically(YARD.by("by block").equal("B07").limit(3).rows, reads=[YARD]):
            print(f"{id} leaves B07 at {container.departure}, for {container.vessel}")


if __name__ == "__main__":
    main()
