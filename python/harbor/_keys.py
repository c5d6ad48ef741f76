"""The keys of maps, as stored data and back. `_order.py` sorts them."""

from contextlib import suppress
from datetime import date, datetime, timezone
from types import GenericAlias
from typing import Any, TypeVar, get_args, get_origin
from uuid import UUID

from ._codec import Codec, Misfit, convert, fetch, store, to_plain, unchanged
from ._compare import SCALARS
from ._order import one_type, order

T = TypeVar("T")


class KeyCodec(Codec[T]):
    """Keys are plain data, but for times, dates and UUIDs. Those are stored as text that sorts as they do."""

    __slots__ = ()

    def encode(self, value: T) -> Any:
        if self._is_as_stored(value):
            return value
        try:
            plain = fetch(store(_spelled(_normal(convert(value, self._type)))))
            _came_back(_normal(value), _with_tuples(convert(_with_tuples(plain), self._type)))
        except Misfit as problem:
            raise self._error(problem) from None
        return plain

    def encode_bound(self, value: Any) -> Any:
        """Of a range. It may be the first few fields of a tuple, which sort before all keys that begin with them."""
        fields = get_args(self._type) if get_origin(self._type) is tuple else ()
        if isinstance(value, tuple) and len(value) < len(fields) and ... not in fields:
            return KeyCodec[Any](self._what, GenericAlias(tuple, fields[: len(value)])).encode(value)
        return self.encode(value)

    def decode(self, plain: Any) -> T:
        key: T = plain
        if not self._is_as_stored(plain):
            try:
                key = convert(plain, self._type)
                # Nothing may be added, and no number rounded: it would be another key.
                if order(to_plain(_spelled(key))) != order(plain):
                    raise Misfit(f"the stored key {plain!r} would be written back as {_spelled(key)!r}")
            except Misfit as problem:
                raise self._error(problem) from None
        return key

    def _are_as_stored(self, plains: list[Any]) -> bool:
        return (kind := one_type(plains)) is not None and bool(kind == self._type)

    def _decode_batch(self, plains: list[Any]) -> list[T]:
        with suppress(Misfit):
            keys: list[T] = convert(plains, GenericAlias(list, self._type))
            again = [*map(_spelled, keys)]
            # To `==` alone, `True` is `1`.
            if again == plains and (kind := one_type(again)) and kind == one_type(plains):
                return keys
        return [self.decode(plain) for plain in plains]

    def _is_as_stored(self, key: Any) -> bool:
        return type(key) in SCALARS and (self._type is Any or self._type is type(key))


def _normal(key: Any) -> Any:
    """Only what counts in a key: a `NamedTuple`'s fields, and a time's instant. Refuses what no key can hold."""
    if isinstance(key, (list, tuple)):
        return tuple(map(_normal, key))
    if isinstance(key, datetime):
        return key if key.utcoffset() is None else _in_utc(key)
    if isinstance(key, (str, float, bytes, bytearray, date, UUID)) or hasattr(key, "__index__"):
        return key
    raise Misfit(
        f"a map's key cannot hold a {type(key).__name__}; "
        "it is an int, float, bool, str, bytes, datetime, date or UUID, or a tuple of those"
    )


def _spelled(key: Any) -> Any:
    """With each time, date and UUID as its one text, which has a fixed width."""
    if isinstance(key, (list, tuple)):
        return tuple(map(_spelled, key))
    if isinstance(key, datetime):
        if key.utcoffset() is None:
            return datetime.isoformat(key, "T", "microseconds")
        return datetime.isoformat(_in_utc(key), "T", "microseconds").replace("+00:00", "Z")
    return str(key) if isinstance(key, (date, UUID)) else key


def _in_utc(time: datetime) -> datetime:
    try:
        return time.astimezone(timezone.utc)
    except OverflowError:
        raise Misfit(f"in UTC, {time} is outside the years 1 to 9999") from None


def _came_back(key: Any, back: Any) -> None:
    if isinstance(key, tuple) and isinstance(back, tuple) and len(key) == len(back):
        for pair in zip(key, back):
            _came_back(*pair)
    elif isinstance(key, (date, UUID)) and isinstance(back, str):
        name = type(key).__name__
        raise Misfit(
            f"a {name} would read back as a str; name it in the type of the keys, as in Map(key, {name})"
        )
    else:
        unchanged(key, back)


def _with_tuples(plain: Any) -> Any:
    return tuple(map(_with_tuples, plain)) if isinstance(plain, (list, tuple)) else plain
