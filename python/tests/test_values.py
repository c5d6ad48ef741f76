"""What can be stored, and that Rust reads the same."""

import enum
import subprocess
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone, tzinfo
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from conftest import rust_example

from harbor import EncodingError, Harbor, Map, Object, Queue, Tx, Unknown


class Cargo(enum.Enum):
    DRY = "Dry"
    CHILLED = "Chilled"


@dataclass
class Ship:
    name: str
    draught: float
    cargo: Cargo
    calls: list[tuple[int, str]] = field(default_factory=list)
    pilot: str | None = None


AURORA = Ship("Aurora", 11.3, Cargo.CHILLED, [(14, "Bergen")])


def round_trip(node: Harbor, value: object, written_as: object = Any, read_as: object = Any) -> object:
    node.atomically(lambda tx: tx.set(Object("key", written_as), value))
    return node.atomically(lambda tx: tx.get(Object("key", read_as), "missing"))


def test_plain_data_comes_back_as_it_was(node: Harbor) -> None:
    integers = [0, -1, 2**63, 2**64, -(2**63) - 1, -(2**64) - 1, 2**128 - 1, -(2**127)]
    scalars = [
        None,
        True,
        *integers,
        0.1,
        1.0,
        -0.0,
        float("inf"),
        float("nan"),
        "",
        "7",
        "ø",
        b"",
        b"7",
        b"\xff",
    ]
    values: list[object] = [*scalars, scalars, [], [1, 2], {}, {"a": {(1, "b"): [None]}, 2: 3}]
    for value in values:
        assert repr(round_trip(node, value)) == repr(value)


def test_typed_values_come_back_as_they_were(node: Harbor) -> None:
    cases: list[tuple[object, object]] = [
        (AURORA, Ship),
        (Cargo.DRY, Cargo),
        ({"a": AURORA}, dict[str, Ship]),
        ({1, 2}, set[int]),
        ((1, b"x"), tuple[int, bytes]),
        (None, int | None),
        (b"7", bytes),
        (b"\xff", bytes),
        (datetime(2030, 1, 2, 14, tzinfo=timezone.utc), datetime),
    ]
    for value, type in cases:
        assert repr(round_trip(node, value, type, type)) == repr(value)


def test_a_value_that_does_not_fit_is_refused(node: Harbor) -> None:
    endless: list[object] = []
    endless.append(endless)
    unwritable: list[tuple[object, object]] = [
        *((value, Any) for value in [AURORA, {1}, object(), 2**128, "\ud800", endless]),
        *((value, int) for value in ["7", 1.5, True, None]),
        (endless, list),
        (Ship("Aurora", "deep", Cargo.DRY), Ship),  # type: ignore[arg-type]
    ]
    for value, type in unwritable:
        with pytest.raises(EncodingError):
            round_trip(node, value, written_as=type)
    assert node.atomically(lambda tx: tx.get("key", "missing")) == "missing"
    for value, type in [("07", int), (1.5, int), (b"\xff", str), ({"name": "Aurora"}, Ship), ("Wet", Cargo)]:
        with pytest.raises(EncodingError, match="'key' does not fit"):
            round_trip(node, value, read_as=type)
    assert round_trip(node, "-7", read_as=int) == -7


@dataclass
class Reefer(Ship):
    celsius: float = -18.0


@dataclass
class Berth:
    ship: str | None = None


REORDERED = OrderedDict(a=1, b=2)
REORDERED.move_to_end("a")


class Frozen(dict[str, int]):
    def __hash__(self) -> int:  # type: ignore[override]
        return 0


