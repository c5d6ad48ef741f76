"""A port, planned by several processes at once. Ships wait for a berth, cranes wait for containers, and a ship sails
when its last one is in the yard. Nobody polls or takes a lock, and no container is ever lost or in two places.

    python port_planning.py                                     # alone, in a temporary folder
    python port_planning.py cluster.toml ID [SHIPS [CRANES]]    # as node ID of a cluster

`crates/harbor/examples/port_planning.rs` is the same program, and the two can plan one port together.
"""

import argparse
import asyncio
import sys
import tempfile
from dataclasses import dataclass

from harbor import Harbor, Map, Object, Queue, Tx

CONTAINERS_A_SHIP = 10


@dataclass
class Ship:
    """What lies at a berth. A free berth is a missing object."""

    name: str
    aboard: int


@dataclass
class Container:
    ship: str
    number: int
    berth: int
    due: int  # The hour at which a lorry comes for it.


BERTHS = {number: Object(f"berth:{number}", Ship) for number in (7, 8)}
CHILLED = Queue("lifts:chilled", Container)
DRY = Queue("lifts:dry", Container)
# From a container's hour, ship and number, to the crane that lifted it.
YARD = Map("yard", tuple[int, str, int], str)


def moor(tx: Tx, name: str) -> int:
    """Takes the first free berth, and gives the cranes their work. With none free, it waits."""
    for at, berth in BERTHS.items():
        if tx.get(berth) is None:
            tx.set(berth, Ship(name, aboard=CONTAINERS_A_SHIP))
            for number in range(CONTAINERS_A_SHIP):
                lifts = CHILLED if number % 3 == 0 else DRY
                lifts.push_back(tx, Container(name, number, berth=at, due=8 + number))
            return at
    tx.retry()


def sail(tx: Tx, at: int) -> None:
    """Frees the berth, once the ship is empty."""
    ship = tx.get(BERTHS[at])
    if ship and ship.aboard > 0:
        tx.retry()
    tx.delete(BERTHS[at])


def lift(tx: Tx, crane: str) -> None:
    """Moves one container from its ship to the yard, a chilled one if there is any. With none at all, it waits."""
    container = tx.or_else(CHILLED.take_front, DRY.take_front)
    ship = tx.get(BERTHS[container.berth])
    if ship is None or ship.name != container.ship:
        # An exception undoes the pop with the rest.
        raise LookupError("the container's ship has gone")
    tx.set(BERTHS[container.berth], Ship(ship.name, ship.aboard - 1))
    YARD.insert(tx, (container.due, container.ship, container.number), crane)


async def run_ship(port: Harbor, name: str) -> None:
    # The keys that are known ahead are declared, so they come in one trip. A body may use others too.
    at = await port.atomically_async(lambda tx: moor(tx, name), writes=[*BERTHS.values(), CHILLED, DRY])
    await port.atomically_async(lambda tx: sail(tx, at), writes=[BERTHS[at]])
    print(f"{name} was unloaded at berth:{at}")


async def run_crane(port: Harbor, name: str) -> None:
    while True:
        await port.atomically_async(lambda tx: lift(tx, name), writes=[CHILLED, DRY])


async def run_ships(port: Harbor, count: int, stay: bool) -> None:
    await asyncio.gather(*(run_ship(port, f"ship:{port.id}.{number}") for number in range(count)))
    due = await port.atomically_async(lambda tx: YARD.range(tx, (14, "", 0), (16, "", 0)))
    print(f"done: {len(due)} containers in the yard are due from 14:00 to 16:00", flush=True)
    if stay:
        print("The other planners may still need this node and its cranes. Enter stops it.", file=sys.stderr)
        await asyncio.to_thread(sys.stdin.readline)


async def plan(port: Harbor, ships: int, cranes: int, stay: bool) -> None:
    jobs = [run_ships(port, ships, stay), *(run_crane(port, f"crane:{port.id}.{n}") for n in range(cranes))]
    # A crane ends only with an error. Those that still wait are cancelled as the event loop closes.
    ended, _ = await asyncio.wait(map(asyncio.create_task, jobs), return_when=asyncio.FIRST_COMPLETED)
    ended.pop().result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster_file", nargs="?")
    for name, default in ("id", 0), ("ships", 6), ("cranes", 2):
        parser.add_argument(name, nargs="?", type=int, default=default)
    options = parser.parse_args()
    file = options.cluster_file
    with tempfile.TemporaryDirectory() as folder:
        with Harbor.start(file, options.id) if file else Harbor.open(folder) as port:
            port.wait_until_serving()
            asyncio.run(plan(port, options.ships, options.cranes, stay=bool(file)))


if __name__ == "__main__":
    main()
