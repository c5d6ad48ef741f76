"""Keys, and the types of what is stored under them."""

from typing import Any, Generic, TypeVar, overload

from ._codec import Codec, Upgrades

T = TypeVar("T")


def key_bytes(key: str | bytes) -> bytes:
    if isinstance(key, str):
        return key.encode()
    if isinstance(key, bytes):
        return bytes(key)
    raise TypeError(f"a key is a str or bytes, not {type(key).__name__}")


class Named:
    """Anything that has a key, and so can be declared in `reads` and `writes`. Making one touches nothing."""

    __slots__ = ("key",)
    _IN_PLACE_OF_AN_OBJECT = "pass its `key`"

    def __init__(self, key: str | bytes) -> None:
        self.key = key_bytes(key)

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.key.decode(errors='backslashreplace')!r})"


class Object(Named, Generic[T]):
    """A key, and the type of what is stored under it.

    The type may be `int`, `float`, `bool`, `str`, `bytes`, a dataclass, a Pydantic model, an enum, or lists, tuples, sets,
    dicts and unions of those. With no type, values are plain data, as in JSON.

    A `get` succeeds only if writing the value back would keep all that is stored, and a `set` only if a `get` would
    return an equal value. Otherwise they raise `EncodingError`. So a type may gain a field that has a default, and
    any other change is declared:

    upgrade_from: Older types, each with a function from it to this one. A type that fits exactly is tried before
        one that adds fields, and among equals the first, beginning with this one.
    or_unchecked: As a last resort, takes whatever `msgspec` makes of the data. The next `set` erases what that skips.
    """

    __slots__ = ("_codec",)

    @overload
    def __init__(
        self,
        key: str | bytes,
        type: type[T],
        *,
        upgrade_from: Upgrades[T] | None = ...,
        or_unchecked: bool = ...,
    ) -> None: ...
    @overload
    def __init__(
        self: "Object[Any]",
        key: str | bytes,
        type: object = ...,
        *,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> None: ...
    def __init__(
        self,
        key: str | bytes,
        type: object = Any,
        *,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> None:
        super().__init__(key)
        self._codec: Codec[T] = Codec(self.key, type, upgrade_from, or_unchecked)


Key = Named | str | bytes


def as_object(object: "Object[T] | Key") -> Object[T]:
    if isinstance(object, Object):
        return object
    if isinstance(object, Named):
        raise TypeError(f"{object!r} is not an Object: {object._IN_PLACE_OF_AN_OBJECT}")
    return Object(object)


def key_of(key: Key) -> bytes:
    return key.key if isinstance(key, Named) else key_bytes(key)


def key_list(keys: Any) -> list[bytes]:
    if isinstance(keys, (str, bytes)):
        raise TypeError(f"expected a list of keys, such as [{keys!r}]")
    return [*map(key_of, keys)]
