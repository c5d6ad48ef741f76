"""Queues and maps, beside Python's own, at sizes at which they are split."""

import collections
import operator
import random
import sys
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple
from unittest import mock

import pytest

from harbor import EncodingError, Harbor, Map, Queue, Tx


def test_a_queue_agrees_with_a_deque(cluster: list[Harbor]) -> None:
    queue, rng = Queue("queue", str), random.Random(1)
    model: collections.deque[str] = collections.deque()
    for round in range(40):
        pushes = 0.8 if round < 15 else 0.25
        steps = [(rng.random() < pushes, rng.random() < 0.5, f"{rng.random()} " * 4) for _ in range(100)]

        def body(tx: Tx) -> collections.deque[str]:
            after = model.copy()
            for is_push, at_front, item in steps:
                if is_push:
                    (queue.push_front if at_front else queue.push_back)(tx, item)
                    (after.appendleft if at_front else after.append)(item)
                else:
                    expected = (after.popleft if at_front else after.pop)() if after else None
                    assert (queue.pop_front if at_front else queue.pop_back)(tx) == expected
            assert (queue.len(tx), queue.is_empty(tx)) == (len(after), not after)
            assert (queue.front(tx), queue.back(tx)) == ((after[0], after[-1]) if after else (None, None))
            assert queue.range(tx) == list(after) and queue.range(tx, 3, 70) == list(after)[3:70]
            return after

        model = rng.choice(cluster).atomically(body)


def test_a_map_agrees_with_a_sorted_dict(cluster: list[Harbor]) -> None:
    slots, rng = Map("slots", tuple[int, str], str), random.Random(1)
    model: dict[tuple[int, str], str] = {}
    for _ in range(25):
        keys = [(rng.randrange(-500, 500), rng.choice(["", "a", "ø"])) for _ in range(100)]

        def body(tx: Tx) -> dict[tuple[int, str], str]:
            after = model.copy()
            for key in keys[:80]:
                assert slots.get(tx, key, for_update=True) == after.get(key)
                assert slots.insert(tx, key, str(keys[0]) * 4) == (key not in after)
                after[key] = str(keys[0]) * 4
            for key in keys[80:]:
                assert slots.contains(tx, key) == (key in after) and slots.get(tx, key, "") == after.get(
                    key, ""
                )
                assert slots.remove(tx, key) == after.pop(key, None)
            entries, (start, end) = sorted(after.items()), sorted(keys[:2])
            within = [entry for entry in entries if start <= entry[0] < end]
            assert slots.range(tx) == entries and slots.range(tx, start, end) == within
            assert slots.range(tx, start, end, limit=5, reverse=True) == within[::-1][:5]
            assert (
                slots.range(tx, after=entries[3][0], limit=2) == entries[4:6]
                and slots.range(tx, end, start) == []
            )
            assert (slots.first(tx), slots.last(tx), slots.len(tx)) == (entries[0], entries[-1], len(entries))
            assert (slots.pop_first(tx), slots.pop_last(tx)) == (entries[0], entries[-1])
            return dict(entries[1:-1])

        model = rng.choice(cluster).atomically(body)
    cluster[0].atomically(slots.clear)
    assert cluster[1].atomically(slots.is_empty)


def test_keys_of_each_kind_come_back(node: Harbor) -> None:
    keys = [False, -(2**100), 2**64, b"\xff", "text", (1, ("a", b"b"))]
    anything, floats = Map("anything"), Map("floats", float, int)

    def body(tx: Tx) -> Any:
        for key in reversed(keys):
            anything.insert(tx, key, None)
        for number in 2, 1.5, 1:
            floats.insert(tx, number, 0)
        return [key for key, _ in anything.range(tx) + floats.range(tx)]

    assert repr(node.atomically(body)) == repr([*keys, 1.0, 1.5, 2.0])


def test_what_does_not_fit_is_refused_and_stays(node: Harbor) -> None:
    def body(tx: Tx) -> None:
        Queue("queue").push_back(tx, "text")
        Map("map").insert(tx, 1, "text")
        for misuse in [
            lambda: Queue("queue", int).pop_front(tx),
            lambda: Map("map", int, int).remove(tx, 1),
            lambda: Map("map", str, str).pop_first(tx),
            lambda: Map("map").insert(tx, None, 1),
            lambda: Map("map").insert(tx, float("nan"), 1),
            lambda: Map("map").insert(tx, datetime.now(), 1),
            lambda: Map("queue").len(tx),
            lambda: tx.get("queue"),
        ]:
            with pytest.raises(EncodingError):
                misuse()  # type: ignore[no-untyped-call]
        assert Queue("queue").range(tx) == ["text"] and Map("map").range(tx) == [(1, "text")]

    node.atomically(body)


