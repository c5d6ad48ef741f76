"""The feed of changes."""

import asyncio
import json
import sqlite3
import sys
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest
from conftest import Ask, Spawn
from local_cluster import guest_url

from harbor import (
    EncodingError,
    FeedGap,
    Harbor,
    Map,
    NotWatched,
    Object,
    Queue,
    StreamId,
    TimedOut,
    Tx,
    UsageError,
)

MIRROR = Path(__file__).parents[1] / "examples" / "sqlite_mirror.py"


@dataclass
class Container:
    block: str
    tons: float


def test_commits_have_typed_values_and_a_reader_goes_on_from_a_position(node: Harbor) -> None:
    node.watch("yard:")
    commits = node.changes("yard:", Container)
    box, stacks = Object("yard:box", Container), Map("yard:stacks", tuple[str, int], Container)

    def land(tx: Tx) -> None:
        tx.set(box, Container("B07", 21.5))
        tx.set("elsewhere", 1)

    node.atomically(land)
    node.atomically(lambda tx: stacks.insert(tx, ("B07", 3), Container("B07", 4)))
    node.atomically(lambda tx: tx.set("yard:box", "no container"))
    node.atomically(lambda tx: tx.delete(box))

    first = commits.next(60)
    assert [(it.what, it.key, it.value) for it in first.changes] == [
        ("set", b"yard:box", Container("B07", 21.5))
    ]
    assert abs(first.time - time.time()) < 600
    (edited,) = next(commits).changes
    assert (edited.what, edited.kind) == ("edited", "map")
    assert [(it.what, it.key, it.value) for it in edited.edits] == [("put", ("B07", 3), Container("B07", 4))]
    with pytest.raises(EncodingError):
        _ = next(commits).changes[0].value
    assert next(commits).changes[0].what == "deleted"
    with pytest.raises(TimedOut):
        commits.next(0.01)

    async def read_again() -> list[str]:
        again = node.changes("yard:", after=first.position)
        assert await node.feed_position_async() > first.position
        assert [it.key async for it in node.snapshot_of("yard:")] == [b"yard:stacks"]
        return [(await anext(again)).changes[0].what for _ in range(3)]

    assert asyncio.run(read_again()) == ["edited", "set", "deleted"]


def test_what_the_feed_cannot_give_is_an_error(node: Harbor) -> None:
    early = node.feed_position()
    with pytest.raises(NotWatched):
        next(node.changes("yard:"))
    node.atomically(lambda tx: tx.set("yard:unseen", 1))
    node.watch("yard:")
    late = node.changes("yard:", after=early)
    for _ in range(2):
        with pytest.raises(FeedGap):
            next(late)
    with pytest.raises(ValueError, match="is no position"):
        node.changes("yard:", after=early[:-1])
    with pytest.raises(UsageError):
        _ = node.snapshot_of("yard:").position
    node.unwatch("yard:")
    with pytest.raises(NotWatched):
        next(node.changes("yard:"))


def test_the_sqlite_copy_goes_on_after_it_and_a_node_are_killed(
    cluster: list[Harbor], spawn: Spawn, tmp_path: Path
) -> None:
    node, file = cluster[2], tmp_path / "yard.db"
    node.watch("yard:")
    jobs, stacks = Queue("yard:jobs", int), Map("yard:stacks", int, str)

    def move(tx: Tx) -> int:
        number: int = tx.get("yard:moves", 0) + 1
        tx.set("yard:moves", number)
        jobs.push_back(tx, number)
        stacks.insert(tx, number % 300, f"{number:>100}")
        if number % 3 == 0:
            jobs.pop_front(tx)
        return number

    def copied_moves() -> int:
        """Whatever the file holds is the state after some move."""
        with suppress(sqlite3.OperationalError), closing(sqlite3.connect(file)) as db:
            db.execute("BEGIN")
            keys = {key: json.loads(value or "0") for key, value in db.execute("SELECT key, value FROM keys")}
            moves: int = keys.get(b"yard:moves", 0)
            assert keys.get(b"yard:jobs", []) == list(range(moves // 3 + 1, moves + 1))
            entries = sorted(int(json.loads(value)) for (value,) in db.execute("SELECT value FROM entries"))
            assert entries == list(range(max(1, moves - 299), moves + 1))
            return moves
        return 0

    for life in range(3):
        started = max(node.atomically(move) for _ in range(150))
        mirror = spawn(sys.executable, MIRROR, guest_url(tmp_path / "cluster.toml"), "yard:", file)
        while copied_moves() <= started:
            assert mirror.poll() is None
            last = node.atomically(move)
        if life == 1:
            cluster[0].halt()
        while life == 2 and copied_moves() < last:
            time.sleep(0.01)
        mirror.kill()
        mirror.wait()


def test_bug_3066_the_sqlite_copy_trims_a_stream_by_its_ids(
    parties: tuple[Harbor, Ask], spawn: Spawn, tmp_path: Path
) -> None:
    (guest, ask), file = parties, tmp_path / "yard.db"
    mirror = spawn(sys.executable, MIRROR, guest_url(tmp_path / "cluster.toml"), "yard:", file)

    def await_entries(ids: list[str]) -> list[str]:
        while True:
            assert mirror.poll() is None
            with suppress(sqlite3.OperationalError), closing(sqlite3.connect(file)) as db:
                copied = [json.loads(name) for (name,) in db.execute("SELECT name FROM entries")]
                if len(copied) == len(ids):
                    return sorted(copied, key=StreamId.parse)
            time.sleep(0.01)

    ids = ["9-2", "9-10", "10-0", "10-9", "10-10", f"{2**64 - 2}-0", f"{2**64 - 1}-0"]
    guest.atomically(lambda tx: tx.set("yard:codes", {b"a": 1}))
    for id in ids:
        ask("XADD", "yard:moves", id, "box", "MSKU1")
    while ids:
        assert await_entries(ids) == ids
        del ids[0]
        ask("XTRIM", "yard:moves", "MAXLEN", str(len(ids)))


def test_bug_3173_a_redis_client_s_entry_is_read_by_the_type(parties: tuple[Harbor, Ask]) -> None:
    guest, ask = parties
    typed, plain = guest.changes("yard:", Container), guest.changes("yard:")
    ask("XADD", "yard:moves", "*", "block", "007", "tons", "2.5")
    (stored,) = guest.snapshot_of("yard:", Container)
    for change in stored, typed.next(60).changes[0]:
        assert change.edits[0].value == Container("007", 2.5)
    assert plain.next(60).changes[0].edits[0].value == {"block": "007", "tons": "2.5"}

    ask("XADD", "yard:moves", "*", "block", "A", "block", "B")
    assert plain.next(60).changes[0].edits[0].value == [["block", "A"], ["block", "B"]]
    with pytest.raises(EncodingError):
        _ = typed.next(60).changes[0].edits[0].value
