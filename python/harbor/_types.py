"""What a declared type is made of, as `msgspec` sees it."""

import datetime
import decimal
import functools
import uuid
from collections.abc import Iterator
from typing import Any, Literal, Union

from msgspec import inspect

_SCALARS: dict[type, Any] = {
    inspect.NoneType: None,
    inspect.BoolType: bool,
    inspect.IntType: int,
    inspect.FloatType: float,
    inspect.StrType: str,
    inspect.BytesType: bytes,
    inspect.ByteArrayType: bytearray,
    inspect.DateTimeType: datetime.datetime,
    inspect.DateType: datetime.date,
    inspect.TimeType: datetime.time,
    inspect.TimeDeltaType: datetime.timedelta,
    inspect.UUIDType: uuid.UUID,
    inspect.DecimalType: decimal.Decimal,
}
_COLLECTIONS = {inspect.ListType: list, inspect.SetType: set, inspect.FrozenSetType: frozenset}

_remembered = functools.lru_cache(inspect.type_info)


def describe(type: Any) -> inspect.Type:
    try:
        return _remembered(type)
    except TypeError:
        # It cannot be hashed.
        return inspect.type_info(type)


def options(type: inspect.Type) -> Iterator[inspect.Type]:
    """The members of a union, or else the type itself."""
    if isinstance(type, inspect.Metadata):
        yield from options(type.type)
    elif isinstance(type, inspect.UnionType):
        for option in type.types:
            yield from options(option)
    else:
        yield type


def annotation(type: inspect.Type) -> Any:
    """The reverse of `describe`. It leaves out constraints."""
    generic: Any
    parts: Any
    if isinstance(type, inspect.Metadata):
        return annotation(type.type)
    if isinstance(type, inspect.UnionType):
        generic, parts = Union, map(annotation, type.types)
    elif isinstance(type, inspect.LiteralType):
        generic, parts = Literal, type.values
    elif isinstance(type, inspect.TupleType):
        generic, parts = tuple, map(annotation, type.item_types)
    elif isinstance(type, inspect.VarTupleType):
        generic, parts = tuple, [annotation(type.item_type), ...]
    elif isinstance(type, inspect.CollectionType):
        generic, parts = _COLLECTIONS[type.__class__], [annotation(type.item_type)]
    elif isinstance(type, inspect.DictType):
        generic, parts = dict, [annotation(type.key_type), annotation(type.value_type)]
    else:
        return getattr(type, "cls", _SCALARS.get(type.__class__, Any))
    return generic[tuple(parts)]
