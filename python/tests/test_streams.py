"""Streams and their groups, and what Redis clients make of them."""

import asyncio
from dataclasses import dataclass
from typing import Any, cast

import pytest
from conftest import Ask

from harbor import EncodingError, Group, Harbor, Stream, StreamId, Tx


@dataclass
class Move:
    container: str
    tier: int
    reefer: bool | None = None


MOVES = Stream("moves", Move)
CRANES = MOVES.group("cranes")


def test_ranges_and_trimming_of_a_large_stream(party: Harbor) -> None:
    moves = [Move(f"MSKU {number}", number % 9) for number in range(3000)]
    ids = party.atomically(lambda tx: MOVES.extend(tx, moves), writes=[MOVES])
    entries = [*zip(ids, moves)]

    def check(tx: Tx) -> None:
        assert ids == sorted({*ids}) and StreamId.parse(str(ids[7])) == ids[7]
        assert (MOVES.len(tx), MOVES.last_id(tx), MOVES.get(tx, ids[5])) == (3000, ids[-1], moves[5])
        assert MOVES.range(tx) == entries and MOVES.range(tx, ids[10], ids[900], limit=3) == entries[10:13]
        assert MOVES.range_rev(tx, end=ids[900], limit=2) == [entries[899], entries[898]]
        assert MOVES.wait_after(tx, ids[-2]) == entries[-1:]
        assert (MOVES.remove(tx, [ids[2000], ids[2000]]), MOVES.get(tx, ids[2000])) == (1, None)
        assert (MOVES.trim_before(tx, ids[1000]), MOVES.trim_to(tx, 5)) == (1000, 1994)

    party.atomically(check)
    assert [entry.value for entry in party.snapshot("moves", cast(Any, Move))] == [
        {str(id): it for id, it in entries[-5:]}
    ]


def test_a_group_keeps_an_entry_until_somebody_acknowledges_it(party: Harbor) -> None:
    async def work() -> list[tuple[StreamId, Move]]:
        waiting = asyncio.ensure_future(party.submit(lambda tx: CRANES.take(tx, "north"), writes=[MOVES]))
        await party.submit(lambda tx: MOVES.extend(tx, [Move("A", 1), Move("B", 2)]))
        return await waiting

    [(first, move)] = asyncio.run(work())

    def check(tx: Tx) -> None:
        assert move == Move("A", 1) and MOVES.groups(tx) == [Group(b"cranes", first, 1, 1)]
        assert CRANES.claim(tx, "south", idle=3600) == []
        assert CRANES.claim(tx, "south", idle=0) == [(first, move)]
        assert [(it.id, it.consumer, it.deliveries) for it in CRANES.pending(tx)] == [(first, b"south", 2)]
        assert [(it.name, it.pending) for it in CRANES.consumers(tx)] == [(b"north", 0), (b"south", 1)]
        assert [CRANES.acknowledge(tx, [first]) for _ in range(2)] == [1, 0]
        CRANES.move_to(tx, MOVES.last_id(tx))
        assert (CRANES.read(tx, "north"), CRANES.remove_consumer(tx, "north"), CRANES.remove(tx)) == (
            [],
            0,
            True,
        )

    party.atomically(check)


def test_redis_clients_fields_are_read_by_the_type(parties: tuple[Harbor, Ask]) -> None:
    guest, ask = parties
    good = ask("XADD", "moves", "*", "container", "007", "tier", "3", "reefer", "true")
    bad = ask("XADD", "moves", "*", "container", "007", "tier", "high")

    def take(tx: Tx) -> None:
        with pytest.raises(EncodingError, match=bad):
            CRANES.read(tx, "north", limit=2)
        assert CRANES.read(tx, "north") == [(StreamId.parse(good), Move("007", 3, True))]

    guest.atomically(take)
    assert [ask("XACK", "moves", "cranes", id) for id in (good, bad)] == [":1", ":0"]
