"""A queue and an ordered map, for any transaction. The other end is `src/collections.rs`.

A small collection is one object, and an empty one is a missing key. A large one is split, so that an operation moves
and logs only what it touches. Keep the handle: it remembers where things were, which saves trips.
"""

import operator
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Generic, TypeVar, overload

from . import _native
from ._codec import Codec, Upgrades
from ._keys import KeyCodec
from ._order import Bound, ByValue, order
from ._tx import Tx
from ._values import Named

K = TypeVar("K")
T = TypeVar("T")
U = TypeVar("U")


class _Collection(Named):
    __slots__ = ("_handle",)
    _IN_PLACE_OF_AN_OBJECT = (
        "a collection has no one value to get, set, delete or follow. Use its own methods; "
        "to wait for a change, read it in a body and call `tx.retry()`, as `Queue.take_front` does"
    )
    _handle: _native.QueueHandle | _native.MapHandle | _native.TableHandle | _native.StreamHandle

    def clear(self, tx: Tx) -> None:
        """Removes all items, however many, at the cost of one. A table keeps its indexes."""
        self._ask(tx, "clear")

    def _ask(self, tx: Tx, *request: object) -> Any:
        return tx._ask("collection", self._handle, *request)


class Counted(_Collection):
    __slots__ = ()

    def len(self, tx: Tx) -> int:
        """This conflicts with whoever adds or removes anything."""
        return int(self._ask(tx, "len"))

    def is_empty(self, tx: Tx) -> bool:
        """This reads only the key, so it conflicts with nothing while the collection is large."""
        return bool(self._ask(tx, "is_empty"))


class Keyed(_Collection, Generic[K, T]):
    """What a map and a table share."""

    __slots__ = ("_keys", "_values")
    _keys: KeyCodec[K]
    _values: Codec[T]

    @overload
    def get(self, tx: Tx, key: K, *, for_update: bool = False) -> T | None: ...
    @overload
    def get(self, tx: Tx, key: K, default: T, *, for_update: bool = False) -> T: ...
    @overload
    def get(self, tx: Tx, key: K, default: U, *, for_update: bool = False) -> T | U: ...
    def get(self, tx: Tx, key: K, default: Any = None, *, for_update: bool = False) -> Any:
        """`for_update` saves a trip if the body will go on to write the entry."""
        # That gain was not measured for maps. It is off because readers of one entry would then
        # queue. See journal/discovery.md, "Reading and then writing".
        found = self._look_up(tx, "get_for_update" if for_update else "get", key)
        return self._values.decode(found[0]) if found else default

    def contains(self, tx: Tx, key: K) -> bool:
        return bool(self._look_up(tx, "contains", key))

    def _look_up(self, tx: Tx, request: str, key: K) -> Any:
        return self._ask(tx, request, self._keys.encode(key))

    def _encode_all(self, entries: Iterable[tuple[K, T]]) -> list[tuple[Any, Any]]:
        if isinstance(entries, list) and len(entries) == 1:
            return [(self._keys.encode(key), self._values.encode(value)) for key, value in entries]
        keys = []

        def values() -> Iterator[T]:
            for key, value in as_pairs(entries):
                keys.append(self._keys.encode(key))
                yield value

        encoded = self._values.encode_all(values())
        return [*zip(keys, encoded)]

    def _entries(self, found: list[Any]) -> list[tuple[K, T]]:
        plain_keys, plain_values = [key for key, _ in found], [value for _, value in found]
        keys, values = self._keys.decode_all(plain_keys), self._values.decode_all(plain_values)
        return found if keys is plain_keys and values is plain_values else [*zip(keys, values)]


def as_pairs(entries: Iterable[tuple[K, T]]) -> Iterable[tuple[K, T]]:
    if isinstance(entries, Mapping):
        raise TypeError("`extend` takes pairs, as `load` does: give it the mapping's `items()`")
    return entries


