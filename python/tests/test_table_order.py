"""The order of an index, as a Python program and a Redis client see it. `table_order.rs` has Rust's types."""

import enum
import json
import random
from collections.abc import Callable
from dataclasses import dataclass, make_dataclass, replace
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Any, Literal
from uuid import UUID

import msgspec
import pytest
from conftest import Ask
from pydantic import (
    AfterValidator,
    BaseModel,
    Field,
    InstanceOf,
    PlainSerializer,
    PlainValidator,
    RootModel,
    SkipValidation,
    create_model,
)

from harbor import Duplicate, Harbor, Index, Select, Table, TableError

NOON = datetime(2030, 1, 31, 12, tzinfo=timezone.utc)


class Side(str, enum.Enum):
    PORT = "port"
    STARBOARD = "starboard"


def draw_time(rng: random.Random) -> datetime:
    """Many are equal, in different zones."""
    zone = timezone(timedelta(minutes=30 * rng.randrange(-26, 26)))
    return (NOON + timedelta(seconds=rng.randrange(-6, 6) / 2)).astimezone(zone)


DRAWS: dict[Any, Callable[[random.Random], Any]] = {
    datetime: draw_time,
    date: lambda rng: rng.choice([date.min, date.max, date(999, 1, 1), draw_time(rng).date()]),
    list[datetime]: lambda rng: [draw_time(rng) for _ in range(rng.randrange(3))],
    tuple[bool, datetime]: lambda rng: (rng.random() < 0.5, draw_time(rng).replace(tzinfo=None)),
    tuple[Side, int, float]: lambda rng: (rng.choice([*Side]), rng.randrange(-9, 9) * 2**59, rng.random()),
    UUID: lambda rng: UUID(int=rng.getrandbits(128)),
    str: lambda rng: draw_time(rng).isoformat(),
}


def nestings(kind: Any) -> list[tuple[Any, str, Callable[[Any], Any]]]:
    """Types of rows, each with the path of a field of this type, and what makes a row of its value."""
    plain: Any = make_dataclass("Plain", [("it", kind)])
    struct: Any = msgspec.defstruct("Struct", [("it", plain | None)])
    model: Any = create_model
    sea, rail = (model(it, mode=(Literal[it], it), it=(kind, ...)) for it in ("sea", "rail"))
    union = model("Union", leg=(sea | rail, Field(discriminator="mode")))
    root: Any = RootModel[plain]
    chain = model("Chain", it=(kind, ...), next=("Chain | None", None))
    return [
        (struct, "it.it", lambda it: struct(plain(it))),
        (union, "leg.it", lambda it: union(leg=rail(it=it))),
        (root, "it", lambda it: root(plain(it))),
        (chain, "next.it", lambda it: chain(it=it, next=chain(it=it))),
    ]


def paged(node: Harbor, query: Select[int, Any]) -> list[int]:
    keys: list[int] = []
    page = node.atomically(query.limit(7).rows)
    while page and len(keys) < 1000:
        keys += [key for key, _ in page]
        page = node.atomically(query.limit(7).after(*page[-1]).rows)
    return keys


def test_bug_3052_each_type_sorts_as_its_values_do_wherever_it_lies(parties: tuple[Harbor, Ask]) -> None:
    (guest, ask), rng = parties, random.Random(1)
    for kind, draw in DRAWS.items():
        values = [draw(rng) for _ in range(40)]
        order = sorted(range(40), key=values.__getitem__)
        for rows, path, make in nestings(kind):
            name = f"{kind} in {rows}"
            table = Table(name, int, rows, indexes=[Index("by", [path])])
            guest.load(table, enumerate(map(make, values)))
            assert paged(guest, table.by("by")) == order, name
            for bound in values[:4]:
                equal, later = (
                    [it for it in order if values[it] == bound],
                    [it for it in order if values[it] >= bound],
                )
                assert guest.atomically(table.by("by").equal(bound).keys) == equal, name
                assert guest.atomically(table.by("by").range(bound).keys) == later, name
                found = ask("TABLE.RANGE", name, "BY", "by", "FROM", msgspec.json.encode(bound).decode())
                assert [*map(int, found.splitlines()[::2])] == later, name


class Early(BaseModel):
    leg: "Late"


class Late(BaseModel):
    due: date | datetime | Literal["never"]
    fee: Decimal = Decimal(0)


