"""The keys of maps.

As in Rust, all stored ints sort before all stored floats. Python takes `14` and `14.0` for one number, and expects one
order. So each place in a key holds one kind: floats if `float` is the only number that its type names, and else ints.
"""

from collections.abc import Iterator
from typing import Any, TypeVar

from msgspec import inspect

from ._types import describe, options
from ._values import Codec

T = TypeVar("T")

_TAKE_INTS = (inspect.IntType, inspect.AnyType, inspect.EnumType, inspect.LiteralType)


class KeyCodec(Codec[T]):
    """Keys must be plain already: as text, a `datetime` would sort wrongly."""

    __slots__ = ()

    def encode(self, value: T) -> Any:
        key = self._convert(value)
        # Only its fields count, so a `NamedTuple` and a tuple may stand for each other.
        self._unchanged(_with_tuples(value), _with_tuples(key))
        self._check_numbers(key, [*options(describe(self._type))])
        return key

    def decode(self, plain: Any) -> T:
        key = self._convert(_with_tuples(plain))
        self._check_numbers(plain, [*options(describe(self._type))])
        return key

    def _check_numbers(self, key: Any, types: list[inspect.Type]) -> None:
        if isinstance(key, (list, tuple)):
            for index, field in enumerate(key):
                self._check_numbers(field, [it for type in types for it in _field(type, index)])
        elif isinstance(key, (int, float)) and not isinstance(key, bool):
            takes_floats = any(isinstance(type, inspect.FloatType) for type in types)
            takes_ints = any(isinstance(type, _TAKE_INTS) for type in types)
            if isinstance(key, float) != (takes_floats and not takes_ints):
                rule = "the numbers in a map's keys are floats where the type is `float`, and otherwise ints"
                raise self._misfit(f"{rule}; found {key!r}")


def _field(type: inspect.Type, index: int) -> Iterator[inspect.Type]:
    """What one field may be, if `type` is that of a tuple."""
    if isinstance(type, inspect.CollectionType):
        yield from options(type.item_type)
    elif isinstance(type, inspect.TupleType) and index < len(type.item_types):
        yield from options(type.item_types[index])
    elif isinstance(type, inspect.NamedTupleType) and index < len(type.fields):
        yield from options(type.fields[index].type)


def _with_tuples(plain: Any) -> Any:
    return tuple(map(_with_tuples, plain)) if isinstance(plain, (list, tuple)) else plain
