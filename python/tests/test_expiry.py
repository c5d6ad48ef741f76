"""Keys with a lifetime."""

import asyncio
from datetime import timedelta
from typing import Any

import pytest

from harbor import EncodingError, Harbor, Map, Object, Queue, Tx

HOUR = 3600


def hours_left(node: Harbor, key: Any) -> int | None:
    left = node.atomically(lambda tx: tx.ttl(key), reads=[key])
    return None if left is None else round(left / HOUR)


def test_a_lifetime_is_given_kept_changed_and_ended(party: Harbor) -> None:
    hold = Object("hold", str)
    steps: list[tuple[Any, bool | None, int | None]] = [
        (lambda tx: tx.expire(hold, HOUR), False, None),
        (lambda tx: tx.set(hold, "Aurora", keep_ttl=True), None, None),
        (lambda tx: tx.persist(hold), False, None),
        (lambda tx: tx.set(hold, "Aurora", ttl=HOUR), None, 1),
        (lambda tx: tx.set(hold, "Aurora"), None, None),
        (lambda tx: tx.expire("hold", timedelta(hours=2)), True, 2),
        (lambda tx: tx.or_else(lambda tx: tx.persist(hold) and tx.retry(), lambda tx: None), None, 2),
        (lambda tx: tx.set(hold, "Borealis", keep_ttl=True), None, 2),
        (lambda tx: tx.persist(hold), True, None),
    ]
    for body, result, hours in steps:
        assert (party.atomically(body), hours_left(party, hold)) == (result, hours)
    assert party.atomically(lambda tx: tx.get(hold)) == "Borealis"


def test_a_waiter_takes_a_hold_once_it_has_expired(party: Harbor) -> None:
    def take(tx: Tx) -> None:
        if tx.get("hold") is not None:
            tx.retry()
        tx.set("hold", "Borealis", keep_ttl=True)

    async def both() -> None:
        await party.atomically_async(lambda tx: tx.set("hold", "Aurora", ttl=0.2))
        await party.atomically_async(take)

    asyncio.run(both())
    assert party.atomically(lambda tx: (tx.get("hold"), tx.ttl("hold"))) == ("Borealis", None)


def test_a_body_reads_what_it_wrote_however_short_its_lifetime(node: Harbor) -> None:
    def body(tx: Tx) -> Any:
        tx.set("hold", "Aurora", ttl=1e-9)
        sum(range(1_000_000))
        return tx.get("hold")

    assert node.atomically(body, writes=["hold"]) == "Aurora"
    assert None in node.follow("hold")


def test_large_collections_keep_their_lifetime_and_expire_whole(party: Harbor) -> None:
    queue, map = Queue("queue", str), Map("map", int, str)

    def fill(tx: Tx) -> None:
        for number in range(500):
            queue.push_back(tx, "x" * 100)
            map.insert(tx, number, "x" * 100)
            assert number or (tx.expire(queue, HOUR) and tx.expire(map, HOUR))

    party.atomically(fill)
    for collection in queue, map:
        assert (party.atomically(collection.len), hours_left(party, collection)) == (500, 1)
        party.atomically(lambda tx: tx.expire(collection, 0.05))
        party.atomically(lambda tx: collection.is_empty(tx) or tx.retry())
    assert [*party.scan()] == []


def test_a_refused_lifetime_or_value_changes_nothing(node: Harbor) -> None:
    def body(tx: Tx) -> None:
        tx.set("hold", "Aurora")
        bad: list[tuple[Any, Any]] = [
            (ValueError, it) for it in (0, -1, float("nan"), float("inf"), timedelta(0))
        ]
        bad += [(TypeError, "60"), (TypeError, True)]
        for error, ttl in bad:
            with pytest.raises(error, match="a ttl is"):
                tx.set("hold", "Borealis", ttl=ttl)
            with pytest.raises(error, match="a ttl is"):
                tx.expire("hold", ttl)
        with pytest.raises(TypeError, match="not both"):
            tx.set("hold", "Borealis", ttl=1, keep_ttl=True)
        with pytest.raises(EncodingError):
            tx.set("hold", object(), ttl=1)
        assert (tx.get("hold"), tx.ttl("hold")) == ("Aurora", None)

    node.atomically(body)
