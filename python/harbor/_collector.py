"""Whether Python's garbage collector is at work on this thread."""

import gc

from . import _native

# The collector goes by this very list, even if a program gives the name to another.
_callbacks = gc.callbacks
_callbacks.append(_native.note_collection)
_may_have_missed_one = False


def is_collecting() -> bool:
    """If the program has removed our callback, any thread's collection counts, until there is a moment with none."""
    global _may_have_missed_one
    if _native.note_collection not in _callbacks:
        _may_have_missed_one = True
        _callbacks.append(_native.note_collection)
    if not (_may_have_missed_one or _native.is_collecting()):
        return False
    if not _can_collect():
        return True
    _may_have_missed_one = False
    return False


def _can_collect() -> bool:
    """No collection begins while another is under way."""
    phases: dict[str, object] = {}
    note = phases.__setitem__
    _callbacks.append(note)
    try:
        gc.collect(0)
    finally:
        if note in _callbacks:
            _callbacks.remove(note)
    return "start" in phases
