#!/usr/bin/env python3
"""How long each fault, and each change of membership, stalls a client of a real cluster.

    stalls.py HARBOR DIR faults [NODES]     three sites, racks of 25
    stalls.py HARBOR DIR grow               1 -> 3 -> 50 -> 3 nodes

One client, on one node, reads a new key (which takes the root) and increments a counter, without pause. The
stall is its longest wait between two increments.
"Dealt" is when that node entered the next view, from its log. The counter is checked at the end.
"""
import datetime, json, os, shutil, signal, socket, subprocess, sys, threading, time

HARBOR, DIR, MODE = sys.argv[1:4]


def harbor(*words):
    done = subprocess.run([HARBOR, *map(str, words), "--dir", DIR], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def nodes():
    return {node["id"]: node for node in json.loads(harbor("status", "--json"))["nodes"]}


class Client(threading.Thread):
    def __init__(self, node):
        super().__init__(daemon=True)
        host, port = node["resp"].rsplit(":", 1)
        self.id, self.address = node["id"], (host, int(port))
        self.commits, self.doubts, self.refusals, self.value = [], 0, 0, 0
        self.start()

    def run(self):
        while True:
            try:
                with socket.create_connection(self.address) as link:
                    self.increment(link)
            except OSError:
                time.sleep(0.01)

    def increment(self, link):
        replies = link.makefile("rb")
        while True:
            self.doubts += 1
            link.sendall(f"GET cold:{time.time()}\r\nINCR counter\r\n".encode())
            replies.readline()
            reply = replies.readline()
            if not reply:
                return
            if reply.startswith(b":"):
                self.doubts, self.value = self.doubts - 1, int(reply[1:])
                self.commits.append(time.time())
            elif reply.startswith(b"-TRYAGAIN"):
                self.doubts, self.refusals = self.doubts - 1, self.refusals + 1
                time.sleep(0.01)

    def views_since(self, start):
        for line in map(json.loads, open(f"{DIR}/logs/node-{self.id}.log")):
            at = datetime.datetime.fromisoformat(line["timestamp"].replace("Z", "+00:00")).timestamp()
            if line["message"] == "entered a view" and at > start:
                yield at - start

    def measure(self, name, act, watch_s=2.5):
        start, refusals = time.time(), self.refusals
        act()
        end = time.time() + watch_s
        while self.commits[-1] < end:
            assert time.time() < end + 30, f"{name}: no commit"
            time.sleep(0.05)
        commits = [start] + [at for at in self.commits if at > start]
        stall = max(later - earlier for earlier, later in zip(commits, commits[1:]))
        dealt = ", ".join(f"{after * 1000:.0f}" for after in self.views_since(start)) or "none"
        load = os.getloadavg()[0]
        print(f"| {name} | {dealt} | {stall * 1000:.0f} | {self.refusals - refusals} | {load:.0f} |", flush=True)

    def check(self):
        commits = len(self.commits)
        assert commits <= self.value <= len(self.commits) + self.doubts + 1, "the counter is wrong"
        print(f"{commits} increments, all counted")


def cores_used(pids, span_s):
    def seconds():
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)  # Linux's id for a process's CPU clock

    before = seconds()
    time.sleep(span_s)
    return (seconds() - before) / span_s


def holder(role):
    return next(node for node in nodes().values() if role in node["roles"])


def faults(count):
    harbor("cluster", "up", "--nodes", count, "--sites", 3, "--racks-per-site", count // 75, "--rtt-ms", "0.2,0.5,4")
    pids = [node["pid"] for node in nodes().values()]
    time.sleep(4)
    print(f"idle: {cores_used(pids, 5):.2f} cores in all")
    client = Client(nodes()[count - 1])
    time.sleep(1)
    assert holder("leader")["site"] == 0
    client.measure("a site cut off, with the leader", lambda: harbor("cluster", "fault", "isolate", "site:0"))
    client.measure("healed", lambda: harbor("cluster", "fault", "heal"), 10)
    for role, how in [("hub", "KILL"), ("root", "STOP"), ("leader", "KILL"), ("leader", "STOP")]:
        node = holder(role)
        client.measure(f"{role}: SIG{how}", lambda: os.kill(node["pid"], getattr(signal, f"SIG{how}")))
        os.kill(node["pid"], signal.SIGCONT) if how == "STOP" else harbor("cluster", "start", "--node", node["id"])
        time.sleep(2)
    client.measure("the largest minority wiped", lambda: harbor("cluster", "fault", "wipe", f"nodes:0-{(count - 1) // 2}"))
    client.measure("started again, empty", lambda: harbor("cluster", "up"), 12)
    client.measure("all killed and started", lambda: harbor("cluster", "fault", "kill", "all", "--for-s", 0))
    client.check()


def grow():
    harbor("cluster", "up", "--nodes", 1)
    client = Client(nodes()[0])
    time.sleep(1)
    client.measure("1 to 3", lambda: harbor("cluster", "add", "--nodes", 2))
    client.measure("3 to 50", lambda: harbor("cluster", "add", "--nodes", 47))
    client.measure("50 to 3", lambda: harbor("cluster", "remove", "--node", ",".join(map(str, range(1, 48)))))
    client.check()


print("| event | dealt after, ms | stall, ms | refused | load average |")
try:
    faults(int(sys.argv[4]) if sys.argv[4:] else 600) if MODE == "faults" else grow()
finally:
    harbor("cluster", "down")
    if not os.environ.get("KEEP_DATA"):
        shutil.rmtree(DIR)
