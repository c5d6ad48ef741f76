"""Values of a type as stored data, and back, under the same rule as in Rust.

- A read succeeds only if writing the value back would keep all that is stored. The native half judges that.
- A write succeeds only if a read would return an equal value.
- Any other change of type is declared.

The native half knows only plain data. `msgspec` turns dataclasses, enums and the like into that, and back.
"""

import dataclasses
import functools
import itertools
import operator
import re
import reprlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import datetime
from types import GenericAlias
from typing import Any, Generic, TypeVar

import msgspec

from ._compare import SCALARS, field_getter, flat_copier, is_same
from ._errors import EncodingError
from ._models import dump, validate
from ._native import AMBIGUOUS, EntryType, Stored, may_have_stored
from ._types import describe

T = TypeVar("T")

# Older types, each with a function from it to the present one.
Upgrades = Mapping[Any, Callable[[Any], T]]

# How well a type fits, as `Stored.fit` ranks it.
_EXACT, _ADDS_FIELDS, _CHANGES_KIND = range(3)
_CURE = "if the type has changed, declare the old one with `upgrade_from`; if a newer program stored it, add its fields"
_CURE_FOR_TIMES = (
    "; a time in an hour that its zone repeats or skips equals none that can be stored, so give it in UTC"
)
# Values that are checked together. One that lacks a field slows only so many.
_BATCH = 128
_BINARY = (bytes, bytearray)
# As for Redis's INCR, a number has one spelling.
_DIGITS = re.compile("0|-?[1-9][0-9]{0,38}")


class Misfit(Exception):
    """Says why. It is not an `EncodingError`, which a class's own code or an upgrade may raise, and which is final."""


