"""Rows by key, with indexes that the table keeps itself. The other end is `src/tables.rs`."""

import operator
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import KW_ONLY, dataclass, replace
from typing import Any, Generic, TypeVar, overload

from . import _native
from ._codec import Codec, Misfit, Upgrades, store, to_plain
from ._collections import Keyed
from ._errors import EncodingError
from ._keys import KeyCodec
from ._tx import Tx
from ._types import describe

K = TypeVar("K")
R = TypeVar("R")


@dataclass(frozen=True)
class Index:
    """An index of a `Table`, which sorts the rows by some of their fields. `"place.block"` names a field within another.

    A field may hold a number, `str`, `bytes`, `bool`, enum, `datetime`, `date` or `UUID`, a list or tuple, or `None`,
    which sorts first. Rows with equal values are in the order of their keys.

    unique: No two rows may have the same values, unless one of those is `None`. A write that would raises `Duplicate`.
    rising: For values that most writers add at the same place, as with a time or a counter. Its writers then do not take
        turns, and a range reads 32 leaves at least.
    optional: A row that is stored without one of the fields has `None` there. Otherwise such a row is refused, since it
        may read back with a default by which the index would not find it.
    times: The `str` fields that hold a time, and are to be sorted by the instant, as a `datetime` is.
    """

    name: str
    fields: Sequence[str]
    _: KW_ONLY
    unique: bool = False
    # It gains many writers several times the rate. It is off because ranges cost more. See journal/tables.md.
    rising: bool = False
    optional: bool = False
    times: Sequence[str] = ()

    def __post_init__(self) -> None:
        if isinstance(self.fields, str) or isinstance(self.times, str):
            raise TypeError('an index takes a list of fields, as in Index("by block", ["block"])')
        if not {*self.times} <= {*self.fields}:
            raise ValueError("`times` takes some of the index's own fields")


class Table(Keyed[K, R]):
    """Rows by key, with indexes. Keep the handle: it remembers where things were, which saves trips.

    Its keys are as a `Map`'s, but hold no float. Its rows are of a type that an `Object` could have, and `upgrade_from` and
    `or_unchecked` are for them. An index sorts a row as it is stored.

    The first write makes the table, with the `indexes` of its handle. To a table that exists, `Harbor.build_indexes` adds
    them. They are stored with the table, so every writer keeps them all, even one that does not declare them.
    A range has no phantoms: it conflicts with whoever adds a row to it, or moves one into it. A change of fields that no
    index has conflicts only with the users of that row.

    rising_keys: As `rising` for an `Index`, for the rows' keys. It counts only when the table is made.
    """

    __slots__ = ()
    _handle: _native.TableHandle

    @overload
    def __init__(
        self,
        key: str | bytes,
        keys: type[K],
        rows: type[R],
        *,
        indexes: Iterable[Index] = ...,
        rising_keys: bool = ...,
        upgrade_from: Upgrades[R] | None = ...,
        or_unchecked: bool = ...,
    ) -> None: ...
    @overload
    def __init__(
        self: "Table[Any, Any]",
        key: str | bytes,
        keys: object = ...,
        rows: object = ...,
        *,
        indexes: Iterable[Index] = ...,
        rising_keys: bool = ...,
        upgrade_from: Upgrades[Any] | None = ...,
        or_unchecked: bool = ...,
    ) -> None: ...
    def __init__(
        self,
        key: str | bytes,
        keys: object = Any,
        rows: object = Any,
        *,
        indexes: Iterable[Index] = (),
        rising_keys: bool = False,
        upgrade_from: Upgrades[Any] | None = None,
        or_unchecked: bool = False,
    ) -> None:
        super().__init__(key)
        indexes = [*indexes]
        indexed = [path for index in indexes for path in index.fields]
        types = {"keys": describe(keys, is_key=True), "rows": describe(rows, indexed=indexed)}
        self._handle = _native.TableHandle(self.key, indexes, rising_keys, types)
        self._keys, self._values = KeyCodec(self.key, keys), Codec(self.key, rows, upgrade_from, or_unchecked)

    def get_all(self, tx: Tx, keys: Iterable[K]) -> list[R | None]:
        """The rows of all these keys, in one trip."""
        found = self._ask(tx, "get_all", self._encode_keys(keys))
        rows = iter(self._values.decode_all([row[0] for row in found if row]))
        return [next(rows) if row else None for row in found]

    def insert(self, tx: Tx, key: K, row: R) -> bool:
        """Adds or replaces a row. Returns whether the key is new. If an index refuses the row, it writes nothing."""
        return bool(self.extend(tx, [(key, row)]))

    def extend(self, tx: Tx, rows: Iterable[tuple[K, R]]) -> int:
        """Inserts all these pairs or none, in a few trips however many they are. Returns how many of the keys are new.

        Rows may swap their values of a unique index. A body may run again, so make any iterator within it.
        """
        return int(self._ask(tx, "extend", self._encode_all(rows)))

    def remove(self, tx: Tx, key: K) -> R | None:
        """Returns the row. One that cannot be read stays where it is."""
        row = self.get(tx, key, for_update=True)
        self.remove_all(tx, [key])
        return row

    def remove_all(self, tx: Tx, keys: Iterable[K]) -> int:
        """Removes the rows of all these keys, in a few trips. Returns how many there were."""
        return int(self._ask(tx, "remove_all", self._encode_keys(keys)))

    def range(self, start: K | None = None, end: K | None = None) -> "Select[K, R]":
        """Selects the rows from the key `start` up to and not including `end`. A bound may be a shorter tuple."""
        bounds = ([] if it is None else [self._keys.encode_bound(it)] for it in (start, end))
        return Select(self, (("key_range", *bounds),))

    def prefix(self, prefix: object) -> "Select[K, R]":
        """Selects the rows whose keys begin with a string, or with the fields of a shorter tuple."""
        return Select(self, (("key_prefix", [self._keys.encode_bound(prefix)]),))

    def by(self, index: str) -> "Select[K, R]":
        """Selects all rows, in the order of this index. `equal`, `range` and `prefix` narrow that."""
        return Select(self, (("by", [index]),))

    def indexes(self, tx: Tx) -> list[str]:
        """The names of the indexes that the table has ready, whoever declared them."""
        return [*self._ask(tx, "indexes")]

    def _encode_keys(self, keys: Iterable[K]) -> list[Any]:
        if isinstance(keys, (str, bytes)):
            raise TypeError(f"expected a list of keys, such as [{keys!r}]")
        return [*map(self._keys.encode, keys)]


