"""Eight planners compete for three berths.    pip install redis; python3 plan_berths.py [PORT]"""

import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import redis

harbor = redis.Redis(port=int(sys.argv[1]) if sys.argv[1:] else 6379, decode_responses=True)
BERTHS = ["berth:1", "berth:2", "berth:3"]


def moor(ship):
    """Takes a free berth, and joins the queue of its crane: both, or neither."""

    def attempt(pipe):
        free = [berth for berth in BERTHS if not pipe.hexists(berth, "ship")]
        if not free:
            return None
        crane = pipe.hget(free[0], "crane")
        pipe.multi()
        pipe.hset(free[0], "ship", ship)
        pipe.rpush(f"crane:{crane}:queue", ship)
        return free[0]

    # An ordinary WATCH loop. If the first attempt loses a race, Harbor gives the next one a turn.
    return harbor.transaction(attempt, *BERTHS, value_from_callable=True)


harbor.delete(*BERTHS, "crane:1:queue", "crane:2:queue", "fees")
for berth, crane in zip(BERTHS, [1, 1, 2]):
    harbor.hset(berth, "crane", crane)

ships = [f"ship-{number}" for number in range(8)]
with ThreadPoolExecutor(len(ships)) as planners:
    moored = {berth: ship for ship, berth in zip(ships, planners.map(moor, ships)) if berth}
print(f"{len(moored)} of {len(ships)} ships got a berth: {moored}")

# A script may use keys that it finds as it goes.
next_at_crane = harbor.register_script("""
    local crane = redis.call('HGET', KEYS[1], 'crane')
    return redis.call('LINDEX', 'crane:' .. crane .. ':queue', 0)""")
assert next_at_crane(keys=["berth:3"]) == moored["berth:3"]

# After UNKNOWN or a broken connection, send the same token again, to any node: the fee is charged once.
token = uuid.uuid4().hex
for _ in range(2):
    assert harbor.execute_command("ONCE", token, "INCRBY", "fees", 900) == 900
