"""A stream, and the groups that share its entries out. The other end is `src/streams.rs`."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar, overload

from . import _native
from ._codec import Codec, Upgrades
from ._collections import Counted
from ._errors import EncodingError
from ._tx import Tx

T = TypeVar("T")

_GREATEST = 2**64 - 1


class StreamId(NamedTuple):
    """Names an entry of a `Stream`. Each is greater than all before it. As text it is Redis's `1700000000000-0`.

    `StreamId()` comes before all entries.
    """

    millis: int = 0
    sequence: int = 0

    @classmethod
    def parse(cls, text: str | bytes) -> "StreamId":
        """Raises `ValueError` if it is no id. A time alone stands for its first."""
        millis, dash, sequence = (text if isinstance(text, str) else text.decode()).partition("-")
        parsed = cls(int(millis), int(sequence) if dash else 0)
        if not all(0 <= part <= _GREATEST for part in parsed):
            raise ValueError(f"{text!r} is no stream's id")
        return parsed

    def __str__(self) -> str:
        return f"{self.millis}-{self.sequence}"


@dataclass(frozen=True)
class Delivery:
    """An entry that is pending. It was last `delivered` at that time, as `time.time` counts."""

    id: StreamId
    consumer: bytes
    delivered: float
    deliveries: int


@dataclass(frozen=True)
class Consumer:
    """One of a group's consumers. It last read or claimed when it was `seen`, as `time.time` counts."""

    name: bytes
    seen: float
    pending: int


@dataclass(frozen=True)
class Group:
    """How far a group has come, and how many pending entries and consumers it has."""

    name: bytes
    last_delivered: StreamId
    pending: int
    consumers: int


def _name(name: str | bytes) -> bytes:
    return name.encode() if isinstance(name, str) else name


class Stream(Counted, Generic[T]):
    """Entries under a key, in the order in which they were added, each with an id. Reading one does not remove it.

    Its items are of a type that an `Object` could have, and `upgrade_from` and `or_unchecked` are as for one. To Redis
    it is a stream, and a record's fields are an entry's fields. Readers either keep their own place, or share the entries
    out in a `group`. All who change one stream take turns, so declare it in `writes`.
    """

    __slots__ = ("_items",)
    _handle: _native.StreamHandle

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
        self: "Stream[Any]",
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
        self._handle = _native.StreamHandle(self.key)
        self._items: Codec[T] = Codec(self.key, type, upgrade_from, or_unchecked)

    def group(self, name: str | bytes) -> "StreamGroup[T]":
        """Names one of its groups."""
        return StreamGroup(self, name)

    def add(self, tx: Tx, item: T) -> StreamId:
        return StreamId(*self._ask(tx, "extend", [self._items.encode(item)])[0])

    def extend(self, tx: Tx, items: Iterable[T]) -> list[StreamId]:
        """A body may run again, so make any iterator within it."""
        return [StreamId(*id) for id in self._ask(tx, "extend", self._items.encode_all(items))]

    def get(self, tx: Tx, id: StreamId) -> T | None:
        ids, items = self._ask(tx, "range", id, None, 1)
        return self._entries([ids, items])[0][1] if ids == [[*id]] else None

    def range(
        self, tx: Tx, start: StreamId | None = None, end: StreamId | None = None, *, limit: int | None = None
    ) -> list[tuple[StreamId, T]]:
        """The first `limit` entries from `start` up to, and not including, `end`."""
        return self._entries(self._ask(tx, "range", start, end, limit))

    def range_rev(
        self, tx: Tx, start: StreamId | None = None, end: StreamId | None = None, *, limit: int | None = None
    ) -> list[tuple[StreamId, T]]:
        """The last `limit` of them, the newest first."""
        return self._entries(self._ask(tx, "range_rev", start, end, limit))

    def wait_after(self, tx: Tx, id: StreamId, *, limit: int = 100) -> list[tuple[StreamId, T]]:
        """The first `limit` entries after this id. It retries if there is none."""
        found = self._entries(self._ask(tx, "after", id, limit))
        return found if found or not limit else tx.retry()

    def last_id(self, tx: Tx) -> StreamId:
        """The id that it gave out last, or `StreamId()`. All later entries come after it."""
        return StreamId(*self._ask(tx, "last_id"))

    def remove(self, tx: Tx, ids: Iterable[StreamId]) -> int:
        """Returns how many of these entries it had."""
        return int(self._ask(tx, "remove", [*ids]))

    def trim_to(self, tx: Tx, count: int) -> int:
        """Removes all but the last `count` entries, however many, and even if they are pending. Returns their number."""
        return int(self._ask(tx, "trim_to", count))

    def trim_before(self, tx: Tx, id: StreamId) -> int:
        """The same for all entries before this id."""
        return int(self._ask(tx, "trim_before", id))

    def groups(self, tx: Tx) -> list[Group]:
        return [Group(name, StreamId(*last), *counts) for name, last, *counts in self._ask(tx, "groups")]

    def _entries(self, found: list[list[Any]]) -> list[tuple[StreamId, T]]:
        ids = [StreamId(*id) for id in found[0]]
        try:
            return [*zip(ids, self._items.decode_all(found[1]))]
        except EncodingError:
            return [(id, self._decode(id, plain)) for id, plain in zip(ids, found[1])]

    def _decode(self, id: StreamId, plain: Any) -> T:
        try:
            return self._items.decode_entry(plain)
        except EncodingError as error:
            raise EncodingError(f"the entry {id}: {error}") from None


