"""The feed of changes. The other end is `src/feed.rs`."""

import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, Literal, TypeVar

from . import _native
from ._codec import Codec
from ._errors import EncodingError, TimedOut, UsageError
from ._results import wait, wait_async, wait_until

T = TypeVar("T")
R = TypeVar("R")


def records(cls: type[R], found: Iterable[dict[str, Any]], codec: object) -> list[R]:
    """Each keeps its `dict` of fields, and takes the others from its class. A frozen class's `__init__` is far slower."""
    made = []
    for fields in found:
        fields["_codec"] = codec
        record = object.__new__(cls)
        object.__setattr__(record, "__dict__", fields)
        made.append(record)
    return made


@dataclass(frozen=True, eq=False, kw_only=True)
class Edit(Generic[T]):
    """One change to a collection.

    put: The entry `key` of a map, a table, a hash or a stream has `value`. A stream's `key` is the text of its id,
        and an entry that names a field twice is a list of pairs.
    add: A set has the member `key`, and in a sorted set it has `score`.
    remove: The entry or the member `key` is gone.
    splice: Counting from one `end` of a queue, so many items are `skipped`, and the next so many are `removed`. In their
        place are `items`, in the queue's order. A sorted set loses a long range so, in its order, and a stream its first entries.
    """

    what: Literal["put", "add", "remove", "splice"]
    key: Any = None
    score: float | None = None
    end: Literal["front", "back"] = "front"
    skipped: int = 0
    removed: int = 0
    _value: _native.Unread | None = field(default=None, repr=False)
    _items: Sequence[_native.Unread] = field(default=(), repr=False)
    _is_of_stream: bool = field(default=False, repr=False)
    _codec: Codec[T] = field(repr=False)

    @property
    def value(self) -> T:
        """Raises `EncodingError` if it does not fit the reader's type."""
        if self._value is None:
            raise EncodingError(f"only a put has a value, and this is {self!r}")
        if self._is_of_stream:
            return self._codec.decode_entry(self._value.entry())
        return self._codec.decode(self._value.plain())

    @property
    def items(self) -> list[T]:
        """Raises `EncodingError` if one does not fit the reader's type."""
        return [self._codec.decode(item.plain()) for item in self._items]


@dataclass(frozen=True, eq=False, kw_only=True)
class Change(Generic[T]):
    """What has become of one key. It `expires` as `time.time` counts.

    set: It has `value`, whatever it held before.
    deleted: It is gone, as is a collection that has lost its last item.
    edited: It is a collection of this `kind`, which began empty if the key did not exist. Apply the `edits` in order.
    read_again: It holds a collection whose items the transaction has not seen. A copy must begin again.
    cleared: Every key is gone, by Redis's `FLUSHALL`. This has no `key`.
    """

    what: Literal["set", "deleted", "edited", "read_again", "cleared"]
    key: bytes
    kind: Literal["object", "queue", "map", "hash", "set", "sorted set", "table", "stream"] = "object"
    expires: float | None = None
    had_expired: bool = False
    _value: _native.Unread | None = field(default=None, repr=False)
    _edits: Sequence[dict[str, Any]] = field(default=(), repr=False)
    _codec: Callable[[bytes], Codec[T]] = field(repr=False)

    @property
    def value(self) -> T:
        """Raises `EncodingError` if it does not fit the reader's type."""
        if self._value is None:
            raise EncodingError(f"only a set has a value, and this is {self!r}")
        return self._codec(self.key).decode(self._value.plain())

    @property
    def edits(self) -> list[Edit[T]]:
        """Their values and items have the reader's type too."""
        return records(Edit, self._edits, self._codec(self.key))


@dataclass(frozen=True, eq=False)
class Commit(Generic[T]):
    """All that one transaction has changed under a prefix. A reader that goes on from its `position` gets the next.

    Positions sort as their commits do. `time` is when it was logged, as `time.time` counts, by some node's clock.
    """

    position: str
    time: float
    changes: list[Change[T]]


class Commits(Generic[T]):
    """The commits under a prefix, from `Harbor.changes`, for `for` or `async for`. One caller at a time may wait on it.

    Each comes once, when it is durable, in an order in which the transactions could have run one by one. It ends only
    with an exception, after which it is where it was.

    position: Where it has come to. That moves on while only other keys change, so store it now and then.
    """

    __slots__ = ("position", "_ask", "_asked", "_codec", "_page", "_page_end")

    def __init__(
        self, ask: Callable[[str], _native.Answers], after: str, codec: Callable[[bytes], Codec[T]]
    ) -> None:
        self.position, self._ask, self._codec = after, ask, codec
        self._page: deque[tuple[str, int, list[dict[str, Any]]]] = deque()
        self._page_end = after
        # A call that has timed out leaves its question to the next.
        self._asked: _native.Answers | None = ask(after)

    def next(self, timeout: float | None = None) -> Commit[T]:
        """Blocks for the next commit. If none has come after `timeout` seconds, it raises `TimedOut`."""
        end = time.monotonic() + (math.inf if timeout is None else timeout)
        while (commit := self.next_at_hand()) is None:
            asked = self._take_question()
            if (answer := wait_until(asked, end)) is None:
                self._asked = asked
                raise TimedOut("no commit has come before the timeout")
            self._take_page(*answer[0])
        return commit

    def next_at_hand(self) -> Commit[T] | None:
        """The next commit, if it has come with the last. That lets a reader store many at once."""
        if not self._page:
            return None
        position, millis, changes = self._page[0]
        commit = Commit(position, millis / 1000, records(Change, changes, self._codec))
        # A signal's handler may raise at any call. So the last steps make none.
        del self._page[0]
        self.position = position if self._page else self._page_end
        return commit

    def __iter__(self) -> "Commits[T]":
        return self

    def __next__(self) -> Commit[T]:
        return self.next()

    def __aiter__(self) -> "Commits[T]":
        return self

    async def __anext__(self) -> Commit[T]:
        while (commit := self.next_at_hand()) is None:
            self._take_page(*await wait_async(self._take_question()))
        return commit

    def _take_question(self) -> _native.Answers:
        asked, self._asked = self._asked, None
        return asked or self._ask(self.position)

    def _take_page(self, commits: list[tuple[str, int, list[dict[str, Any]]]], end: str) -> None:
        self._page, self._page_end = deque(commits), end
        if not commits:
            self.position = end


class PrefixSnapshot(Generic[T]):
    """One consistent state of a prefix, as the changes that would make it of nothing, from `Harbor.snapshot_of`.

    Each `for` or `async for` takes a new one.
    """

    __slots__ = ("_start", "_codec", "_position")

    def __init__(self, start: Callable[[], _native.State], codec: Callable[[bytes], Codec[T]]) -> None:
        self._start, self._codec = start, codec
        self._position: str | None = None

    @property
    def position(self) -> str:
        """That of the latest walk. It has every commit up to there, and none after."""
        if self._position is None:
            raise UsageError("a snapshot has a position only once it has been iterated over")
        return self._position

    def __iter__(self) -> Iterator[Change[T]]:
        state = self._start()
        while (page := self._take(*wait(state.next_page()))) is not None:
            yield from page

    async def __aiter__(self) -> AsyncIterator[Change[T]]:
        state = self._start()
        while (page := self._take(*await wait_async(state.next_page()))) is not None:
            for change in page:
                yield change

    def _take(self, page: list[dict[str, Any]] | None, position: str) -> list[Change[T]] | None:
        self._position = position
        return None if page is None else records(Change, page, self._codec)
