"""What belongs to the program that uses Harbor: its descriptors, and its collector's callbacks."""

import re
from pathlib import Path

from conftest import Spawn, read_line
from local_cluster import write_cluster_file


def test_a_forked_child_keeps_a_socket_that_only_shares_a_port_number(script: Spawn, tmp_path: Path) -> None:
    source = """
        import socket, warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        node, own = Harbor.start(sys.argv[1], 0), socket.socket(type=socket.SOCK_DGRAM)
        own.bind((sys.argv[2], int(sys.argv[3])))
        if os.fork() == 0:
            print("open" if os.path.exists(f"/proc/self/fd/{own.fileno()}") else "closed")
            os._exit(0)
        os.wait()
    """
    file = write_cluster_file(tmp_path, 1)
    host, port = re.findall('metrics = "(.*):(.*)"', file.read_text())[0]
    assert read_line(script(source, file, host, port)) == "open"


def test_a_finalizer_cannot_use_a_tx_though_the_program_has_emptied_gc_callbacks(script: Spawn) -> None:
    source = """
        import gc
        class Pass:
            def __del__(self):
                try:
                    print(self.tx.get("gate", "let through"))
                except UsageError:
                    print("refused")
        def body(tx):
            tx.get("gate")
            cycle = Pass()
            cycle.tx, cycle.itself = tx, cycle
            del cycle
            gc.callbacks.clear()
            gc.collect()
        gc.disable()
        Harbor.open("data").atomically(body)
    """
    assert read_line(script(source)) == "refused"


def test_a_body_can_use_its_tx_though_the_program_has_emptied_gc_callbacks(script: Spawn) -> None:
    source = """
        import gc
        gc.callbacks.clear()
        print(Harbor.open("data").atomically(lambda tx: tx.get("gate", "let through")))
    """
    assert read_line(script(source)) == "let through"
