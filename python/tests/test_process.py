"""Ctrl-C, fork and exit, each in an interpreter of its own."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import Spawn, read_line
from local_cluster import write_cluster_file

from harbor import Harbor, Tx


@pytest.mark.parametrize("call", ["node.atomically(take)", "asyncio.run(node.atomically_async(take))"])
def test_ctrl_c_ends_a_wait_and_leaves_the_node_working(script: Spawn, call: str) -> None:
    process = script(f"""
        node = Harbor.open("data")
        def take(tx):
            if not tx.delete("ticket"):
                print("waiting")
                tx.retry()
        try:
            {call}
        except KeyboardInterrupt:
            node.atomically(lambda tx: tx.set("ticket", "unused"))
            time.sleep(0.2)
            print(node.atomically(lambda tx: tx.get("ticket")))
    """)
    assert read_line(process) == "waiting"
    process.send_signal(signal.SIGINT)
    assert process.communicate()[0].split()[-1] == "unused" and process.returncode == 0


def test_ctrl_c_ends_a_wait_for_the_cluster(script: Spawn, tmp_path: Path) -> None:
    source = "node = Harbor.start(sys.argv[1], 0); print('started'); node.wait_until_serving()"
    process = script(source, write_cluster_file(tmp_path, 3))
    assert read_line(process) == "started"
    process.send_signal(signal.SIGINT)
    assert process.wait() == -signal.SIGINT


@pytest.mark.parametrize(
    "rest",
    ["tx.get(str(time.time()))", "tx.retry()", "while True: pass", "while True: time.sleep(0.0001)"],
)
@pytest.mark.parametrize("ending", ["", "node.halt()"])
def test_the_interpreter_exits_while_bodies_run(script: Spawn, rest: str, ending: str) -> None:
    process = script(f"""
        node, running = Harbor.open("data"), threading.Event()
        def body(tx):
            tx.get("key")
            running.set()
            {rest}
        def load():
            try:
                while True:
                    for pending in [node.submit(body) for _ in range(3)]:
                        pending.wait()
            except Error:
                pass
        class SlowToGo:
            def __del__(self, sleep=time.sleep):
                sleep(0.05)  # The others now want the GIL of an interpreter that is half gone.
        sys.slow_to_go = SlowToGo()
        threading.Thread(target=load, daemon=True).start()
        running.wait()
        {ending}
        sys.exit(7)
    """)
    assert process.wait() == 7


def test_exit_finishes_what_was_submitted(script: Spawn, tmp_path: Path) -> None:
    source = """
        node = Harbor.open("data")
        for _ in range(1000):
            node.submit(lambda tx: tx.set("n", tx.get("n", 0) + 1), writes=["n"])
    """
    assert script(source).wait() == 0
    with Harbor.open(tmp_path / "data") as node:
        assert node.atomically(lambda tx: tx.get("n")) == 1000


@pytest.mark.parametrize("closed", ["before", "after"])
def test_no_file_of_a_node_takes_the_place_of_a_closed_stream(script: Spawn, closed: str) -> None:
    process = script(f"""
        def close(when):
            for stream in (0, 2) if when == "{closed}" else ():
                os.close(stream)
        close("before")
        node = Harbor.open("data")
        close("after")
        for number in range(40):
            node.atomically(lambda tx: tx.set(str(number), bytes(500_000)))
        print(os.readlink("/proc/self/fd/0"), os.readlink("/proc/self/fd/2"))
    """)
    assert read_line(process) == "/dev/null /dev/null"


def test_no_mailbox_of_an_event_loop_takes_the_place_of_a_closed_stream(script: Spawn) -> None:
    process = script("""
        from harbor._native import Mailbox
        os.close(2)
        mailbox = Mailbox()
        print(os.readlink("/proc/self/fd/2"))
    """)
    assert read_line(process) == "/dev/null"


def test_close_waits_for_bodies_that_share_the_gil_and_all_end_late(tmp_path: Path) -> None:
    def plan(tx: Tx) -> None:
        end = time.thread_time() + 0.3
        while time.thread_time() < end:
            pass

    file = write_cluster_file(tmp_path, 1)
    file.write_text(file.read_text() + "[settings]\nbody_limit_ms = 2000\ngive_up_after_ms = 2000\n")
    with Harbor.start(file, 0) as node:
        node.wait_until_serving(60)
        plans = [node.submit(plan) for _ in range(30)]
    for pending in plans:
        pending.wait()


def test_no_node_starts_after_the_last_has_been_closed_for_exit(spawn: Spawn) -> None:
    source = """if True:
        import atexit
        @atexit.register
        def late():
            try:
                harbor.Harbor.open("data")
            except harbor.UsageError:
                print("refused")
        import harbor
    """
    assert spawn(sys.executable, "-c", source).communicate()[0] == "refused\n"


def test_a_forked_child_cannot_use_the_node_and_does_not_harm_it(script: Spawn) -> None:
    process = script("""
        import multiprocessing, warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        add_one = lambda tx: tx.set("n", tx.get("n", 0) + 1)
        with Harbor.open("data") as node:
            for _ in range(20):
                pending = [node.submit(add_one) for _ in range(50)]
                if os.fork() == 0:
                    for misuse in pending[0].wait, lambda: node.atomically(add_one), lambda: Harbor.open("other"):
                        try:
                            misuse()
                            os._exit(1)
                        except UsageError:
                            pass
                    sys.exit(0)
                assert os.wait()[1] == 0
                [each.wait() for each in pending]
            with multiprocessing.get_context("fork").Pool(2) as pool:
                print(pool.map(abs, [-1, -2]), node.atomically(lambda tx: tx.get("n")))
    """)
    assert process.communicate()[0] == "[1, 2] 1000\n" and process.returncode == 0


def test_an_orphan_does_not_keep_its_parents_ports_or_data(script: Spawn, tmp_path: Path) -> None:
    file = write_cluster_file(tmp_path, 1)
    source = """
        node = Harbor.start(sys.argv[1], 0)
        node.atomically(lambda tx: tx.set("key", "value"))
        if os.fork() == 0:
            print("forked")
        sys.stdin.read()
    """
    parent = script(source, file)
    assert read_line(parent) == "forked"
    parent.kill()
    parent.wait()
    with Harbor.start(file, 0) as node:
        assert node.atomically(lambda tx: tx.get("key")) == "value"


def test_a_child_leaves_alone_what_the_nodes_threads_have_dropped(script: Spawn) -> None:
    """To free that, it would need a lock that one of them may have held at the fork."""
    process = script("""
        import warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        node, parent, may_end = Harbor.open("data"), os.getpid(), threading.Event()
        class Body:
            def __call__(self, tx):
                may_end.wait()
            def __del__(self):
                if os.getpid() != parent:
                    os._exit(1)
        for _ in range(3):
            may_end.clear()
            node.submit(Body())
            may_end.set()
            time.sleep(0.3)
            if os.fork() == 0:
                try:
                    node.id
                finally:
                    os._exit(0)
            assert os.wait()[1] == 0
    """)
    assert process.wait() == 0


def test_a_child_that_is_forked_while_a_node_opens_does_not_keep_its_lock(script: Spawn) -> None:
    process = script("""
        import warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        opener = threading.Thread(target=lambda: Harbor.open("data").close())
        opener.start()
        while not os.path.exists("data/harbor.toml"):
            pass
        (has_begun, begin), (has_ended, end) = os.pipe(), os.pipe()
        if os.fork() == 0:
            os.close(begin), os.close(end), os.read(has_ended, 1), os._exit(0)
        os.close(begin), os.read(has_begun, 1)
        opener.join()
        Harbor.open("data").close()
    """)
    assert process.wait() == 0


def test_a_bodys_exception_may_outlive_its_thread(script: Spawn) -> None:
    process = script("""
        import gc, greenlet, weakref
        node, errors, mains = Harbor.open("data"), [], []
        def refuse(tx):
            mains.append((threading.get_native_id(), weakref.ref(greenlet.getcurrent().parent)))
            raise ValueError("too little money")
        try:
            node.atomically(refuse)
        except ValueError as error:
            errors.append(error)
        gc.freeze()
        node.close()
        while any(os.path.exists(f"/proc/self/task/{thread}") for thread, _ in mains):
            time.sleep(0.01)
        # The main thread clears up after one that has ended.
        while any(main() is not None for _, main in mains):
            time.sleep(0.01)
        rows = [[n] for n in range(1000)]
        errors.clear()
        others = [[-1] for _ in range(1000)]
        assert rows == [[n] for n in range(1000)]
    """)
    assert process.wait() == 0


def test_ctrl_c_ends_a_close_that_waits_for_a_backlog(script: Spawn) -> None:
    process = script("""
        node = Harbor.open("data")
        backlog = [node.submit(lambda tx: time.sleep(0.05) or tx.set("n", 1), writes=["n"]) for _ in range(10000)]
        try:
            threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
            node.close()
        except KeyboardInterrupt:
            sys.exit(7)
    """)
    assert process.wait() == 7


def test_a_finalizer_cannot_use_a_tx_in_the_middle_of_a_collection(script: Spawn) -> None:
    """If it could, and were suspended, freeing one of the objects that are being collected would wreck the heap."""
    process = script("""
        import gc
        class Lease:
            def __del__(self):
                try:
                    self.tx.get("tide")
                except UsageError:
                    print("refused")
        def body(tx):
            gc.disable()
            lease = Lease()
            lease.tx, lease.cycle = tx, lease
            del lease
            gc.collect()
            return tx.get("tide", "low")
        print(Harbor.open("data").atomically(body))
    """)
    assert process.communicate()[0].split() == ["refused", "low"]


def test_a_thread_of_the_node_has_the_gil_while_greenlet_forgets_it(
    script: Spawn, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Without the GIL, that call of greenlet's reads the state of another thread, which may be ending too."""
    spy = """
        #include <stdio.h>
        int PyGILState_Check(void) __attribute__((weak));
        int Py_AddPendingCall(void *function, void *argument) {
            puts(PyGILState_Check() ? "held" : "free");
            return fflush(stdout);
        }
    """
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "spy.so"], input=spy, text=True, check=True
    )
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "spy.so"))
    process = script("""
        node = Harbor.open("data")
        thread = node.atomically(lambda tx: threading.get_native_id())
        node.close()
        while os.path.exists(f"/proc/self/task/{thread}"):
            time.sleep(0.01)
    """)
    calls = set(process.communicate()[0].split())
    assert calls <= {"held"} and process.returncode == 0
    if not calls:
        pytest.skip("this interpreter is linked statically, so the call cannot be seen")


def test_a_node_whose_log_nobody_reads_commits_and_exits(script: Spawn) -> None:
    source = """
        unread, pipe = os.pipe()
        os.set_blocking(pipe, False)
        os.write(pipe, b"x" * (1 << 20))
        os.set_blocking(pipe, True)
        os.dup2(pipe, 2)
        log_to_stderr("debug")
        print(Harbor.open("data").atomically(lambda tx: tx.set("berth", "Aurora") or "committed"))
    """
    process = script(source)
    assert process.wait(60) == 0 and read_line(process) == "committed"
