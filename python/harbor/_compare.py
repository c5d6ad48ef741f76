"""Noticing that `msgspec` has changed a value to fit a type.

It goes by the names of fields, and not by classes. It rounds an `int` to a `float`, and merges equal items of a set.
"""

import copy
import dataclasses
from collections import OrderedDict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from itertools import chain, repeat
from types import GenericAlias
from typing import Any, get_origin

import msgspec
from msgspec import inspect

from ._types import annotation, options

BINARY = (bytes, bytearray)
_MISSING = object()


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


# Some stored data, what it was read as, and the type that was declared for it.
_Part = tuple[Any, Any, inspect.Type]


def is_coerced(stored: Any, value: Any, type: inspect.Type) -> bool:
    """Whether reading `stored` as `value` has rounded a number, or dropped an item or a key. Fields may come and go."""
    if stored is value:
        return False
    if isinstance(stored, int):
        return isinstance(value, float) and float(stored) != stored
    if not isinstance(stored, (list, tuple, dict)):
        return False
    for option in options(type):
        if _is_class_of(option, value):
            parts = (
                _entries(stored, value, option) if isinstance(stored, dict) else _items(stored, value, option)
            )
            if parts is None or any(is_coerced(*part) for part in parts):
                return True
    return False


def _is_class_of(type: inspect.Type, value: Any) -> bool:
    """A union may have several tagged structs."""
    if isinstance(type, (inspect.DataclassType, inspect.StructType, inspect.NamedTupleType)):
        return isinstance(value, get_origin(type.cls) or type.cls)
    if isinstance(type, (inspect.CollectionType, inspect.TupleType)):
        return isinstance(value, (list, tuple, set, frozenset))
    return isinstance(value, Mapping) and (
        isinstance(type, inspect.TypedDictType) or hasattr(type, "key_type")
    )


def _items(stored: Sequence[Any], value: Any, type: Any) -> Iterable[_Part] | None:
    """`None` if one was dropped."""
    if isinstance(type, inspect.CollectionType):
        types: Iterable[inspect.Type] = repeat(type.item_type)
    elif isinstance(type, inspect.TupleType):
        types = type.item_types
    elif isinstance(type, inspect.NamedTupleType) or getattr(type, "array_like", False):
        types = [field.type for field in type.fields]
        stored = stored if getattr(type, "tag", None) is None else stored[1:]
        value = [_field(item, value, field)[1] for item, field in zip(stored, type.fields)]
    else:
        return []
    if len(value) < len(stored):
        return None
    if isinstance(value, (set, frozenset)):
        if not isinstance(type, (inspect.SetType, inspect.FrozenSetType)):
            return []
        # A set has lost their order, so they are read once more.
        items: Any = GenericAlias(list, annotation(type.item_type))
        value = msgspec.convert(stored, items, builtin_types=BINARY)
    return zip(stored, value, types)


def _entries(stored: dict[Any, Any], value: Any, type: Any) -> Iterable[_Part] | None:
    """`None` if two keys have become one."""
    if hasattr(type, "key_type"):
        keys = zip(stored, value, repeat(type.key_type))
        values = zip(stored.values(), value.values(), repeat(type.value_type))
        return None if len(value) < len(stored) else chain(keys, values)
    fields = [field for field in getattr(type, "fields", []) if field.encode_name in stored]
    return [_field(stored[field.encode_name], value, field) for field in fields]


def _field(stored: Any, owner: Any, field: inspect.Field) -> _Part:
    """What a `__post_init__` makes of a field is on purpose. So there the field is read once more, by itself."""
    if hasattr(owner, "__post_init__") or hasattr(owner, "__attrs_post_init__"):
        # The code of the classes within may change the data, or may have done so, and then fail.
        with suppress(Exception):
            value = msgspec.convert(copy.deepcopy(stored), annotation(field.type), builtin_types=BINARY)
            return stored, value, field.type
    value = owner.get(field.name) if isinstance(owner, Mapping) else getattr(owner, field.name, None)
    return stored, value, field.type
