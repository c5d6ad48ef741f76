"""A queue and an ordered map, for any transaction. The other end is `src/collections.rs`.

A small collection is one object, and an empty one is a missing key. A large one is split, so that an operation moves
and logs only what it touches. Keep the handle: it remembers where things were, which saves trips.
"""

import operator
from typing import Any, Generic, TypeVar, overload

from . import _native
from ._codec import Codec, Upgrades
from ._keys import KeyCodec, order
from ._tx import Tx
from ._values import Named

K = TypeVar("K")
T = TypeVar("T")
U = TypeVar("U")


class _Collection(Named):
    __slots__ = ("_handle",)
    _handle: _native.QueueHandle | _native.MapHandle

    def len(self, tx: Tx) -> int:
        """This conflicts with whoever adds or removes anything."""
        return int(self._ask(tx, "len"))

    def is_empty(self, tx: Tx) -> bool:
        """This reads only the key, so it conflicts with nothing while the collection is large."""
        return bool(self._ask(tx, "is_empty"))

    def clear(self, tx: Tx) -> None:
        """Removes all items, however many, at the cost of one."""
        self._ask(tx, "clear")

    def _ask(self, tx: Tx, *request: object) -> Any:
        return tx._ask("collection", self._handle, *request)


class Queue(_Collection, Generic[T]):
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
        return [self._items.decode(item) for item in self._ask(tx, "range", start, end)]

    def _pop(self, tx: Tx, end: str) -> list[T]:
        """An item that cannot be read stays where it was."""
        return tx._all_or_nothing(lambda: [self._items.decode(item) for item in self._ask(tx, f"pop_{end}")])


class Map(_Collection, Generic[K, T]):
    """An ordered map under a key. Its keys are of `int`, `float`, `bool`, `str`, `bytes`, or tuples of those.

    Its values are of a type that an `Object` could have, and `upgrade_from` and `or_unchecked` are for them.
    Numbers are of one kind, so that they have one order: floats where the type says `float`, and otherwise ints.
    A range has no phantoms: it conflicts with whoever adds a key to it. In a large map, distant keys do not conflict.
    """

    __slots__ = ("_keys", "_values")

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
        self._keys: KeyCodec[K] = KeyCodec(self.key, keys)
        self._values: Codec[T] = Codec(self.key, values, upgrade_from, or_unchecked)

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

    def insert(self, tx: Tx, key: K, value: T) -> bool:
        """Adds or replaces an entry. Returns whether the key is new."""
        plain = self._keys.encode(key)
        self._keys.refuse(self._keys.strays(plain))
        return bool(self._ask(tx, "insert", plain, self._values.encode(value)))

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
        """
        if start is not None and after is not None:
            raise TypeError("a range takes `start` or `after`, not both")
        bounds = [None if key is None else self._keys.encode(key) for key in (start, after, end)]
        return self._entries(self._range(tx, bounds, limit, reverse))

    def first(self, tx: Tx) -> tuple[K, T] | None:
        return next(iter(self.range(tx, limit=1)), None)

    def last(self, tx: Tx) -> tuple[K, T] | None:
        return next(iter(self.range(tx, limit=1, reverse=True)), None)

    def pop_first(self, tx: Tx) -> tuple[K, T] | None:
        return self._pop(tx, "first")

    def pop_last(self, tx: Tx) -> tuple[K, T] | None:
        return self._pop(tx, "last")

    def _entries(self, found: list[Any]) -> list[tuple[K, T]]:
        return [(self._keys.decode(key), self._values.decode(value)) for key, value in found]

    def _look_up(self, tx: Tx, request: str, key: K) -> Any:
        plain = self._keys.encode(key)
        found = self._ask(tx, request, plain)
        if not found:
            # The map may have the same number as an int.
            self._keys.refuse([stray for stray in self._keys.strays(plain) if stray.is_integer()])
        return found

    def _range(self, tx: Tx, bounds: list[Any], limit: int | None, reverse: bool) -> list[Any]:
        found: list[Any] = self._ask(tx, "range_rev" if reverse else "range", *bounds, limit)
        strays = self._keys.strays(*bounds)
        if not strays and not self._keys.strays(*(key for key, _ in found)):
            return found
        # The stored order is not that of the numbers, so only the whole map can say what is in the range.
        whole = self._ask(tx, "range", None, None, None, None)
        if not self._keys.strays(*(key for key, _ in whole)):
            self._keys.refuse(strays)
        found = sorted(whole, key=lambda entry: order(entry[0]), reverse=reverse)
        for bound, admits in zip(bounds, [operator.ge, operator.gt, operator.lt]):
            if bound is not None:
                found = [entry for entry in found if admits(order(entry[0]), order(bound))]
        return found[:limit]

    def _pop(self, tx: Tx, end: str) -> tuple[K, T] | None:
        """An entry that cannot be read stays where it was."""

        def pop() -> list[tuple[K, T]]:
            found = self._ask(tx, f"pop_{end}")
            if found and self._keys.strays(found[0][0]):
                # It may not be the one at that end, by the order of the numbers.
                self._ask(tx, "insert", *found[0])
                found = self._range(tx, [None] * 3, 1, reverse=end == "last")
                self._ask(tx, "remove", found[0][0])
            return self._entries(found)

        return next(iter(tx._all_or_nothing(pop)), None)
