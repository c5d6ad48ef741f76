"""What becomes of this process's nodes when it exits or forks."""

import atexit
import contextlib
import functools
import multiprocessing.util
import os
import threading
from collections.abc import Callable

from . import _native
from ._errors import UsageError

# A node runs until it is closed, whether or not anything else refers to it.
_running: set[_native.Node] = set()
# A fork waits for this, since a node that is starting may have opened a descriptor and not yet listed it.
_starting = threading.RLock()


def start(launch: Callable[[], _native.Node]) -> _native.Node:
    with _starting:
        node = launch()
        _running.add(node)
        _watch_exit()
        return node


def stop(node: _native.Node, *, gracefully: bool) -> None:
    """Does nothing to a node that has stopped, or that belongs to this process's parent."""
    if _native.is_in_body():
        raise UsageError("a transaction's body cannot stop a node")
    try:
        if gracefully and node in _running:
            node.shutdown()
    finally:
        # It is listed for as long as it holds anything.
        if node in _running:
            node.halt()
            _running.discard(node)


@atexit.register
def _close_all() -> None:
    with contextlib.ExitStack() as steps:
        steps.callback(_native.prepare_for_exit)
        for node in list(_running):
            steps.callback(stop, node, gracefully=True)


def _watch_exit() -> None:
    """A child that `multiprocessing` has forked ends without `atexit`'s handlers, but for its own finalizers."""
    is_child = multiprocessing.parent_process() is not None
    if _running and is_child and multiprocessing.get_start_method(allow_none=True) != "spawn":
        _add_finalizer_to(os.getpid())


@functools.cache
def _add_finalizer_to(_pid: int) -> None:
    finalizer = multiprocessing.util.Finalize(None, _finalize_child, exitpriority=-1000)
    # A thread may start the first node when the others have run. None runs twice.
    if multiprocessing.util.is_exiting():
        finalizer()


def _finalize_child() -> None:
    """Older Pythons call this before they wait for the child's other threads, which may still use its nodes."""
    main = threading.main_thread()
    if main.is_alive() or threading.current_thread() is not main:
        threading.Thread(target=_close_after_other_threads, daemon=False).start()
    else:
        _close_all()


def _close_after_other_threads() -> None:
    me = threading.current_thread()
    while others := [t for t in threading.enumerate() if t is not me and not t.daemon and t.is_alive()]:
        others[0].join()
    _close_all()


def _disown_all() -> None:
    """The library has taken their sockets and locks from this child."""
    _starting.release()
    _running.clear()


os.register_at_fork(before=_starting.acquire, after_in_parent=_starting.release, after_in_child=_disown_all)
# A fork server's child imports the program, which may start a node, before it knows that it is a child.
multiprocessing.util.register_after_fork(_watch_exit, lambda watch: watch())
