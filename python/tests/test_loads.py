"""A load that is under way when its program is told to stop."""

import signal
from pathlib import Path

from conftest import Spawn, read_line
from local_cluster import write_cluster_file


def test_bug_3115_the_interpreter_exits_while_a_thread_is_in_a_load(script: Spawn) -> None:
    process = script("""
        from harbor import Table
        node, running = Harbor.open("data"), threading.Event()
        def rows():
            for key in range(10**9):
                running.set()
                time.sleep(0.0001)
                yield key, key
        def load():
            try:
                node.load(Table("yard", int, int), rows())
            except Error:
                pass
        class SlowToGo:
            def __del__(self, sleep=time.sleep):
                sleep(0.05)  # The loader now wants the GIL of an interpreter that is half gone.
        sys.slow_to_go = SlowToGo()
        threading.Thread(target=load, daemon=True).start()
        running.wait()
        sys.exit(7)
    """)
    assert process.wait() == 7


def test_bug_3142_ctrl_c_ends_a_load_whose_batches_cannot_commit(script: Spawn, tmp_path: Path) -> None:
    file = write_cluster_file(tmp_path, 1)
    file.write_text(file.read_text() + "\n[settings]\nbody_limit_ms = 600000\nturn_deadline_ms = 600000\n")
    source = """
        from harbor import Index, Table
        node, yard = Harbor.start(sys.argv[1], 0), Table("yard", indexes=[Index("by n", ["n"])])
        node.wait_until_serving()
        node.build_indexes(yard)
        holding, released = threading.Event(), threading.Event()
        def hold(tx):
            holding.set()
            released.wait()
        held = node.submit(hold, writes=[yard])
        holding.wait()
        def rows():
            for key in range(10**9):
                if key == 25_000:
                    print("loading")
                yield key, {"n": key}
        try:
            node.load(yard, rows())
        except KeyboardInterrupt:
            print(node.atomically(lambda tx: yard.contains(tx, 0), reads=[yard]))
            released.set()
        while not node.atomically(yard.indexes) or not node.atomically(lambda tx: yard.contains(tx, 19_999)):
            time.sleep(0.01)
        print(node.atomically(yard.by("by n").count) >= 20_000)
    """
    process = script(source, file)
    assert read_line(process) == "loading"
    process.send_signal(signal.SIGINT)
    assert process.communicate()[0].split() == ["False", "True"] and process.returncode == 0
