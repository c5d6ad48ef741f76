"""Bodies: their results and exceptions, and what they keep while they are suspended."""

import asyncio
import contextlib
import contextvars
import gc
import sys
import threading
import time
import traceback
import weakref
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import pytest

import harbor
from harbor import Harbor, Object, Tx

COUNTER = Object("counter", int)


def add_one(tx: Tx) -> int:
    total = tx.get(COUNTER, 0) + 1
    tx.set(COUNTER, total)
    return total


def count(node: Harbor) -> int:
    return node.atomically(lambda tx: tx.get(COUNTER, 0), reads=[COUNTER])


def test_a_commit_outlives_its_node(tmp_path: Path) -> None:
    with Harbor.open(tmp_path) as node:
        assert node.atomically(add_one) == 1
        with pytest.raises(harbor.ConfigError, match="in use"):
            Harbor.open(tmp_path)
    with pytest.raises(harbor.Unavailable):
        node.atomically(add_one)
    with Harbor.open(tmp_path) as node:
        assert count(node) == 1
        assert node.atomically(lambda tx: (tx.delete(COUNTER), tx.delete(COUNTER))) == (True, False)


@pytest.mark.parametrize("kind", [KeyError, SystemExit, KeyboardInterrupt, StopIteration, GeneratorExit])
def test_an_exception_aborts_and_reaches_the_caller(node: Harbor, kind: type[BaseException]) -> None:
    exception = kind("no berth")

    def deep_inside(tx: Tx) -> None:
        tx.get("undeclared")
        raise exception from OSError("the cause")

    def body(tx: Tx) -> None:
        add_one(tx)
        deep_inside(tx)

    with pytest.raises(kind) as caught:
        node.atomically(body, writes=[COUNTER])
    assert caught.value is exception and isinstance(exception.__cause__, OSError)
    frames = [frame.name for frame in traceback.extract_tb(exception.__traceback__)]
    assert frames[0].startswith("test_an_exception") and frames[-2:] == ["body", "deep_inside"]
    assert count(node) == 0


@pytest.mark.parametrize("declared", [[COUNTER], []])
def test_threads_and_tasks_on_three_nodes_lose_no_update(cluster: list[Harbor], declared: list[Any]) -> None:
    async def tasks(node: Harbor) -> list[int]:
        return await asyncio.gather(*(node.atomically_async(add_one, writes=declared) for _ in range(300)))

    with ThreadPoolExecutor(30) as pool:
        loops = [pool.submit(asyncio.run, tasks(node)) for node in cluster]
        totals = list(pool.map(lambda node: node.atomically(add_one, writes=declared), cluster * 100))
    assert sorted(totals + [total for loop in loops for total in loop.result()]) == list(range(1, 1201))


def test_suspended_bodies_share_a_thread_and_keep_their_own_state(cluster: list[Harbor]) -> None:
    """Together they are far deeper than the recursion limit, and each is handling an exception of its own."""
    mine: contextvars.ContextVar[int] = contextvars.ContextVar("mine")
    order: list[tuple[int, int]] = []

    def descend(tx: Tx, number: int, depth: int) -> int:
        if depth:
            # Through C, so that each level has a frame on the machine's stack too.
            return 1 + sum(map(partial(descend, tx, number), [depth - 1]))
        assert mine.get() == number
        mine.set(-number)
        try:
            raise ValueError(number)
        except ValueError as exception:
            for step in range(3):
                order.append((threading.get_ident(), number))
                tx.set(f"{number}:{step}", number)
                if number % 100 == 0:
                    gc.collect()
                assert sys.exc_info()[1] is exception and mine.get() == -number
        return 0

    pending = []
    for number in range(500):
        mine.set(number)
        pending.append(cluster[number % 3].submit(partial(descend, number=number, depth=number % 200)))
    assert [each.wait() for each in pending] == [number % 200 for number in range(500)]
    assert mine.get() == 499
    order.sort(key=lambda step: step[0])
    assert sum(a != b for a, b in zip(order, order[1:])) > 600, "the bodies should have been interleaved"


def test_bodies_and_a_thread_that_never_rests_share_the_gil(cluster: list[Harbor]) -> None:
    """Each body now waits so long for the GIL that its thread loses the event loop."""
    with ThreadPoolExecutor() as pool:
        load = pool.submit(lambda: [each.wait() for each in [node.submit(add_one) for node in cluster * 100]])
        while not load.done():
            pass
    assert sorted(load.result()) == list(range(1, 301))


def test_endless_recursion_is_an_exception(node: Harbor) -> None:
    def in_python(tx: Tx) -> None:
        add_one(tx)
        in_python(tx)

    def in_c(tx: Tx) -> str:
        nest: list[Any] = []
        for _ in range(100_000):
            nest = [nest]
        return repr(nest)

    for body in in_python, in_c:
        with pytest.raises(RecursionError):
            node.atomically(body)
    assert node.atomically(add_one) == 1