def test_the_numbers_in_a_maps_keys_have_one_order(node: Harbor) -> None:
    def body(tx: Tx) -> None:
        slots = Map("slots", tuple[int, float | str], str)
        for hour in 18, 14.5, 14, 9.5, 9:
            slots.insert(tx, (1, hour), "free")
        assert [key[1] for key, _ in slots.range(tx, (1, 9), (1, 15))] == [9, 9.5, 14, 14.5]
        assert Map("slots").range(tx) == slots.range(tx)
        misuses: list[Any] = [
            lambda: Map("slots", tuple[int, int]).insert(tx, (1, 9.5), "free"),
            lambda: Map("slots", tuple[int, int]).range(tx),
            lambda: Map("slots").range(tx, (1, float("nan"))),
            lambda: Map("slots").range(tx, (1, None)),
            lambda: slots.insert(tx, (1, 2**53 + 1), "free"),
        ]
        Map("large").insert(tx, 2**53 + 1, "free")
        misuses.append(lambda: Map("large", float).range(tx))
        for misuse in misuses:
            with pytest.raises(EncodingError):
                misuse()

    node.atomically(body)


@pytest.mark.parametrize("keys", [Any, object, tuple, int | float])
@pytest.mark.parametrize("hours", [[9.5, 14.0, 14.5], [9, 9.5, 14, 14.5, 18]])
def test_a_handle_that_names_no_kind_of_number_reads_both_in_order(
    node: Harbor, keys: Any, hours: list[Any]
) -> None:
    """The first release stored whichever kind of number it was given, as these two handles do."""
    key: Any = (lambda hour: ("north", hour)) if keys is tuple else (lambda hour: hour)
    slots, entries = Map("slots", keys), [(key(hour), str(hour)) for hour in hours]

    def body(tx: Tx) -> None:
        for hour in hours:
            kind: Any = type(hour)
            Map("slots", tuple[str, kind] if keys is tuple else kind).insert(tx, key(hour), str(hour))
        assert repr(slots.range(tx)) == repr(entries) and slots.range(tx, reverse=True) == entries[::-1]
        assert [entry[0] for entry in slots.range(tx, key(9.5), key(14.5))] == [key(9.5), key(14)]
        assert [entry[0] for entry in slots.range(tx, after=key(9.5), limit=1)] == [key(14)]
        assert [entry[0] for entry in slots.range(tx, key(14))][:2] == [key(14), key(14.5)]
        assert (slots.first(tx), slots.last(tx)) == (entries[0], entries[-1])
        assert (slots.get(tx, key(9.5)), slots.get(tx, key(7.5))) == ("9.5", None) and slots.contains(
            tx, key(14.5)
        )
        assert (slots.pop_last(tx), slots.pop_first(tx)) == (entries[-1], entries[0])
        assert [slots.remove(tx, at) for at, _ in entries[1:-1]] == [text for _, text in entries[1:-1]]
        assert slots.is_empty(tx)

    node.atomically(body)


@pytest.mark.parametrize("stored, keys", [(float, Any), (float, object), (int, float), (float, int | float)])
def test_an_int_and_its_float_are_one_key(node: Harbor, stored: Any, keys: Any) -> None:
    slots = Map("slots", keys)

    def body(tx: Tx) -> None:
        Map("slots", stored).insert(tx, 14, "free")
        assert slots.get(tx, 14) == "free" and slots.contains(tx, 14)
        assert slots.range(tx, 9, 15) == [(14, "free")]
        assert not slots.insert(tx, 14, "taken")
        assert Map("slots", stored).range(tx) == [(14, "taken")]
        assert slots.remove(tx, 14) == "taken" and slots.is_empty(tx)

    node.atomically(body)


def test_two_stored_spellings_of_one_key_both_stay_readable(node: Harbor) -> None:
    class Rust(Map[Any, Any]):
        def put(self, tx: Tx, key: Any) -> None:
            self._ask(tx, "insert", key, repr(key))

    def body(tx: Tx) -> None:
        slots = Rust("slots")
        for key in 14, 14.0, 15:
            slots.put(tx, key)
        assert (slots.get(tx, 14), slots.get(tx, 14.0)) == ("14", "14.0")
        assert [text for _, text in slots.range(tx, limit=2)] == ["14", "14.0"]
        assert [slots.pop_first(tx) for _ in range(4)] == [(14, "14"), (14, "14.0"), (15, "15"), None]

    node.atomically(body)


