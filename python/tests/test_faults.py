"""Python members are killed, paused and restarted under load, and their record is checked. See `bank_member.py`."""

import collections
import json
import random
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import Any

import bank_member
import pytest
from bank_member import ACCOUNTS, OPENING_BALANCE, read_record
from conftest import Spawn, read_line
from local_cluster import is_ready, write_cluster_file

NODES = 3
Events = list[dict[str, Any]]


def check(events: Events, state: dict[str, Any]) -> None:
    """Replays the answers in the order of their numbers."""
    sent: dict[str, float] = {}
    for event in events:
        sent.setdefault(event["call"]["name"], event["at"])
    answered = [event for event in events if "answer" in event]
    assert sorted(event["call"]["name"] for event in answered) == sorted(sent), "each call has one answer"
    assert all((event["answer"] == "refused") == (event["call"]["kind"] == "refuse") for event in answered)
    commits = sorted(
        (e for e in answered if e["answer"] != "refused"), key=lambda event: event["answer"]["number"]
    )

    balances, last_sent = [OPENING_BALANCE] * len(ACCOUNTS), 0.0
    jobs: collections.deque[str] = collections.deque()
    for number, event in enumerate(commits, 1):
        call, answer = event["call"], event["answer"]
        assert answer["number"] == number, f"a commit is lost, repeated or unaccounted for: {event}"
        last_sent = max(last_sent, sent[call["name"]])
        assert last_sent <= event["at"], f"it comes after one that was sent after its answer: {event}"
        if call["kind"] == "consume":
            assert jobs and jobs.popleft() == answer["job"], f"it popped the wrong job: {event}"
        else:
            jobs.append("stop" if call["kind"] == "stop" else call["name"])
        if call["kind"] == "produce":
            assert answer["balances"] == [balances[index] for index in call["accounts"]], (
                f"it misread: {event}"
            )
            balances[call["accounts"][0]] -= call["amount"]
            balances[call["accounts"][1]] += call["amount"]
    journal = [[number, event["call"]["name"]] for number, event in enumerate(commits, 1)]
    assert state == {"balances": balances, "jobs": list(jobs), "journal": journal, "sequence": len(commits)}


def test_members_that_fail_under_load_lose_and_repeat_nothing(spawn: Spawn, tmp_path: Path) -> None:
    file, everyone = write_cluster_file(tmp_path, NODES), list(range(NODES))
    members = {id: spawn(sys.executable, bank_member.__file__, file, id) for id in everyone}

    def record(id: int) -> Events:
        return read_record(tmp_path / f"record-{id}")

    def await_progress(ids: list[int]) -> None:
        """Each of them must consume more jobs. So waiters must still be woken."""
        since = time.monotonic()
        for id in ids:
            while sum(event["at"] > since and "job" in event.get("answer", ()) for event in record(id)) < 40:
                assert members[id].poll() is None and time.monotonic() < since + 120, f"node {id} is stuck"
                time.sleep(0.1)
            # A restarted member counts as failed until it has caught up.
            while ids == everyone and not is_ready(file, id):
                assert time.monotonic() < since + 120, f"node {id} does not catch up"
                time.sleep(0.1)
        time.sleep(random.uniform(0, 0.5))

    def kill_and_restart(ids: list[int], *, empty_disk: bool = False) -> None:
        for id in ids:
            members[id].kill()
        for id in ids:
            members[id].wait()
            if empty_disk:
                shutil.rmtree(tmp_path / f"node-{id}")
        await_progress([id for id in everyone if id not in ids])
        for id in ids:
            members[id] = spawn(sys.executable, bank_member.__file__, file, id)
        await_progress(everyone)

    await_progress(everyone)
    for id in everyone:
        kill_and_restart([id], empty_disk=id == 1)
        members[id].send_signal(signal.SIGSTOP)
        await_progress([other for other in everyone if other != id])
        members[id].send_signal(signal.SIGCONT)
        await_progress(everyone)
    kill_and_restart(everyone)

    for member in members.values():
        print(file=member.stdin, flush=True)
    assert [read_line(member) for member in members.values()] == ["done"] * NODES
    events = [event for id in everyone for event in record(id)]
    assert sum("answer" not in event for event in events) > sum("answer" in event for event in events), (
        "no resend"
    )
    for member in members.values():
        print(file=member.stdin, flush=True)
        state = json.loads(read_line(member))
        check(events, state)

    # The check can fail.
    lost = next(event["call"]["name"] for event in events if "job" in event.get("answer", ()))
    with pytest.raises(AssertionError, match="lost"):
        check([event for event in events if event["call"]["name"] != lost], state)
