"""Large writes on three real nodes, over a private loopback that loses large segments, or is narrow.

Usage, as root: unshare -n python3 bad_loopback.py PATH_TO_HARBOR mtu|pieces|tiny|narrow [tls]
"""

import re
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# Each with the size of the value. A token bucket drops what is larger than its burst.
FAULTS = {
    "mtu": ("tbf rate 1gbit burst 1400 limit 10000000", 20_000),
    "pieces": ("tbf rate 1gbit burst 1060 limit 10000000", 20_000),
    "tiny": ("tbf rate 1gbit burst 600 limit 10000000", 2_000),
    "narrow": ("tbf rate 1mbit burst 3000 latency 30ms", 250_000),
}


def run(command: str) -> None:
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def write_for(port: int, size: int, seconds: float) -> None:
    """The node makes each value itself, so the client's own packets are small."""
    start, number = time.monotonic(), 0
    while (sent := time.monotonic()) < start + seconds:
        number += 1
        # An `UNKNOWN` closes the connection.
        with socket.create_connection(("127.0.0.1", port), timeout=40) as stream:
            stream.sendall(f"SETRANGE chart{number} {size} x\r\n".encode())
            reply = stream.makefile("rb").readline().decode().strip()
        print(f"at {sent - start:4.1f} s, took {time.monotonic() - sent:5.2f} s: {reply[:40]}")
        time.sleep(2)


def tls_section(folder: str) -> str:
    keys = Path(folder, "keys")
    run(f"{harbor} init --dir {keys} --hosts 127.0.0.1,127.0.0.2,127.0.0.3")
    keys = next(keys.rglob("ca.pem")).parent
    files = {"ca": "ca.pem", "cert": "node-{id}.pem", "key": "node-{id}.key"}
    return "[tls]\nclients = false\n" + "".join(f'{key} = "{keys / name}"\n' for key, name in files.items())


harbor, (discipline, size) = sys.argv[1], FAULTS[sys.argv[2]]
assert not subprocess.check_output(["ip", "link", "show", "up"]), "run it under `unshare -n`"
run("ip link set lo up mtu 1500")
with tempfile.TemporaryDirectory() as folder:
    file = Path(folder, "cluster.toml")
    try:
        run(f"{harbor} cluster up --dir {folder} --nodes 3 && {harbor} cluster down --dir {folder}")
        file.write_text(file.read_text().replace("[settings]\n", "") + "\n[settings]\nlocal_sockets = false\n")
        if sys.argv[3:] == ["tls"]:
            file.write_text(file.read_text() + tls_section(folder))
        run(f"{harbor} cluster up --dir {folder} && sleep 5 && tc qdisc add dev lo root {discipline}")
        write_for(int(re.findall(r'resp = ".*:(\d+)"', file.read_text())[-1]), size, 75)
    finally:
        run(f"{harbor} cluster down --dir {folder}")