class Route(list[str]):
    """It is more than its items."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Route) and super().__eq__(other)


class Tally(Counter[str]):
    def __eq__(self, other: object) -> bool:
        return isinstance(other, Tally) and super().__eq__(other)


class CallSign(str):
    def __eq__(self, other: object) -> bool:
        return isinstance(other, CallSign) and super().__eq__(other)

    __hash__ = str.__hash__


class FirstOfMany(dict[str, Any]):
    """As the forms of web frameworks are."""

    def __getitem__(self, key: str) -> Any:
        return super().__getitem__(key)[0]


class Slot(NamedTuple):
    quay: int
    hour: int


class One:
    def __index__(self) -> int:
        return 1


@pytest.mark.parametrize(
    "value, type",
    [
        (Reefer("Aurora", 11.3, Cargo.CHILLED), Ship),
        ({"a": [Reefer("Aurora", 11.3, Cargo.CHILLED)]}, dict[str, list[Ship]]),
        (AURORA, Berth),
        (AURORA, dict[str, Any]),
        ({"eta": datetime(2030, 1, 2)}, dict[str, Any]),
        ([Decimal("1.10")], list),
        (2**53 + 1, float),
        ({2**53: "a", 2**53 + 1: "b"}, dict[float, str]),
        ([1, 1], set[int]),
        ({(1, 2)}, set),
        ({"slots": frozenset({((1, 2), 3)})}, dict[str, frozenset[tuple[Any, ...]]]),
        (REORDERED, dict[str, int]),
        ({Frozen(berth=7): 45}, Any),
        ({1: "a", One(): "b"}, Any),
        (One(), Any),
        (Slot(1, 9), Any),
        *((Route(["Bergen"]), type) for type in [Any, list[str]]),
        *(({"calls": Tally(Bergen=2)}, type) for type in [Any, dict[str, dict[str, int]]]),
        *((CallSign("LAXY"), type) for type in [Any, str]),
        ({CallSign("LAXY"): 1}, Any),
        (FirstOfMany(tugs=["Odin", "Tor"]), Any),
    ],
)
def test_a_value_that_would_not_read_back_is_not_stored(node: Harbor, value: object, type: object) -> None:
    bodies: list[Any] = [
        lambda tx: tx.set(Object("key", type), value),
        lambda tx: Queue("queue", type).push_back(tx, value),
        lambda tx: Map("map", int, type).insert(tx, 1, value),
    ]
    for body in bodies:
        with pytest.raises(EncodingError):
            node.atomically(body)
    with pytest.raises(EncodingError):
        node.atomically(lambda tx: tx.set("paid", 30) or value, token="t", returns=type)
    assert node.atomically(lambda tx: tx.get("paid")) is None


def test_a_value_is_not_changed_to_fit_the_type_that_reads_it(node: Harbor) -> None:
    big = 2**53 + 1
    cases: list[tuple[object, object]] = [
        (big, float),
        ([1, big], set[float]),
        ({big - 1: "a", big: "b"}, dict[float, str]),
        ([1, 1], set[int]),
        ({(1, 2)}, set),
        ({"slots": frozenset({((1, 2), 3)})}, dict[str, frozenset[tuple[Any, ...]]]),
        ({"name": "Aurora", "draught": big, "cargo": "Dry"}, Ship),
    ]
    for value, type in cases:
        with pytest.raises(EncodingError):
            round_trip(node, value, read_as=type)
    old = {"name": "Aurora", "draught": 11, "cargo": "Dry"}
    assert round_trip(node, [old], read_as=list[Ship]) == [Ship("Aurora", 11.0, Cargo.DRY)]
    assert round_trip(node, [3, 1, 2], read_as=set[float]) == {1.0, 2.0, 3.0}


def test_a_subclass_that_equals_its_plain_form_is_stored(node: Harbor) -> None:
    class Quay(enum.IntEnum):
        NORTH = 1

    class Flag(str, enum.Enum):
        NORWAY = "NO"

    for value in [Counter(a=2), defaultdict(int, a=2), OrderedDict(b=1, a=2), {Flag.NORWAY: Quay.NORTH}]:
        for type in Any, dict[str, int]:
            assert round_trip(node, value, type, type) == value


def test_a_nan_is_stored_wherever_a_float_may_be(node: Harbor) -> None:
    nan = float("nan")
    cases: list[tuple[object, object]] = [
        (nan, float),
        (nan, float | None),
        ([nan, 1.0], list[float]),
        ({"a": (nan, 1)}, dict[str, tuple[float, int]]),
        ({nan}, set[float]),
        ({nan: 1}, dict[float, int]),
        (Ship("Aurora", nan, Cargo.DRY), Ship),
    ]
    for value, type in cases:
        assert repr(round_trip(node, value, type, type)) == repr(value)
    for type in Any, dict[str, float]:
        assert repr(round_trip(node, OrderedDict(a=nan), type, type)) == "{'a': nan}"


def test_a_time_in_the_hour_that_its_zone_repeats_is_stored_only_if_it_reads_back_equal(node: Harbor) -> None:
    class Autumn(tzinfo):
        def utcoffset(self, time: datetime | None) -> timedelta:
            return timedelta(hours=1 if time and time.fold else 2)

        dst = tzname = None  # type: ignore[assignment]

    for fold, offset in enumerate(["+02:00", "+01:00"]):
        time = datetime(2027, 10, 31, 2, 30, tzinfo=Autumn(), fold=fold)
        with pytest.raises(EncodingError, match="give it in UTC"):
            round_trip(node, [time], list[datetime], list[datetime])
        fixed = datetime.fromisoformat(time.isoformat())
        assert str(round_trip(node, fixed, datetime, datetime)) == f"2027-10-31 02:30:00{offset}"


def test_what_a_class_makes_of_its_fields_is_judged_too(node: Harbor) -> None:
    @dataclass
    class Voyage:
        legs: list[int]
        tons: dict[str, float]
        notes: Any = None

        def __post_init__(self) -> None:
            self.legs.sort()
            self.tons = {name: int(tons) for name, tons in self.tons.items() if tons}
            if self.notes:
                self.notes.pop()

    assert round_trip(node, {"legs": [2, 1], "tons": {"coal": 5}}, read_as=Voyage) == Voyage(
        [1, 2], {"coal": 5}
    )
    losses: list[Any] = [
        {"tons": {"ore": 0}},
        {"tons": {"ore": 1.5}},
        {"tons": {"ore": 2**53 + 1}},
        {"notes": ["late"]},
    ]
    for loss in losses:
        with pytest.raises(EncodingError, match="would (drop|change) .*the stored"):
            round_trip(node, {"legs": [], "tons": {}, **loss}, read_as=Voyage)


def test_a_set_drops_no_duplicate_beside_a_tuple_that_grows(node: Harbor) -> None:
    class Berth(NamedTuple):
        quay: str
        kind: str = "dry"

    for stored in [["a", "a"], ["b"]], [["dry", "dry"], ["dry"]]:
        with pytest.raises(EncodingError):
            round_trip(node, stored, read_as=tuple[set[str], Berth])


def test_a_token_that_has_committed_is_not_called_unapplied(node: Harbor) -> None:
    node.atomically(lambda tx: 70, token="invoice 81")
    with pytest.raises(Unknown, match="has committed"):
        node.atomically(lambda tx: AURORA, token="invoice 81", returns=Ship)


def test_rust_reads_what_python_stores_and_python_what_rust_does(tmp_path: Path) -> None:
    """The other half is `rust_peer.rs`."""
    values: dict[str, tuple[object, object]] = {
        "ship": (AURORA, Ship),
        "cargo": (Cargo.DRY, Cargo),
        "int": (-7, int),
        "huge": (2**128 - 1, int),
        "float": (2, float),
        "bool": (True, bool),
        "none": (None, Any),
        "text": ("Tromsø", Any),
        "digits": ("7", str),
        "bytes": (b"abc", bytes),
        "binary": (b"\x00\xff", bytes),
        "list": ([1, 2], Any),
        "set": ({300}, set[int]),
        "dict": ({1: (0.5, -(2**127))}, dict[int, tuple[float, int]]),
    }
    map = Map("map", tuple[int, str, bytes, bool], int)

    def store(tx: Tx) -> None:
        for name, (value, type) in values.items():
            tx.set(Object(f"python:{name}", type), value)
            Queue(f"python:{name}:queue", type).push_back(tx, value)
        map.insert(tx, (-1, "a", b"\x00", True), 1)

    def compare(tx: Tx) -> None:
        for name, (value, type) in values.items():
            assert tx.get(Object(f"rust:{name}", type), "missing") == value
            assert Queue(f"rust:{name}:queue", type).range(tx) == [value]
        assert map.range(tx) == [((1, "b", b"\xff", False), 2)]

    with Harbor.open(tmp_path) as node:
        node.atomically(store)
    subprocess.run([rust_example("rust_peer"), tmp_path], check=True)
    with Harbor.open(tmp_path) as node:
        node.atomically(compare)


def test_a_subclass_of_bytes_is_stored_as_bytes(node: Harbor) -> None:
    class Seal(bytes):
        pass

    seal = Object("seal", bytes)
    node.atomically(lambda tx: tx.set(seal, Seal(b"abc")))
    assert node.atomically(lambda tx: tx.get(seal)) == b"abc"


def test_a_whole_float_is_read_as_an_int(node: Harbor) -> None:
    def read(stored: Any, kind: Any) -> Any:
        node.atomically(lambda tx: tx.set("hours", stored))
        return node.atomically(lambda tx: tx.get(Object("hours", kind)))

    assert repr(read(14.0, int)) == "14"
    assert repr(read({"a": [14.0, 2]}, dict[str, list[int]])) == "{'a': [14, 2]}"
    misfits = [(14.5, int), (1.0, bool), (["7"], list[int]), (["null"], list[None]), (14.0, datetime)]
    for stored, kind in [*misfits, ({"7": 1}, dict[int, int]), (["QQ=="], list[bytes]), ("1.5", float)]:
        with pytest.raises(EncodingError):
            read(stored, kind)