NUMBERS = [-float("inf"), -(2**127), -1.5, -1, -1.0, 0, -0.0, 0.5, 1, 1.0, 2, 2.0, 2.5, 3]
NUMBERS += [2**53 + 1, 2.0**53, 2**127 - 1, 2.0**127, float("inf")]


@pytest.mark.parametrize("seed", range(6))
def test_a_map_with_both_kinds_of_number_acts_as_a_sorted_dict(node: Harbor, seed: int) -> None:
    def rank(key: Any) -> Any:
        return (2, [*map(rank, key)]) if isinstance(key, tuple) else (isinstance(key, str), key)

    def body(tx: Tx) -> None:
        rng, slots = random.Random(seed), Map("slots")
        model: dict[Any, int] = {}
        scalars = [*rng.sample(NUMBERS, 19 if seed < 3 else 4), 1, 1.0, "a"]

        def draw(depth: int = seed % 3) -> Any:
            if depth == 0 or rng.random() < 0.2:
                return rng.choice(scalars)
            return tuple(draw(depth - 1) for _ in range(rng.randrange(4)))

        for step in range(400):
            key = draw()
            assert slots.insert(tx, key, step) == (key not in model)
            model[key], key = step, draw()
            assert slots.get(tx, key) == model.get(key)
            if step % 5 == 0:
                assert slots.remove(tx, key) == model.pop(key, None)
            if step % 7 == 0 and model:
                pop, end = rng.choice([(slots.pop_first, min), (slots.pop_last, max)])
                assert pop(tx) == (key := end(model, key=rank), model.pop(key))
            bounds = {name: draw() for name in (rng.choice(["start", "after"]), "end") if rng.random() < 0.7}
            admits = {"start": operator.ge, "after": operator.gt, "end": operator.lt}
            limit, reverse = rng.choice([None, 0, 1, 2, 5]), rng.random() < 0.5
            keys = [it for it in model if all(admits[name](rank(it), rank(bounds[name])) for name in bounds)]
            expected = [(it, model[it]) for it in sorted(keys, key=rank, reverse=reverse)[:limit]]
            assert repr(slots.range(tx, **bounds, limit=limit, reverse=reverse)) == repr(expected).replace(
                "-0.0", "0.0"
            )

    node.atomically(body)


@pytest.mark.parametrize("key", [14, 14.0, ("north", 14)])
def test_a_new_key_or_a_miss_costs_one_more_lookup_and_no_range(node: Harbor, key: Any) -> None:
    asked = []

    class Watched(Map[Any, Any]):
        def _ask(self, tx: Tx, *request: object) -> Any:
            asked.append(request[0])
            return super()._ask(tx, *request)

    def body(tx: Tx) -> None:
        asked.clear()
        assert Watched("slots").get(tx, key) is None and Watched("slots").insert(tx, key, "free")

    node.atomically(body)
    assert asked == ["get", "contains", "insert", "contains"]


def test_a_key_of_many_numbers_is_not_looked_for_in_every_spelling(node: Harbor) -> None:
    def body(tx: Tx) -> None:
        wide = Map("wide")
        assert wide.insert(tx, (1.0, 2) * 30, "found") and wide.get(tx, (1, 2.0) * 30) == "found"
        assert len(wide.range(tx, (1, 2) * 30)) == 1

    node.atomically(body)


def test_a_named_tuple_is_the_same_key_as_a_tuple(node: Harbor) -> None:
    class Slot(NamedTuple):
        quay: int
        hour: int

    named: Map[Any, str] = Map("slots", Slot, str)
    node.atomically(lambda tx: Map("slots", tuple[int, int], str).insert(tx, Slot(1, 9), "free"))
    assert node.atomically(lambda tx: named.get(tx, (1, 9))) == "free"


def test_a_pop_that_raises_anything_removes_nothing(node: Harbor) -> None:
    @dataclass
    class Job:
        crane: str

        def __post_init__(self) -> None:
            raise KeyError(self.crane)

    def body(tx: Tx) -> None:
        Queue("queue").push_back(tx, {"crane": "north"})
        Map("map").insert(tx, 1, {"crane": "north"})
        jobs = Map("map", int, Job)
        pops: list[Any] = [Queue("queue", Job).pop_front, jobs.pop_last, lambda tx: jobs.remove(tx, 1)]
        for pop in pops:
            with pytest.raises(KeyError):
                pop(tx)
            assert (Queue("queue").len(tx), jobs.len(tx)) == (1, 1)

    node.atomically(body)


