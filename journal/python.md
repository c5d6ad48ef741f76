# Python

**Decision.** A Python body runs on the node's own thread, in a greenlet. Each call on its `Tx` leaves the greenlet with a request, which an ordinary Rust body carries out.
So when Harbor suspends that body, the thread holds no Python frame and no GIL. Results reach callers without the GIL. The code is in `python/`, and [the guide](../docs/python.md) is for users.

## The problem
Planners write Python. Through Redis's `WATCH` they got 600 commits a second on a hot key, where a throw-away binding got 44,000. But that binding handed the body its values and took new ones back.
A real body discovers keys, and Harbor then [suspends it](running-bodies.md) and runs others on its thread. CPython keeps a thread's frames, depth of recursion and current exception in one state, as a stack.
Two bodies that take turns on one thread would corrupt it.

## What it does
`python/benchmarks/hot_key.py`, on a busy 32-core EPYC virtual machine: 35,000 to 55,000 commits a second with asyncio.
