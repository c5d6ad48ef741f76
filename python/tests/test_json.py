"""What a Redis client may write as JSON, by the types of a Python program."""

import enum
import json
import socket
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from datetime import date, datetime, timezone
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple, TypedDict
from uuid import UUID

import msgspec
import pytest
from conftest import Spawn, read_line, rust_example
from local_cluster import guest_url, write_cluster_file
from pydantic import BaseModel, Field, PositiveInt, field_validator

from harbor import Harbor, Index, Object, Table, TableError

Ask = Callable[..., str]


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


@pytest.fixture
def parties(spawn: Spawn, tmp_path: Path) -> Iterator[tuple[Harbor, Ask]]:
    """A guest, and a Redis client of the same node."""
    file = write_cluster_file(tmp_path, 1)
    host, port = read_line(spawn(rust_example("rust_peer"), file, "redis")).split(":")
    with Harbor.connect(guest_url(file)) as guest, socket.create_connection((host, int(port))) as connection:
        replies = connection.makefile(encoding="utf-8")

        def ask(*words: str) -> str:
            parts = (f"${len(word.encode())}\r\n{word}\r\n" for word in words)
            connection.sendall(f"*{len(words)}\r\n{''.join(parts)}".encode())
            reply = replies.readline()
            return (replies.readline() if reply[0] == "$" else reply).strip()

        yield guest, ask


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
