"""A type changes only as its user declares, and an older program erases nothing that a newer one wrote."""

import asyncio
import itertools
import subprocess
from dataclasses import dataclass, make_dataclass, replace
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import pytest
from conftest import rust_example
from msgspec import UNSET, UnsetType

from harbor import EncodingError, Harbor, Map, Object, Queue, Tx, UnreadableResult


@dataclass
class Narrow:
    row: int


@dataclass
class Older:
    """It carries the newer field along, and never adds it."""

    row: int
    meal: str | None | UnsetType = UNSET


@dataclass
class Newer:
    row: int
    meal: str | None = None


@dataclass
class Renamed:
    row: int
    dish: str | None = None


class Berth(NamedTuple):
    quay: int
    depth: float = 12.5


def rename(old: Newer) -> Renamed:
    return Renamed(old.row, old.meal)


def read(node: Harbor, stored: object, type: object, **how: Any) -> Any:
    """Through an object, a queue and a map, which must agree. What one of them refuses must stay."""
    one, queue, map = Object("one", type, **how), Queue("queue", type, **how), Map("map", int, type, **how)
    ways: list[Any] = [
        lambda tx: tx.get(one),
        lambda tx: tx.get_for_update(one),
        lambda tx: queue.range(tx)[0],
        queue.back,
        queue.take_front,
        lambda tx: map.get(tx, 1),
        lambda tx: map.range(tx)[0][1],
        lambda tx: map.remove(tx, 1),
    ]

    def body(tx: Tx) -> list[Any]:
        Queue("queue").clear(tx)
        tx.set("one", stored)
        Queue("queue").push_back(tx, stored)
        Map("map").insert(tx, 1, stored)
        outcomes = []
        for way in ways:
            try:
                outcomes.append(way(tx))
            except Exception as error:
                outcomes.append(error)
                assert (Queue("queue").range(tx), Map("map").range(tx)) == ([stored], [(1, stored)])
        return outcomes

    outcomes = node.atomically(body)
    if all(isinstance(outcome, Exception) for outcome in outcomes):
        raise outcomes[0]
    assert outcomes == outcomes[:1] * len(ways)
    return outcomes[0]


@pytest.mark.parametrize(
    "stored, type, loss",
    [
        ({"row": 7, "meal": "fish"}, Narrow, "drop the stored `value.meal`"),
        ({"row": 7, "meal": None}, Narrow, "drop the stored `value.meal`"),
        ({"row": 7, "meal": "fish"}, Renamed, "drop the stored `value.meal`"),
        (
            {"a": [{"row": 7, "meal": "fish"}]},
            dict[str, list[Narrow | None]],
            r"drop the stored `value.a\[0\].meal`",
        ),
        ("2030-01-02T14:00:00.123456789Z", datetime, "change the stored `value`"),
    ],
)
def test_a_read_that_would_lose_something_is_refused_until_declared(
    node: Harbor, stored: Any, type: Any, loss: str
) -> None:
    with pytest.raises(EncodingError, match=f"would {loss}.*upgrade_from"):
        read(node, stored, type)
    assert read(node, stored, type, or_unchecked=True) == msgspec.convert(stored, type)


def test_a_field_with_a_default_is_added_undeclared(node: Harbor) -> None:
    assert read(node, {"row": 7}, Newer) == Newer(7)
    assert read(node, [[1], [2, 9]], list[Berth]) == [Berth(1), Berth(2, 9)]
    assert read(node, [{"row": 7}, {"row": 8, "meal": "fish"}], list[Newer]) == [Newer(7), Newer(8, "fish")]


def test_an_upgrade_reads_its_old_type_alone(node: Harbor) -> None:
    upgrades = {Newer: rename, int: Renamed}
    assert read(node, {"row": 7, "meal": "fish"}, Renamed, upgrade_from=upgrades) == Renamed(7, "fish")
    assert read(node, 7, Renamed, upgrade_from=upgrades) == Renamed(7)
    assert read(node, {"row": 7, "dish": "soup"}, Renamed, upgrade_from=upgrades) == Renamed(7, "soup")
    newest = {"row": 7, "meal": "fish", "aisle": True}
    with pytest.raises(EncodingError):
        read(node, newest, Renamed, upgrade_from=upgrades)
    assert read(node, newest, Renamed, upgrade_from=upgrades, or_unchecked=True) == Renamed(7)
    with pytest.raises(EncodingError):
        read(node, "aisle", Renamed, upgrade_from=upgrades, or_unchecked=True)