def test_bug_3052_a_field_may_hold_times_among_other_values(node: Harbor) -> None:
    table = Table("legs", int, Early, indexes=[Index("by", ["leg.due"], unique=True)])
    athens = timezone(timedelta(hours=2))
    dues: Any = [date(2030, 1, 31), (NOON - timedelta(hours=1)).astimezone(athens), NOON, date.max, "never"]
    node.load(table, [(key, Early(leg=Late(due=due))) for key, due in enumerate(dues)])
    assert node.atomically(table.by("by").keys) == [0, 1, 2, 3, 4]
    with pytest.raises(Duplicate):
        node.atomically(lambda tx: table.insert(tx, 5, Early(leg=Late(due=NOON.astimezone(athens)))))
    with pytest.raises(TypeError, match="cannot sort `leg.fee`"):
        Table("legs", int, Early, indexes=[Index("by", ["leg.fee"])])


def must_see_fee_and_stamp(node: Harbor, rows: Any, within: str, make: Callable[[str], Any]) -> None:
    """`fee` is a `Decimal`, and `stamp` a `str`, whatever it spells."""
    with pytest.raises(TypeError, match=f"cannot sort `{within}fee`"):
        Table("fees", int, rows, indexes=[Index("by", [f"{within}fee"])])
    table = Table(f"stamps {id(rows)}", int, rows, indexes=[Index("by", [f"{within}stamp"], unique=True)])
    stamps = "2030-01-31T01:00:00+08:00", "2030-01-30T17:00:00Z"
    node.atomically(lambda tx: table.extend(tx, enumerate(map(make, stamps))))
    assert node.atomically(table.by("by").prefix("2030-01-31").keys) == [0]


def wide_model(name: str, fields: dict[str, Any]) -> Any:
    model: Any = create_model
    return model(name, **{field: (kind, ...) for field, kind in fields.items()})


@pytest.mark.parametrize("record", [wide_model, lambda name, fields: make_dataclass(name, fields.items())])
@pytest.mark.parametrize("width", [25, 110])
def test_bug_4132_the_last_fields_of_a_wide_row_are_as_its_first(
    parties: tuple[Harbor, Ask], record: Any, width: int
) -> None:
    (guest, ask), lines = parties, [f"line{it}" for it in range(width)]
    party = record("Party", dict.fromkeys(lines, str | None))
    bill = record("Bill", {"fee": Decimal, "stamp": str})
    call = record("Call", {**dict.fromkeys("abcdefg", party), "bill": bill, "tier": int})

    def make(stamp: str) -> Any:
        others = dict.fromkeys("abcdefg", party(**dict.fromkeys(lines)))
        return call(**others, bill=bill(fee=Decimal(1), stamp=stamp), tier=1)

    must_see_fee_and_stamp(guest, call, "bill.", make)
    row = json.loads(ask("TABLE.GET", f"stamps {id(call)}", "0"))
    assert ask("TABLE.SET", f"stamps {id(call)}", "0", json.dumps({**row, "tier": 2})) == ":0"


def test_models_that_all_hold_each_other_are_described_only_as_far_as_needed(node: Harbor) -> None:
    model: Any = create_model
    links = {f"to{it}": (f"Link{it} | None", None) for it in range(12)}
    models = {
        f"Link{it}": model(f"Link{it}", **links, fee=(Decimal, Decimal(1)), stamp=(str, ""))
        for it in range(12)
    }
    for it in models.values():
        it.model_rebuild(_types_namespace=models)
    first, last = models["Link0"], models["Link11"]
    must_see_fee_and_stamp(node, first, "to11.to11.", lambda it: first(to11=last(to11=last(stamp=it))))


def same(value: Any) -> Any:
    return value


@pytest.mark.parametrize(
    "rules",
    [
        [PlainValidator(same)],
        [PlainValidator(same), PlainSerializer(same)],
        [PlainSerializer(same), PlainValidator(same)],
        [AfterValidator(same), Field(pattern=".")],
        [SkipValidation],
        [SkipValidation, PlainSerializer(same)],
        [InstanceOf()],  # type: ignore[type-arg]
    ],
)
def test_bug_4133_a_field_is_what_its_annotation_says_whatever_validates_it(
    node: Harbor, rules: list[Any]
) -> None:
    annotated: Any = Annotated
    fee, stamp = (annotated[(it, *rules)] for it in (Decimal, str))
    bill = wide_model("Bill", {"fee": fee | None, "stamp": stamp})
    must_see_fee_and_stamp(node, bill, "", lambda it: bill(fee=None, stamp=it))
    plain = make_dataclass("Plain", [("fee", list[fee]), ("stamp", stamp)])  # type: ignore[valid-type]
    call = wide_model("Call", {"bill": plain})
    must_see_fee_and_stamp(node, call, "bill.", lambda it: call(bill={"fee": [], "stamp": it}))


class Tide(BaseModel):
    at: Annotated[datetime, PlainSerializer(datetime.timestamp, return_type=float)]
    fee: Decimal | int = 0


