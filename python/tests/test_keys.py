"""Times, dates and UUIDs as the keys of maps, and what is said of things that are no keys."""

import enum
import random
from datetime import date, datetime, timedelta, timezone, tzinfo
from decimal import Decimal
from typing import Any
from uuid import UUID

import pytest

from harbor import EncodingError, Harbor, Map, Queue, Tx

NOON = datetime(2027, 1, 9, 12, tzinfo=timezone.utc)


def draw(kind: Any, rng: random.Random) -> Any:
    time = NOON + timedelta(microseconds=rng.randrange(-60, 60) * 1000 ** rng.randrange(6))
    zoned, id = (
        time.astimezone(timezone(timedelta(hours=rng.randrange(-12, 13)))),
        UUID(int=rng.getrandbits(128)),
    )
    return {
        "zoned": zoned,
        "naive": time.replace(tzinfo=None),
        "date": time.date(),
        "id": id,
        "both": (zoned, id),
    }[kind]


@pytest.mark.parametrize(
    "kind, keys",
    [("zoned", datetime), ("naive", datetime), ("date", date), ("id", UUID), ("both", tuple[datetime, UUID])],
)
def test_times_and_ids_are_keys_as_in_a_sorted_dict(node: Harbor, kind: str, keys: Any) -> None:
    eta, rng = Map("eta", keys, int), random.Random(1)
    drawn = [draw(kind, rng) for _ in range(400)]
    entries = sorted({key: at for at, key in enumerate(drawn)}.items())
    assert node.atomically(lambda tx: sum(eta.insert(tx, key, at) for at, key in enumerate(drawn))) == len(
        entries
    )

    def body(tx: Tx) -> None:
        assert eta.range(tx) == entries and all(eta.get(tx, key) == at for key, at in entries)
        assert eta.range(tx, entries[5][0], entries[20][0]) == entries[5:20]
        assert eta.range(tx, after=entries[5][0], limit=2) == entries[6:8]
        assert (eta.pop_first(tx), eta.pop_last(tx)) == (entries[0], entries[-1])
        assert eta.remove(tx, entries[9][0]) == entries[9][1]

    node.atomically(body)


def test_the_hour_that_a_zone_repeats_has_two_keys_which_are_stored_as_text(party: Harbor) -> None:
    class Autumn(tzinfo):
        def utcoffset(self, time: datetime | None) -> timedelta:
            return timedelta(hours=1 if time and time.fold else 2)

        def dst(self, time: datetime | None) -> None: ...
        def tzname(self, time: datetime | None) -> None: ...

    eta = Map("eta", datetime, int)
    for fold in 1, 0:
        assert party.atomically(
            lambda tx: eta.insert(tx, datetime(2026, 10, 25, 2, 30, 0, 0, Autumn(), fold=fold), fold)
        )
    stored = [("2026-10-25T00:30:00.000000Z", 0), ("2026-10-25T01:30:00.000000Z", 1)]
    assert party.atomically(Map("eta", str, int).range) == stored


@pytest.mark.parametrize(
    "keys, text",
    [(datetime, "2027-01-09T12:00:00Z"), (datetime, "2027-01-09T12:00:00.000000+01:00"), (UUID, "A" * 32)],
)
def test_a_stored_key_in_another_spelling_is_refused_and_stays(node: Harbor, keys: Any, text: str) -> None:
    def body(tx: Tx) -> None:
        Map("eta").insert(tx, text, 1)
        with pytest.raises(EncodingError, match="would be written back as"):
            Map("eta", keys).pop_first(tx)
        assert Map("eta").len(tx) == 1

    node.atomically(body)


class Tide(enum.Enum):
    HIGH = "high"


@pytest.mark.parametrize(
    "keys, key, said",
    [
        (Decimal, Decimal(1), "cannot hold a Decimal"),
        (tuple[int, Tide], (1, Tide.HIGH), "cannot hold a Tide"),
        (Any, timedelta(1), "cannot hold a timedelta"),
        (Any, NOON, r"as in Map\(key, datetime\)"),
        (tuple, (1, UUID(int=1)), r"as in Map\(key, UUID\)"),
        (datetime, "2027-01-09T12:00:00.000000Z", "would read back as"),
        (date, NOON, "Expected `date`"),
        (datetime, datetime.min.replace(tzinfo=timezone(timedelta(hours=1))), "outside the years"),
    ],
)
def test_a_refused_key_is_told_the_real_cause(node: Harbor, keys: Any, key: Any, said: str) -> None:
    with pytest.raises(EncodingError, match=said):
        node.atomically(lambda tx: Map("eta", keys).insert(tx, key, 1))


@pytest.mark.parametrize("collection", [Queue("arrivals", str), Map("arrivals")])
def test_a_collection_in_place_of_an_object_is_told_what_to_do(node: Harbor, collection: Any) -> None:
    misuses: list[Any] = [
        lambda: node.follow(collection),
        lambda: node.atomically(lambda tx: tx.get(collection)),
        lambda: node.atomically(lambda tx: tx.set(collection, 1)),
        lambda: node.atomically(lambda tx: tx.delete(collection)),
    ]
    for misuse in misuses:
        with pytest.raises(TypeError, match=r"\('arrivals'\) is not an Object: a collection .* own methods"):
            misuse()
