"""Processes that are slow, that `multiprocessing` has forked, or that have changed their user."""

import subprocess
import textwrap
from pathlib import Path

import pytest
from conftest import Spawn, read_line
from local_cluster import guest_url, write_cluster_file

from harbor import Harbor

# Lets a program spend time without taking it.
SKIPPING_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static _Atomic long skipped_ms;
void skip(int ms) { skipped_ms += ms; }
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_MONOTONIC) {
        long nanos = now->tv_nsec + skipped_ms * 1000000;
        now->tv_sec += nanos / 1000000000;
        now->tv_nsec = nanos % 1000000000;
    }
    return result;
}
"""

IS_LOST = pytest.mark.xfail(reason="only a new page counts as a use", raises=AssertionError, strict=False)


@pytest.mark.parametrize("walk", ["snapshot", pytest.param("snapshot_of", marks=IS_LOST)])
def test_a_snapshot_outlasts_a_loop_that_is_slow_and_never_pauses(
    script: Spawn, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, walk: str
) -> None:
    clock = str(tmp_path / "clock.so")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", clock], input=SKIPPING_CLOCK, text=True, check=True
    )
    monkeypatch.setenv("LD_PRELOAD", clock)
    source = """
        import ctypes
        node, keys = Harbor.open("data"), [f"call:{number}" for number in range(4200)]
        node.atomically(lambda tx: [tx.set(key, 1) for key in keys], writes=keys)
        clock = ctypes.CDLL(None)
        try:
            for entry in getattr(node, sys.argv[1])("call:", int):
                clock.usleep(500)
                clock.skip(19)
            print("complete")
        except Unavailable:
            print("ended")
    """
    assert read_line(script(source, walk)) == "complete"


@pytest.mark.parametrize("target", ["work", "work_after_the_main_thread", "connect_after_the_main_thread"])
def test_a_multiprocessing_child_finishes_what_it_submitted(
    script: Spawn, tmp_path: Path, target: str
) -> None:
    source = """
        import multiprocessing, threading
        def book(tx):
            time.sleep(0.5)
            tx.set("berth", "booked")
        def work():
            global pending
            pending = Harbor.connect(sys.argv[1]).submit(book)
        def work_after_the_main_thread():
            guest = Harbor.connect(sys.argv[1])
            def later():
                global pending
                threading.main_thread().join()
                pending = guest.submit(book)
            threading.Thread(target=later).start()
        def connect_after_the_main_thread():
            threading.Thread(target=lambda: (threading.main_thread().join(), work())).start()
        child = multiprocessing.get_context("fork").Process(target=globals()[sys.argv[2]])
        child.start()
        child.join()
        print(child.exitcode, Harbor.connect(sys.argv[1]).atomically(lambda tx: tx.get("berth", "free")))
    """
    file = write_cluster_file(tmp_path, 1)
    with Harbor.start(file, 0) as node:
        node.wait_until_serving(60)
        assert read_line(script(source, guest_url(file), target)) == "0 booked"


def test_a_fork_servers_child_finishes_the_work_of_a_node_that_an_import_started(
    script: Spawn, tmp_path: Path
) -> None:
    module = """
        import sys, time, harbor
        guest = harbor.Harbor.connect(sys.argv[1])
        def work():
            global pending
            pending = guest.submit(lambda tx: (time.sleep(0.5), tx.set("berth", "booked")))
    """
    source = """
        import multiprocessing
        sys.path.append(sys.argv[2])
        import booking
        child = multiprocessing.get_context("forkserver").Process(target=booking.work)
        child.start()
        child.join()
        print(child.exitcode, booking.guest.atomically(lambda tx: tx.get("berth", "free")))
    """
    (tmp_path / "booking.py").write_text(textwrap.dedent(module))
    file = write_cluster_file(tmp_path, 1)
    with Harbor.start(file, 0) as node:
        node.wait_until_serving(60)
        assert read_line(script(source, guest_url(file), str(tmp_path))) == "0 booked"


def test_a_wait_for_the_gil_is_not_a_bodys_time_after_a_change_of_user(script: Spawn, tmp_path: Path) -> None:
    source = """
        import ctypes
        guest, libc = Harbor.connect(sys.argv[1]), ctypes.PyDLL(None)
        PR_SET_DUMPABLE = 4  # Clearing it is what `setuid` does to a process's files in /proc.
        os.setuid(65534) if os.getuid() == 0 else libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
        visits = [guest.submit(lambda tx: tx.set("n", tx.get("n", 0) + 1), writes=["n"]) for _ in range(3)]
        libc.sleep(4)  # It keeps the GIL.
        try:
            for pending in visits:
                pending.wait()
            print("committed")
        except TimeLimit:
            print("over its time")
    """
    file = write_cluster_file(tmp_path, 1)
    file.write_text(file.read_text() + "[settings]\nbody_limit_ms = 2000\ngive_up_after_ms = 60000\n")
    with Harbor.start(file, 0) as node:
        node.wait_until_serving(60)
        assert read_line(script(source, guest_url(file))) == "committed"


def test_a_body_that_sleeps_is_still_charged_after_a_change_of_user(script: Spawn, tmp_path: Path) -> None:
    source = """
        import ctypes, threading
        guest, ended = Harbor.connect(sys.argv[1]), threading.Event()
        os.setuid(65534) if os.getuid() == 0 else ctypes.CDLL(None).prctl(4, 0, 0, 0, 0)
        sleepers = [guest.submit(lambda tx: ended.wait(60), writes=[key]) for key in "ab"]
        for pending in sleepers:
            try:
                pending.wait()
            except TimeLimit:
                print("over its time", flush=True)
        ended.set()
    """
    file = write_cluster_file(tmp_path, 1)
    file.write_text(file.read_text() + "[settings]\nbody_limit_ms = 500\n")
    with Harbor.start(file, 0) as node:
        node.wait_until_serving(60)
        process = script(source, guest_url(file))
        assert [read_line(process), read_line(process)] == ["over its time"] * 2
