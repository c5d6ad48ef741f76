"""The keys of maps.

As in Rust, all stored ints sort before all stored floats. Python takes `14` and `14.0` for one number, and expects one
order. So each place in a key holds one kind: floats if `float` is the only number that its type names, and else ints.

A float in the place of an int is a *stray*. None is inserted, but another handle or program may have stored some.
"""

from collections.abc import Iterator
from typing import Any, TypeVar

from msgspec import inspect

from ._codec import Codec, Misfit, convert, fetch, store, to_plain, unchanged
from ._compare import SCALARS

T = TypeVar("T")

_TAKE_INTS = (inspect.IntType, inspect.AnyType, inspect.EnumType, inspect.LiteralType)
_RULE = "the numbers in a map's keys are floats where the type is `float`, and otherwise ints"
# The order in which kinds of key are stored, but with one place for all numbers.
_RANKS = {bool: 0, int: 1, float: 1, bytes: 2, str: 3, list: 4}


class KeyCodec(Codec[T]):
    """Keys must be plain already: as text, a `datetime` would sort wrongly."""

    __slots__ = ("_options",)
    _options: list[inspect.Type]

    def encode(self, value: T) -> Any:
        if self._is_as_stored(value):
            return value
        try:
            plain = fetch(store(convert(value, self._type)))
            # Only its fields count, so a `NamedTuple` and a tuple may stand for each other.
            unchanged(_with_tuples(value), _with_tuples(convert(_with_tuples(plain), self._type)))
        except Misfit as problem:
            raise self._error(problem) from None
        return plain

    def decode(self, plain: Any) -> T:
        key: T = plain
        if not self._is_as_stored(plain):
            try:
                key = convert(_with_tuples(plain), self._type)
                # Nothing may be added, and no int become a float: it would be another key.
                if store(to_plain(key)) != store(plain):
                    raise Misfit(f"the stored key {plain!r} would be written back as {key!r}")
            except Misfit as problem:
                raise self._error(problem) from None
        return key

    def strays(self, *keys: Any) -> list[float]:
        """Of keys in their stored form."""
        return [stray for key in keys for path, stray in _floats(key, ()) if not self._takes_floats(path)]

    def refuse(self, strays: list[float]) -> None:
        if strays:
            raise self._error(f"{_RULE}; found {strays[0]!r}")

    def _is_as_stored(self, key: Any) -> bool:
        return type(key) in SCALARS and (self._type is Any or self._type is type(key))

    def _takes_floats(self, path: tuple[int, ...]) -> bool:
        if not hasattr(self, "_options"):
            self._options = [*_options(inspect.type_info(self._type))]
        types = self._options
        for index in path:
            types = [option for type in types for field in _field(type, index) for option in _options(field)]
        takes_ints = any(isinstance(type, _TAKE_INTS) for type in types)
        return not takes_ints and any(isinstance(type, inspect.FloatType) for type in types)


def order(plain: Any) -> tuple[int, Any]:
    """Sorts keys in their stored form, with ints and floats by value."""
    return _RANKS[type(plain)], [*map(order, plain)] if isinstance(plain, list) else plain


def _floats(plain: Any, path: tuple[int, ...]) -> Iterator[tuple[tuple[int, ...], float]]:
    if isinstance(plain, float):
        yield path, plain
    elif isinstance(plain, list):
        for index, field in enumerate(plain):
            yield from _floats(field, (*path, index))


def _options(type: inspect.Type) -> Iterator[inspect.Type]:
    """The members of a union, or else the type itself."""
    if isinstance(type, inspect.Metadata):
        yield from _options(type.type)
    elif isinstance(type, inspect.UnionType):
        for option in type.types:
            yield from _options(option)
    else:
        yield type


def _field(type: inspect.Type, index: int) -> Iterator[inspect.Type]:
    """One field's type, if `type` is that of a tuple."""
    if isinstance(type, inspect.CollectionType):
        yield type.item_type
    elif isinstance(type, inspect.TupleType) and index < len(type.item_types):
        yield type.item_types[index]
    elif isinstance(type, inspect.NamedTupleType) and index < len(type.fields):
        yield type.fields[index].type


def _with_tuples(plain: Any) -> Any:
    return tuple(map(_with_tuples, plain)) if isinstance(plain, (list, tuple)) else plain
