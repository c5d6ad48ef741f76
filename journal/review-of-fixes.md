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
- A read-only user's `WATCH` misses a key that comes and goes. Placeholders would let such a user fill the memory.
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