class Codec(Generic[T]):
    """Turns values of one type into what the native half stores, and back. With `Any`, they must be plain already."""

    __slots__ = ("_what", "_type", "_upgrades", "_or_unchecked", "_entry_type")

    def __init__(
        self, what: object, type: Any, upgrade_from: Upgrades[T] | None = None, or_unchecked: bool = False
    ) -> None:
        self._what, self._type, self._or_unchecked = what, type, or_unchecked
        self._upgrades = {} if upgrade_from is None else _checked(upgrade_from, type)
        self._entry_type: EntryType | None = None

    def encode(self, value: T) -> Any:
        try:
            written = self._write(value)
            if self._upgrades:
                self._read_any_version(fetch(written) if isinstance(written, Stored) else written)
            return written
        except Misfit as problem:
            raise self._error(problem) from None

    def encode_all(self, values: Iterable[T]) -> list[Any]:
        """`encode` of each, as it is when it comes. Flat records are copied, and one check then serves many."""
        copy = None if self._upgrades else flat_copier(self._type)
        encoded: list[Any] = []
        records: list[Any] = []
        for value in values:
            record = copy and copy(value)
            if records and (record is None or len(records) == _BATCH):
                encoded += self._encode_flat(records)
                records = []
            if record is None:
                encoded.append(self.encode(value))
            else:
                records.append(record)
        return encoded + self._encode_flat(records) if records else encoded

    def _encode_flat(self, records: list[Any]) -> list[Any]:
        # Whatever is raised here is raised again below, for the first record that deserves it.
        with suppress(Exception):
            stored = Stored(to_plain(records))
            backs = convert(stored.plain(), GenericAlias(list, self._type))
            if [*map(vars, records)] == [*map(vars, backs)] and Stored(to_plain(backs)) == stored:
                return stored.items()
        return [*map(self.encode, records)]

    def decode(self, plain: Any) -> T:
        value: T
        try:
            value = plain if self._type is Any else self._read_any_version(plain)
        except Misfit as problem:
            raise self._error(problem) from None
        return value

    def decode_entry(self, plain: Any) -> T:
        """For an entry of a stream, which a Redis client may have added. Such a client has only strings."""
        try:
            return self.decode(plain)
        except EncodingError:
            self._entry_type = self._entry_type or EntryType(describe(self._type))
            if not (meant := self._entry_type.meant(plain)):
                raise
        return self.decode(meant[0])

    def decode_all(self, plains: list[Any]) -> list[T]:
        """`decode` of each. If that would change none, it returns the same list."""
        if self._type is Any or (not self._upgrades and self._are_as_stored(plains)):
            return plains
        values: list[T] = []
        for first in range(0, len(plains), _BATCH):
            values += self._decode_batch(plains[first : first + _BATCH])
        return values

    def _are_as_stored(self, plains: list[Any]) -> bool:
        return all(kind is self._type and kind in SCALARS for kind in {*map(type, plains)})

    def _decode_batch(self, plains: list[Any]) -> list[T]:
        """If all fit the present type exactly, one check shows it. Otherwise each is read by itself."""
        try:
            stored = Stored(plains)
        except EncodingError:
            # The list is one level more than a value may have.
            return [self.decode(plain) for plain in plains]
        # Whatever is raised here is raised again below, for the first value that deserves it.
        with suppress(Exception):
            values: list[T] = convert(plains, GenericAlias(list, self._type))
            if Stored(to_plain(values)) == stored and not self._may_be_older(stored, values):
                return values
        # A class's own code may have changed the data that it was given.
        return [self.decode(plain) for plain in stored.plain()]

    def _may_be_older(self, stored: Stored, values: list[T]) -> bool:
        if not self._upgrades:
            return False
        # `_read` takes text for bytes, as `msgspec` does not.
        if bytes in self._upgrades or _own_defaults(values):
            return True
        return any(_takes(plain, old) for old in self._upgrades for plain in stored.plain())

    def _read_any_version(self, plain: Any) -> Any:
        """By every type that may have stored it."""
        if type(plain) is self._type and self._type in SCALARS and not self._upgrades:
            return plain
        stored = Stored(plain)
        fitting: list[tuple[Any, Any, int]] = []
        problems: list[Misfit] = []
        raised: list[Exception] = []
        for version in self._type, *self._upgrades:
            try:
                # A class's own code may have changed the data that it was given.
                data = stored.plain() if fitting or problems else plain
                fitting.append((version, *self._read(stored, data, version)))
            except Misfit as problem:
                problems.append(problem)
            except Exception as error:
                if version is self._type:
                    raise
                raised.append(error)
        # Otherwise, a class whose own check refuses the data has not stored it.
        if raised and not any(fit == _EXACT for _, _, fit in fitting):
            raise raised[0]
        if len(fitting) > 1:
            readings = [(kind is self._type, fit, _unnamed_keys(value, kind)) for kind, value, fit in fitting]
            fitting = [*itertools.compress(fitting, may_have_stored(readings))]
        if fitting:
            first, *others = (self._upgraded(value, version) for version, value, _ in fitting)
            if not all(is_same(first, other) for other in others):
                raise Misfit(AMBIGUOUS)
            return first
        if self._or_unchecked:
            with suppress(Misfit):
                return convert(stored.plain(), self._type)
        raise problems[0]

    def _upgraded(self, value: Any, version: Any) -> Any:
        if version is not self._type:
            value = self._upgrades[version](value)
            try:
                self._write(value)
            except Misfit as problem:
                raise Misfit(f"its upgrade returned {reprlib.repr(value)}: {problem}") from None
        return value

    def _read(self, stored: Stored, plain: Any, kind: Any) -> tuple[Any, int]:
        """The value, and how well it fits."""
        # Redis knows only strings, so these three are one to it.
        if kind is int and isinstance(plain, str) and _DIGITS.fullmatch(plain):
            return int(plain), _CHANGES_KIND
        if kind in (str, bytes) and type(plain) in (str, int):
            fit = _CHANGES_KIND if type(plain) is int else _EXACT
            return str(plain) if kind is str else str(plain).encode(), fit
        try:
            value = convert(plain, kind)
        except Misfit:
            # That takes a whole float for an int. Whatever else it takes would not keep what is stored.
            with suppress(Exception):
                return self._judge(stored, convert(stored.plain(), kind, strict=False))
            raise
        return self._judge(stored, value)

    def _judge(self, stored: Stored, value: Any) -> tuple[Any, int]:
        try:
            again = to_plain(value)
            fit = _EXACT if Stored(again) == stored else stored.fit(again, _sets_in_keys(value))
        except (EncodingError, TypeError) as loss:
            raise Misfit(f"{loss}; {_CURE}") from None
        # Only the choice between versions needs this, and it costs a walk of the value.
        return value, max(fit, _ADDS_FIELDS) if self._upgrades and _own_defaults(value) else fit

    def _write(self, value: Any) -> Any:
        kind = self._type
        if kind is bytes and type(value) in _BINARY:
            # Text is stored as its bare bytes, as is a Redis string or a `Vec<u8>`.
            try:
                return value.decode()
            except UnicodeDecodeError:
                return bytes(value)
        if kind is bytes and isinstance(value, _BINARY):
            return self._write(unchanged(value, bytes(memoryview(value))))
        if type(value) in SCALARS and (kind is Any or kind is type(value)):
            return value
        if type(value) is list and type(kind) is GenericAlias and kind.__origin__ is list:
            # Scalars of just the type that is named read back equal.
            if len(kinds := {*map(type, value)}) == 1 and kinds <= SCALARS and (*kinds,) == kind.__args__:
                return store(value)
        if kind is Any:
            # Data of the built-in classes reads back equal. Any other has to show that it does.
            with suppress(TypeError, EncodingError):
                return Stored(value)
        stored = store(value if kind is Any else to_plain(value))
        back = unchanged(value, convert(fetch(stored), kind))
        if kind is bytes:
            return self._write(back)
        # What is stored is what was read back. So an `int` in the place of a `float` becomes one, as Rust needs.
        if _own_defaults(back):
            back = unchanged(value, convert(fetch(store(to_plain(back))), kind))
        again = store(to_plain(back))
        if again != stored:
            back, fit = self._read(again, fetch(again), kind)
            unchanged(value, back)
            if fit != _EXACT:
                raise Misfit("it would change each time that it is read")
        return again

    def _error(self, problem: object) -> EncodingError:
        what = self._what.decode(errors="replace") if isinstance(self._what, bytes) else self._what
        return EncodingError(f"{what!r} does not fit its type: {problem}")