class Queue(Counted, Generic[T]):
    """A double-ended queue under a key, with items of a type that an `Object` could have. To Redis it is a list.

    `upgrade_from` and `or_unchecked` are as for an `Object`.
    Once it holds more than a few kilobytes, its two ends do not conflict. Looking at an empty one gives `None`.
    """

    __slots__ = ("_items",)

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
        self: "Queue[Any]",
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
        self._handle = _native.QueueHandle(self.key)
        self._items: Codec[T] = Codec(self.key, type, upgrade_from, or_unchecked)

    def push_back(self, tx: Tx, item: T) -> None:
        self._ask(tx, "push_back", self._items.encode(item))

    def push_front(self, tx: Tx, item: T) -> None:
        self._ask(tx, "push_front", self._items.encode(item))

    def pop_front(self, tx: Tx) -> T | None:
        return next(iter(self._pop(tx, "front")), None)

    def pop_back(self, tx: Tx) -> T | None:
        return next(iter(self._pop(tx, "back")), None)

    def take_front(self, tx: Tx) -> T:
        """Removes the first item, and retries if there is none."""
        return (self._pop(tx, "front") or tx.retry())[0]

    def take_back(self, tx: Tx) -> T:
        """Removes the last item, and retries if there is none."""
        return (self._pop(tx, "back") or tx.retry())[0]

    def front(self, tx: Tx) -> T | None:
        return next(map(self._items.decode, self._ask(tx, "front")), None)

    def back(self, tx: Tx) -> T | None:
        return next(map(self._items.decode, self._ask(tx, "back")), None)

    def range(self, tx: Tx, start: int = 0, end: int | None = None) -> list[T]:
        """The items from index `start` up to, and not including, `end`. Neither may be negative."""
        return self._items.decode_all(self._ask(tx, "range", start, end))

    def _pop(self, tx: Tx, end: str) -> list[T]:
        """An item that cannot be read stays where it was."""
        return tx._all_or_nothing(lambda: [self._items.decode(item) for item in self._ask(tx, f"pop_{end}")])