class StreamGroup(Generic[T]):
    """Consumers that share out a `Stream`'s entries. Each entry goes to one of them, and is pending until it is acknowledged.

    A group that does not exist yet begins with the stream's first entry. An entry that does not fit the type raises
    `EncodingError`, and is not delivered.
    """

    __slots__ = ("stream", "name")

    def __init__(self, stream: Stream[T], name: str | bytes) -> None:
        self.stream, self.name = stream, _name(name)

    def read(self, tx: Tx, consumer: str | bytes, *, limit: int = 1) -> list[tuple[StreamId, T]]:
        """Gives the consumer of this name up to `limit` entries that the group has not delivered."""
        return self._deliver(tx, "read", _name(consumer), limit)

    def take(self, tx: Tx, consumer: str | bytes, *, limit: int = 1) -> list[tuple[StreamId, T]]:
        """The same, but it retries if there is none."""
        found = self.read(tx, consumer, limit=limit)
        return found if found or not limit else tx.retry()

    def claim(
        self, tx: Tx, consumer: str | bytes, *, idle: float, limit: int = 1
    ) -> list[tuple[StreamId, T]]:
        """Gives this consumer up to `limit` entries that have been pending for `idle` seconds since their last delivery.

        So the work of one that has died is not lost. Those that the stream no longer has stop being pending.
        """
        return self._deliver(tx, "claim", _name(consumer), limit, idle)

    def acknowledge(self, tx: Tx, ids: Iterable[StreamId]) -> int:
        """Ends the delivery of these entries, and returns how many were pending. They stay in the stream.

        If it gives 0, somebody else has claimed and finished the entry. So a transaction that does an entry's work only
        if it gives 1 does that exactly once.
        """
        return int(self._ask(tx, "acknowledge", [*ids]))

    def pending(
        self, tx: Tx, start: StreamId | None = None, end: StreamId | None = None, *, limit: int | None = None
    ) -> list[Delivery]:
        """The first `limit` pending entries from `start` up to, and not including, `end`."""
        found = self._ask(tx, "pending", start, end, limit)
        return [Delivery(StreamId(*id), name, millis / 1000, count) for id, name, millis, count in found]

    def consumers(self, tx: Tx) -> list[Consumer]:
        return [
            Consumer(name, millis / 1000, pending) for name, millis, pending in self._ask(tx, "consumers")
        ]

    def move_to(self, tx: Tx, id: StreamId) -> None:
        """Has it deliver the entries after this id next. With the stream's `last_id`, it skips all so far."""
        self._ask(tx, "move_to", id)

    def remove_consumer(self, tx: Tx, consumer: str | bytes) -> int:
        """Returns how many entries it had pending. Those are never delivered again, so claim them first."""
        return int(self._ask(tx, "remove_consumer", _name(consumer)))

    def remove(self, tx: Tx) -> bool:
        """Removes the group, with all that it has pending. Returns whether it existed."""
        return bool(self._ask(tx, "remove"))

    def __repr__(self) -> str:
        return f"{self.stream!r}.group({self.name!r})"

    def _deliver(self, tx: Tx, *request: object) -> list[tuple[StreamId, T]]:
        return tx._all_or_nothing(lambda: self.stream._entries(self._ask(tx, *request)))

    def _ask(self, tx: Tx, request: object, *arguments: object) -> Any:
        return self.stream._ask(tx, f"group_{request}", self.name, *arguments)
