"""Rows by key, with indexes that the table keeps itself. The other end is `src/tables.rs`."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, replace
from typing import Any, Generic, TypeVar, overload

from msgspec import inspect

from . import _native
from ._codec import Codec, Misfit, Upgrades, store, to_plain
from ._errors import EncodingError
from ._keys import KeyCodec
from ._models import is_model, stored_fields
from ._tx import Tx
from ._types import PYDANTICS_TIMES, describe
from ._values import Named

K = TypeVar("K")
R = TypeVar("R")
U = TypeVar("U")

# As they are stored, equal values of these may differ, or sort in the wrong order.
_UNSORTED = inspect.DecimalType, inspect.TimeDeltaType, inspect.SetType, inspect.FrozenSetType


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
    times: The fields that hold a time as text, and are sorted by the instant. Each `datetime` field is one already.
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


class Table(Named, Generic[K, R]):
    """Rows by key, with indexes. Keep the handle: it remembers where things were, which saves trips.

    Its keys are as a `Map`'s, but hold no float. Its rows are of a type that an `Object` could have, and `upgrade_from` and
    `or_unchecked` are for them. An index sorts a row as it is stored.

    The first write makes the table, with the `indexes` of its handle. To a table that exists, `Harbor.build_indexes` adds
    them. They are stored with the table, so every writer keeps them all, even one that does not declare them.
    A range has no phantoms: it conflicts with whoever adds a row to it, or moves one into it. A change of fields that no
    index has conflicts only with the users of that row.

    rising_keys: As `rising` for an `Index`, for the rows' keys. It counts only when the table is made.
    """

    __slots__ = ("_handle", "_keys", "_rows")
    _IN_PLACE_OF_AN_OBJECT = "a table has no one value to get, set, delete or follow. Use its own methods"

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
        types = {"keys": describe(keys, is_key=True), "rows": describe(rows)}
        indexes = [_for_rows(index, rows) for index in indexes]
        self._handle = _native.TableHandle(self.key, indexes, rising_keys, types)
        self._keys: KeyCodec[K] = KeyCodec(self.key, keys)
        self._rows: Codec[R] = Codec(self.key, rows, upgrade_from, or_unchecked)

    @overload
    def get(self, tx: Tx, key: K, *, for_update: bool = False) -> R | None: ...
    @overload
    def get(self, tx: Tx, key: K, default: R, *, for_update: bool = False) -> R: ...
    @overload
    def get(self, tx: Tx, key: K, default: U, *, for_update: bool = False) -> R | U: ...
    def get(self, tx: Tx, key: K, default: Any = None, *, for_update: bool = False) -> Any:
        """`for_update` saves a trip if the body will go on to write the row."""
        # It is off because readers of one row would then queue. See journal/discovery.md, "Reading and then writing".
        found = self._ask(tx, "get_for_update" if for_update else "get", self._keys.encode(key))
        return self._rows.decode(found[0]) if found else default

    def get_all(self, tx: Tx, keys: Iterable[K]) -> list[R | None]:
        """The rows of all these keys, in one trip."""
        found = self._ask(tx, "get_all", self._encode_keys(keys))
        rows = iter(self._rows.decode_all([row[0] for row in found if row]))
        return [next(rows) if row else None for row in found]

    def contains(self, tx: Tx, key: K) -> bool:
        return bool(self._ask(tx, "contains", self._keys.encode(key)))

    def insert(self, tx: Tx, key: K, row: R) -> bool:
        """Adds or replaces a row. Returns whether the key is new. If an index refuses the row, it writes nothing."""
        return bool(self.extend(tx, [(key, row)]))

    def extend(self, tx: Tx, rows: Iterable[tuple[K, R]]) -> int:
        """Inserts all these pairs or none, in a few trips however many they are. Returns how many of the keys are new.

        Rows may swap their values of a unique index. A body may run again, so make any iterator within it.
        """
        if isinstance(rows, Mapping):
            raise TypeError("`extend` takes pairs: give it the mapping's `items()`")
        return int(self._ask(tx, "extend", [self._encode(key, row) for key, row in rows]))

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
        low, high = (() if it is None else (self._keys.encode_bound(it),) for it in (start, end))
        return Select(self, None, _start=low, _end=high, _is_open=False)

    def prefix(self, prefix: object) -> "Select[K, R]":
        """Selects the rows whose keys begin with a string, or with the fields of a shorter tuple."""
        return Select(self, None, _prefix=(self._keys.encode_bound(prefix),), _is_open=False)

    def by(self, index: str) -> "Select[K, R]":
        """Selects all rows, in the order of this index. `equal`, `range` and `prefix` narrow that."""
        return Select(self, index)

    def indexes(self, tx: Tx) -> list[str]:
        """The names of the indexes that the table has ready, whoever declared them."""
        return [*self._ask(tx, "indexes")]

    def clear(self, tx: Tx) -> None:
        """Removes all rows, however many, at the cost of one. The indexes stay."""
        self._ask(tx, "clear")

    def _encode(self, key: K, row: R) -> tuple[Any, Any]:
        return self._keys.encode(key), self._rows.encode(row)

    def _encode_keys(self, keys: Iterable[K]) -> list[Any]:
        if isinstance(keys, (str, bytes)):
            raise TypeError(f"expected a list of keys, such as [{keys!r}]")
        return [*map(self._keys.encode, keys)]

    def _ask(self, tx: Tx, *request: object) -> Any:
        return tx._ask("collection", self._handle, *request)


@dataclass(frozen=True, repr=False)
class Select(Generic[K, R]):
    """Some rows of a table, in order. It reads nothing until `rows`, `keys` or `count`, and may be used again."""

    _table: Table[K, R]
    _index: str | None
    _equal: tuple[Any, ...] = ()
    # Each of these four has one value or none.
    _start: tuple[Any, ...] = ()
    _end: tuple[Any, ...] = ()
    _prefix: tuple[Any, ...] = ()
    _after: tuple[Any, ...] = ()
    _limit: int | None = None
    _is_reversed: bool = False
    # Whether another field of an index may be narrowed.
    _is_open: bool = True

    def equal(self, *values: object) -> "Select[K, R]":
        """Only the rows that have these values in the index's next fields."""
        return replace(self, _equal=(*self._equal, *self._values(values)))

    def range(self, start: object = None, end: object = None) -> "Select[K, R]":
        """Only those whose next field is from `start` up to and not including `end`. No later field can be narrowed."""
        low, high = (self._values([] if it is None else [it]) for it in (start, end))
        return replace(self, _start=low, _end=high, _is_open=False)

    def prefix(self, prefix: object) -> "Select[K, R]":
        """Only those whose next field begins with this string, or with the items of this list."""
        return replace(self, _prefix=self._values([prefix]), _is_open=False)

    def reverse(self) -> "Select[K, R]":
        """The greatest first."""
        return replace(self, _is_reversed=True)

    def limit(self, rows: int) -> "Select[K, R]":
        """Only the first so many."""
        if rows < 0:
            raise ValueError("a limit cannot be negative")
        return replace(self, _limit=rows)

    def after(self, key: K, row: R) -> "Select[K, R]":
        """Only those that come after this one, in its direction. Give it the last row of a page, for the next page."""
        return replace(self, _after=(self._table._encode(key, row),))

    def rows(self, tx: Tx) -> list[tuple[K, R]]:
        """The rows with their keys. They are fetched together."""
        found, table = self._ask(tx, "rows"), self._table
        keys, rows = [key for key, _ in found], [row for _, row in found]
        return [*zip(table._keys.decode_all(keys), table._rows.decode_all(rows))]

    def keys(self, tx: Tx) -> list[K]:
        """Only their keys. That saves a trip, and does not conflict with a change of the rows' other fields."""
        return self._table._keys.decode_all(self._ask(tx, "keys"))

    def count(self, tx: Tx) -> int:
        """How many they are. It costs as much as `keys`."""
        return int(self._ask(tx, "count"))

    def _values(self, values: Iterable[object]) -> tuple[Any, ...]:
        if not self._is_open:
            raise TypeError(
                "only a query by an index can be narrowed: by `equal` for its first fields, "
                "and then by one `range` or `prefix`"
            )
        try:
            return tuple(store(to_plain(value)) for value in values)
        except Misfit as problem:
            raise EncodingError(f"no row could hold that value: {problem}") from None

    def _ask(self, tx: Tx, request: str) -> Any:
        bounds = self._equal, self._start, self._end, self._prefix, self._after
        return self._table._ask(tx, request, self._index, *bounds, self._limit, self._is_reversed)


