"""Tables, and their indexes."""

import enum
import random
import threading
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import Any

import msgspec
import pytest
import yard as example

import harbor
from harbor import Harbor, Index, Map, Table, Tx


class State(enum.Enum):
    STACKED = "stacked"
    LOADED = "loaded"


@dataclass
class Place:
    block: str
    tier: int


@dataclass
class Container:
    place: Place | None
    due: datetime
    tonnes: float
    seal: int | None
    state: State = State.STACKED


NOON = datetime(2030, 1, 31, 12, tzinfo=timezone.utc)
INDEXES = [
    Index("by place", ["place.block", "place.tier"]),
    Index("by due", ["due"], rising=True),
    Index("by state", ["state", "tonnes"]),
    Index("by seal", ["seal"], unique=True),
]


def container(n: int) -> Container:
    # As text, these times are in quite another order.
    due = (NOON + timedelta(seconds=n / 2)).astimezone(timezone(timedelta(hours=n % 5)))
    return Container(Place(f"B{n % 10}", n // 10) if n else None, due, n / 2, n)


def filled(node: Harbor, count: int, indexes: list[Index] = INDEXES) -> Table[int, Container]:
    yard = Table("yard", int, Container, indexes=indexes)
    assert node.atomically(lambda tx: yard.extend(tx, [(n, container(n)) for n in range(count)])) == count
    return yard


def test_a_table_is_read_by_key_by_range_and_by_prefix(party: Harbor) -> None:
    yard = filled(party, 500)

    def body(tx: Tx) -> None:
        assert yard.get(tx, 7) == container(7) and yard.get(tx, 500, "none") == "none"
        assert yard.get_all(tx, [500, 7]) == [None, container(7)] and yard.contains(tx, 7)
        assert yard.range(497).reverse().keys(tx) == [499, 498, 497]
        assert yard.by("by place").equal("B7").range(10, 13).keys(tx) == [107, 117, 127]
        assert yard.by("by place").equal("B7", 10).rows(tx) == [(107, container(107))]
        assert yard.by("by place").equal(None).keys(tx) == [0]
        assert yard.by("by place").prefix("B").count(tx) == 499
        assert yard.by("by due").range(NOON + timedelta(seconds=1)).limit(4).keys(tx) == [2, 3, 4, 5]
        assert yard.by("by state").equal(State.STACKED).range(3, 4.5).keys(tx) == [6, 7, 8]
        assert not yard.insert(tx, 7, replace(container(7), state=State.LOADED))
        assert yard.remove(tx, 6) == container(6) and yard.remove(tx, 6) is None
        assert yard.by("by state").equal(State.STACKED).range(3, 4.5).keys(tx) == [8]
        assert yard.remove_all(tx, [1, 2, 6]) == 2

    party.atomically(body)
    assert [(entry.key, entry.kind) for entry in party.scan()] == [(b"yard", "table")]
    party.atomically(yard.clear)
    assert party.atomically(lambda tx: (yard.range().count(tx), len(yard.indexes(tx)))) == (0, 4)


@pytest.mark.parametrize("is_reversed", [False, True])
def test_pages_of_an_index_join_up_among_equal_values(node: Harbor, is_reversed: bool) -> None:
    yard = filled(node, 100, [Index("by state", ["state"], rising=True)])
    query = (yard.by("by state").reverse() if is_reversed else yard.by("by state")).limit(7)
    keys, page = [], node.atomically(query.rows)
    while page:
        keys += [key for key, _ in page]
        page = node.atomically(query.after(*page[-1]).rows)
    assert keys == sorted(range(100), reverse=is_reversed)


def test_a_bound_may_be_the_first_fields_of_a_key(node: Harbor) -> None:
    slots, free = Table("slots", tuple[str, int], bool), Map("free", tuple[str, int], bool)
    entries = [(key, True) for key in [("a", 1), ("a", 2), ("ab", 1), ("b", 1)]]
    node.atomically(lambda tx: (slots.extend(tx, entries), free.extend(tx, entries)))
    a: Any = ("a",)
    b: Any = ("b",)
    assert node.atomically(slots.prefix(a).rows) == entries[:2]
    assert node.atomically(slots.range(a, b).rows) == entries[:3]
    assert node.atomically(lambda tx: free.range(tx, a, b)) == entries[:3]


def test_what_a_table_refuses_is_explained_and_changes_nothing(node: Harbor) -> None:
    yard = filled(node, 10)

    def body(tx: Tx) -> None:
        with pytest.raises(harbor.Duplicate, match="the rows 3 and 21"):
            yard.extend(tx, [(20, container(20)), (21, container(3))])
        with pytest.raises(harbor.TableError, match="has no field `place.block`"):
            Table("yard").insert(tx, 20, {"seal": 20})
        with pytest.raises(harbor.TableError, match="is not a time"):
            yard.by("by due").equal("noon").rows(tx)
        with pytest.raises(harbor.TableError, match='no index "by ship"'):
            yard.by("by ship").rows(tx)
        with pytest.raises(harbor.EncodingError, match="cannot hold a float"):
            Table("yard").get(tx, 1.0)
        with pytest.raises(harbor.UsageError):
            node.build_indexes(yard)

    node.atomically(body)
    assert node.atomically(yard.by("by seal").keys) == [*range(10)]
    with pytest.raises(harbor.TableError, match="then by one `range`"):
        node.atomically(yard.by("by place").range("A").equal(1).keys)
    with pytest.raises(TypeError, match="a list of fields"):
        Index("by seal", "seal")

    @dataclass
    class Bill:
        sum: Decimal | None
        paid: set[datetime]

    for field in "sum", "paid":
        with pytest.raises(TypeError, match=f"cannot sort `{field}`"):
            Table("bills", int, Bill, indexes=[Index("by", [field])])


def test_an_index_is_built_and_dropped_while_others_write(cluster: list[Harbor]) -> None:
    bare, is_over = filled(cluster[0], 2500, []), threading.Event()
    yard = Table("yard", int, Container, indexes=INDEXES[1:2])

    def write() -> None:
        while not is_over.is_set():
            key, row = random.randrange(3000), container(random.randrange(3000))
            cluster[1].atomically(lambda tx: bare.insert(tx, key, row))  # noqa: B023

    with pytest.raises(harbor.TableError, match="Call `build_indexes`"):
        cluster[0].atomically(yard.by("by due").keys)
    writer = threading.Thread(target=write)
    writer.start()
    try:
        cluster[2].build_indexes(yard)
        cluster[2].drop_index(yard, "by due")
        assert cluster[0].atomically(yard.indexes) == []
        cluster[2].build_indexes(yard)
    finally:
        is_over.set()
        writer.join()
    rows, by_due = cluster[0].atomically(lambda tx: (yard.range().rows(tx), yard.by("by due").rows(tx)))
    assert by_due == sorted(rows, key=lambda pair: pair[1].due)


def test_the_yard_of_the_examples_agrees_with_its_log(capsys: pytest.CaptureFixture[str]) -> None:
    example.main()
    assert capsys.readouterr().out.count("leaves B07") == 3


def test_a_query_of_more_rows_than_a_transaction_has_keys(node: Harbor) -> None:
    numbers = Table("numbers", int, dict[str, int], indexes=[Index("by n", ["n"])])
    for first in range(0, 12_000, 4000):
        node.atomically(lambda tx: numbers.extend(tx, [(n, {"n": -n}) for n in range(first, first + 4000)]))  # noqa: B023
    assert len(node.atomically(numbers.by("by n").rows, reads=[numbers])) == 12_000


def test_a_load_fills_the_indexes_last_and_keeps_what_came_before_a_bad_row(party: Harbor) -> None:
    yard = Table("yard", int, Container, indexes=INDEXES)
    rows: list[tuple[int, Any]] = [(n, container(n)) for n in range(21_000)]
    with pytest.raises(harbor.EncodingError):
        party.load(yard, [*rows, (-1, replace(container(1), tonnes=2**53 + 1))])
    assert party.atomically(yard.by("by due").rows) == rows[:20_000]
    assert party.load(yard, iter(rows)) == 1000
    assert party.atomically(yard.by("by state").keys) == [*range(21_000)]


def test_many_rows_are_stored_just_as_one_at_a_time(node: Harbor) -> None:
    @dataclass
    class Flat:
        tonnes: float
        tier: int = 1

    @dataclass
    class Wider(Flat):
        pass

    table, older = Table("flat", int, Flat), msgspec.convert({"tonnes": 2.0}, Flat)
    for odd in Flat(2), older, Flat(2.0):
        node.atomically(lambda tx: table.extend(tx, [(0, Flat(1.5)), (1, odd)]))  # noqa: B023
        assert repr(node.atomically(lambda tx: Table("flat").get(tx, 1))) == "{'tonnes': 2.0, 'tier': 1}"

    def one_record_again(record: Flat) -> Iterator[tuple[int, Flat]]:
        for record.tier in range(3):
            yield record.tier, record

    node.load(table, one_record_again(Flat(1.0)))
    assert node.atomically(table.range().rows) == [(tier, Flat(1.0, tier)) for tier in range(3)]
    for odd in Wider(2.0), Flat(2**53 + 1), Flat(1.0, True):
        with pytest.raises(harbor.EncodingError):
            node.atomically(lambda tx: table.extend(tx, [(0, Flat(1.5)), (1, odd)]))  # noqa: B023
