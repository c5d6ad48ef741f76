"""A member under load, for `test_faults.py`, which kills it and starts it again.

Producers move money and push a job. Consumers wait for a job, and pop it. Each transaction takes the next number of
one sequence, and returns all that it saw. Every call and every answer is appended to this member's record. A call that
has no answer there is sent again, with the same token.

Arguments: the cluster file and the node's id. The first line on stdin ends the load, and each further one asks for the state.
"""

import asyncio
import json
import random
import sys
import time
from pathlib import Path
from typing import Any

import harbor
from harbor import Harbor, Map, Object, Queue, Tx

CLIENTS_OF_EACH_KIND = 16
OPENING_BALANCE = 100
SEQUENCE = Object("sequence", int)
ACCOUNTS = [Object(f"account:{number}", int) for number in range(12)]
JOBS = Queue("jobs", str)
JOURNAL = Map("journal", int, str)


class Refused(Exception):
    pass


def body_of(call: dict[str, Any]) -> Any:
    def body(tx: Tx) -> dict[str, Any]:
        answer: dict[str, Any] = {"job": JOBS.take_front(tx)} if call["kind"] == "consume" else {}
        number = answer["number"] = tx.get(SEQUENCE, 0) + 1
        tx.set(SEQUENCE, number)
        JOURNAL.insert(tx, number, call["name"])
        if call["kind"] in ("produce", "refuse"):
            accounts = [ACCOUNTS[index] for index in call["accounts"]]
            answer["balances"] = [tx.get(account, OPENING_BALANCE) for account in accounts]
            tx.set(accounts[0], answer["balances"][0] - call["amount"])
            tx.set(accounts[1], answer["balances"][1] + call["amount"])
        if call["kind"] != "consume":
            JOBS.push_back(tx, "stop" if call["kind"] == "stop" else call["name"])
        if call["kind"] == "refuse":
            raise Refused
        return answer

    return body


def read_record(file: Path) -> list[dict[str, Any]]:
    """A line that a kill has cut short counts for nothing. The next one begins with a line break."""
    lines = file.read_text().splitlines() if file.exists() else []
    return [json.loads(line[:-1]) for line in lines if line.endswith(";")]


class Member:
    def __init__(self, node: Harbor, file: Path) -> None:
        self.node, self.is_ending = node, False
        self.last_of_client = {event["call"]["client"]: event for event in read_record(file)}
        self.record = file.open("ab", buffering=0)

    def note(self, **event: object) -> None:
        self.record.write(f"\n{json.dumps({'at': time.monotonic(), **event})};".encode())

    async def send(self, call: dict[str, Any]) -> Any:
        declared = [SEQUENCE] if call["step"] % 2 else []
        self.note(call=call)
        while True:
            try:
                answer = await self.node.atomically_async(body_of(call), writes=declared, token=call["name"])
            except Refused:
                answer = "refused"
            except (harbor.Unavailable, harbor.Unknown):
                continue
            self.note(call=call, answer=answer)
            return answer

    async def client(self, name: str, is_consumer: bool) -> None:
        last = self.last_of_client.get(name)
        if last and "answer" not in last:
            await self.send(last["call"])
        step = last["call"]["step"] if last else 0
        while True:
            step += 1
            kind = "stop" if self.is_ending else "refuse" if random.random() < 0.1 else "produce"
            call = {
                "client": name,
                "step": step,
                "name": f"{name}/{step}",
                "kind": "consume" if is_consumer else kind,
            }
            call |= {"accounts": random.sample(range(len(ACCOUNTS)), 2), "amount": random.randrange(1, 30)}
            answer = await self.send(call)
            if call["kind"] == "stop" or (is_consumer and answer["job"] == "stop"):
                return
            # All producers rest together for the end of each half second, so the queue runs dry and consumers wait.
            if not is_consumer and (rest := -time.monotonic() % 0.5) < 0.2:
                await asyncio.sleep(rest)

    async def run(self) -> None:
        names = [f"{self.node.id}.{number}" for number in range(2 * CLIENTS_OF_EACH_KIND)]
        ending = asyncio.ensure_future(asyncio.to_thread(sys.stdin.readline))
        ending.add_done_callback(lambda _: setattr(self, "is_ending", True))
        await asyncio.gather(*(self.client(name, number % 2 == 0) for number, name in enumerate(names)))


def state(tx: Tx) -> dict[str, Any]:
    return {
        "balances": [tx.get(account, OPENING_BALANCE) for account in ACCOUNTS],
        "jobs": JOBS.range(tx),
        "journal": JOURNAL.range(tx),
        "sequence": tx.get(SEQUENCE),
    }


if __name__ == "__main__":
    with Harbor.start(sys.argv[1], int(sys.argv[2])) as node:
        asyncio.run(Member(node, Path(f"record-{node.id}")).run())
        print("done", flush=True)
        while sys.stdin.readline():
            print(json.dumps(node.atomically(state)), flush=True)