@dataclass
class Visit:
    ship: str
    minutes: int = 0


@pytest.mark.parametrize("keys", [int, tuple[str, int], Any])
@pytest.mark.parametrize("value", [7, "free", Visit("Aurora")])
def test_a_range_calls_no_python_function_for_each_entry(node: Harbor, keys: Any, value: Any) -> None:
    slots, queue = Map("slots", keys, type(value)), Queue("queue", type(value))
    entries = [(at if keys is int else ("north", at), value) for at in range(2000)]

    def fill(tx: Tx) -> None:
        for key, _ in entries:
            slots.insert(tx, key, value)
            queue.push_back(tx, value)

    def count_calls(tx: Tx) -> int:
        # With all parts at hand, the body is not suspended while it has the thread's profiler.
        slots.range(tx), queue.range(tx)
        events: list[str] = []
        sys.setprofile(lambda frame, event, argument: events.append(event))
        try:
            found = slots.range(tx), queue.range(tx)
        finally:
            sys.setprofile(None)
        assert found == (entries, [value] * len(entries))
        return events.count("call")

    node.atomically(fill)
    assert 0 < node.atomically(count_calls) < len(entries) / 4


def test_one_odd_value_in_a_long_range_is_read_as_it_would_be_alone(node: Harbor) -> None:
    @dataclass
    class VisitV1:
        ship: str

    @dataclass
    class Emptied:
        cranes: Any

        def __post_init__(self) -> None:
            self.cranes.clear()

    def read(usual: Any, odd: Any, queue: Queue[Any]) -> Any:
        def body(tx: Tx) -> Any:
            queue.clear(tx)
            for at in range(300):
                Queue("queue").push_back(tx, odd if at == 200 else usual)
            return queue.range(tx)[199:202]

        return node.atomically(body)

    usual, old, visit = {"ship": "Aurora", "minutes": 5}, {"ship": "Old"}, Visit("Aurora", 5)
    upgrading = Queue("queue", Visit, upgrade_from={VisitV1: lambda old: Visit(old.ship, 60)})
    assert read(usual, old, Queue("queue", Visit)) == [visit, Visit("Old", 0), visit]
    assert read(usual, old, upgrading) == [visit, Visit("Old", 60), visit]
    assert (
        repr(read(1, "2", Queue("queue", int)) + read(0.5, 2, Queue("queue", float)))
        == "[1, 2, 1, 0.5, 2.0, 0.5]"
    )
    refused: list[Any] = [
        (usual, {**usual, "pilot": "Ingrid"}, upgrading),
        (1, True, Queue("queue", int)),
        (0.5, 2**53 + 1, Queue("queue", float)),
        ({"cranes": []}, {"cranes": [1]}, Queue("queue", Emptied)),
    ]
    for case in refused:
        with pytest.raises(EncodingError):
            read(*case)


@pytest.mark.parametrize("keys", [int, Any])
def test_a_map_is_extended_as_a_dict_is_updated(node: Harbor, keys: Any) -> None:
    map, rng = Map("map", keys, int), random.Random(1)
    model: dict[float, int] = {}
    for count in 0, 5, 2000, 300:
        entries = [
            (rng.choice([int, int if keys is int else float])(rng.randrange(3000)), at) for at in range(count)
        ]
        before = len(model)
        model.update(entries)
        assert node.atomically(lambda tx: map.extend(tx, entries)) == len(model) - before
        assert repr(node.atomically(map.range)) == repr(sorted(model.items()))


def test_an_extension_that_is_refused_adds_nothing(node: Harbor) -> None:
    def body(tx: Tx) -> bool:
        with pytest.raises(EncodingError):
            Map("map").extend(tx, [("good", 1), (float("nan"), 2)])
        with pytest.raises(TypeError):
            Map("map").extend(tx, {("a", "pair"): 1})
        return Map("map").is_empty(tx)

    assert node.atomically(body)


@pytest.mark.xfail(reason="each number's twin is looked for in Python", raises=AssertionError, strict=False)
def test_an_extend_with_numbers_makes_few_requests(node: Harbor) -> None:
    tides = Map("tides", int, int)
    with mock.patch.object(Map, "_ask", autospec=True, side_effect=Map._ask) as ask:
        node.atomically(lambda tx: tides.extend(tx, [(hour, 0) for hour in range(1000)]))
    assert ask.call_count < 100