def test_an_exact_fit_comes_before_added_fields_and_those_before_an_unchecked_read(node: Harbor) -> None:
    fed = {Narrow: lambda old: Newer(old.row, "fish")}
    assert read(node, {"row": 7}, Newer, upgrade_from=fed) == Newer(7, "fish")
    assert read(node, {"row": 7, "meal": None}, Newer, upgrade_from=fed) == Newer(7)
    assert read(node, {"row": 7}, Renamed, upgrade_from={Newer: rename}) == Renamed(7)
    with pytest.raises(EncodingError, match="more than one of the declared types"):
        read(node, {"row": 7}, Renamed, upgrade_from={Newer: lambda old: Renamed(0)})
    stored, each = [{"row": 7, "meal": "fish"}, {"row": 8}], {list[Newer]: lambda old: [*map(rename, old)]}
    assert read(node, stored, list[Renamed], upgrade_from=each, or_unchecked=True) == [
        Renamed(7, "fish"),
        Renamed(8),
    ]


def test_a_value_that_was_set_is_never_taken_for_an_old_one(node: Harbor) -> None:
    """Even one that was read with a field added, at any depth."""
    fed = {dict[str, list[Narrow]]: lambda old: {"a": [Newer(0, "fish")]}}
    seats = Object("seats", dict[str, list[Newer]], upgrade_from=fed)

    def body(tx: Tx) -> None:
        tx.set("seats", {"a": [{"row": 7}]})
        assert tx.get(seats) == {"a": [Newer(0, "fish")]}
        tx.set(seats, tx.get(Object("seats", dict[str, list[Newer]]), {}))
        assert tx.get(seats) == {"a": [Newer(7)]}

    node.atomically(body)


def test_a_number_of_another_kind_does_not_hide_an_upgrade(node: Harbor) -> None:
    @dataclass
    class Cents:
        price: int

    @dataclass
    class Euros:
        price: float
        note: str = ""

    assert read(node, 250, float, upgrade_from={int: lambda cents: cents / 100}) == 2.5
    assert read(node, 250.0, float, upgrade_from={int: lambda cents: cents / 100}) == 250
    assert read(node, 250, float) == 250
    how = {"upgrade_from": {Cents: lambda old: Euros(old.price / 100)}}
    assert read(node, {"price": 250}, Euros, **how) == Euros(2.5)
    assert read(node, {"price": 250.0}, Euros, **how) == Euros(250)


def test_digits_and_their_int_do_not_hide_an_upgrade(node: Harbor) -> None:
    to_label = {int: lambda berth: f"berth {berth}"}
    assert [read(node, it, str, upgrade_from=to_label) for it in (7, "7")] == ["berth 7", "7"]
    assert read(node, 7, bytes, upgrade_from={int: lambda byte: bytes([byte])}) == b"\x07"
    for old in str, bytes:
        assert [read(node, it, int, upgrade_from={old: lambda it: int(it, 16)}) for it in ("10", 10)] == [
            16,
            10,
        ]
    assert (read(node, "10", int, upgrade_from={float: round}), read(node, 10, str)) == (10, "10")
    with pytest.raises(TypeError, match="never run"):
        Object("key", bytes, upgrade_from={str: bytes.fromhex})


def test_a_set_writes_the_defaults_that_its_get_filled_in(node: Harbor) -> None:
    @dataclass
    class Job:
        id: int
        retries: int = 3

    jobs = Object("jobs", list[Job])
    node.atomically(lambda tx: tx.set("jobs", [{"id": 1}]))
    node.atomically(lambda tx: tx.set(jobs, tx.get(jobs, [])))
    assert node.atomically(lambda tx: tx.get("jobs")) == [{"id": 1, "retries": 3}]


def test_a_float_whose_default_is_an_int_is_set_after_a_get_fills_it_in(node: Harbor) -> None:
    @dataclass
    class Job:
        id: int
        price: float = 0

    job = Object("job", Job)
    node.atomically(lambda tx: tx.set("job", {"id": 1}))
    node.atomically(lambda tx: tx.set(job, tx.get(job, Job(2))))
    assert repr(node.atomically(lambda tx: tx.get("job"))) == "{'id': 1, 'price': 0.0}"


def test_a_declared_upgrade_refuses_nothing_that_the_present_type_reads(node: Harbor) -> None:
    @dataclass(frozen=True)
    class Job:
        id: int
        retries: int = 3

    stored = [{"id": id, **({"retries": 5} if id % 2 else {})} for id in range(50)]
    assert read(node, stored, set[Job], upgrade_from={int: set}) == read(node, stored, set[Job])


def test_a_set_within_a_dicts_key_may_come_in_any_order_and_a_tuple_may_not(node: Harbor) -> None:
    words = [f"w{n}" for n in range(50)]
    crews = frozenset(words)
    assert read(node, {tuple(words): 1}, dict[frozenset[str], int]) == {crews: 1}
    nested = dict[tuple[int, frozenset[tuple[str, frozenset[str]]]], int]
    stored = {(1, tuple((word, tuple(words)) for word in words)): 1}
    assert read(node, stored, nested) == {(1, frozenset((word, crews) for word in words)): 1}
    with pytest.raises(EncodingError):
        read(node, {((0, 0), (0,)): 1}, dict[tuple[frozenset[int], Berth], int])


