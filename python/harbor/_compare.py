"""Whether a value has read back equal.

It is `==`, but for what that gets wrong here: a NaN equals a NaN, a tuple equals the list that it is stored as, and a
record is equal by its class and all its fields, though its own `==` may leave some out or go by identity.
"""

import dataclasses
import functools
from collections import OrderedDict
from collections.abc import Callable, Hashable
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from typing import Any
from uuid import UUID

from ._models import is_model

SCALARS = frozenset({type(None), bool, int, float, str, bytes})
_MISSING = object()


def is_same(value: Any, back: Any) -> bool:
    kind: Any = type(value)
    if kind in SCALARS:
        return bool(value == back or (value != value and back != back))
    if (fields := field_getter(kind)) is not None:
        return kind is type(back) and _are_same(fields(value), fields(back))
    if isinstance(value, (list, tuple)):
        is_alike = kind is type(back) or (type(back) in (list, tuple) and _is_only_a(type(back), value))
        return is_alike and _are_same([*value], [*back])
    if isinstance(value, dict):
        is_alike = isinstance(back, dict) and _is_only_a(dict, value)
        if not is_alike or (keys := _partners(value, back)) is None:
            return False
        is_in_order = not isinstance(value, OrderedDict) or keys == [*back]
        return is_in_order and _are_same([*value.values()], [*map(back.get, keys)])
    if isinstance(value, (set, frozenset)):
        is_alike = isinstance(back, (set, frozenset)) and _is_only_a(set, value)
        return is_alike and _partners(value, back) is not None
    return bool(value == back or (value != value and back != back))


def flat_copier(kind: Any) -> Callable[[Any], Any] | None:
    """For a dataclass, what copies a *flat* record, and gives `None` for any other value.

    That is one with just its fields, all of which cannot change, and are the same if they are `==`.
    """
    if not isinstance(kind, type) or not dataclasses.is_dataclass(kind) or hasattr(kind, "__slots__"):
        return None
    names, known = (
        {field.name for field in dataclasses.fields(kind)},
        {*SCALARS, datetime, date, UUID, Decimal},
    )

    def copy(value: Any) -> Any:
        if type(value) is not kind or (fields := value.__dict__).keys() != names:
            return None
        if not known.issuperset(map(type, fields.values())):
            known.update(type(it) for it in fields.values() if isinstance(it, Enum))
            return None
        record = object.__new__(kind)
        record.__dict__.update(fields)
        return record

    return copy


def _are_same(values: list[Any], backs: list[Any]) -> bool:
    if SCALARS.issuperset(map(type, values)) and values == backs:
        return True
    return len(values) == len(backs) and all(map(is_same, values, backs))


def _is_only_a(base: Any, value: Any) -> bool:
    """Whether a collection, by its own `==`, equals a built-in one with the same items."""
    return type(value) in (list, tuple, dict, set, frozenset) or bool(value == base(value))


def _partners(value: Any, back: Any) -> list[Any] | None:
    """For each member of a set, or key of a dict, its own counterpart in `back`. `None` if any on either side has none."""
    if len(value) != len(back):
        return None
    if SCALARS.issuperset(map(type, value)) and all(map(back.__contains__, value)):
        return [*value]
    free: dict[int, list[Any]] = {}
    for other in back:
        free.setdefault(_outline(other), []).append(other)
    partners = []
    for member in value:
        alike = free.get(_outline(member), [])
        at = next((at for at in reversed(range(len(alike))) if is_same(member, alike[at])), None)
        if at is None:
            return None
        partners.append(alike.pop(at))
    return partners


def _outline(member: Any) -> int:
    """A hash that members share if they are the same. Their own is by identity for a NaN, and for some records."""
    kind: Any = type(member)
    if (fields := field_getter(kind)) is not None:
        return hash((*map(_outline, fields(member)),))
    if isinstance(member, (list, tuple)):
        return hash((*map(_outline, member),))
    if isinstance(member, (set, frozenset, dict)):
        return hash(frozenset(map(_outline, member)))
    if isinstance(member, bytearray):
        return hash(bytes(member))
    return hash(member) if isinstance(member, Hashable) and member == member else 0


@functools.lru_cache
def field_getter(kind: Any) -> Callable[[Any], list[Any]] | None:
    """For the class of a record, what gives its fields. One that was never set is `_MISSING`."""
    if dataclasses.is_dataclass(kind):
        names = [field.name for field in dataclasses.fields(kind)]
    elif hasattr(kind, "__struct_fields__"):
        names = [*kind.__struct_fields__]
    elif hasattr(kind, "__attrs_attrs__"):
        names = [field.name for field in kind.__attrs_attrs__]
    elif is_model(kind):
        names = [*kind.model_fields, "__pydantic_extra__", "__pydantic_private__"]
    else:
        return None
    return lambda record: [getattr(record, name, _MISSING) for name in names]
