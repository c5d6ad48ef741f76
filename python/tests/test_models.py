"""Pydantic's models are values like any other."""

from dataclasses import dataclass
from datetime import datetime, timedelta, timezone

import pytest
from pydantic import AwareDatetime, BaseModel, Field, PrivateAttr

from harbor import EncodingError, Harbor, Index, Object, Table

NOON = datetime(2030, 1, 31, 12, tzinfo=timezone.utc)


class Call(BaseModel):
    due: AwareDatetime = Field(alias="dueAt")


class Ship(BaseModel):
    name: str
    draught: float = Field(default=9.5, gt=0)
    call: Call | None = None
    _pilot: str = PrivateAttr("")


def test_a_model_reads_back_equal_and_shares_its_form_with_a_dataclass(node: Harbor) -> None:
    @dataclass
    class PlainShip:
        name: str
        draught: float
        call: dict[str, datetime]

    ships, ship = Object("ships", list[Ship]), Ship(name="Aurora", call=Call(dueAt=NOON))
    node.atomically(lambda tx: tx.set(ships, [ship]))
    assert node.atomically(lambda tx: tx.get(ships)) == [ship]
    plain = node.atomically(lambda tx: tx.get(Object("ships", list[PlainShip])))
    assert plain == [PlainShip("Aurora", 9.5, {"dueAt": NOON})]


@pytest.mark.parametrize(
    "stored",
    [
        {"name": "Aurora", "flag": "NO"},
        {"name": "Aurora", "draught": -1.0},
        {"name": "Aurora", "draught": "7"},
    ],
    ids=["a further field", "against its rules", "it would be converted"],
)
def test_a_model_is_refused_what_it_would_not_keep(node: Harbor, stored: dict[str, object]) -> None:
    node.atomically(lambda tx: tx.set("ship", stored))
    with pytest.raises(EncodingError):
        node.atomically(lambda tx: tx.get(Object("ship", Ship)))


def test_a_model_that_would_not_read_back_equal_is_not_stored(node: Harbor) -> None:
    piloted, broken = Ship(name="Aurora"), Ship.model_construct(name="Aurora", draught=-1.0)
    piloted._pilot = "Ada"
    for ship in piloted, broken:
        with pytest.raises(EncodingError):
            node.atomically(lambda tx: tx.set(Object("ship", Ship), ship))  # noqa: B023


def test_an_index_sorts_a_models_times_by_their_instants(node: Harbor) -> None:
    ships = Table("ships", int, Ship, indexes=[Index("by due", ["call.dueAt"])])
    times = [(NOON + timedelta(minutes=n)).astimezone(timezone(timedelta(hours=-n))) for n in range(3)]
    rows = [(n, Ship(name="Aurora", call=Call(dueAt=due))) for n, due in enumerate(times)]
    node.atomically(lambda tx: ships.extend(tx, rows))
    assert node.atomically(ships.by("by due").rows) == rows