@pytest.mark.parametrize("stubborn", [False, True])
def test_a_body_that_swallows_its_end_commits_nothing(node: Harbor, stubborn: bool) -> None:
    ended = threading.Semaphore(0)
    seen: set[type[BaseException]] = set()

    def body(tx: Tx) -> str:
        add_one(tx)
        while True:
            try:
                time.sleep(0.005)
                add_one(tx)
            except BaseException as exception:
                seen.add(type(exception))
                ended.release()
                if not stubborn:
                    return "all is well"

    with pytest.raises(harbor.TimeLimit):
        node.atomically(body, writes=[COUNTER])
    assert ended.acquire(timeout=60) and seen == {harbor.Abandoned}
    while ended.acquire(timeout=0.5):
        pass
    assert node.atomically(add_one) == 1


def test_a_body_is_not_charged_while_it_waits_for_the_gil(node: Harbor) -> None:
    all_began = threading.Barrier(30)

    def plan(number: int, tx: Tx) -> None:
        with contextlib.suppress(threading.BrokenBarrierError):
            all_began.wait(timeout=2)
        end = time.thread_time() + 0.25
        while time.thread_time() < end:
            pass
        tx.set(f"plan:{number}", 1)

    for pending in [node.submit(partial(plan, n), writes=[f"plan:{n}"]) for n in range(30)]:
        pending.wait()


def test_a_body_that_blocks_is_given_up_while_another_thread_has_the_gil(node: Harbor) -> None:
    never, is_over = threading.Event(), threading.Event()

    def compute() -> None:
        while not is_over.is_set():
            pass

    threading.Thread(target=compute).start()
    try:
        with pytest.raises(harbor.TimeLimit):
            node.atomically(lambda tx: never.wait())
    finally:
        is_over.set()
        never.set()


def test_a_deadline_turns_away_one_that_waits(node: Harbor) -> None:
    has_it, may_end = threading.Event(), threading.Event()

    def holder(tx: Tx) -> int:
        has_it.set()
        may_end.wait()
        return add_one(tx)

    first = node.submit(holder, writes=[COUNTER])
    has_it.wait()
    try:
        with pytest.raises(harbor.DeadlineMissed):
            node.atomically(add_one, writes=[COUNTER], deadline=0)
    finally:
        may_end.set()
    assert first.wait() == count(node) == 1


def test_a_token_takes_effect_once_on_any_node(cluster: list[Harbor]) -> None:
    @dataclass
    class Ticket:
        number: int

    def take(tx: Tx) -> Ticket:
        return Ticket(add_one(tx))

    assert [node.atomically(take, token="truck 81", returns=Ticket) for node in cluster] == [Ticket(1)] * 3
    with pytest.raises(harbor.EncodingError, match="Ticket"):
        cluster[0].atomically(take, token="truck 82")
    assert cluster[1].atomically(add_one, token=b"truck 82") == 2


def test_misuse_is_refused_and_changes_nothing(node: Harbor) -> None:
    escaped, other = node.atomically(lambda tx: tx), node.submit(lambda tx: time.sleep(0.5))

    async def asynchronous(tx: Tx) -> None:
        add_one(tx)

    def on_another_thread(tx: Tx) -> None:
        with ThreadPoolExecutor() as pool:
            pool.submit(add_one, tx).result()

    for body in [
        lambda tx: node.atomically(add_one),
        lambda tx: node.submit(add_one),
        lambda tx: other.wait(),
        lambda tx: node.close(),
        lambda tx: add_one(escaped),
        on_another_thread,
    ]:
        with pytest.raises(harbor.UsageError):
            node.atomically(body)
    with pytest.raises(harbor.UsageError):
        add_one(escaped)
    with pytest.raises(TypeError, match="async def"):
        _ = node.atomically(asynchronous)
    with pytest.raises(TypeError, match="list of keys"):
        node.atomically(add_one, writes="counter")
    with pytest.raises(TypeError, match="a key is"):
        node.atomically(lambda tx: tx.get(7))  # type: ignore[call-overload]
    with pytest.raises(ValueError, match="NaN"):
        node.atomically(add_one, deadline=float("nan"))
    with pytest.raises(harbor.TooLarge):
        node.atomically(lambda tx: (add_one(tx), tx.set("large", "x" * 2**20)))
    assert count(node) == 0


def test_nothing_is_kept_of_finished_transactions_or_of_a_closed_node(tmp_path: Path) -> None:
    class Marker:
        pass

    markers: weakref.WeakSet[Marker] = weakref.WeakSet()
    of_thread = threading.local()

    def marker() -> Marker:
        markers.add(made := Marker())
        return made

    def body(captured: Marker, fails: bool, tx: Tx) -> Marker:
        of_thread.marker = marker()
        add_one(tx)
        if fails:
            raise ValueError(marker())
        return marker()

    with Harbor.open(tmp_path) as node:
        for number in range(200):
            node.submit(partial(body, marker(), number % 2 == 0))
    end = time.monotonic() + 60
    while markers and time.monotonic() < end:
        _ = node.id  # Any call lets go of what the node's threads have dropped.
        gc.collect()
    assert not markers
