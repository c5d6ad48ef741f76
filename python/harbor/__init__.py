"""Harbor is a transactional memory that spans machines and survives them.

A transaction is a function. It runs in the process that submits it, and the objects that it needs travel there.

    with Harbor.open("data") as node:
        visits = Object("visits", int)
        node.atomically(lambda tx: tx.set(visits, tx.get(visits, 0) + 1))

Start with `Harbor`, which is a running node, and `Tx`, which is what a body sees.
"""

from ._collections import Map, Queue
from ._errors import (
    Abandoned,
    Cancelled,
    ConfigError,
    DeadlineMissed,
    Duplicate,
    EncodingError,
    Error,
    FeedGap,
    MissedMessages,
    NotWatched,
    OutOfMemory,
    ReadOnly,
    Retry,
    TableError,
    TimedOut,
    TimeLimit,
    TooLarge,
    Unavailable,
    Unknown,
    UnreadableResult,
    UsageError,
)
from ._feed import Change, Commit, Commits, Edit, PrefixSnapshot
from ._messages import Message, Subscriber
from ._native import log_to_stderr
from ._node import Harbor
from ._results import Follow, Pending
from ._scan import Entry, Scan
from ._stream import Consumer, Delivery, Group, Stream, StreamGroup, StreamId
from ._table import Index, Select, Table
from ._tx import Tx
from ._values import Object

__all__ = [
    "Abandoned",
    "Cancelled",
    "Change",
    "Commit",
    "Commits",
    "ConfigError",
    "Consumer",
    "DeadlineMissed",
    "Delivery",
    "Duplicate",
    "Edit",
    "EncodingError",
    "Entry",
    "Error",
    "FeedGap",
    "Follow",
    "Group",
    "Harbor",
    "Index",
    "Map",
    "Message",
    "MissedMessages",
    "NotWatched",
    "Object",
    "OutOfMemory",
    "Pending",
    "PrefixSnapshot",
    "Queue",
    "ReadOnly",
    "Retry",
    "Scan",
    "Select",
    "Stream",
    "StreamGroup",
    "StreamId",
    "Subscriber",
    "Table",
    "TableError",
    "TimeLimit",
    "TimedOut",
    "TooLarge",
    "Tx",
    "Unavailable",
    "Unknown",
    "UnreadableResult",
    "UsageError",
    "log_to_stderr",
]
