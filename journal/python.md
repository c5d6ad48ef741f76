# Python

**Decision.** A Python body runs on the node's own thread, in a greenlet. Each call on its `Tx` leaves the greenlet with a request, which an ordinary Rust body carries out.
So when Harbor suspends that body, the thread holds no Python frame. A thread keeps the GIL from one body to the next, and wakes callers without it.
The code is in `python/`, and [the guide](../docs/python.md) is for users.

## The problem
Planners write Python. Through Redis's `WATCH` they got 600 commits a second on a hot key, where a throw-away binding got 44,000. But that binding handed the body its values and took new ones back.
A real body discovers keys, and Harbor then [suspends it](running-bodies.md) and runs others on its thread. CPython keeps a thread's frames, depth of recursion and current exception as one stack,
which two bodies that take turns would corrupt.

## Options
| Option | Verdict |
|---|---|
| Run the body on its caller's thread, or on a pool of Python's | The simplest to reason about. But a hot key waits for two wake-ups in each commit, which alone left 10,000 a second. And each waiting body holds a thread, which [failed for Rust](running-bodies.md#a-body-that-waits-need-hold-no-thread) |
| Leave the body with an exception at each discovery, and run it again | Not built. A chain of n objects takes n runs, and we promise 8 retries |
| Run Python on the run's own stack, with a thread state for each run | Not built. `PyGILState_Ensure`, which extensions such as NumPy call, assumes one state a thread. From 3.14, recursion is limited by the address of the thread's stack |
| `async def` bodies | Not built. Every helper and every `get` would need an `await`, and a body could wait for anything while it held its objects |
| **A greenlet for each run, on the thread's own stack** | Chosen. It is the library that already swaps CPython's state, for each release |

A greenlet saves its part of the stack by copying, so nothing outside it may point there. That is why it only makes requests: no `Tx` or other Rust borrow is ever within one.
The library needed three hidden hooks: running on the thread's stack, keeping the GIL, and naming the line of Python that calls `get`, for [its guess](discovery.md#reading-and-then-writing) whether a write follows.

## What we measured
`python/benchmarks/hot_key.py`: three processes are one cluster, and each keeps 200 transactions in flight. Each adds one to the same key, and the acknowledged sums must be 1 to n.
Thousands of commits a second, in three runs of 4 s, taken in turn. A 32-core EPYC virtual machine with one disk, at a load of 20 to 30 from other work; CPython 3.11.

| Callers | GIL given up after each body | **Kept between bodies** | Its p99, ms |
|---|---|---|---|
| asyncio | 46, 41, 49 | **45, 60, 55** | 21 to 27 |
| One thread, with `submit` | 30, 51, 51 | **31, 54, 63** | 19 to 40 |
| 200 blocking threads | 12, 16, 18 | **20, 16, 18** | 60 to 69 |
| asyncio, the key not declared | 15, 7.9, 3.5 | **16, 18, 7.5** | 77 to 152 |
| asyncio, beside a thread that computes without pause | 0.18, 0.23, 0.22 | **8.6, 11, 12** | 95 to 117 |

The target of 20,000 is met with asyncio and with `submit`. Blocking threads miss it in two runs of three: each commit wakes a thread, which then competes with the bodies for the GIL.
Undeclared bodies miss it too; [hot keys should be declared](discovery.md#hot-keys).

**A quiet machine was slower.** These are three runs of 5 s of 807da58, from an installed wheel, on a 32-core EPYC virtual machine with nothing else running ([data](../results/python-hot-key.csv)). All verified.

| Callers | Thousands a second | p99, ms |
|---|---|---|
| asyncio | 24, 39, 39 | 44, 31, 34 |
| 200 blocking threads | 11, 15, 12 | 91, 71, 86 |

So asyncio meets the target, and blocking threads miss it every time. We did not run the earlier code there, so we cannot say whether the machine or the code made the difference.

Against the first column of the first table, with asyncio, at a load of 30 to 40 ([the patch](../experiments/python/README.md)):

| | Thousands a second |
|---|---|
| As in that column | 32, 31, 37 |
| One trip to another thread and back for each body, with no work there | 9.5, 10, 9.5 |
| A new greenlet for each run, in place of 16 spares a thread | 13, 12, 11 |
| The GIL given up after each call on `Tx` | 32, 31, 28 |

## The GIL
We had expected the cost to be in crossing between the languages. It was in getting the GIL back. A thread that computes gives it up only 5 ms after it is asked, and the body holds the hot key all that time.
So one such thread held the whole cluster to 200 commits a second. A shorter switch interval gave 6,000 to 11,000, but it is the program's to set, and not a library's.

Now a thread keeps the GIL until it has no more bodies, or must see to its sockets. That needs a second rule. A wait of 5 ms is long enough for the watchdog to take the event loop away, and the next body
would then go to another thread, and wait again. So a worker that holds the GIL may start runs though it is not the poller. CPython still takes the GIL from it every 5 ms, so other threads get their share.

The watchdog never needs the GIL. So a node that Python keeps busy still sends heartbeats, and does a hub's work.

## Ending a run
`Retry` and `Abandoned` are not `Exception`s, but a bare `except` catches them all the same. So the `Tx` remembers: every later call raises again, and whatever the body returns or raises is ignored.
`or_else` alone can clear that. A body that ignores 100 of them is never resumed. Its greenlet is leaked, which frees its thread.

## Exit, fork and Ctrl-C
- Before 3.14, CPython ends a thread that wants the GIL during exit with `pthread_exit`. That unwinds through greenlet, whose destructors then free Python objects without the GIL: a crash, every time.
  The greenlet's first frame is now a guard that puts the thread to sleep. Our first guard did nothing: the compiler knew that the C function could not unwind, and left it out.
- A forked child has the node's memory and descriptors, but no thread. It is refused any use of Harbor, even a new node, since a dead thread may hold a lock of the process.
  It closes the node's sockets and its directory's lock, or an orphaned worker would keep the node from restarting.
  A fork waits for a node that is starting. What a node's thread drops goes on [a list of our own](bugs/50-forked-child.md), since a child would lock PyO3's.
- greenlet's clean-up after a thread [is unsound](bugs/40-python-exception-corrupts-memory.md), so importing the package switches it off.
- Only the main thread runs signal handlers, so while it waits for a transaction it wakes every 50 ms. No other thread does, and no event loop.

## Values
The native half turns plain data into a `ciborium::Value`, which the library then stores [like any other](typed-values.md). So there is one encoder, and not two to keep alike.
`msgspec` converts and checks dataclasses. What is stored is what it read back, so `11` in a `float` field is stored as `11.0`, which a Rust `f64` needs. It is refused unless it is still the same value. Pickle was never an option: Rust cannot read it, and reading it runs code.

**Reads go by the library's rule.** The package used to walk the declared type beside the data, to find rounded numbers and dropped items, and let fields come and go. So [an older program erased a newer one's fields](bugs/308-python-erases-a-newer-field.md).
Now it turns what it has read into plain data again, and asks the native `keeps` whether all that is stored is there. The stored side is copied first, since a `__post_init__` may change the data that it is given.

| Question | Choice |
|---|---|
| What is "equal" for a `set`? | Not `==` alone. That refuses a NaN and any dataclass with `eq=False`, and passes one that leaves a field out. So records go by their fields, and a subclass of a collection must also [equal its plain form](bugs/310-python-subclass-reads-back-unequal.md) |
| Compare in Rust, for speed? | Not built. It would call a class's `==` from a PyO3 frame within a greenlet, which an exiting interpreter may unwind. For the same reason the native half takes only the built-in classes |
| A catch-all field, like Rust's `OtherFields`? | Not built. `msgspec` has none, and routing unknown fields to a nested record is the walk of types that has just gone. A field that defaults to `UNSET` carries a newer one, at the price of one more release |
| A tuple with no type, which reads back as a list? | Still stored. Every body that returns a pair under a token would break, and nobody would gain |

**A wrong guess.** We took it that writing back a dataclass shows the fields that it has gained. `msgspec` (0.19 to 0.23) leaves a constant default on the class, and does not write it.
So an old value fitted the new type "exactly", and its upgrade never ran. A handle with upgrades now copies those defaults to the instance. One without does not need to know, and saves the walk.

**What it costs.** `python/benchmarks/values.py`, in microseconds of the body's thread, the best of three runs taken in turn. Dev builds, CPython 3.11, on a 32-core virtual machine at a load of about 50.
"After" includes the library's own new rule, which every value also passes.

| | `set`: before | after | `get`: before | after |
|---|--:|--:|--:|--:|
| An `int` | 2.0 | 1.8 | 1.9 | 1.8 |
| A dataclass of six fields | 13.2 | 8.9 | 9.5 | 6.5 |
| The same, read with a field added | | | 9.3 | 8.4 |
| A list of 1,000 of them | 9,306 | 5,380 | 6,408 | 3,154 |
| That list, read with a field added | | | 6,401 | 4,919 |
| That list as dicts, with no type | 3,524 | 1,937 | 2,879 | 1,114 |
| A list of 10,000 floats | 4,519 | 1,726 | 1,930 | 1,224 |
| A dict of 1,000 ints | 1,158 | 735 | 487 | 419 |
| A set of 1,000 strings | 738 | 766 | 269 | 346 |

Our first version was slower than before for the small dataclass (a `set` in 14.7 against 12.5) and for the set (867 against 705), in one run each. The largest part of a record's `set` was the comparison in Python, at 2.3 µs of 10.
It now asks first whether a class is a record, and compares scalar fields, items and keys in one `==`. `contextlib.suppress` cost another 0.6 µs a call on that path.
A set still pays: its items come back in another order, so `keeps` has to pair them, and `set` reads a second time.

## Scans, expiry, and times as keys
A new user's first hour met all three as gaps, and [two errors that misled](bugs/560-python-errors-mislead.md).

| Question | Choice |
|---|---|
| The library's scan blocks. Call it with the GIL released, and through `asyncio.to_thread`? | Not built. Ctrl-C would wait out a change of view, and a cancelled task would keep a thread of the loop's pool. A walk has a native thread, and its pages are answers like any other, so waiting, signals and forks needed no new code. That thread also ends a dropped snapshot, which takes the node's lock, and so should not run in Python's collector |
| Yield pairs of key and value? | No. One collection, or one value of another type, would end the walk. An entry decodes its value when asked |
| Write the expiry in the package, through `set_stored`? | No. Only the library knows the run's moment, and Rust lacked the calls too. `Tx` has them now |
| Count a lifetime from the run's exact moment? | No. That pins the moment, so a body that then discovered a key would run again. It counts from the clock, or from the moment if that was set ahead, so a key may live up to a second longer and never shorter |
| Should a plain `set` keep an expiry? | No. Programs rely on its ending one, as in Redis. `keep_ttl` keeps it |
| New tags for times and UUIDs in stored keys, or ints and bytes? | Neither: text of a fixed width. It needs no new format, it is a `String` in Rust as such values are, and a handle with no type shows something legible. It costs 29 bytes for a time, where an int takes 8. `msgspec`'s own spelling would not do: it keeps the offset, and leaves out a fraction of zero, so it sorts wrongly |

## Ranges
A user's trial found a range 10 to 19 times slower than in Rust. Each entry was sorted by a key that Python computed, and then converted and checked in Python, with a dozen calls if its key was a tuple. Three things changed:

- The native half makes the very pairs that the caller gets. If keys and values are of the declared types already, that list is the result.
- Keys of one type are stored in their order by value, so they are not sorted again.
- Other values are converted and checked 128 at a time, by the same rule. A batch that does not fit exactly is read one by one, so a class's `__post_init__` may run twice.

They were measured only together. `python/benchmarks/ranges.py`, in nanoseconds of the body's thread an entry, in two runs taken in turn. Dev builds, CPython 3.11, a 32-core virtual machine at a load of about 4.

| Map | Before | After |
|---|--:|--:|
| `int` to `int` | 1,608, 1,486 | 577, 662 |
| `tuple[str, int]` to `str` | 10,995, 10,556 | 1,540, 1,204 |
| `datetime` to `int` | 4,521, 8,054 | 2,648, 2,777 |
| `int` to a dataclass | 7,699, 7,836 | 4,095, 5,105 |
| `int` to `int` read as a `float`, so that every batch fails | 6,601, 6,521 | 5,553, 5,791 |

A guest of five nodes read a whole map of ints in these milliseconds, in one run each, at a load of about 100. That did not show the trial's ratio; tuple keys might, but were not run beside Rust.

| Entries | Rust | Python before | After |
|--:|--:|--:|--:|
| 1,000 | 0.62 | 1.36 | 0.79 |
| 100,000 | 38 | 262 | 98 |

Records and times gain least. A record is still copied into a native value twice for its check, and a time is spelled again in Python.

## How we know
`scripts/test-python.sh` tests the installed wheel. Members under load are killed, paused, emptied and all killed at once, and every answer is replayed in order against a model.
Once, by hand, wheels from before the rule and of 86b2857 each stored 20,000 values of random types, and all read back equal by their own types.
Rust and Python exchange each kind of value, run as each other's older program, and run the port example together. By hand, the tests passed on 3.10 to 3.13, and 400 interpreters that exited under load all did so cleanly.
3.14, and builds without a GIL, have not been tried.
