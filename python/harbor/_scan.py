"""Walking over all keys. The other end is `src/walks.rs`."""

from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any, Generic, Literal, TypeVar, cast

from . import _native
from ._codec import Codec
from ._errors import EncodingError
from ._feed import Edit, records
from ._results import wait, wait_async
from ._values import Named

T = TypeVar("T")


class Entry(Named, Generic[T]):
    """A key as a scan has found it. It can be declared in `reads` and `writes`."""

    __slots__ = ("_listed", "_codec")

    def __init__(self, listed: _native.Listed, codec: Callable[[bytes], Codec[T]]) -> None:
        self.key, self._listed, self._codec = listed.key(), listed, codec

    @property
    def kind(self) -> Literal["object", "queue", "map", "table", "stream", "hash", "set", "sorted set"]:
        """Only Redis clients make the last three."""
        return self._listed.kind()

    @property
    def value(self) -> T:
        """A copy of an object's value. Raises `EncodingError` if it does not fit the scan's type.

        In a snapshot a collection has one too: a queue's `list`, a set's `set`, or else a `dict`. The type is its items'.
        """
        kind, codec = self._listed.kind(), self._codec(self.key)
        if kind == "object":
            return codec.decode(self._listed.plain())
        if (found := self._listed.edits()) is None:
            raise EncodingError(
                f"{self!r} is a {kind}, and a scan has only the values of objects. Take a snapshot"
            )
        edits: list[Edit[T]] = records(Edit, found, codec)
        items: Any
        if kind == "queue":
            items = [item for edit in edits for item in edit.items]
        elif kind == "set":
            items = {edit.key for edit in edits}
        else:
            items = {edit.key: edit.score if kind == "sorted set" else edit.value for edit in edits}
        return cast(T, items)

    @property
    def expires(self) -> float | None:
        """When the key expires, as `time.time` counts."""
        millis = self._listed.expires()
        return None if millis is None else millis / 1000


class Scan(Generic[T]):
    """Keys in no order, from `Harbor.scan` or `Harbor.snapshot`. Each `for` or `async for` is a new walk."""

    __slots__ = ("_start", "_codec")

    def __init__(self, start: Callable[[], _native.Walk], codec: Callable[[bytes], Codec[T]]) -> None:
        self._start, self._codec = start, codec

    def __iter__(self) -> Iterator[Entry[T]]:
        walk = self._start()
        while (page := wait(walk.next_page())) is not None:
            for listed in page:
                walk.note_use()
                yield Entry(listed, self._codec)

    async def __aiter__(self) -> AsyncIterator[Entry[T]]:
        walk = self._start()
        while (page := await wait_async(walk.next_page())) is not None:
            for listed in page:
                walk.note_use()
                yield Entry(listed, self._codec)
