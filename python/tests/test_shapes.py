"""A typed read of data of any shape is refused if it would lose something.

Otherwise it succeeds, unless the items of a set gain fields. Those have lost their order, and may not be found again.
"""

import random
from collections import Counter
from collections.abc import Callable
from dataclasses import field, make_dataclass
from decimal import Decimal
from typing import Any, NamedTuple, Optional, TypedDict

import msgspec
import pytest

from harbor import EncodingError
from harbor._codec import Codec

BIG = 2**53
# Python's ways to make types while it runs, which `mypy` does not follow.
Tuple: Any = tuple
FrozenSet: Any = frozenset
List: Any = list
Dict: Any = dict
Maybe: Any = Optional
Typed: Any = TypedDict

# A type, and what draws data for it: the data, the value that it should read as, and whether that loses something.
Shape = tuple[Any, Callable[[], tuple[Any, Any, bool]]]
# How often so far a record has been drawn without its second field, and how many sets have had such a record.
drawn: Counter[str] = Counter()


def scalar(rng: random.Random) -> Shape:
    type: Any
    choices: Any
    type, choices = rng.choice(
        [
            (float, [BIG, BIG + 1, BIG + 2, 1, 0.5]),
            (int, [BIG, BIG + 1, 1]),
            (str, ["a", "b", "c"]),
            (Decimal, ["1.0", "1.00", "2"]),
        ]
    )

    def draw() -> tuple[Any, Any, bool]:
        data = rng.choice(choices)
        return data, type(data), type is float and float(data) != data

    return type, draw


def collection(rng: random.Random, depth: int, hashable: bool) -> Shape:
    make = rng.choice([tuple, frozenset] if hashable else [tuple, frozenset, list, dict])
    type, draw_item = shape(rng, depth, hashable or make is frozenset)
    key_type, draw_key = scalar(rng)

    def draw() -> tuple[Any, Any, bool]:
        short_records = drawn["short records"]
        items = [draw_item() for _ in range(rng.randrange(4))]
        drawn["sets that gain"] += (
            make is frozenset and len(items) > 1 and drawn["short records"] > short_records
        )
        if make is dict:
            entries = {key[0]: (key, item) for key, item in ((draw_key(), item) for item in items)}
            data: Any = {name: item[0] for name, (_, item) in entries.items()}
            value = {key[1]: item[1] for key, item in entries.values()}
            items = [part for entry in entries.values() for part in entry]
        else:
            data, value = [item[0] for item in items], make(item[1] for item in items)
        return data, value, len(value) < len(data) or any(item[2] for item in items)

    types = {
        tuple: Tuple[type, ...],
        frozenset: FrozenSet[type],
        list: List[type],
        dict: Dict[key_type, type],
    }
    return Maybe[types[make]] if rng.random() < 0.2 else types[make], draw


def record(rng: random.Random, depth: int, hashable: bool) -> Shape:
    """Its second field has a default."""
    (first, draw_first), (second, draw_second) = shape(rng, depth, hashable), shape(rng, depth, True)
    default = draw_second()[1]
    form = rng.choice(["tuple", "named", "dataclass", "renamed", "array", *([] if hashable else ["dict"])])
    fields: Any = [("a", first), ("b", second, default)]
    make: Any
    if form == "tuple":
        type, make = Tuple[first, second], lambda a, b: (a, b)
    elif form == "named":
        namespace = {"__annotations__": {"a": first, "b": second}, "b": default, "__module__": __name__}
        named: Any = NamedTuple
        (base,) = named.__mro_entries__((named,))
        type = make = base.__class__("Named", (base,), namespace)
    elif form == "dataclass":
        type = make = make_dataclass("Data", [fields[0], ("b", second, field(default=default))], frozen=True)
    elif form == "dict":
        type, make = Typed("Typed", {"a": first, "b": second}), lambda a, b: {"a": a, "b": b}
    else:
        how: Any = {"rename": "upper"} if form == "renamed" else {"array_like": True, "tag": True}
        type = make = msgspec.defstruct("Struct", fields, frozen=True, **how)

    def draw() -> tuple[Any, Any, bool]:
        parts = [draw_first(), draw_second()][: 2 if form in ("tuple", "dict") else rng.randint(1, 2)]
        data: Any = [part[0] for part in parts]
        drawn["short records"] += len(parts) == 1
        has_surplus = form not in ("tuple", "named") and len(parts) == 2 and rng.random() < 0.1
        if form == "array":
            data = ["Struct", *data, *[0] * has_surplus]
        elif form not in ("tuple", "named"):
            data = dict(
                zip("AB" if form == "renamed" else "ab", data), **({"dropped": 1} if has_surplus else {})
            )
        # It is written as a list, which may not grow as a tuple may.
        grows = form == "array" and len(parts) == 1
        return (
            data,
            make(*(part[1] for part in parts)),
            has_surplus or grows or any(part[2] for part in parts),
        )

    return type, draw


def shape(rng: random.Random, depth: int, hashable: bool) -> Shape:
    if depth == 0 or rng.random() < 0.15:
        return scalar(rng)
    return rng.choice([collection, record])(rng, depth - 1, hashable)


@pytest.mark.parametrize("depth", [1, 2, 3, 4])
def test_a_read_is_refused_if_it_would_lose_something(depth: int) -> None:
    rng, refusals = random.Random(depth), 0
    for _ in range(500):
        type, draw = shape(rng, depth, hashable=False)
        for _ in range(10):
            drawn.clear()
            data, value, loses = draw()
            try:
                assert (Codec("key", type).decode(data), loses) == (value, False), (type, data)
            except EncodingError:
                assert loses or drawn["sets that gain"], (type, data)
                refusals += 1
    assert 250 < refusals < 4500