def test_a_set_of_many_routes_with_a_set_in_each_is_read_by_its_own_type(node: Harbor) -> None:
    crew, routes = [f"w{n}" for n in range(9)], [*itertools.permutations(range(7))]
    node.atomically(lambda tx: tx.set("plans", [(route, crew) for route in routes]))
    plans = Object("plans", set[tuple[tuple[int, ...], frozenset[str]]])
    assert node.atomically(lambda tx: tx.get(plans)) == {(route, frozenset(crew)) for route in routes}


def test_a_large_set_whose_items_hold_a_nan_is_stored_in_time(node: Harbor) -> None:
    @dataclass(frozen=True)
    class Reading:
        gauge: int
        level: float

    readings = {Reading(gauge, float("nan")) for gauge in range(20_000)}
    node.atomically(lambda tx: tx.set(Object("readings", set[Reading]), readings))


def test_an_upgrade_that_fails_is_final(node: Harbor) -> None:
    def refuse(old: Newer) -> Renamed:
        raise EncodingError("no such dish")

    stored = {"row": 7, "meal": "fish"}
    for upgrade, words in (refuse, "no such dish"), (lambda old: None, "its upgrade returned None"):
        with pytest.raises(EncodingError, match=words):
            read(node, stored, Renamed, upgrade_from={Newer: upgrade}, or_unchecked=True)


def test_an_upgrade_that_could_never_run_is_refused_at_once() -> None:
    cases: list[Any] = [
        (Renamed, rename),
        (Renamed, {Newer: None}),
        (Newer, {Newer: rename}),
        (Any, {Newer: rename}),
    ]
    for type, upgrades in cases:
        with pytest.raises(TypeError, match="upgrade"):
            Object("seat", type, upgrade_from=upgrades)


def test_asyncio_follow_and_tokens_keep_to_the_rule(node: Harbor) -> None:
    seat = Object("seat", Renamed, upgrade_from={Newer: rename})

    async def main() -> None:
        await node.atomically_async(lambda tx: tx.set(Object("seat", Newer), Newer(7, "fish")))
        assert await node.atomically_async(lambda tx: tx.get(seat)) == Renamed(7, "fish")
        assert await anext(node.follow(seat)) == Renamed(7, "fish")
        with pytest.raises(EncodingError):
            await anext(node.follow(Object("seat", Narrow)))
        await node.atomically_async(lambda tx: Newer(7, "fish"), token="t", returns=Newer)
        with pytest.raises(UnreadableResult):
            await node.atomically_async(lambda tx: Narrow(7), token="t", returns=Narrow)

    asyncio.run(main())
    assert next(node.follow(seat)) == Renamed(7, "fish")


def move_back(node: Harbor, key: str, type: Any) -> None:
    seat = Object(key, type)
    node.atomically(lambda tx: tx.set(seat, replace(old := tx.get(seat, type(0)), row=old.row + 1)))


def test_each_release_runs_beside_the_next_and_none_erases_a_field(node: Harbor) -> None:
    for type in Narrow, Older, Narrow, Older, Newer, Older:
        move_back(node, "seat", type)
    node.atomically(lambda tx: tx.set(Object("seat", Newer), Newer(7, "fish")))
    move_back(node, "seat", Older)
    with pytest.raises(EncodingError):
        move_back(node, "seat", Narrow)
    assert node.atomically(lambda tx: tx.get("seat")) == {"row": 8, "meal": "fish"}


def test_older_and_newer_programs_run_together_across_languages(tmp_path: Path) -> None:
    """The other half is `rust_peer.rs`."""
    with Harbor.open(tmp_path) as node:
        node.atomically(lambda tx: tx.set(Object("by newer python", Newer), Newer(7, "soup")))
        move_back(node, "by older python", Older)
    subprocess.run([rust_example("rust_peer"), tmp_path, "seats"], check=True)
    with Harbor.open(tmp_path) as node:
        assert node.atomically(lambda tx: tx.get(Object("by newer python", Newer))) == Newer(8, "soup")
        with pytest.raises(EncodingError):
            move_back(node, "by older python", Narrow)
        move_back(node, "by older python", Older)
        assert node.atomically(lambda tx: tx.get("by older python")) == {"row": 2, "meal": "fish"}


@pytest.mark.parametrize("make", [msgspec.defstruct, make_dataclass])
@pytest.mark.parametrize("key", ["reefer", "boxes"])
def test_a_record_with_a_dict_is_upgraded_whatever_keys_that_has(node: Harbor, make: Any, key: str) -> None:
    fields = [("ship", str), ("cargo", dict[str, int])]
    before, after = make("Before", fields), make("After", [*fields, ("boxes", int, 0)])
    call = Object(
        "call", after, upgrade_from={before: lambda old: after(old.ship, old.cargo, old.cargo[key])}
    )
    node.atomically(lambda tx: tx.set(Object("call", before), before("Aurora", {key: 3})))
    assert node.atomically(lambda tx: tx.get(call)) == after("Aurora", {key: 3}, 3)
