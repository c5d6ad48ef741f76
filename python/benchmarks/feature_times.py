"""One client of `scripts/bench-features.sh`: `feature_times.py URL GROUP N` times a group of features, as a guest.

It does and prints the same as `crates/cli/examples/feature_times`.
"""

import asyncio
import secrets
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import islice
from time import perf_counter, sleep

from harbor import Harbor, Index, Map, Object, Queue, Stream, Table, Tx

BATCH = 100
PER_OWNER = 10
SETTLE_SECONDS = 0.05
BUDGET_SECONDS = 0.25


def time(
    feature: str, work: Callable[[int], object], expected: Callable[[int], object] = lambda _: None
) -> None:
    """Both functions are given the round's number. Only `work` is timed."""

    def checked(round: int) -> float:
        began = perf_counter()
        answer, span = work(round), perf_counter() - began
        assert answer == expected(round), f"{feature}: a wrong answer in round {round}"
        return span

    repeat(feature, checked)


def repeat(feature: str, round: Callable[[int], float]) -> None:
    began = perf_counter()
    spans = [round(0)]
    while perf_counter() - began < BUDGET_SECONDS * (4 if len(spans) < 3 else 1):
        spans.append(round(len(spans)))
    print(feature, statistics.median_high(spans), sep="\t", flush=True)


def objects(n: int) -> list[Object[int]]:
    return [Object(f"key:{at}", int) for at in range(n)]


def add(tx: Tx, key: str, amount: int = 1) -> int:
    total: int = tx.get(key, 0) + amount
    tx.set(key, total)
    return total


def write_keys(tx: Tx, keys: list[Object[int]], plus: int) -> None:
    for at, key in enumerate(keys):
        tx.set(key, at + plus)


def sum_keys(tx: Tx, keys: list[Object[int]]) -> int:
    return sum(tx.get(key, -1) for key in keys)


