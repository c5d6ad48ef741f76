# A second reading of the fixes

**Decision.** After sixteen known bugs were fixed, we read the changes again in order to break them, and judged each fault test
that had changed. Whatever broke a promise is fixed, with a test that failed first. The rest is documented.

## What it found
| Finding | Cause | Now | Test |
|---|---|---|---|
| Beside members that stay slow, quick nodes waited 21.9 s | All transactions over 20 s old kept their turns at once. The tests had been given deadlines, so none grew old | One in each period does: 2.0 s | `nor_do_they_if_they_set_no_deadlines...` |
| Two backlogs starved the readers of an object that both read, such as a script's text | Places won on one object's share were charged to the others' too | They are not | `backlogs_that_share_an_object...` |
| A `WATCH` loop committed on a value that a restore had undone | A backup brought old marks back | Backups have no marks | `a_watch_notices_a_write_that_a_restore_has_undone` |
| A transaction that was submitted before a restore saw part of it | The restore was looked for only on submitting | Also when the body ends | `a_transaction_that_was_submitted_before_a_restore...` |
| 10,000 objects were too many for a node's first transaction, or with a token | The library's own objects counted | They do not | `the_librarys_own_objects...` |
| A body that only discovered objects could get `TimeLimit` | Each discovery goes over all objects so far, on the body's time | The body's own time is measured | `a_body_is_not_charged...` |
| A jump of a hub's clock refused its members' transactions before their deadlines | The hub judged them, and the random runs excused it | The member's clock decides | `a_jump_of_its_hubs_clock...` |
| Scripts got `-OOM` when others held much memory | Their pool refused | They wait, on one budget with large replies | `scripts_that_together_hold...` |

## Left as it is, and documented
- A command that finds no memory is run once more, in a new transaction with its own bound on retries.
- A read-only user's `WATCH` misses a key that comes and goes. Placeholders would let such a user fill the memory. [Fixed since](bugs/18-read-only-watch.md).
- A library scan leaves out a key that is past its time, though a renewal may be under way.
- A type that wraps only itself overflows the stack on another type's value. `Pending::wait` panics in a callback.

## The changed tests
| Test | Verdict |
|---|---|
| Random runs: refusals | Stricter: no excuse for overload, and a wave as the last fault ends. A removed node is rightly excused |
| Random runs: the time to give up | **Too lax.** It stayed raised to the end. It is now raised only until the cluster has recovered |
| Random runs: deadlines | **Too lax.** Any node's jump of the clock excused an early refusal on every node. Now never on a node that no fault struck, which found the bug above |
| Random runs: scans | Stricter, but **too lax**: a scan could be refused after the faults. Now judged like a transaction |
| Random runs: stand-ins | New. A stop is excused only for a node that had a twin |
| `slow_links.rs`, `slow_minority.rs` | **Too lax.** A deadline made the bound on waiting true by itself, and a slow node could fail in any way. Now only a deadline that has passed is accepted, and both also run with none |
| `scheduler.rs`, the audit's check of service | Stricter |
| The harness of views | As strict: it ignores "replaced" only while peers lie |
| Links: waiting for the hello | As strict: only the condition for going on changed |
| Bodies and callbacks that block | As strict for the new limits, which are lower: 32 threads, and no callback may block |
| The report's backlog | Laxer on purpose: a rise in steps of under 100 ms, or over fewer than nine bursts, is not reported. Any failure, and a p99 of 3 s, still are |

## A third reading: waiting, collections, sets, Python and upgrades
We read all that changed after `a57ce35` in the same way, and attacked clusters of 3 to 9 real processes on one busy 32-core EPYC virtual machine. We found no wrong answer, lost write or lost wake-up.

| Finding | Cause | Now | Test |
|---|---|---|---|
| Ten clients that each wrote and deleted a hash of 200 fields filled the memory at 5 MiB a second | The collector freed two collections in a step, and waited for the list among all who add to it | [Its steps grow](collections.md#wrong-guesses) to 4,096 parts | `the_collector_frees_many_collections...`: 27 transactions, and 513 before |
| `ZUNIONSTORE` of 270,000 members ran for over two minutes | A trip for each split, and each trip asks for all objects so far | A new collection's parts come in one trip | `a_command_that_makes_a_large_one...`: under 20 trips, and 736 before |
| `SINTER` or `SUNION` of one key, named 100,000 times, could keep its thread long after its 5 s | A small set is read with no call that could fail | Each input checks the time | None: it would be a timed test |
| A consumer whose machine had died could take an item for over two hours | The kernel's default for probing a silent connection | Ten minutes, as in Redis | None: loopback always answers |

**Left as it is.**
- A long command on a collection that is large already, and a loop in the library, still take a trip for each split. A `ZADD` of 20,000 members then takes 2 to 3 s.
- A client that fills its socket behind a blocking pop, and then hangs up, is not noticed, and takes one item with it.
- An aborted restore leaves parts that nothing collects. They go into later backups too.

**What held.** 18,000 random commands on lists, hashes, sets and sorted sets, with items up to 200 KB and long common prefixes, gave Redis's replies, and left no part. Of 10,290 items for 24 blocked clients, through five pauses and a kill, each came once.
After 20,000 pops that timed out or were hung up on, no object was left. Hostile MessagePack, and Python bodies that exit, recurse or outlive their interpreter, ended no process. Upgrades, failure detection and the scheduler were only read.

| Changed test | Verdict |
|---|---|
| Random runs: retries of a transaction that waits | **Too lax.** It bounded the average over all its waits. Now each stretch between two is bounded. Others are judged as before |
| Random runs: `DeadlineMissed` after a cancel | **Too lax** in form: it excused a transaction that had never waited. It no longer does |
| The eleven stories of remote handoffs went with their code | Rightly, but two had no twin for handoffs within a cell: confirming a handed-off write, and a slow taker. `turns.rs` now has both |
| `cancelled_handoffs.rs` | As strict: the same storms and checks, a planted bug of the same kind, and a higher proof of reach |
| The random runs without the optimizations | Rightly gone, with their switches |
| `isolation.rs`; `slow_links.rs` | Stricter; and as strict, since only the name of the path that must be reached changed |
| Random runs: Redis clients on a seventh more of the seeds; the last power cut among waiters | Additions. A session may now hang up, but only on a client that has gone |
| The simulator's graceful stop; two hubs that share a connection; the greeting; the disk's model | They follow the code, and keep their assertions |
| `every_acknowledged_write_was_flushed` | Unchanged, but role holders now sync on threads. It fails when their sync is removed, and a new twin covers the other members |
| Random runs: the last walk | Wrong, and changed by this reading. Seed 77001621 of `--waiting` had "Snapshot never ends": all 66 pages came, but the harness itself dropped nine slow walks in a row, each page with a chance of 1 in 16. It no longer drops the last walk. The limit and the checks are the same |
| The attacks on Lua | Stricter: `bit` and `cmsgpack` are attacked, where they were expected to be absent |
| The audit | Additions. Blocking pops have a limit of their own, and all other requests keep theirs |