class Map(Counted, Keyed[K, T]):
    """An ordered map under a key. Its keys are of `int`, `float`, `bool`, `str`, `bytes`, or tuples of those.

    If `keys` names them, they may also be of `datetime`, `date` and `UUID`. A time with a zone comes back in UTC.
    Its values are of a type that an `Object` could have, and `upgrade_from` and `or_unchecked` are for them.
    Numbers go by value, as in a `dict`: `14` and `14.0` are one key.
    A range has no phantoms: it conflicts with whoever adds a key to it. In a large map, distant keys do not conflict,
    but for one case. Ints and floats are stored apart, so the place of the other kind is read too:
    just past the ints, or just before the floats.
    """

    __slots__ = ()

    @overload
    def __init__(
        self,
        key: str | bytes,
        keys: type[K],
        values: type[T],
        *,
        upgrade_from: Upgrades[T] | None = ...,
        or_unchecked: bool = ...,
    ) -> None: ...
    @overload
    def __init__(
        self: "Map[Any, Any]",
        key: str | bytes,
        keys: object = ...,
        values: object = ...,
        *,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> None: ...
    def __init__(
        self,
        key: str | bytes,
        keys: object = Any,
        values: object = Any,
        *,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> None:
        super().__init__(key)
        self._handle = _native.MapHandle(self.key)
        self._keys = KeyCodec(self.key, keys)
        self._values = Codec(self.key, values, upgrade_from, or_unchecked)

    def insert(self, tx: Tx, key: K, value: T) -> bool:
        """Adds or replaces an entry. Returns whether the key is new."""
        return self._insert(tx, self._keys.encode(key), self._values.encode(value))

    def extend(self, tx: Tx, entries: Iterable[tuple[K, T]]) -> int:
        """Inserts all these pairs. Returns how many of the keys are new.

        It takes a few trips however many they are. A body may run again, so make any iterator within it.
        """
        # Of equal keys, the first gives the spelling and the last the value.
        merged: dict[Any, list[Any]] = {}
        for plain, item in self._encode_all(entries):
            merged.setdefault(order(plain), [plain, item])[1] = item
        pairs = [(plain, item) for plain, item in merged.values()]

        def all_at_once() -> int:
            added = int(self._ask(tx, "extend", pairs))
            if any(self._stored_twin(tx, plain) is not None for plain, _ in pairs):
                raise _HasTwin
            return added

        try:
            return tx._all_or_nothing(all_at_once)
        except _HasTwin:
            return tx._all_or_nothing(lambda: sum(self._insert(tx, *pair) for pair in pairs))

    def remove(self, tx: Tx, key: K) -> T | None:
        """Returns the value that it had."""
        found = tx._all_or_nothing(
            lambda: [self._values.decode(it) for it in self._look_up(tx, "remove", key)]
        )
        return next(iter(found), None)

    def range(
        self,
        tx: Tx,
        start: K | None = None,
        end: K | None = None,
        *,
        after: K | None = None,
        limit: int | None = None,
        reverse: bool = False,
    ) -> list[tuple[K, T]]:
        """The entries from `start`, or else from just `after` a key, up to and not including `end`.

        They come in order, or with `reverse` the greatest first, and at most `limit` of them.
        A bound may be a shorter tuple, which is less than all keys that begin with it.
        """
        if start is not None and after is not None:
            raise TypeError("a range takes `start` or `after`, not both")
        given = (start, operator.ge), (after, operator.gt), (end, operator.lt)
        bounds: list[Bound] = [
            (self._keys.encode_bound(key), admits) for key, admits in given if key is not None
        ]
        return self._entries(self._by_value(tx).range(bounds, limit, reverse))

    def first(self, tx: Tx) -> tuple[K, T] | None:
        return next(iter(self.range(tx, limit=1)), None)

    def last(self, tx: Tx) -> tuple[K, T] | None:
        return next(iter(self.range(tx, limit=1, reverse=True)), None)

    def pop_first(self, tx: Tx) -> tuple[K, T] | None:
        return self._pop(tx, "first")

    def pop_last(self, tx: Tx) -> tuple[K, T] | None:
        return self._pop(tx, "last")

    def _insert(self, tx: Tx, plain: Any, item: Any) -> bool:
        return bool(self._ask(tx, "insert", plain, item)) and not self._join_twin(tx, plain, item)

    def _join_twin(self, tx: Tx, plain: Any, item: Any) -> bool:
        """Moves a new entry to the spelling that its key had already, if any. A reader in Rust depends on that."""
        if (twin := self._stored_twin(tx, plain)) is None:
            return False
        self._ask(tx, "remove", plain)
        self._ask(tx, "insert", twin, item)
        return True

    def _look_up(self, tx: Tx, request: str, key: K) -> Any:
        plain = self._keys.encode(key)
        found = self._ask(tx, request, plain)
        if not found and (twin := self._stored_twin(tx, plain)) is not None:
            found = self._ask(tx, request, twin)
        return found

    def _stored_twin(self, tx: Tx, plain: Any) -> Any:
        """Another spelling of this key that is stored, or `None`."""
        for spelling in self._by_value(tx).other_spellings(plain):
            if self._ask(tx, "contains", spelling):
                return spelling
        return None

    def _by_value(self, tx: Tx) -> ByValue:
        def read(start: Any, end: Any, limit: int | None, reverse: bool) -> Any:
            return self._ask(tx, "range_rev" if reverse else "range", start, end, limit)

        return ByValue(read)

    def _pop(self, tx: Tx, end: str) -> tuple[K, T] | None:
        """An entry that cannot be read stays where it was."""
        by_value, is_last = self._by_value(tx), end == "last"

        def pop() -> list[tuple[K, T]]:
            found = self._ask(tx, f"pop_{end}")
            if found and by_value.has_numbers(key := found[0][0]):
                if further := by_value.range([(key, operator.gt if is_last else operator.lt)], 1, is_last):
                    raise _NotAtTheEnd(further[0][0])
            return self._entries(found)

        try:
            entries = tx._all_or_nothing(pop)
        except _NotAtTheEnd as other:
            (key,) = other.args
            entries = tx._all_or_nothing(lambda: self._entries([(key, *self._ask(tx, "remove", key))]))
        return next(iter(entries), None)


class _HasTwin(Exception):
    """Undoes an extension, one of whose keys is stored in another spelling."""


class _NotAtTheEnd(Exception):
    """Undoes a pop in the stored order, and names the key that is at that end by value."""
