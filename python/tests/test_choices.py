"""Whichever declared type stored a value, and whatever options the types have, a read gives its meaning or an error."""

import itertools
from dataclasses import dataclass
from typing import Any, TypedDict

import msgspec
import pytest

from harbor import EncodingError, Harbor, Map, Object, Queue, Tx


@pytest.mark.parametrize("old_omits, new_omits", [*itertools.product([False, True], repeat=2)])
def test_an_omitted_default_hides_no_upgrade(node: Harbor, old_omits: bool, new_omits: bool) -> None:
    Old: Any = msgspec.defstruct("Old", [("ship", str), ("hours", int, 2)], omit_defaults=old_omits)
    New: Any = msgspec.defstruct("New", [("ship", str), ("minutes", int, 0)], omit_defaults=new_omits)
    calls = Queue("calls", New, upgrade_from={Old: lambda old: New(old.ship, old.hours * 60)})

    def body(tx: Tx) -> list[Any]:
        refused = []
        for hours in range(4):
            meant = New("Aurora", hours * 60)
            for stored in Old("Aurora", hours), meant:
                calls.clear(tx)
                Queue("calls", type(stored)).push_back(tx, stored)
                try:
                    assert calls.range(tx) == [meant]
                except EncodingError:
                    refused.append(stored)
        return refused

    assert node.atomically(body) == ([New("Aurora"), Old("Aurora")] if old_omits and new_omits else [])
    if old_omits and new_omits:
        with pytest.raises(EncodingError, match="more than one of the declared types"):
            node.atomically(lambda tx: calls.push_back(tx, New("Aurora")))


def test_a_record_with_slots_is_not_taken_for_the_dict_before_it(node: Harbor) -> None:
    class Base:
        pass

    @dataclass(slots=True)
    class Stay(Base):
        minutes: int
        pilot: str | None = None

    stay = Object("stay", Stay, upgrade_from={dict[str, Any]: lambda old: Stay(old.get("hours", 0) * 60)})

    def body(tx: Tx) -> None:
        tx.set("stay", {"hours": 2})
        assert tx.get(stay) == Stay(120)
        tx.set(stay, Stay(90))
        read = tx.get(stay, Stay(0))
        read.pilot = "Ada"
        tx.set(stay, read)
        assert tx.get(stay) == Stay(90, "Ada")

    node.atomically(body)


def test_a_typed_dict_names_its_fields_as_a_record_does(node: Harbor) -> None:
    class Old(TypedDict):
        row: int

    @dataclass
    class New:
        row: int
        meal: str | None = None

    seat = Object("seat", New, upgrade_from={Old: lambda old: New(old["row"], "fish")})
    node.atomically(lambda tx: tx.set("seat", {"row": 7}))
    assert node.atomically(lambda tx: tx.get(seat)) == New(7, "fish")


def test_equal_keys_are_one_whichever_kind_of_number_each_handle_names(node: Harbor) -> None:
    ints, floats = Map("slots", tuple[str, int], str), Map("slots", tuple[str, float], str)

    def body(tx: Tx) -> None:
        floats.extend(tx, [(("quay", 14), "Aurora"), (("quay", 15), "Borealis")])
        assert ints.get(tx, ("quay", 14)) == "Aurora"
        with pytest.raises(EncodingError):
            ints.range(tx, ("quay", 9), ("quay", 18))
        assert not ints.insert(tx, ("quay", 14), "Calypso")
        assert ints.extend(tx, [(("quay", 15), "Delphi"), (("quay", 16), "Electra")]) == 1
        assert [ship for _, ship in floats.range(tx)] == ["Calypso", "Delphi", "Electra"]

    node.atomically(body)


def test_an_older_types_own_check_fails_no_present_value(node: Harbor) -> None:
    @dataclass
    class Old:
        hours: int = 0

        def __post_init__(self) -> None:
            assert self.hours > 0

    @dataclass
    class New:
        minutes: int

    stays = Queue("stays", New, upgrade_from={Old: lambda old: New(old.hours * 60)})
    node.atomically(lambda tx: stays.push_back(tx, New(90)))
    assert node.atomically(stays.range) == [New(90)]


def test_an_extension_deletes_neither_of_two_stored_spellings(node: Harbor) -> None:
    slots: Map[float, str] = Map("slots")

    def body(tx: Tx) -> None:
        for key, ship in (14, "Aurora"), (14.0, "Borealis"):
            slots._ask(tx, "insert", key, ship)
        assert slots.extend(tx, [(14, "Calypso")]) == 0
        assert [ship for _, ship in slots.range(tx)] == ["Calypso", "Borealis"]

    node.atomically(body)


def test_an_older_dict_takes_no_value_of_the_record_that_came_after_it(node: Harbor) -> None:
    @dataclass
    class Second:
        minutes: int

    @dataclass
    class Third:
        minutes: int
        pilot: str | None = None

    first: Any = {dict[str, Any]: lambda old: Third(old.get("hours", 0) * 60)}
    both = Object("stay", Third, upgrade_from={**first, Second: lambda old: Third(old.minutes)})
    node.atomically(lambda tx: tx.set(Object("stay", Second), Second(90)))
    assert node.atomically(lambda tx: tx.get(both)) == Third(90)
    with pytest.raises(EncodingError, match="more than one of the declared types"):
        node.atomically(lambda tx: tx.get(Object("stay", Third, upgrade_from=first)))
