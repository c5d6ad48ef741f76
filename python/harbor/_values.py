"""Keys, and the types of what is stored under them.

The native half knows only plain data. `msgspec` turns dataclasses, enums and the like into that, and back.
"""

import re
import reprlib
from typing import Any, Generic, TypeVar, overload

import msgspec

from ._compare import BINARY, is_coerced, is_same
from ._errors import EncodingError
from ._types import describe

T = TypeVar("T")

# As for Redis's INCR, a number has one spelling.
_DIGITS = re.compile("0|-?[1-9][0-9]{0,38}")


def key_bytes(key: str | bytes) -> bytes:
    if isinstance(key, str):
        return key.encode()
    if isinstance(key, bytes):
        return bytes(key)
    raise TypeError(f"a key is a str or bytes, not {type(key).__name__}")


def _with_lists(plain: Any) -> Any:
    """As the store gives it back: with lists for tuples, except in the keys of a dict."""
    if isinstance(plain, (list, tuple)):
        return list(map(_with_lists, plain))
    return dict(zip(plain, map(_with_lists, plain.values()))) if isinstance(plain, dict) else plain


class Codec(Generic[T]):
    """Turns values of one type into plain data, and back. With `Any`, they must be plain already."""

    __slots__ = ("_what", "_type")

    def __init__(self, what: object, type: Any) -> None:
        self._what, self._type = what, type

    def encode(self, value: T) -> Any:
        """Refuses a value that would not read back the same."""
        if self._type is bytes and isinstance(value, BINARY):
            # Text is stored as its bare bytes, as is a Redis string or a `Vec<u8>`.
            try:
                return value.decode()
            except UnicodeDecodeError:
                return value
        if self._type is Any or (self._type in (int, str) and type(value) is self._type):
            return value
        # What is stored is what was read back. So an `int` in the place of a `float` becomes one, as Rust needs.
        return self._to_plain(self._unchanged(value, self._convert(self._to_plain(value))))

    def decode(self, plain: Any) -> T:
        value: Any = plain
        if self._type is Any or (self._type in (int, str, bytes) and type(plain) is self._type):
            pass
        # Redis knows only strings, so these three are one to it.
        elif self._type is int and isinstance(plain, str) and _DIGITS.fullmatch(plain):
            value = int(plain)
        elif self._type in (str, bytes) and type(plain) in (str, int):
            value = str(plain) if self._type is str else str(plain).encode()
        else:
            value = self._read(plain)
        result: T = value
        return result

    def _unchanged(self, value: T, back: T) -> T:
        if not is_same(value, back):
            raise self._misfit(f"{reprlib.repr(value)} would read back as {reprlib.repr(back)}")
        return back

    def _read(self, plain: Any) -> T:
        value = self._convert(plain)
        if is_coerced(plain, value, describe(self._type)):
            raise self._misfit("a number would be rounded, or an item dropped")
        return value

    def _to_plain(self, value: T) -> Any:
        try:
            return _with_lists(msgspec.to_builtins(value, builtin_types=BINARY))
        except (msgspec.MsgspecError, TypeError, RecursionError) as problem:
            raise self._misfit(problem) from None

    def _convert(self, plain: Any) -> T:
        try:
            value: T = msgspec.convert(plain, self._type, builtin_types=BINARY)
        except (msgspec.MsgspecError, TypeError) as problem:
            raise self._misfit(problem) from None
        return value

    def _misfit(self, problem: object) -> EncodingError:
        what = self._what.decode(errors="replace") if isinstance(self._what, bytes) else self._what
        return EncodingError(f"{what!r} does not fit its type: {problem}")


class Named:
    """Anything that has a key, and so can be declared in `reads` and `writes`. Making one touches nothing."""

    __slots__ = ("key",)

    def __init__(self, key: str | bytes) -> None:
        self.key = key_bytes(key)

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.key.decode(errors='backslashreplace')!r})"


class Object(Named, Generic[T]):
    """A key, and the type of what is stored under it.

    The type may be `int`, `float`, `bool`, `str`, `bytes`, a dataclass, an enum, or lists, tuples, sets, dicts and
    unions of those. It is checked at each `get` and `set`. With no type, values are plain data, as in JSON.
    """

    __slots__ = ("_codec",)

    @overload
    def __init__(self, key: str | bytes, type: type[T]) -> None: ...
    @overload
    def __init__(self: "Object[Any]", key: str | bytes, type: object = ...) -> None: ...
    def __init__(self, key: str | bytes, type: object = Any) -> None:
        super().__init__(key)
        self._codec: Codec[T] = Codec(self.key, type)


Key = Named | str | bytes


def as_object(object: "Object[T] | str | bytes") -> Object[T]:
    return object if isinstance(object, Object) else Object(object)


def key_list(keys: Any) -> list[bytes]:
    if isinstance(keys, (str, bytes)):
        raise TypeError(f"expected a list of keys, such as [{keys!r}]")
    return [key.key if isinstance(key, Named) else key_bytes(key) for key in keys]
