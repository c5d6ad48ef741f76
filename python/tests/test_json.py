"""What a Redis client may write as JSON, by the types of a Python program."""

import enum
import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from datetime import date, datetime, timezone
from decimal import Decimal
from typing import Annotated, Any, Literal, NamedTuple, NewType, TypedDict
from uuid import UUID

import msgspec
import pytest
from conftest import Ask
from pydantic import BaseModel, Field, PositiveInt, ValidationInfo, create_model, field_validator

from harbor import Harbor, Index, Object, Table, TableError


class State(enum.Enum):
    STACKED = "stacked"
    LOADED = "loaded"


class Size(NamedTuple):
    feet: int
    is_high: bool


@dataclass
class Place:
    block: str
    tier: Annotated[int, msgspec.Meta(ge=1, lt=9)]


class Fees(TypedDict, total=False):
    port: Decimal
    other: dict[int, float]


class Stop(msgspec.Struct, tag=True):
    day: date
    side: Literal["port", "starboard", 0]


@dataclass
class Draught:
    metres: float

    def __post_init__(self) -> None:
        assert self.metres > 0


class Ship(BaseModel):
    name: str
    crew: int = Field(gt=0)
    decks: list[PositiveInt]
    flag: str | None = None

    @field_validator("name")
    @classmethod
    def capitals(cls, name: str) -> str:
        return name.upper()


@dataclass
class Container:
    state: State
    place: Place | None
    size: Size
    due: datetime
    id: UUID
    fees: Fees
    stops: list[Stop]
    ship: Ship
    draught: Draught
    tonnes: float | int
    seals: set[int] = field(default_factory=set)
    photo: bytes = b"\xff"
    notes: Any = None


NOON = datetime(2030, 1, 31, 12, tzinfo=timezone.utc)
ROW = Container(
    State.STACKED,
    Place("B7", 2),
    Size(40, True),
    NOON,
    UUID(int=7),
    {"port": Decimal("1.50"), "other": {1: 2.5}},
    [Stop(date(2030, 2, 1), "port")],
    Ship(name="AURORA", crew=9, decks=[1]),
    Draught(9.5),
    2.5,
    {1, 2},
)
INDEXES = [Index("by state", ["state", "place.tier"]), Index("by id", ["id", "tonnes"])]


def variations(value: Any, others: list[Any]) -> Iterator[Any]:
    """With each of `others` in each place, and without each field."""
    yield from others
    if isinstance(value, dict):
        for name, part in value.items():
            yield {other: it for other, it in value.items() if other != name}
            yield from ({**value, name: it} for it in variations(part, others))
    elif isinstance(value, list):
        for at, part in enumerate(value):
            yield from ([*value[:at], it, *value[at + 1 :]] for it in variations(part, others))


def test_whatever_row_a_redis_client_may_write_is_read_typed(parties: tuple[Harbor, Ask]) -> None:
    (guest, ask), yard = parties, Table("yard", datetime, Container, indexes=INDEXES)
    guest.atomically(lambda tx: yard.insert(tx, NOON, ROW))
    key = '"2030-01-31T13:00:00+01:00"'
    others: list[Any] = [None, True, 0, -1, 9, 1.5, "", "loaded", "x", [], [1, 1], {}]
    others += [
        "2030-02-30",
        "2030-02-28",
        "2030-01-31 12:00",
        "2030-01-31T12:00:00.5-00:00",
        "007",
        "0.0000001",
    ]
    others += [str(UUID(int=2**127 - 1)).upper(), {"base64": "AA=="}, {"$number": "NaN"}, [[1, 1], [1, 2]]]
    old, taken = ask("TABLE.GET", "yard", key), 0
    for row in variations(json.loads(old), others):
        if ask("TABLE.SET", "yard", key, json.dumps(row)) == ":0":
            [(_, read)] = guest.atomically(yard.by("by state").rows)
            tier = read.place and read.place.tier
            assert guest.atomically(yard.by("by state").equal(read.state, tier).keys) == [NOON]
            guest.atomically(lambda tx: yard.insert(tx, NOON, ROW))
            taken += 1
    assert taken > 80
    refusal = ask("TABLE.SET", "yard", key, old.replace("stacked", "staked"))
    assert '`$.state` must be one of ["stacked", "loaded"], and not "staked"' in refusal


@dataclass
class Load:
    tonnes: PositiveInt


@dataclass
class Sealed:
    seal: int = None  # type: ignore[assignment]


class Stay(BaseModel):
    start: int
    end: int

    @field_validator("end")
    @classmethod
    def is_after_start(cls, end: int, info: ValidationInfo) -> int:
        assert end > info.data["start"]
        return end


class BySea(BaseModel):
    mode: Literal["sea"] = "sea"


class ByRail(BaseModel):
    mode: Literal["rail"] = "rail"


