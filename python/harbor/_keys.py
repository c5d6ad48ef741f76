"""The keys of maps, as stored data and back. `_order.py` sorts them."""

from collections.abc import Iterator
from typing import Any, TypeVar

from msgspec import inspect

from ._codec import Codec, Misfit, convert, fetch, store, to_plain, unchanged
from ._compare import SCALARS
from ._order import Path, order

T = TypeVar("T")

# `object`, like any class that `msgspec` does not know, takes its instances as they are.
_OPEN = (inspect.AnyType, inspect.CustomType)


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
                # Nothing may be added, and no number rounded: it would be another key.
                if order(to_plain(key)) != order(plain):
                    raise Misfit(f"the stored key {plain!r} would be written back as {key!r}")
            except Misfit as problem:
                raise self._error(problem) from None
        return key

    def _is_as_stored(self, key: Any) -> bool:
        return type(key) in SCALARS and (self._type is Any or self._type is type(key))

    def takes_floats(self, path: Path) -> bool:
        if not hasattr(self, "_options"):
            self._options = [*_options(inspect.type_info(self._type))]
        types = self._options
        for index in path:
            types = [option for type in types for field in _field(type, index) for option in _options(field)]
        return any(isinstance(type, (inspect.FloatType, *_OPEN)) for type in types)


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
    if isinstance(type, _OPEN):
        yield type
    elif isinstance(type, inspect.CollectionType):
        yield type.item_type
    elif isinstance(type, inspect.TupleType) and index < len(type.item_types):
        yield type.item_types[index]
    elif isinstance(type, inspect.NamedTupleType) and index < len(type.fields):
        yield type.fields[index].type


def _with_tuples(plain: Any) -> Any:
    return tuple(map(_with_tuples, plain)) if isinstance(plain, (list, tuple)) else plain
