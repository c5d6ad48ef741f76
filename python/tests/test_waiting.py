"""`retry`, `or_else`, timeouts, cancelling, and following a key."""

import asyncio
import contextlib
import dataclasses
import gc
import itertools
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import harbor
from harbor import Harbor, Object, Queue, Tx

JOBS, URGENT = Queue("jobs", int), Queue("urgent", int)
TIDE = Object("tide", int)


def test_many_waiters_hold_no_thread_and_each_gets_one_item(cluster: list[Harbor]) -> None:
    runs = threading.Semaphore(0)

    def take(tx: Tx) -> int:
        runs.release()
        return JOBS.take_front(tx)

    async def main() -> None:
        waiters = [
            asyncio.ensure_future(node.atomically_async(take, writes=[JOBS])) for node in cluster * 200
        ]
        await asyncio.to_thread(lambda: [runs.acquire() for _ in waiters])
        assert not any(waiter.done() for waiter in waiters)
        await cluster[0].atomically_async(lambda tx: JOBS.push_back(tx, 0))
        done, _ = await asyncio.wait(waiters, return_when=asyncio.FIRST_COMPLETED)
        assert [waiter.result() for waiter in done] == [0]

        def push_the_rest(tx: Tx) -> None:
            for job in range(1, 600):
                JOBS.push_back(tx, job)

        await cluster[1].submit(push_the_rest)
        assert sorted(await asyncio.gather(*waiters)) == list(range(600))

    asyncio.run(main())


