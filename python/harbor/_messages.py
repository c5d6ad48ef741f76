"""Subscribing to the messages that transactions publish. The other end is `src/feed.rs`."""

import math
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from . import _native
from ._codec import Codec
from ._errors import MissedMessages, TimedOut
from ._results import wait_async, wait_until

T = TypeVar("T")


@dataclass(frozen=True, eq=False)
class Message(Generic[T]):
    """What a transaction has published."""

    channel: bytes
    _value: _native.Unread = field(repr=False)
    _type: object = field(repr=False)

    @property
    def value(self) -> T:
        """Raises `EncodingError` if it does not fit the subscriber's type."""
        codec: Codec[T] = Codec(self.channel, self._type)
        return codec.decode(self._value.plain())


class Subscriber(Generic[T]):
    """The messages to some channels, from `Harbor.subscribe`, for `for` or `async for`. One caller at a time may wait on it.

    Each comes once, when its transaction is durable, and in the same order for all subscribers. If the cluster has
    dropped messages before this has read past them, it raises `MissedMessages`, and can go on from the present.
    """

    __slots__ = ("_inbox", "_type", "_batches", "_at_hand")

    def __init__(self, inbox: _native.Inbox, type: object) -> None:
        self._inbox, self._type = inbox, type
        # How many it has taken. A call that is interrupted asks for the same one again.
        self._batches = 0
        self._at_hand: deque[tuple[bytes, _native.Unread] | MissedMessages] = deque()

    def next(self, timeout: float | None = None) -> Message[T]:
        """Blocks for the next message. If none has come after `timeout` seconds, it raises `TimedOut`."""
        if not self._at_hand:
            end = time.monotonic() + (math.inf if timeout is None else timeout)
            if (answer := wait_until(self._inbox.batch(self._batches + 1), end)) is None:
                raise TimedOut("no message has come before the timeout")
            self._at_hand, self._batches = deque(answer[0]), self._batches + 1
        # A signal's handler may raise at any call. So the last steps make none, and cannot be shared with `__anext__`.
        message = self._first()
        del self._at_hand[0]
        return message

    def __iter__(self) -> "Subscriber[T]":
        return self

    __next__ = next

    def __aiter__(self) -> "Subscriber[T]":
        return self

    async def __anext__(self) -> Message[T]:
        if not self._at_hand:
            batch = await wait_async(self._inbox.batch(self._batches + 1))
            self._at_hand, self._batches = deque(batch), self._batches + 1
        message = self._first()
        del self._at_hand[0]
        return message

    def _first(self) -> Message[T]:
        first = self._at_hand[0]
        if isinstance(first, MissedMessages):
            del self._at_hand[0]
            raise first
        return Message(*first, self._type)