def _checked(upgrades: Upgrades[T], type: Any) -> Upgrades[T]:
    if not isinstance(upgrades, Mapping) or not all(map(callable, upgrades.values())):
        raise TypeError("`upgrade_from` maps each older type to a function, as in {SeatV1: to_seat}")
    if (type is Any and upgrades) or any(old == type or (old, type) == (str, bytes) for old in upgrades):
        raise TypeError("that upgrade would never run: the present type reads all that it does")
    return dict(upgrades)


def _compounds(value: Any) -> Iterator[Any]:
    """The value, and all that it holds but for scalars and the keys of dicts."""
    waiting, seen = [value], set()
    while waiting:
        if id(value := waiting.pop()) in seen:
            continue
        seen.add(id(value))
        yield value
        kind: Any = type(value)
        parts: Iterable[Any] = ()
        if (fields := field_getter(kind)) is not None:
            parts = fields(value)
        elif isinstance(value, (list, tuple, set, frozenset, dict)):
            parts = value.values() if isinstance(value, dict) else value
        waiting += [part for part in parts if type(part) not in SCALARS and not isinstance(part, type)]


def _own_defaults(value: Any) -> bool:
    """`msgspec` leaves a dataclass's constant defaults on its class, and does not write them. So the value would pass
    for one of an older type. Returns whether there were any."""
    found = False
    for record in _compounds(value):
        if dataclasses.is_dataclass(record) and hasattr(record, "__dict__"):
            for field in dataclasses.fields(record):
                # A field in a slot has no default on its class.
                part = getattr(type(record), field.name, msgspec.UNSET)
                if part is field.default and part is not msgspec.UNSET and field.name not in vars(record):
                    vars(record)[field.name], found = part, True
    return found


def _unnamed_keys(value: Any, kind: Any) -> int:
    """How many keys its dicts have, but for those dicts that have the fields of a `TypedDict` of its type."""
    dicts = [part.keys() for part in _compounds(value) if isinstance(part, dict)]
    return sum(len(keys) for keys in dicts if not any(few <= keys <= every for few, every in _shapes(kind)))


@functools.lru_cache
def _shapes(kind: Any) -> list[tuple[set[str], set[str]]]:
    """Of each `TypedDict` in a type: its required fields, and all its fields."""
    described = _compounds(msgspec.inspect.type_info(kind))
    records = [part.fields for part in described if isinstance(part, msgspec.inspect.TypedDictType)]
    return [({it.name for it in fields if it.required}, {it.name for it in fields}) for fields in records]


def _takes(plain: Any, kind: Any) -> bool:
    with suppress(msgspec.ValidationError):
        msgspec.convert(plain, kind, builtin_types=_BINARY, dec_hook=validate)
        return True
    return False


def _sets_in_keys(value: Any) -> set[Any]:
    """In their plain form, which within a dict's key is a tuple."""
    keys = [[*part] for part in _compounds(value) if isinstance(part, dict)]
    return {*to_plain(dict.fromkeys(part for part in _compounds(keys) if isinstance(part, frozenset)))}


def unchanged(value: T, back: T) -> T:
    if not is_same(value, back):
        cure = _CURE_FOR_TIMES if any(map(_depends_on_fold, _compounds(value))) else ""
        raise Misfit(f"{reprlib.repr(value)} would read back as {reprlib.repr(back)}{cure}")
    return back


def _depends_on_fold(time: Any) -> bool:
    return isinstance(time, datetime) and time.utcoffset() != time.replace(fold=1 - time.fold).utcoffset()


def convert(plain: Any, kind: Any, strict: bool = True) -> Any:
    try:
        return msgspec.convert(plain, kind, builtin_types=_BINARY, strict=strict, dec_hook=validate)
    except (msgspec.MsgspecError, TypeError) as problem:
        raise Misfit(problem) from None


def to_plain(value: Any) -> Any:
    try:
        return msgspec.to_builtins(value, builtin_types=_BINARY, enc_hook=dump)
    except (msgspec.MsgspecError, TypeError, RecursionError) as problem:
        raise Misfit(problem) from None


def store(plain: Any) -> Stored:
    try:
        try:
            return Stored(plain)
        except TypeError:
            return Stored(_of_builtin_classes(plain))
    except (EncodingError, TypeError, RecursionError) as problem:
        raise Misfit(problem) from None


def fetch(stored: Stored) -> Any:
    try:
        return stored.plain()
    except EncodingError as problem:
        raise Misfit(problem) from None


def _of_builtin_classes(value: Any) -> Any:
    if type(value) in SCALARS:
        return value
    if isinstance(value, (list, tuple)):
        return tuple(map(_of_builtin_classes, value))
    if isinstance(value, dict):
        return {_of_builtin_classes(key): _of_builtin_classes(value[key]) for key in value}
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, float):
        return float(value)
    if isinstance(value, _BINARY):
        return bytes(value)
    if hasattr(value, "__index__"):
        return operator.index(value)
    raise Misfit(f"a {type(value).__name__} is not plain data; name its type, as in Object(key, type)")
