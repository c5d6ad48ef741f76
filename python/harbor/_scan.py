"""Walking over all keys. The other end is `src/walks.rs`."""

from collections.abc import AsyncIterator, Callable, Iterator
from typing import Generic, Literal, TypeVar

from . import _native
from ._codec import Codec
from ._errors import EncodingError
from ._results import wait, wait_async
from ._values import Named

T = TypeVar("T")


class Entry(Named, Generic[T]):
    """A key as a scan has found it. It can be declared in `reads` and `writes`."""

    __slots__ = ("_listed", "_codec")

    def __init__(self, listed: _native.Listed, codec: Callable[[bytes], Codec[T]]) -> None:
        self.key, self._listed, self._codec = listed.key(), listed, codec

    @property
    def kind(self) -> Literal["object", "queue", "map", "table", "hash", "set", "sorted set"]:
        """Only Redis clients make the last three."""
        return self._listed.kind()

    @property
    def value(self) -> T:
        """A copy of an object's value. Raises `EncodingError` if it does not fit the scan's type."""
        if (kind := self._listed.kind()) != "object":
            raise EncodingError(f"{self!r} is a {kind}, and a scan has only the values of objects")
        return self._codec(self.key).decode(self._listed.plain())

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
