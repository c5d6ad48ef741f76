"""Publishing in transactions, and subscribing."""

import asyncio
import contextlib
import itertools
import sys
from dataclasses import dataclass
from typing import Any

import pytest

from harbor import EncodingError, Harbor, Object, TimedOut, Tx


@dataclass
class Arrival:
    ship: str
    berth: int


def test_a_typed_message_comes_only_if_its_transaction_commits(node: Harbor) -> None:
    arrivals = node.subscribe("arrivals", "delays", type=Arrival)
    channel = Object("arrivals", Arrival)

    def fail(tx: Tx) -> None:
        tx.publish(channel, Arrival("Ghost", 0))
        raise LookupError

    with pytest.raises(LookupError):
        node.atomically(fail)
    with pytest.raises(TimedOut):
        arrivals.next(timeout=0)
    node.atomically(lambda tx: tx.publish("departures", "Borealis"))
    node.atomically(lambda tx: tx.publish(channel, Arrival("Aurora", 7)))
    node.atomically(lambda tx: tx.publish("delays", "no arrival"))
    first, second = arrivals.next(60), next(arrivals)
    assert (first.channel, first.value, second.channel) == (b"arrivals", Arrival("Aurora", 7), b"delays")
    with pytest.raises(EncodingError):
        _ = second.value
    with pytest.raises(TypeError):
        node.subscribe()


def test_a_task_that_gives_up_waiting_loses_no_message(node: Harbor) -> None:
    async def listen() -> list[int]:
        tides, heard = await node.subscribe_async(prefix="tide:"), list[int]()
        for height in range(200):
            published = node.submit(lambda tx: tx.publish(f"tide:{height % 3}", height))  # noqa: B023
            try:
                heard.append((await asyncio.wait_for(anext(tides), height / 100_000)).value)
            except asyncio.TimeoutError:
                heard.append((await anext(tides)).value)
            await published
        return heard

    assert asyncio.run(listen()) == [*range(200)]


@pytest.mark.parametrize("in_asyncio", [False, True])
def test_bug_3016_a_subscriber_may_be_interrupted_wherever_a_signal_is_handled(
    node: Harbor, in_asyncio: bool
) -> None:
    tides, heard, interruptions = node.subscribe("tides", type=int), list[int](), 0

    async def hear(interrupted_at: int) -> None:
        steps = itertools.count()

        def interrupt(frame: Any, event: str, argument: object) -> None:
            nonlocal interruptions
            is_harbors = frame.f_globals["__name__"].startswith("harbor.")
            if is_harbors and event in ("call", "c_return") and next(steps) == interrupted_at:
                interruptions += 1
                raise InterruptedError

        with contextlib.suppress(InterruptedError):
            sys.setprofile(interrupt)
            try:
                message = await anext(tides) if in_asyncio else next(tides)
            finally:
                sys.setprofile(None)
            heard.append(message.value)

    async def listen() -> None:
        for tide in range(0, 120, 2):
            await node.submit(lambda tx: [tx.publish("tides", tide), tx.publish("tides", tide + 1)])  # noqa: B023
            await hear(tide // 2)
            while len(heard) < tide + 2:
                heard.append(tides.next(timeout=20).value)

    asyncio.run(listen())
    assert heard == [*range(120)] and interruptions > 5
