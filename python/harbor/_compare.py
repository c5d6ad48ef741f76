"""Noticing that `msgspec` has changed a value to fit a type.

It goes by the names of fields, and not by classes. It rounds an `int` to a `float`, and merges equal items of a set.
"""

import dataclasses
import operator
from collections import Counter, OrderedDict, defaultdict
from datetime import datetime
from typing import Any

_MISSING = object()
_LENGTH = object()


def is_same(value: Any, back: Any) -> bool:
    """Whether `back` is all that `value` was. A class's own `==` may leave fields out, so it is not asked."""
    if value is back:
        return True
    if isinstance(value, (list, tuple)):
        # The stored form does not tell a tuple from a list.
        is_alike = type(value) is type(back) or {type(value), type(back)} == {list, tuple}
        return is_alike and len(value) == len(back) and all(map(is_same, value, back))
    if isinstance(value, dict):
        is_alike = isinstance(back, dict) and _has_same_members(value, back)
        is_alike = is_alike and (not isinstance(value, OrderedDict) or list(value) == list(back))
        return is_alike and all(is_same(item, back[key]) for key, item in value.items())
    if isinstance(value, (set, frozenset)):
        return isinstance(back, (set, frozenset)) and _has_same_members(value, back)
    if (names := _field_names(value)) is not None:
        pairs = ((getattr(value, name, _MISSING), getattr(back, name, _MISSING)) for name in names)
        return type(value) is type(back) and all(is_same(*pair) for pair in pairs)
    if isinstance(value, datetime) and isinstance(back, datetime) and value.utcoffset() == back.utcoffset():
        # In the hour that a zone repeats, its times are equal to none of another zone's.
        return value.replace(tzinfo=None) == back.replace(tzinfo=None)
    # A NaN is not equal even to itself.
    return bool(value == back or (value != value and back != back))


def _has_same_members(value: Any, back: Any) -> bool:
    members = {member: member for member in back}
    return len(value) == len(back) and all(is_same(it, members.get(it, _MISSING)) for it in value)


def _field_names(value: Any) -> list[str] | None:
    if dataclasses.is_dataclass(value):
        return [field.name for field in dataclasses.fields(value)]
    if hasattr(value, "__struct_fields__"):
        return list(value.__struct_fields__)
    if hasattr(value, "__attrs_attrs__"):
        return [field.name for field in value.__attrs_attrs__]
    return None


# For each path of field names, the numbers and the lengths that lie there.
_Places = defaultdict[tuple[object, ...], Counter[object]]


def is_coerced(stored: Any, again: Any) -> bool:
    """Compares stored data with what the value that was read from it would store, as Rust's `coercion.rs` does.

    Fields may come and go, but a place that both have must hold the same numbers. All items of a list share a place.
    """
    if stored == again:
        return False
    old: _Places = defaultdict(Counter)
    new: _Places = defaultdict(Counter)
    _note(old, (), stored)
    _note(new, (), again)
    return not all(_agrees(path, found, new[path]) for path, found in old.items())


def _agrees(path: tuple[object, ...], old: Counter[Any], new: Counter[Any]) -> bool:
    if path[-1:] == (_LENGTH,) and old.total() == new.total():
        # A `NamedTuple` is a list, which grows if it is given a field with a default.
        return all(map(operator.le, sorted(old.elements()), sorted(new.elements())))
    return old <= new or new <= old


def _note(places: _Places, path: tuple[object, ...], plain: Any) -> None:
    if isinstance(plain, (int, float)):
        places[path][plain if plain == plain else "nan"] += 1
    elif isinstance(plain, (list, tuple)):
        places[(*path, _LENGTH)][len(plain)] += 1
        for item in plain:
            _note(places, (*path, 0), item)
    elif isinstance(plain, dict):
        if keys := [key for key in plain if not isinstance(key, str)]:
            _note(places, (*path, 1), keys)
        for key, item in plain.items():
            _note(places, (*path, key if isinstance(key, str) else 2), item)
