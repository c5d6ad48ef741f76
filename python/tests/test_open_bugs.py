"""Promises of the package that are not kept yet. Each test is expected to fail."""

import os
import subprocess
from pathlib import Path

import pytest
from conftest import Spawn, read_line
from local_cluster import guest_url, write_cluster_file

from harbor import EncodingError, Harbor, Object


class Symptom(Exception):
    """A program has printed what an open bug makes it print."""


def known_bug(number: int, symptom: type[Exception] = Symptom) -> pytest.MarkDecorator:
    """As `expect_failure` in Rust: only the symptom is excused, and with `HARBOR_NO_EXCUSES` not even that."""
    is_excused = "HARBOR_NO_EXCUSES" not in os.environ
    return pytest.mark.xfail(is_excused, reason=f"known bug {number}", raises=symptom, strict=False)


def expect_line(process: "subprocess.Popen[str]", promised: str, symptom: str) -> None:
    if (line := read_line(process)) == symptom:
        raise Symptom(line)
    assert line == promised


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


@known_bug(896)
def test_a_snapshot_outlasts_a_loop_that_is_slow_and_never_pauses(
    script: Spawn, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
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
            for entry in node.snapshot("call:", int):
                clock.usleep(500)
                clock.skip(19)
            print("complete")
        except Unavailable:
            print("ended")
    """
    expect_line(script(source), "complete", symptom="ended")


@known_bug(897)
def test_a_multiprocessing_child_finishes_what_it_submitted(script: Spawn, tmp_path: Path) -> None:
    source = """
        import multiprocessing
        def book(tx):
            time.sleep(0.5)
            tx.set("berth", "booked")
        def work():
            global pending
            pending = Harbor.connect(sys.argv[1]).submit(book)
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        child.join()
        print(child.exitcode, Harbor.connect(sys.argv[1]).atomically(lambda tx: tx.get("berth", "free")))
    """
    file = write_cluster_file(tmp_path, 1)
    with Harbor.start(file, 0) as node:
        node.wait_until_serving(60)
        expect_line(script(source, guest_url(file)), "0 booked", symptom="0 free")


@known_bug(898)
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
        expect_line(script(source, guest_url(file)), "committed", symptom="over its time")


@known_bug(899, EncodingError)
def test_a_whole_float_is_read_as_an_int(node: Harbor) -> None:
    node.atomically(lambda tx: tx.set("hours", 14.0))
    assert node.atomically(lambda tx: tx.get(Object("hours", int))) == 14
