"""Starting a node, using it, and stopping it."""

import asyncio
import math
import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any, TypeVar, overload

from . import _native, _process
from ._codec import Codec, Upgrades
from ._collections import as_pairs
from ._errors import Unavailable
from ._feed import Commits, PrefixSnapshot
from ._messages import Subscriber
from ._results import SIGNAL_CHECK_SECONDS, Follow, Pending, wait, wait_async
from ._scan import Scan
from ._table import Table
from ._tx import Body, Tx
from ._types import describe
from ._values import Key, Object, as_object, key_bytes, key_list

K = TypeVar("K")
T = TypeVar("T")


class Harbor:
    """A node of a cluster, or a guest of one, running in this process. Any thread may use it.

    It runs until `close`, the end of its `with` block, or the end of the program.
    """

    def __init__(self, node: _native.Node) -> None:
        """Use `Harbor.connect`, `Harbor.open` or `Harbor.start`."""
        if not isinstance(node, _native.Node):
            raise TypeError("use Harbor.connect(url), Harbor.open(directory) or Harbor.start(file, id)")
        self._node = node

    @classmethod
    def connect(cls, url: str) -> "Harbor":
        """Connects as a guest, which has no disk and no vote, and returns once it can run transactions.

        The URL is `harbor://[user:password@]host:port[,host:port...]`. For TLS it is `harbors://...?ca=PATH`.
        A forked child cannot use its parent's guest, and connects afresh.
        """
        return cls(_process.start(lambda: _native.Node.connect(url)))

    @classmethod
    async def connect_async(cls, url: str) -> "Harbor":
        """`connect` for asyncio."""
        return await asyncio.to_thread(cls.connect, url)

    @classmethod
    def open(cls, directory: str | os.PathLike[str]) -> "Harbor":
        """Opens or creates a durable cluster of one node, with no sockets, and returns once it serves."""
        return cls(_process.start(lambda: _native.Node.open(directory)))

    @staticmethod
    def found(cluster_file: str | os.PathLike[str], id: int) -> None:
        """Makes node `id` one of the first members of a new cluster. Call it once, before the node's first start.

        Without this, a node takes an empty disk for a lost one, and waits for its cluster. So never call it at
        every start.
        """
        _native.Node.found(cluster_file, id)

    @classmethod
    def start(cls, cluster_file: str | os.PathLike[str], id: int) -> "Harbor":
        """Starts node `id` of a cluster, and returns without waiting for the others."""
        return cls(_process.start(lambda: _native.Node.start(cluster_file, id)))

    @property
    def id(self) -> int:
        """Which node of the cluster this is."""
        return self._node.id()

    def wait_until_serving(self, timeout: float | None = None) -> None:
        """Blocks until this node can run transactions. After `timeout` seconds it raises `Unavailable`."""
        end = time.monotonic() + (math.inf if timeout is None else timeout)
        while True:
            try:
                return self._node.wait_until_serving(SIGNAL_CHECK_SECONDS)
            except Unavailable:
                if time.monotonic() >= end:
                    raise

    def atomically(
        self,
        body: Callable[[Tx], T],
        *,
        reads: Iterable[Key] = (),
        writes: Iterable[Key] = (),
        deadline: float | None = None,
        timeout: float | None = None,
        token: str | bytes | None = None,
        returns: object = Any,
    ) -> T:
        """Runs `body` as one transaction, blocks until that is durable, and returns what the body returned.

        The body runs on one of the node's threads, perhaps more than once. So it should affect the world only through
        its `Tx` and its result. If it raises an exception, nothing is written, and the exception is raised here.

        reads, writes: Keys to fetch in one trip. A body may use others too, but one that keeps to these is not run
            again however many others want them. It still may be if a node pauses or fails, or for want of memory or of
            its thread. One that declares only reads runs on a snapshot.
        deadline: Raises `DeadlineMissed` if it still waits for objects after so many seconds.
        timeout: Raises `TimedOut` if the body still calls `Tx.retry` after so many seconds.
        token: Makes it safe to send again, to any node, for ten minutes. A repeat of one that has committed is not
            run, and returns the first result, which is therefore stored.
        returns: With a token, the type of that result, if it is not plain data.
        """
        # A signal's handler may raise at any call, even before there is a `Pending` to cancel.
        run = _body(body, token, returns)
        try:
            return self._submit(run, reads, writes, deadline, timeout, token).wait()
        except BaseException:
            run.is_cancelled = True
            raise

    async def atomically_async(
        self,
        body: Callable[[Tx], T],
        *,
        reads: Iterable[Key] = (),
        writes: Iterable[Key] = (),
        deadline: float | None = None,
        timeout: float | None = None,
        token: str | bytes | None = None,
        returns: object = Any,
    ) -> T:
        """`atomically` for asyncio. The body is still a plain function, and does not run in the event loop."""
        run = _body(body, token, returns)
        try:
            return await self._submit(run, reads, writes, deadline, timeout, token)
        except BaseException:
            run.is_cancelled = True
            raise

    def submit(
        self,
        body: Callable[[Tx], T],
        *,
        reads: Iterable[Key] = (),
        writes: Iterable[Key] = (),
        deadline: float | None = None,
        timeout: float | None = None,
        token: str | bytes | None = None,
        returns: object = Any,
    ) -> Pending[T]:
        """Like `atomically`, but returns at once, so that one thread can keep many transactions in flight.

        Keep the result, and wait for it. One that is dropped stops waiting for a change, or for room on a full node.
        """
        run = _body(body, token, returns)
        try:
            return self._submit(run, reads, writes, deadline, timeout, token)
        except BaseException:
            run.is_cancelled = True
            raise

    @overload
    def follow(self, object: Object[T]) -> Follow[T]: ...
    @overload
    def follow(self, object: str | bytes) -> Follow[Any]: ...
    def follow(self, object: Any) -> Follow[Any]:
        """The object's present value, and then each different one. Iterate with `for`, or with `async for`."""
        object = as_object(object)
        return Follow(self._node.follow(object.key), object._codec)

    @overload
    def scan(
        self,
        prefix: str | bytes,
        type: type[T],
        *,
        upgrade_from: Upgrades[T] | None = ...,
        or_unchecked: bool = ...,
    ) -> Scan[T]: ...
    @overload
    def scan(
        self,
        prefix: str | bytes = ...,
        type: object = ...,
        *,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> Scan[Any]: ...
    def scan(
        self,
        prefix: str | bytes = "",
        type: object = Any,
        *,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> Scan[Any]:
        """The keys that begin with `prefix`, with values of `type`, as for an `Object`. Use `for`, or `async for`.

        It has every key that exists throughout the walk, but is not one consistent state.
        The cluster looks at all keys, sends only those, and locks none.
        """
        start = partial(self._node.walk, key_bytes(prefix), is_snapshot=False)
        return Scan(start, lambda key: Codec(key, type, upgrade_from, or_unchecked))

    @overload
    def snapshot(
        self,
        prefix: str | bytes,
        type: type[T],
        *,
        upgrade_from: Upgrades[T] | None = ...,
        or_unchecked: bool = ...,
    ) -> Scan[T]: ...
    @overload
    def snapshot(
        self,
        prefix: str | bytes = ...,
        type: object = ...,
        *,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> Scan[Any]: ...
    def snapshot(
        self,
        prefix: str | bytes = "",
        type: object = Any,
        *,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> Scan[Any]:
        """Like `scan`, but one consistent state, with all that was acknowledged before the walk began.

        A change of view, or a minute's pause in the walk, ends it with `Unavailable`.
        """
        start = partial(self._node.walk, key_bytes(prefix), is_snapshot=True)
        return Scan(start, lambda key: Codec(key, type, upgrade_from, or_unchecked))

    def build_indexes(self, table: Table[Any, Any]) -> None:
        """Adds the indexes that `table` declares and does not have yet, and blocks until they are ready.

        Others may write meanwhile. If it has them all, this is quick, so a program can call it at each start.
        It also stores the table's types, by which the writes of Redis clients and imports are checked.
        If a row does not fit a new index, it raises `TableError`, and that index is dropped again. After any other
        failure, writers keep the index but no query can use it, until this is called once more.
        """
        self._node.build_indexes(table._handle)

    def load(self, table: Table[K, T], rows: Iterable[tuple[K, T]]) -> int:
        """Adds or replaces any number of rows, in batches, and blocks until all are stored. Returns how many were new.

        Each batch is atomic, and the load is not. If it fails, some rows stay, and it can be run again. It is quickest
        with keys that rise. If the table is empty and the rows are over 10,000, its indexes that are not unique are
        filled last, which is several times quicker. They answer no query until then, or if this process dies, until the
        next `build_indexes` or load. After Ctrl-C they are filled in the background.
        """
        pairs = iter(as_pairs(rows))
        batches = iter(lambda: table._encode_all(islice(pairs, _native.LOAD_BATCH)), [])
        load = self._node.begin_load(table._handle)
        try:
            for batch in batches:
                if not self._node.add_to_load(load, table._handle, batch):
                    break
            return self._node.end_load(load)
        except Exception:
            # The rows before a bad one stay, and get their indexes.
            with suppress(Exception):
                self._node.end_load(load)
            raise
        finally:
            load.leave()

    def share_type(self, prefix: str, type: object) -> None:
        """Says that the keys with this prefix hold this type, so that Redis clients and `harbor import` may write them
        as JSON. They are refused whatever the type could not read. The longest prefix of a key counts.

        If nothing is new, this is quick, so a program can call it at each start. A `Table` keeps its own type.
        """
        self._node.share_type(prefix, describe(type))

    def drop_index(self, table: Table[Any, Any], index: str) -> None:
        """Drops an index, if the table has one of that name, and blocks until its entries are gone."""
        self._node.drop_index(table._handle, index)

    @overload
    def changes(
        self,
        prefix: str | bytes,
        type: type[T],
        *,
        after: str | None = ...,
        upgrade_from: Upgrades[T] | None = ...,
        or_unchecked: bool = ...,
    ) -> Commits[T]: ...
    @overload
    def changes(
        self,
        prefix: str | bytes,
        type: object = ...,
        *,
        after: str | None = ...,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> Commits[Any]: ...
    def changes(
        self,
        prefix: str | bytes,
        type: object = Any,
        *,
        after: str | None = None,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> Commits[Any]:
        """Every commit after a position that changes keys with `prefix`, which must have been watched ever since.

        Without `after`, this blocks for `feed_position`. Values have `type`, as for an `Object`.
        """
        ask, start = (
            partial(self._node.changes, key_bytes(prefix)),
            self.feed_position() if after is None else after,
        )
        return Commits(ask, start, lambda key: Codec(key, type, upgrade_from, or_unchecked))

    @overload
    def snapshot_of(
        self,
        prefix: str | bytes,
        type: type[T],
        *,
        upgrade_from: Upgrades[T] | None = ...,
        or_unchecked: bool = ...,
    ) -> PrefixSnapshot[T]: ...
    @overload
    def snapshot_of(
        self,
        prefix: str | bytes,
        type: object = ...,
        *,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> PrefixSnapshot[Any]: ...
    def snapshot_of(
        self,
        prefix: str | bytes,
        type: object = Any,
        *,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> PrefixSnapshot[Any]:
        """Like `snapshot`, but as changes, with the items of collections, and with a position for `changes`."""
        start = partial(self._node.snapshot_of, key_bytes(prefix))
        return PrefixSnapshot(start, lambda key: Codec(key, type, upgrade_from, or_unchecked))

    def feed_position(self) -> str:
        """The present position in the feed: after all that was acknowledged, and before all that is submitted later."""
        return str(wait(self._node.feed_position()))

    async def feed_position_async(self) -> str:
        """`feed_position` for asyncio."""
        return str(await wait_async(self._node.feed_position()))

    @overload
    def subscribe(
        self, *channels: str | bytes, prefix: str | bytes | None = ..., type: type[T]
    ) -> Subscriber[T]: ...
    @overload
    def subscribe(
        self, *channels: str | bytes, prefix: str | bytes | None = ..., type: object = ...
    ) -> Subscriber[Any]: ...
    def subscribe(
        self, *channels: str | bytes, prefix: str | bytes | None = None, type: object = Any
    ) -> Subscriber[Any]:
        """The messages to these channels, or to all with `prefix`, of every transaction that is submitted after this call.

        Values have `type`, as for an `Object`.
        """
        return Subscriber(wait(self._subscribe(channels, prefix)), type)

    async def subscribe_async(
        self, *channels: str | bytes, prefix: str | bytes | None = None, type: object = Any
    ) -> Subscriber[Any]:
        """`subscribe` for asyncio."""
        return Subscriber(await wait_async(self._subscribe(channels, prefix)), type)

    def _subscribe(self, channels: tuple[str | bytes, ...], prefix: str | bytes | None) -> _native.Answers:
        if bool(channels) == (prefix is not None):
            raise TypeError("`subscribe` takes channels or a prefix, and not both")
        return self._node.subscribe([key_bytes(channel) for channel in channels], key_bytes(prefix or b""))

    def watch(self, prefix: str | bytes) -> None:
        """Has the feed keep the changes to keys with `prefix`, until `unwatch`. A guest cannot: use `harbor feed`."""
        self._node.watch(key_bytes(prefix), True)

    def unwatch(self, prefix: str | bytes) -> None:
        """Undoes `watch` of just this prefix."""
        self._node.watch(key_bytes(prefix), False)

    def close(self) -> None:
        """Refuses new transactions, finishes the open ones, gives this node's roles to others, and stops.

        It waits for as long as they keep finishing. If it has to leave some open, it raises `Unknown`.
        """
        _process.stop(self._node, gracefully=True)

    def halt(self) -> None:
        """Stops at once, as in a crash: all that was acknowledged is safe, and open transactions fail."""
        _process.stop(self._node, gracefully=False)

    def __enter__(self) -> "Harbor":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _submit(
        self,
        body: Body[T],
        reads: Iterable[Key],
        writes: Iterable[Key],
        deadline: float | None,
        timeout: float | None,
        token: str | bytes | None,
    ) -> Pending[T]:
        token = None if token is None else key_bytes(token)
        answers = self._node.submit(body.run, key_list(reads), key_list(writes), deadline, timeout, token)
        return Pending(answers, body)


def _body(function: Callable[[Tx], T], token: object, returns: object) -> Body[T]:
    return Body(function, None if token is None else Codec("the token's result", returns))