def _for_rows(index: Index, rows: Any) -> Index:
    """With each field that is a `datetime` in this type among its times."""
    times = {*index.times}
    for path in index.fields:
        kinds = [*_alternatives(inspect.type_info(rows))]
        for name in path.split("."):
            kinds = [it for kind in kinds for field in _field(kind, name) for it in _alternatives(field)]
        if any(isinstance(kind, inspect.DateTimeType) for kind in kinds):
            times.add(path)
        for kind in kinds:
            if isinstance(kind, _UNSORTED) or any(
                isinstance(it, (*_UNSORTED, inspect.DateTimeType)) for it in _items(kind)
            ):
                raise TypeError(
                    f"an index cannot sort `{path}`: a Decimal, a timedelta, a set and a list of times are stored "
                    "in no such order. Index a number, such as the cents or the seconds"
                )
    return replace(index, times=[*times])


def _field(record: inspect.Type, name: str) -> list[inspect.Type]:
    """The type of the field that is stored under this name, if it has one."""
    if isinstance(record, inspect.CustomType) and is_model(record.cls):
        fields = stored_fields(record.cls)
        return [inspect.type_info(fields[name])] if name in fields else []
    return [field.type for field in getattr(record, "fields", ()) if field.encode_name == name]


def _alternatives(kind: inspect.Type) -> Iterator[inspect.Type]:
    if isinstance(kind, inspect.Metadata):
        yield from _alternatives(kind.type)
    elif isinstance(kind, inspect.UnionType):
        for alternative in kind.types:
            yield from _alternatives(alternative)
    elif isinstance(kind, inspect.CustomType) and kind.cls.__name__ in PYDANTICS_TIMES:
        yield inspect.DateTimeType()
    else:
        yield kind


def _items(kind: inspect.Type) -> Iterator[inspect.Type]:
    """Of a list or a tuple, at any depth."""
    for item in (
        [kind.item_type] if isinstance(kind, inspect.CollectionType) else getattr(kind, "item_types", ())
    ):
        for alternative in _alternatives(item):
            yield alternative
            yield from _items(alternative)
