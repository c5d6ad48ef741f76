"""Waiting for a node's answers, by blocking or in asyncio."""

import asyncio
import contextlib
import itertools
import math
import threading
import time
import weakref
from collections.abc import Generator, Iterator
from typing import Any, Generic, TypeVar

from . import _native
from ._errors import TimedOut, UsageError
from ._tx import Body
from ._values import Codec

T = TypeVar("T")

# Signal handlers run only on the main thread, and only while it runs Python. So it wakes this often.
SIGNAL_CHECK_SECONDS = 0.05


def wait(answers: _native.Answers, timeout: float | None = None) -> Any:
    nap = SIGNAL_CHECK_SECONDS if threading.current_thread() is threading.main_thread() else 3600.0
    left = math.inf if timeout is None else timeout
    end = time.monotonic() + left
    while (answer := answers.poll_or_sleep(max(0.0, min(nap, left)))) is None:
        if left <= 0:
            raise TimedOut(f"nothing came within {timeout} s")
        left = end - time.monotonic()
    return answer[0]


class _Waiters:
    """The tasks of one event loop that wait for answers. However many are due, the loop is woken once."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.mailbox = _native.Mailbox()
        self.tickets = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.mailbox.fileno(), self._wake)

    def _wake(self) -> None:
        for ticket in self.mailbox.take():
            future = self.futures.pop(ticket, None)
            if future is not None and not future.done():
                future.set_result(None)


_waiters: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = weakref.WeakKeyDictionary()


async def wait_async(answers: _native.Answers) -> Any:
    loop = asyncio.get_running_loop()
    waiters = _waiters.get(loop) or _waiters.setdefault(loop, _Waiters(loop))
    ticket = next(waiters.tickets)
    try:
        while (answer := answers.poll_or_post(waiters.mailbox, ticket)) is None:
            future = waiters.futures[ticket] = loop.create_future()
            await future
    finally:
        waiters.futures.pop(ticket, None)
    return answer[0]


class Pending(Generic[T]):
    """A transaction that has been submitted, from `Harbor.submit`. One caller may take its result, once."""

    __slots__ = ("_answers", "_body", "_codec", "_is_taken")

    def __init__(self, answers: _native.Answers, body: Body, codec: Codec[T] | None) -> None:
        self._answers, self._body, self._codec = answers, body, codec
        self._is_taken = False

    def wait(self) -> T:
        """Blocks until the transaction is durable, or has failed. If it is interrupted, it cancels."""
        self._take()
        try:
            return self._decode(wait(self._answers))
        except BaseException:
            self.cancel()
            raise

    def __await__(self) -> Generator[Any, None, T]:
        self._take()
        try:
            return self._decode((yield from wait_async(self._answers).__await__()))
        except BaseException:
            self.cancel()
            raise

    def cancel(self) -> None:
        """Starts no further run of the body. One that has started may still commit: `wait` tells which."""
        self._body.is_cancelled = True
        self._answers.cancel()

    def _take(self) -> None:
        if self._is_taken:
            raise UsageError("this transaction's result has been taken already")
        self._is_taken = True

    def _decode(self, answer: Any) -> T:
        result: T = answer if self._codec is None else self._codec.decode(answer)
        return result


class Follow(Generic[T]):
    """An object's values, from `Harbor.follow`, with `None` for a missing one. One caller at a time may wait on it.

    They are durable, and in order. Quick changes may be merged. It ends only with an exception.
    """

    __slots__ = ("_answers", "_codec", "_lock")

    def __init__(self, answers: _native.Answers, codec: Codec[T]) -> None:
        self._answers, self._codec, self._lock = answers, codec, threading.Lock()

    def next(self, timeout: float | None = None) -> T | None:
        """Blocks for the next value. After `timeout` seconds it raises `TimedOut`, and may be called again."""
        with self._alone():
            return self._decode(wait(self._answers, timeout))

    def __iter__(self) -> "Follow[T]":
        return self

    def __next__(self) -> T | None:
        return self.next()

    def __aiter__(self) -> "Follow[T]":
        return self

    async def __anext__(self) -> T | None:
        with self._alone():
            return self._decode(await wait_async(self._answers))

    @contextlib.contextmanager
    def _alone(self) -> Iterator[None]:
        if not self._lock.acquire(blocking=False):
            raise UsageError("somebody else is waiting on this; call `follow` once for each")
        try:
            yield
        finally:
            self._lock.release()

    def _decode(self, found: list[Any]) -> T | None:
        return self._codec.decode(found[0]) if found else None