Tonnes = NewType("Tonnes", PositiveInt)
FIELDS: list[tuple[Any, Any, Any]] = [
    (Load, ..., Load(5)),
    (Sealed, ..., Sealed(5)),
    (int, None, 5),
    (Tonnes, ..., 5),
    (Stay, ..., Stay(start=1, end=5)),
    (Size, ..., Size(40, True)),
    (Sequence[PositiveInt], ..., [5]),
    (State | int, ..., 5),
    (BySea | ByRail, Field(discriminator="mode"), ByRail()),
    (str | None, Field(None, exclude_if=lambda it: it is None), "x"),
    (str | None, Field(None, max_length=1), "x"),
    (int, Field(0, alias="It"), 5),
    (float | Decimal, ..., 1.5),
    (float, Field(allow_inf_nan=False), 1.5),
    (set, ..., {1}),
    (dict, ..., {"a": 1}),
]


@pytest.mark.parametrize("kind, default, value", FIELDS)
def test_bug_3059_no_rule_of_a_model_can_be_broken(
    parties: tuple[Harbor, Ask], kind: Any, default: Any, value: Any
) -> None:
    model = create_model("Row", name=(str, ...), it=(kind, default))
    row = model.model_validate({"name": "Aurora", model.model_fields["it"].alias or "it": value})
    (guest, ask), table = parties, Table("rows", int, model)
    guest.atomically(lambda tx: table.insert(tx, 1, row))
    others: list[Any] = [None, 0, -5, 9, "", "12.50", "sea", [[1]], [[{"a": 1}, 1]], {}, {"$number": "inf"}]
    taken = 0
    for new in variations(json.loads(ask("TABLE.GET", "rows", "1")), others):
        if ask("TABLE.SET", "rows", "1", json.dumps(new)) == ":0":
            guest.atomically(table.range().rows)
            guest.atomically(lambda tx: table.insert(tx, 1, row))
            taken += 1
    assert taken >= 3


class Swapped(BaseModel, populate_by_name=True):
    bay: int = Field(1, alias="row")
    row: str = Field("A", alias="line")


@pytest.mark.parametrize(
    "kind, value", [(set[tuple[Any, ...]], [[[1]]]), (set[BySea], [{}]), (Swapped, {"row": 3})]
)
def test_bug_4137_a_value_that_its_model_could_not_read_is_refused(
    parties: tuple[Harbor, Ask], kind: Any, value: Any
) -> None:
    guest, ask = parties
    guest.build_indexes(Table("rows", int, create_model("Row", it=(kind | None, None))))
    assert ask("TABLE.SET", "rows", "1", "{}") == ":1"
    assert "only by a program" in ask("TABLE.SET", "rows", "1", json.dumps({"it": value}))


def test_bug_3177_a_record_that_is_stored_as_a_string_is_still_one(parties: tuple[Harbor, Ask]) -> None:
    guest, ask = parties
    guest.share_type("berth:", Place | State | int)
    for value in '"loaded"', "7", '{"block":"B7","tier":2}':
        assert ask("JSON.SET", "berth:7", "$", value) == "+OK"
        assert ask("JSON.GET", "berth:7") == value
    assert ask("SET", "quay", "7") == "+OK"
    assert ask("JSON.GET", "quay").startswith("-WRONGTYPE")


def test_a_record_is_written_as_json_once_its_type_is_shared(parties: tuple[Harbor, Ask]) -> None:
    guest, ask = parties
    assert "share_type" in ask("JSON.SET", "stop:1", "$", '{"type": "Stop", "day": "2030-02-01", "side": 0}')
    guest.share_type("stop:", Stop)
    assert "must be" in ask("JSON.SET", "stop:1", "$", '{"type": "Stop", "day": "2030-02-01", "side": 1}')
    assert ask("JSON.SET", "stop:1", "$", '{"type": "Stop", "day": "2030-02-01", "side": 0}') == "+OK"
    assert guest.atomically(lambda tx: tx.get(Object("stop:1", Stop))) == Stop(date(2030, 2, 1), 0)


def test_a_query_that_could_match_no_row_is_refused(node: Harbor) -> None:
    yard = Table("yard", int, Container, indexes=INDEXES)
    node.atomically(lambda tx: yard.insert(tx, 1, ROW))
    # A handle with no types goes by those that are stored.
    for table in yard, Table("yard"):
        by_state, by_id = table.by("by state"), table.by("by id")
        assert node.atomically(by_state.equal(State.STACKED).range(1.5).keys) == [1]
        assert node.atomically(by_id.equal(str(ROW.id).upper(), 2.5).keys) == [1]
        for query in (
            by_state.equal("STACKED"),
            by_state.equal("stacked", "2"),
            by_id.equal(7),
            by_id.equal(None),
        ):
            with pytest.raises(TableError, match="could match no row"):
                node.atomically(query.keys)
