"""Walks over all keys."""

import asyncio
import time
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import Spawn
from local_cluster import write_cluster_file

from harbor import EncodingError, Harbor, Map, Queue, Scan, Table, Tx, Unavailable, UsageError

# More than two pages.
ACCOUNTS = [b"account:%05d" % number for number in range(9000)]


def set_all(node: Harbor, value: int) -> None:
    def load(tx: Tx) -> None:
        for key in batch:
            tx.set(key, value)

    for first in range(0, len(ACCOUNTS), 1000):
        batch = ACCOUNTS[first : first + 1000]
        node.atomically(load, writes=batch)


def test_a_walk_finds_the_keys_with_its_prefix_blocking_and_with_asyncio(party: Harbor) -> None:
    async def collect(scan: Scan[int]) -> list[tuple[bytes, int]]:
        return sorted([(entry.key, entry.value) async for entry in scan])

    set_all(party, 7)
    party.atomically(lambda tx: tx.set("accountant", "Ingrid"))
    for walk in party.scan, party.snapshot:
        scan, expected = walk("account:", int), [(key, 7) for key in ACCOUNTS]
        assert sorted((entry.key, entry.value) for entry in scan) == expected == asyncio.run(collect(scan))
        assert [entry.value for entry in walk(b"accounta")] == ["Ingrid"] and not [*walk("berth")]


def test_a_snapshot_does_not_see_what_is_written_during_it(party: Harbor) -> None:
    set_all(party, 1)
    walk = iter(party.snapshot("account:", int))
    first = next(walk)
    set_all(party, 2)
    assert [first.value, *(entry.value for entry in walk)] == [1] * len(ACCOUNTS)


def test_snapshots_that_are_left_early_give_up_their_places(node: Harbor) -> None:
    """A cell has 16 places, and frees a forgotten one after a minute: too late for this to end in time."""
    set_all(node, 1)
    for _ in range(100):
        assert next(iter(node.snapshot())).value == 1


def test_an_entry_that_does_not_fit_fails_only_whoever_reads_its_value(node: Harbor) -> None:
    @dataclass
    class Call:
        minutes: int

    def fill(tx: Tx) -> None:
        tx.set("new", {"minutes": 5}, ttl=3600)
        tx.set("old", 2)
        tx.set(b"\xff", "text")
        tx.set(b"\xffharbor:of the Redis layer", 1)
        Queue("queue").push_back(tx, 1)
        for number in range(500):
            Map("map", int).insert(tx, number, "x" * 100)

    began = time.time()
    node.atomically(fill)
    found = {it.key: it for it in node.scan("", Call, upgrade_from={int: lambda hours: Call(hours * 60)})}
    kinds = {b"new": "object", b"old": "object", b"\xff": "object", b"queue": "queue", b"map": "map"}
    assert {key: entry.kind for key, entry in found.items()} == kinds
    assert (found[b"new"].value, found[b"old"].value, found[b"old"].expires) == (Call(5), Call(120), None)
    assert began - 1 < (found[b"new"].expires or 0) - 3600 < time.time() + 1
    for key, said in (b"\xff", "does not fit its type"), (b"map", "is a map"):
        with pytest.raises(EncodingError, match=said):
            found[key].value
    assert node.atomically(lambda tx: tx.get(found[b"old"].key), reads=found.values()) == 2


def test_a_body_and_a_closed_node_cannot_scan(party: Harbor) -> None:
    with pytest.raises(UsageError, match="a body cannot scan"):
        party.atomically(lambda tx: [*party.scan()])
    party.close()
    for walk in party.scan, party.snapshot:
        with pytest.raises(Unavailable):
            [*walk()]


def test_a_scan_that_waits_for_its_cluster_yields_to_a_timeout_and_a_signal(
    script: Spawn, tmp_path: Path
) -> None:
    source = """
        alone = Harbor.start(sys.argv[1], 0)
        async def walk():
            return [entry async for entry in alone.scan()]
        try:
            asyncio.run(asyncio.wait_for(walk(), 0.1))
        except asyncio.TimeoutError:
            print("timed out")
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            list(alone.scan())
        except KeyboardInterrupt:
            print("interrupted")
        alone.halt()
    """
    process = script(source, write_cluster_file(tmp_path, 3))
    assert process.communicate()[0] == "timed out\ninterrupted\n" and process.returncode == 0


@pytest.mark.parametrize("count", [3, 3000])
def test_a_snapshot_has_the_items_of_collections_as_they_were(node: Harbor, count: int) -> None:
    slots, cranes, yard = (
        Map("a:slots", tuple[str, int], int),
        Queue("a:cranes", int),
        Table("a:yard", int, int),
    )
    entries = {("B7", n): n for n in range(count)}

    def fill(tx: Tx) -> None:
        slots.extend(tx, entries.items())
        Map("b:other").extend(tx, entries.items())
        yard.extend(tx, [(n, n) for n in range(count) if count > 3])
        for n in range(count):
            cranes.push_back(tx, n)
        tx.set("a:one", 1)

    node.atomically(fill)
    walk = iter(node.snapshot("a:", int))
    first = next(walk)
    node.atomically(lambda tx: (slots.insert(tx, ("B7", 0), -1), cranes.pop_front(tx), yard.remove(tx, 0)))
    found: dict[bytes, object] = {entry.key: entry.value for entry in (first, *walk)}
    rows = {b"a:yard": {n: n for n in range(count)}} if count > 3 else {}
    assert found == {b"a:slots": entries, b"a:cranes": [*range(count)], b"a:one": 1, **rows}
