"""The order of a map's keys, in which numbers go by value.

As in Rust, all stored ints sort before all stored floats, at each place in a key. Python takes `14` and `14.0` for one
key, and expects one order. So a range by value is several stored ranges, which are read and merged.
That holds whatever type a handle names, since another handle may have named the other kind.
"""

import math
import operator
from collections.abc import Callable, Iterator
from itertools import chain, groupby
from types import GenericAlias
from typing import Any

from ._errors import EncodingError

# Indexes into nested tuples.
Path = tuple[int, ...]
# A key, and how the keys that it admits compare with it.
Bound = tuple[Any, Callable[[Any, Any], bool]]

_INTS = range(-(2**127), 2**127)
_RANKS = {bool: 0, int: 1, float: 2, bytes: 3, bytearray: 3, str: 4, list: 5, tuple: 5}


def order(key: Any, as_stored: bool = False) -> tuple[int, Any]:
    """Sorts plain keys by value, or else as the map does."""
    kind = type(key)
    if kind not in _RANKS or key != key or (kind is int and key not in _INTS):
        raise EncodingError(f"{key!r} cannot be part of a map's key")
    rank = _RANKS[int if kind is float and not as_stored else kind]
    return rank, tuple(order(field, as_stored) for field in key) if kind in (list, tuple) else key


def one_type(keys: list[Any]) -> Any:
    """The type of all these stored keys, such as `tuple[int, str]`. `None` if they have several."""
    kinds = {*map(type, keys)}
    if kinds != {tuple}:
        return kinds.pop() if len(kinds) == 1 else None
    if len({*map(len, keys)}) > 1:
        return None
    fields = [one_type([*map(operator.itemgetter(at), keys)]) for at in range(len(keys[0]))]
    return None if None in fields else GenericAlias(tuple, (*fields,))


class ByValue:
    """Reads a map in the order by value.

    read: The stored entries from one key up to another, where `None` is no bound, with a limit, and perhaps in reverse.
    """

    def __init__(self, read: Callable[[Any, Any, int | None, bool], list[Any]]) -> None:
        self._read = read

    def has_numbers(self, key: Any) -> bool:
        """If not, it has one spelling, and the same keys come before it in both orders."""
        return next(self._numbers(key, ()), None) is not None

    def other_spellings(self, key: Any) -> list[Any]:
        """Other keys that equal this one. None that is stored is left out."""
        spellings, numbers = [key], [*self._numbers(key, ())]
        for path, number in numbers:
            if (twin := _twin(number)) is not None:
                is_last = path == numbers[-1][0]
                spellings += [
                    _replace(it, path, twin) for it in spellings if is_last or self._any(it, path, twin)
                ]
        return spellings[1:]

    def range(self, bounds: list[Bound], limit: int | None, reverse: bool) -> list[Any]:
        found = self._merge(bounds, limit, reverse)
        # A stored range that the limit has cut may go on with keys that are less. Each round settles one more place.
        while limit and len(found) > limit and self.has_numbers(last := found[limit - 1][0]):
            found = self._merge([*bounds, (last, operator.ge if reverse else operator.le)], limit, reverse)
            if order(found[limit - 1][0]) == order(last):
                break
        return found[:limit]

    def _merge(self, bounds: list[Bound], limit: int | None, reverse: bool) -> list[Any]:
        """Of each stored range within the bounds, one entry more than the limit."""
        tests = [(order(key), admits) for key, admits in bounds]
        cuts = [cut for key, _ in bounds for cut in self._cuts(key, [*self._numbers(key, ())])]
        cuts = sorted([False, *cuts], key=lambda cut: order(cut, as_stored=True))
        runs = groupby(cuts, lambda cut: all(admits(order(cut), key) for key, admits in tests))
        starts = [(next(run), is_within) for is_within, run in runs]
        found, most = [], limit + 1 if limit and limit > 0 else limit
        for (start, is_within), (end, _) in zip(starts, [*starts[1:], (None, False)]):
            if is_within and (entries := self._read(start, end, most, reverse)):
                found.append(entries)
        # Keys of one type are stored in their order by value.
        if len(found) == 1 and one_type([key for key, _ in found[0]]):
            return found[0]
        return sorted(chain(*found), key=lambda entry: order(entry[0]), reverse=reverse)

    def _cuts(self, key: Any, numbers: list[tuple[Path, float]]) -> Iterator[Any]:
        """Keys such that, from one up to the next in the stored order, all compare alike with this key by value."""
        if not numbers:
            yield from (key, _next(key))
            return
        (path, number), *later = numbers
        yield _prefix(key, path, -math.inf)
        for nearest in _at_or_above(number):
            yield from (_prefix(key, path, nearest), _prefix(key, path, _next(nearest)))
            if nearest == number and (
                not later or type(nearest) is type(number) or self._any(key, path, nearest)
            ):
                yield from self._cuts(_replace(key, path, nearest), later)

    def _any(self, key: Any, path: Path, number: float) -> bool:
        """Whether a stored key begins so. To follow a spelling that none has would double the work at each number."""
        return bool(self._read(_prefix(key, path, number), _prefix(key, path, _next(number)), 1, False))

    def _numbers(self, key: Any, path: Path) -> Iterator[tuple[Path, float]]:
        if isinstance(key, (list, tuple)):
            for index, field in enumerate(key):
                yield from self._numbers(field, (*path, index))
        elif type(key) in (int, float):
            yield path, key


def _twin(number: float) -> float | None:
    """The equal number of the other kind, if a key can hold it."""
    if isinstance(number, int):
        return float(number) if float(number) == number else None
    return int(number) if number.is_integer() and int(number) in _INTS else None


def _at_or_above(number: float) -> Iterator[float]:
    """The least int, if there is one, and the least float."""
    if number < _INTS.stop:
        yield math.ceil(max(number, _INTS.start))
    yield float(number) if float(number) >= number else math.nextafter(number, math.inf)


def _next(key: Any) -> Any:
    """The very next in the stored order."""
    if isinstance(key, (list, tuple)):
        return [*key, False]
    if isinstance(key, bool):
        return _INTS.start if key else True
    if isinstance(key, int):
        return key + 1 if key + 1 in _INTS else -math.inf
    if isinstance(key, float):
        return math.nextafter(key, math.inf) if key < math.inf else b""
    return key + ("\0" if isinstance(key, str) else b"\0")


def _prefix(key: Any, path: Path, part: Any) -> Any:
    """The least key that is the same up to that place, and has `part` there."""
    return [*key[: path[0]], _prefix(key[path[0]], path[1:], part)] if path else part


def _replace(key: Any, path: Path, part: Any) -> Any:
    return [*key[: path[0]], _replace(key[path[0]], path[1:], part), *key[path[0] + 1 :]] if path else part