def test_bug_4136_a_models_numbers_are_sorted_and_written_as_numbers(parties: tuple[Harbor, Ask]) -> None:
    (guest, ask), tides = parties, Table("tides", int, Tide, indexes=[Index("by", ["at"])])
    guest.load(tides, [(hour, Tide(at=NOON - timedelta(hours=hour))) for hour in range(3)])
    assert guest.atomically(tides.by("by").range(NOON.timestamp() - 3600).keys) == [1, 0]
    assert ask("TABLE.SET", "tides", "0", json.dumps({"at": NOON.timestamp(), "fee": 2})) == ":0"
    assert guest.atomically(lambda tx: tides.get(tx, 0)) == Tide(at=NOON, fee=2)


@pytest.mark.parametrize("rule", [None, AfterValidator(lambda it: it)])
def test_bug_4138_none_is_found_though_numbers_have_a_serializer(node: Harbor, rule: Any) -> None:
    serializer = PlainSerializer(float, return_type=float, when_used="unless-none")
    box = create_model("Box", weight=(Annotated[float | None, rule, serializer], None))
    yard = Table("yard", int, box, indexes=[Index("by", ["weight"])])
    node.load(yard, [(1, box()), (2, box(weight=9.5))])
    assert node.atomically(yard.by("by").equal(None).keys) == [1]


@pytest.mark.xfail(reason="a query's value passes no serializer", raises=AssertionError, strict=True)
def test_bug_4139_a_value_that_its_serializer_respells_is_found(node: Harbor) -> None:
    code = Annotated[int, PlainValidator(lambda it: int(str(it), 0)), PlainSerializer(hex)]
    seal = create_model("Seal", code=(code, ...))
    seals = Table("seals", int, seal, indexes=[Index("by", ["code"])])
    node.load(seals, [(1, seal(code=255))])
    assert node.atomically(seals.by("by").equal(255).keys) == [1]


def test_bug_3056_a_bound_that_no_key_could_have_is_refused(parties: tuple[Harbor, Ask]) -> None:
    guest, ask = parties
    guest.load(Table("tides", datetime, int), [(NOON + timedelta(hours=hour), hour) for hour in range(3)])
    assert ask("TABLE.RANGE", "tides", "FROM", '"2030-01-31T20:30:00.123456+08:00"').split()[1::2] == [
        "1",
        "2",
    ]
    for bound in "2030-01-31T20:30:00.123456789+08:00", "2030-01-31T20:30+08:00":
        assert "at most 6 digits" in ask("TABLE.RANGE", "tides", "FROM", json.dumps(bound))


@dataclass
class OldJob:
    ship: str


@dataclass
class Job:
    ship: str
    priority: int = 0


def jobs_of_two_ages(node: Harbor, *, optional: bool = True) -> Table[int, Job]:
    node.load(Table("jobs", int, OldJob), [(key, OldJob("Aurora")) for key in range(0, 60, 2)])
    jobs = Table("jobs", int, Job, indexes=[Index("by", ["priority"], optional=optional)])
    node.load(Table("jobs", int, Job), [(key, Job("Borealis", key % 3)) for key in range(1, 60, 2)])
    node.build_indexes(jobs)
    return jobs


def test_bug_3050_pages_have_each_row_once_whatever_it_reads_back_as(node: Harbor) -> None:
    by_priority = jobs_of_two_ages(node).by("by")
    for query in by_priority, by_priority.reverse(), by_priority.equal(None):
        assert paged(node, query) == node.atomically(query.keys)


@pytest.mark.xfail(reason="`after` is not told where the row was", raises=AssertionError, strict=False)
def test_bug_4131_a_page_goes_on_after_an_older_row_that_was_removed(node: Harbor) -> None:
    jobs = jobs_of_two_ages(node)
    page = node.atomically(jobs.by("by").limit(7).rows)
    node.atomically(lambda tx: jobs.remove_all(tx, [key for key, _ in page]))
    assert node.atomically(jobs.by("by").after(*page[-1]).count) == 53


def test_bug_3055_an_index_is_as_optional_as_it_was_last_built(node: Harbor) -> None:
    jobs = jobs_of_two_ages(node)
    strict = Table("jobs", int, Job, indexes=[Index("by", ["priority"])])
    with pytest.raises(TableError, match="the row 0 has no field `priority`"):
        node.build_indexes(strict)
    assert node.atomically(jobs.by("by").count) == 60
    node.atomically(lambda tx: jobs.extend(tx, [(key, replace(it)) for key, it in jobs.range().rows(tx)]))
    node.build_indexes(strict)
    assert node.atomically(strict.by("by").equal(0).count) == 40

    def store_old_row() -> bool:
        return node.atomically(lambda tx: Table("jobs", int, OldJob).insert(tx, 60, OldJob("Aurora")))

    with pytest.raises(TableError, match="declare the index optional"):
        store_old_row()
    node.build_indexes(jobs)
    assert store_old_row()