def keys(node: Harbor, n: int) -> None:
    all = objects(n)

    def write(plus: int) -> None:
        node.atomically(lambda tx: write_keys(tx, all, plus), writes=all)

    def read(_: int) -> int:
        return node.atomically(lambda tx: sum_keys(tx, all), reads=all)

    def read_one(round: int) -> int | None:
        return node.atomically(lambda tx: tx.get(all[round % n]), reads=[all[round % n]])

    def count(key: str, token: str | None = None) -> int:
        return node.atomically(lambda tx: add(tx, key), writes=[key], token=token)

    def both(_: int) -> tuple[int, int]:
        return node.atomically(lambda tx: (add(tx, "from", -1), add(tx, "to")), writes=["from", "to"])

    def hold(round: int) -> None:
        node.atomically(lambda tx: tx.set(all[round % n], round, ttl=3600), writes=[all[round % n]])

    def burst() -> int:
        open = [node.submit(lambda tx: add(tx, "hot"), writes=["hot"]) for _ in range(BATCH)]
        return max(pending.wait() for pending in open)

    time("Write n keys at once", write)
    write(0)
    time("Read n keys at once", read, lambda _: sum(range(n)))
    time("Scan n keys", lambda _: sum(1 for _ in node.scan()), lambda _: n)
    time("List n keys in one state", lambda _: sum(1 for _ in node.snapshot()), lambda _: n)
    time("Read one key of n", read_one, lambda round: round % n)
    time("Add to a counter", lambda _: count("count"), lambda round: round + 1)
    time("Read and write two keys", both, lambda round: (-round - 1, round + 1))
    time("Add with a token", lambda _: count("once", secrets.token_hex()), lambda round: round + 1)
    time("Set with an expiry", hold)
    assert node.atomically(lambda tx: tx.ttl(all[0]))
    time(
        "Add n times, 100 in flight",
        lambda _: max(burst() for _ in range(n // BATCH)),
        lambda round: (round + 1) * n,
    )


def values(node: Harbor, n: int) -> None:
    value = Object("value", str)

    def write(round: int) -> None:
        node.atomically(lambda tx: tx.set(value, f"{round:010}" * n), writes=[value])

    time("Write 10n bytes", write)
    write(0)
    time(
        "Read 10n bytes",
        lambda _: node.atomically(lambda tx: tx.get(value), reads=[value]),
        lambda _: "0" * 10 * n,
    )


def undeclared(node: Harbor, n: int) -> None:
    all = objects(n)

    def write(tx: Tx, plus: int) -> int | None:
        write_keys(tx, all, plus)
        return tx.get(all[-1])

    node.atomically(lambda tx: write(tx, 0), writes=all)
    time(
        "Read n undeclared keys",
        lambda _: node.atomically(lambda tx: sum_keys(tx, all)),
        lambda _: sum(range(n)),
    )
    time(
        "Write n undeclared keys",
        lambda round: node.atomically(lambda tx: write(tx, round + 1)),
        lambda round: n + round,
    )


def waiting(node: Harbor, n: int) -> None:
    waiters, jobs, key = n // 100, Queue("jobs", int), Object("key:0", int)

    def hand(_: int) -> float:
        def push(tx: Tx) -> None:
            for job in range(waiters):
                jobs.push_back(tx, job)

        open = [node.submit(jobs.take_front) for _ in range(waiters)]
        sleep(SETTLE_SECONDS)
        began = perf_counter()
        node.atomically(push)
        assert sum(pending.wait() for pending in open) == sum(range(waiters))
        return perf_counter() - began

    repeat("Hand items to n/100 waiters", hand)
    followers, loop = [node.follow(key) for _ in range(waiters)], asyncio.new_event_loop()

    async def all_see() -> list[int | None]:
        return await asyncio.gather(*(anext(follower) for follower in followers))

    def change(round: int) -> list[int | None]:
        node.atomically(lambda tx: tx.set(key, round), writes=[key])
        return loop.run_until_complete(all_see())

    loop.run_until_complete(all_see())
    time("Show a change to n/100 followers", change, lambda round: [round] * waiters)
    followers.clear()
    subscribers = [node.subscribe("news", type=int) for _ in range(waiters)]

    async def all_hear() -> list[int]:
        return [message.value for message in await asyncio.gather(*map(anext, subscribers))]

    def tell(round: int) -> list[int]:
        node.atomically(lambda tx: tx.publish("news", round))
        return loop.run_until_complete(all_hear())

    def flood(_: int) -> list[int]:
        load(node, [*range(n)], lambda tx, batch: [*map(partial(tx.publish, "news"), batch)])
        return [next(subscribers[0]).value for _ in range(n)]

    time("Send a message to n/100 subscribers", tell, lambda round: [round] * waiters)
    del subscribers[1:]
    time("Send n messages to one subscriber", flood, lambda _: [*range(n)])


def load(node: Harbor, items: list[int], put: Callable[[Tx, list[int]], object]) -> None:
    for first in range(0, len(items), BATCH):
        node.atomically(lambda tx: put(tx, items[first : first + BATCH]))


def queue(node: Harbor, n: int) -> None:
    items, queue = [*range(n)], Queue("key:0", int)

    def turn(round: int) -> int | None:
        node.atomically(lambda tx: queue.push_back(tx, n + round))
        return node.atomically(queue.pop_front)

    def fill(round: int) -> None:
        new = Queue(f"key:{round}", int)
        load(node, items, lambda tx, batch: [*map(partial(new.push_back, tx), batch)])

    time("Queue: load n", fill)
    time("Queue: read all n", lambda _: node.atomically(queue.range), lambda _: items)
    time("Queue: push, then pop", turn, lambda round: round)


def ordered_map(node: Harbor, n: int) -> None:
    order, map = [at * 7919 % n for at in range(n)], Map("key:0", int, int)

    def place(round: int) -> int:
        return min(order[round % n], n - 10)

    def entries(first: int, count: int) -> list[tuple[int, int]]:
        return [(2 * at, at) for at in range(first, first + count)]

    def fill(round: int) -> None:
        new = Map(f"key:{round}", int, int)
        load(node, order, lambda tx, batch: new.extend(tx, [(2 * at, at) for at in batch]))

    def fill_singly(round: int) -> None:
        new = Map(f"singly:{round}", int, int)
        load(node, order, lambda tx, batch: [new.insert(tx, 2 * at, at) for at in batch])

    def ten(round: int) -> list[tuple[int, int]]:
        return node.atomically(lambda tx: map.range(tx, 2 * place(round), limit=10))

    def turn(round: int) -> int | None:
        node.atomically(lambda tx: map.insert(tx, 2 * place(round) + 1, round))
        return node.atomically(lambda tx: map.remove(tx, 2 * place(round) + 1))

    time("Map: load n", fill)
    time("Map: load n, a call for each", fill_singly)
    time("Map: read all n", lambda _: node.atomically(map.range), lambda _: entries(0, n))
    time("Map: read a range of 10", ten, lambda round: entries(place(round), 10))
    time("Map: read one", lambda round: node.atomically(lambda tx: map.get(tx, 2 * place(round))), place)
    time("Map: add, then remove", turn, lambda round: round)


@dataclass
class Order:
    owner: int
    due: int
    cents: int


def table(node: Harbor, n: int) -> None:
    def orders(number: int) -> Table[int, Order]:
        return Table(
            f"key:{number}", int, Order, indexes=[Index("by owner", ["owner"]), Index("by due", ["due"])]
        )

    def order(key: int) -> Order:
        return Order(key // PER_OWNER, key * 7919 % 10_007, key)

    def rows(first: int, count: int) -> list[tuple[int, Order]]:
        return [(key, order(key)) for key in range(first, first + count)]

    keys, table, owners = [at * 7919 % n for at in range(n)], orders(0), n // PER_OWNER

    def fill(round: int) -> float:
        new = orders(round)
        node.build_indexes(new)
        began = perf_counter()
        load(node, keys, lambda tx, batch: new.extend(tx, [(key, order(key)) for key in batch]))
        return perf_counter() - began

    def turn(round: int) -> int:
        node.atomically(lambda tx: table.insert(tx, n + round, order(n + round)))
        return node.atomically(lambda tx: table.remove_all(tx, [n + round]))

    repeat("Table: load n", fill)
    time("Table: read all n", lambda _: node.atomically(table.range().rows), lambda _: rows(0, n))
    time(
        "Table: read 10 by an index",
        lambda round: node.atomically(table.by("by owner").equal(round % owners).rows),
        lambda round: rows(round % owners * PER_OWNER, PER_OWNER),
    )
    time(
        "Table: read one",
        lambda round: node.atomically(lambda tx: table.get(tx, round % n)),
        lambda round: order(round % n),
    )
    time("Table: add, then remove", turn, lambda _: 1)


def stream(node: Harbor, n: int) -> None:
    items, stream = [*range(n)], Stream("key:0", int)
    group = stream.group("workers")

    def turn(round: int) -> tuple[int, int]:
        node.atomically(lambda tx: stream.add(tx, n + round))
        [(id, item)] = node.atomically(lambda tx: group.read(tx, "worker"))
        return item, node.atomically(lambda tx: group.acknowledge(tx, [id]))

    time("Stream: load n", lambda round: load(node, items, Stream(f"key:{round}", int).extend))
    time("Stream: read all n", lambda _: [item for _, item in node.atomically(stream.range)], lambda _: items)
    time("Stream: add, deliver, acknowledge", turn, lambda round: (round, 1))


def feed(node: Harbor, n: int) -> None:
    all, start = objects(n), node.feed_position()
    for first in range(0, n, BATCH):
        batch = all[first : first + BATCH]
        node.atomically(partial(write_keys, keys=batch, plus=first), writes=batch)

    def read(_: int) -> int:
        commits = islice(node.changes("key:", int, after=start), n // BATCH)
        return sum(change.value for commit in commits for change in commit.changes)

    def change(round: int) -> int:
        node.atomically(lambda tx: tx.set(all[round % n], n + round), writes=[all[round % n]])
        return commits.next().changes[0].value

    time("Feed: read n changes", read, lambda _: sum(range(n)))
    commits = node.changes("key:", int, after=node.feed_position())
    time("Feed: write, then read the change", change, lambda round: n + round)


GROUPS = {
    "keys": keys,
    "values": values,
    "undeclared": undeclared,
    "waiting": waiting,
    "queue": queue,
    "map": ordered_map,
    "table": table,
    "stream": stream,
    "feed": feed,
}

if __name__ == "__main__":
    with Harbor.connect(sys.argv[1]) as guest:
        GROUPS[sys.argv[2]](guest, int(sys.argv[3]))