def test_or_else_undoes_the_first_and_waits_for_either(node: Harbor) -> None:
    waits = threading.Event()

    def urgent(tx: Tx) -> tuple[str, int]:
        tx.set("alarm", True)
        return "urgent", URGENT.take_front(tx)

    def ordinary(tx: Tx) -> tuple[str, int]:
        waits.set()
        return "ordinary", JOBS.take_front(tx)

    for queue, kind, alarm in (JOBS, "ordinary", None), (URGENT, "urgent", True):
        waits.clear()
        pending = node.submit(lambda tx: tx.or_else(lambda tx: tx.or_else(urgent, urgent), ordinary))
        waits.wait()
        node.atomically(lambda tx: queue.push_back(tx, 7))
        assert pending.wait() == (kind, 7)
        assert node.atomically(lambda tx: tx.get("alarm")) is alarm
    with pytest.raises(ZeroDivisionError):
        node.atomically(lambda tx: tx.or_else(lambda tx: 1 // 0, lambda tx: 2))


def test_a_swallowed_retry_still_waits(node: Harbor) -> None:
    def careless(tx: Tx) -> str:
        tx.set("mess", True)
        with contextlib.suppress(BaseException):
            JOBS.take_front(tx)
        return "careless"

    def stubborn(tx: Tx) -> int:
        while True:
            with contextlib.suppress(BaseException):
                return JOBS.take_front(tx)

    with pytest.raises(harbor.TimedOut):
        node.atomically(careless, timeout=0.05)
    assert node.atomically(lambda tx: tx.or_else(careless, lambda tx: "second")) == "second"
    with pytest.raises(harbor.UsageError, match="keeps catching harbor.Retry"):
        node.atomically(stubborn)
    assert node.atomically(lambda tx: tx.get("mess")) is None


def test_a_cancelled_waiter_takes_nothing(node: Harbor) -> None:
    pending = node.submit(JOBS.take_back)
    pending.cancel()
    with pytest.raises(harbor.Cancelled):
        pending.wait()

    async def main() -> None:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(node.atomically_async(JOBS.take_front), 0.05)
        patient = node.submit(JOBS.take_front)
        await node.atomically_async(lambda tx: JOBS.push_back(tx, 1))
        assert await patient == 1

    asyncio.run(main())


def test_a_waiter_whose_task_is_cancelled_before_its_first_step_takes_nothing(node: Harbor) -> None:
    pending = node.submit(JOBS.take_front)

    async def main() -> None:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(pending, 0)

    asyncio.run(main())
    # A run that has begun may still take a job, so there is none. Without the cancel, this times out.
    with pytest.raises(harbor.Cancelled):
        asyncio.run(asyncio.wait_for(pending, 60))


def test_several_tasks_may_wait_for_one_pending(node: Harbor) -> None:
    async def main() -> None:
        pending = node.submit(JOBS.take_front)
        tasks = [asyncio.ensure_future(pending) for _ in range(3)]
        await asyncio.sleep(0)
        await node.atomically_async(lambda tx: JOBS.push_back(tx, 1))
        assert await asyncio.gather(*tasks, pending) == [1] * 4

    asyncio.run(main())


@pytest.mark.parametrize("call", ["atomically", "atomically_async", "submit"])
def test_an_interrupt_just_after_the_submission_starts_no_run(
    node: Harbor, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    bodies = []

    def interrupt(answers: object, body: Any, *_: object) -> None:
        bodies.append(body)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("harbor._node.Pending", interrupt)
        getattr(node, call)(lambda tx: None).send(None)
    assert bodies[0].is_cancelled


def test_a_wait_that_was_given_up_can_be_taken_up_again(node: Harbor) -> None:
    has_begun, may_end = threading.Event(), threading.Event()

    def take(tx: Tx) -> int:
        job = JOBS.take_front(tx)
        has_begun.set()
        may_end.wait()
        return job

    async def give_up() -> None:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(pending, 0.001)

    def outcome() -> int | None:
        with contextlib.suppress(harbor.Cancelled):
            return pending.wait()
        return None

    node.atomically(lambda tx: JOBS.push_back(tx, 7))
    pending = node.submit(take, writes=[JOBS])
    has_begun.wait()
    asyncio.run(give_up())
    with ThreadPoolExecutor() as pool:
        others = [pool.submit(outcome) for _ in range(3)]
        may_end.set()
        told = {outcome(), *(other.result() for other in others)}
    # It may have lost its turn meanwhile. Then it is cancelled in time, and the job is still there.
    assert (told, node.atomically(JOBS.range)) in [({7}, []), ({None}, [7])]


def test_a_pending_is_freed_with_the_exception_that_it_keeps(node: Harbor) -> None:
    class Refusal(Exception):
        pass

    def refuse(tx: Tx) -> None:
        raise Refusal

    try:
        node.atomically(refuse)
    except Refusal as refusal:
        kept = weakref.ref(refusal)
    gc.collect()
    assert kept() is None


def test_a_follower_times_out_only_if_the_key_is_the_same(cluster: list[Harbor]) -> None:
    tides = cluster[2].follow(TIDE)
    for tide in range(20):
        cluster[0].atomically(lambda tx: tx.set(TIDE, tide))
        assert tides.next(timeout=0) == tide
    cluster[0].atomically(lambda tx: tx.set(TIDE, 410))
    cluster[0].halt()
    cluster[1].halt()
    with pytest.raises((harbor.Unavailable, harbor.Unknown)):
        tides.next(timeout=0.1)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_follower_that_is_interrupted_with_a_value_in_hand_gets_it_again(
    node: Harbor, is_async: bool
) -> None:
    interrupts: list[BaseException] = []

    @dataclasses.dataclass
    class Tide:
        height: int

        def __post_init__(self) -> None:
            if interrupts:
                raise interrupts.pop()

    tide = Object("tide", Tide)
    tides = node.follow(tide)
    assert next(tides) is None
    node.atomically(lambda tx: tx.set(tide, Tide(410)))
    interrupts.append(KeyboardInterrupt())

    async def interrupted() -> None:
        with pytest.raises(KeyboardInterrupt):
            await anext(tides) if is_async else next(tides)

    asyncio.run(interrupted())
    assert tides.next(timeout=0) == Tide(410)
    node.atomically(lambda tx: tx.set(Object("tide", str), "high"))
    with pytest.raises(harbor.EncodingError):
        tides.next(timeout=0)
    with pytest.raises(harbor.TimedOut):
        tides.next(timeout=0)


def test_a_follower_may_be_interrupted_wherever_a_signal_is_handled(node: Harbor) -> None:
    tides, kept = node.follow(TIDE), []
    for tide in range(60):
        node.atomically(lambda tx: tx.set(TIDE, tide))
        steps, disarmed = itertools.count(), itertools.count(tide + 1)

        def interrupt(frame: object, event: str, argument: object) -> None:
            if event in ("call", "c_return") and next(steps) == tide:
                raise KeyboardInterrupt

        try:
            sys.setprofile(interrupt)
            seen = tides.next(timeout=0)
            steps = disarmed
        except KeyboardInterrupt as interruption:
            kept.append(interruption)
            seen = tides.next(timeout=0)
        sys.setprofile(None)
        assert seen == tide
    assert len(kept) > 5


def test_a_follower_forgets_the_waits_that_were_given_up(node: Harbor) -> None:
    tides, mailbox = node.follow(TIDE), harbor._native.Mailbox()
    assert next(tides) is None
    for ticket in range(100):
        assert tides._answers.poll_or_post(mailbox, ticket) is None
    node.atomically(lambda tx: tx.set(TIDE, 410))
    assert next(tides) == 410
    assert len(mailbox.take()) <= 1


def test_closing_the_node_ends_its_waiters(node: Harbor) -> None:
    tides = node.follow(TIDE)
    assert next(tides) is None
    with ThreadPoolExecutor() as pool:
        waiters = pool.submit(node.atomically, JOBS.take_front), pool.submit(tides.next)
        node.close()
        assert all(isinstance(waiter.exception(), harbor.Unavailable) for waiter in waiters)


def test_following_a_key_from_another_node(cluster: list[Harbor]) -> None:
    tides = cluster[0].follow(TIDE)
    assert next(tides) is None
    for tide in range(3):
        with pytest.raises(harbor.TimedOut):
            tides.next(timeout=0.02)
        cluster[1].atomically(lambda tx: tx.set(TIDE, tide))
        assert tides.next() == tide

    async def main() -> list[int]:
        seen = []
        async for tide in cluster[2].follow(TIDE):
            if tide is None:
                break
            seen.append(tide)
            await cluster[1].atomically_async(lambda tx: tx.set(TIDE, 3) if tide == 2 else tx.delete(TIDE))
        return seen

    assert asyncio.run(main()) == [2, 3]


def test_a_follower_is_not_given_an_equal_value_of_another_kind(node: Harbor) -> None:
    node.atomically(lambda tx: tx.set(TIDE, 5))
    tides = node.follow(TIDE)
    seen = [tides.next(timeout=0)]
    node.atomically(lambda tx: tx.set(TIDE.key, "5"))
    with contextlib.suppress(harbor.TimedOut):
        seen.append(tides.next(timeout=0))
    assert seen == [5]


def test_a_follower_is_given_each_real_change_around_one_of_kind(node: Harbor) -> None:
    def store(value: object) -> None:
        node.atomically(lambda tx: tx.set(TIDE.key, value))

    store(5)
    typed, untyped = node.follow(TIDE), node.follow(TIDE.key)
    assert (typed.next(), untyped.next()) == (5, 5)
    store("5")
    assert untyped.next() == "5"
    with pytest.raises(harbor.TimedOut):
        typed.next(timeout=0.01)
    store("low")
    with pytest.raises(harbor.EncodingError):
        typed.next()
    store(5)
    assert typed.next() == 5
    store("6")
    assert typed.next() == 6


def test_an_async_follower_waits_on_past_a_change_of_kind(node: Harbor) -> None:
    async def main() -> list[int | None]:
        node.atomically(lambda tx: tx.set(TIDE, 5))
        tides = node.follow(TIDE)
        first = await anext(tides)
        node.atomically(lambda tx: tx.set(TIDE.key, "5"))
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(tides), 0.2)
        node.atomically(lambda tx: tx.set(TIDE, 6))
        return [first, await anext(tides)]

    assert asyncio.run(main()) == [5, 6]
