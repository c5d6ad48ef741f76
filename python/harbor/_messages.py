"""Subscribing to the messages that transactions publish. The other end is `src/feed.rs`."""

import math
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from . import _native
from ._codec import Codec
from ._errors import TimedOut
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

    __slots__ = ("_inbox", "_type", "_asked", "_at_hand")

    def __init__(self, inbox: _native.Inbox, type: object) -> None:
        self._inbox, self._type = inbox, type
        self._at_hand: deque[tuple[bytes, _native.Unread]] = deque()
        # A call that has timed out leaves its question to the next.
        self._asked: _native.Answers | None = None

    def next(self, timeout: float | None = None) -> Message[T]:
        """Blocks for the next message. If none has come after `timeout` seconds, it raises `TimedOut`."""
        end = time.monotonic() + (math.inf if timeout is None else timeout)
        if not self._at_hand:
            asked = self._take_question()
            if (answer := wait_until(asked, end)) is None:
                self._asked = asked
                raise TimedOut("no message has come before the timeout")
            self._at_hand = deque(answer[0])
        return Message(*self._at_hand.popleft(), self._type)

    def __iter__(self) -> "Subscriber[T]":
        return self

    def __next__(self) -> Message[T]:
        return self.next()

    def __aiter__(self) -> "Subscriber[T]":
        return self

    async def __anext__(self) -> Message[T]:
        if not self._at_hand:
            self._at_hand = deque(await wait_async(self._take_question()))
        return Message(*self._at_hand.popleft(), self._type)

    def _take_question(self) -> _native.Answers:
        asked, self._asked = self._asked, None
        return asked or self._inbox.next_messages()
