"""All that can go wrong. `src/errors.rs` finds these classes by name."""


class Error(Exception):
    """After any of these but `Unknown`, the transaction certainly changed nothing."""


class Unavailable(Error):
    """The node is stopping, or cannot reach a working majority. Try again, or try another node."""


class Unknown(Error):
    """The transaction may have committed. Send it again with its token to find out."""


class UnreadableResult(Unknown):
    """The token's transaction has committed, but its stored result does not fit `returns`.

    Or a restore has met two uses of the token, with two results.
    """


class DeadlineMissed(Error, TimeoutError):
    """It still waited for objects at its `deadline`."""


class TimedOut(Error, TimeoutError):
    """What it waited for had not come at its `timeout`."""


class Cancelled(Error):
    """It was cancelled in time. One that was cancelled too late gives its result instead."""


class TimeLimit(Error):
    """The body ran for more than five seconds."""


class TooLarge(Error):
    """An object, or the transaction, is over a size limit."""


class OutOfMemory(Error):
    """The cluster is at its memory limit, or a guest has too many keys in open transactions."""


class ReadOnly(Error):
    """The body wrote, in a guest whose user may only read."""


class EncodingError(Error, ValueError):
    """A value cannot be stored, or does not fit the type through which it was used."""


class TableError(Error):
    """A table cannot do what was asked: it lacks an index, say, or a row lacks an indexed field."""


class Duplicate(TableError):
    """Two rows would have had the same value in a unique index."""


class ConfigError(Error):
    """The cluster file, URL or password is wrong, or the data directory is foreign, damaged or in use."""


class NotWatched(Error):
    """The feed has no changes under this prefix. An operator can watch it, or `Harbor.watch`."""


class MissedMessages(Error):
    """A subscriber has fallen so far behind that messages were dropped. It goes on from the present."""


class FeedGap(Error):
    """The feed cannot give all changes after this position. Begin again with `Harbor.snapshot_of`."""


class UsageError(Error, RuntimeError):
    """Something was called where it cannot work, such as `atomically` within a body."""


class Retry(BaseException):
    """Leaves a body that has called `Tx.retry`. Catching it changes nothing: use `Tx.or_else`."""


class Abandoned(BaseException):
    """Leaves a run of a body whose result will not be used. Catching it changes nothing."""