@dataclass(frozen=True, repr=False)
class Select(Generic[K, R]):
    """Some rows of a table, in order. It reads nothing until `rows`, `keys` or `count`, and may be used again."""

    _table: Table[K, R]
    # The calls that the library's `Select` is to be given. Each argument is a list, of one value or none.
    _calls: tuple[tuple[Any, ...], ...]
    # The key that `after` was given, if it goes by an index.
    _last: tuple[K, ...] = ()

    def equal(self, *values: object) -> "Select[K, R]":
        """Only the rows that have these values in the index's next fields."""
        return self._then("equal", _stored(*values))

    def range(self, start: object = None, end: object = None) -> "Select[K, R]":
        """Only those whose next field is from `start` up to and not including `end`. No later field can be narrowed."""
        return self._then("range", *([] if it is None else _stored(it) for it in (start, end)))

    def prefix(self, prefix: object) -> "Select[K, R]":
        """Only those whose next field begins with this string, or with the items of this list."""
        return self._then("prefix", _stored(prefix))

    def reverse(self) -> "Select[K, R]":
        """The greatest first."""
        return self._then("reverse")

    def limit(self, rows: int) -> "Select[K, R]":
        """Only the first so many."""
        if rows < 0:
            raise ValueError("a limit cannot be negative")
        return self._then("limit", [operator.index(rows)])

    def after(self, key: K, row: R) -> "Select[K, R]":
        """Only those that come after this one, in its direction. Give it the last row of a page, for the next page."""
        has_index = self._calls[0][0] == "by"
        return replace(self._then("after", *self._arguments(key, row)), _last=(key,) if has_index else ())

    def rows(self, tx: Tx) -> list[tuple[K, R]]:
        """The rows with their keys. They are fetched together."""
        return self._table._entries(self._ask(tx, "rows"))

    def keys(self, tx: Tx) -> list[K]:
        """Only their keys. That saves a trip, and does not conflict with a change of the rows' other fields."""
        return self._table._keys.decode_all(self._ask(tx, "keys"))

    def count(self, tx: Tx) -> int:
        """How many they are. It costs as much as `keys`."""
        return int(self._ask(tx, "count"))

    def _ask(self, tx: Tx, what: str) -> Any:
        """The library goes on from the stored row, if that still reads with the values that `after` was given."""
        select = self
        for key in self._last:
            # Such a row is not the one that the last page ended with.
            with suppress(EncodingError):
                if (row := self._table.get(tx, key)) is not None:
                    select = self._then("rereading", *self._arguments(key, row))
        return self._table._ask(tx, what, select._calls)

    def _arguments(self, key: K, row: R) -> list[list[Any]]:
        return [[it] for it in self._table._encode_all([(key, row)])[0]]

    def _then(self, *call: object) -> "Select[K, R]":
        return replace(self, _calls=(*self._calls, call))


def _stored(*values: object) -> list[Any]:
    try:
        return [store(to_plain(value)) for value in values]
    except Misfit as problem:
        raise EncodingError(f"no row could hold that value: {problem}") from None
