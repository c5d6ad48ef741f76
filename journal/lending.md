# Lending segments to the hub

[Stores](stores.md) have replaced lending. Its own files are in [a patch](../experiments/lending/lending.patch), the whole of it is in b3ee2c13, and what it wrote is still read.

**Decision.** Where a cell shares a device, each member *lends* its open segment to its hub. In one *round* the hub writes a record to every member's own file, flushes once, and leaves each a *receipt*.
The quorum, k, and what each directory holds are as before. It replaces the staging of [shared flushes](shared-flushes.md), under the same setting, `shared_flushes`, which is on from 100 nodes a machine.

## The problem
At least 300 of 600 directories must change durably before each acknowledgement. With 600 processes each waking to write its own, a write cost 186 µs of processor time, and epochs had to be 32 ms apart. The log was 46 to 50 ms of the main job's mean.

## How it works
- A member that has caught up lends the rest of its open segment as soon as the view is live. It sends the descriptor to a Unix socket of the hub's, and over the ordinary link a *pen*: its label, its offset and its listing.
- Once that segment is half full it lends the next, and the hub writes that one's opening record itself. So nobody stops at a segment's end.
- Receipts go back over the loan's own connection, on which nothing waits. The member reads them when the hub asks, on a tick's packet: once in a sixteenth of a segment, and when the log falls quiet.
- If a write fails, or a record is over 256 KiB or finds no room, the hub gives the loan back and sends the fragments. The member then meets any error of its disk by itself, and stops. Otherwise it lends again after a timeout.
- While a write quorum lends, epochs are 23 µs apart for each node on the machine, not 53, and do not follow the log's latency.

## Why it is safe
| Rule | Trap | The planted bug that shows it |
|---|---|---|
| The flush comes before the receipt | | `SkipFlushOfLoans` |
| A member counts only if it took the receipt | 70 | `CountWithoutReceipt` |
| A member seals by shutting the connection | 70 | `LeaveLoanOpen` |
| No receipt counts once the lender's lock on its directory is gone. A forked child could keep the socket | 70 | `LoanOutlivesLender` |
| It reads its receipts before it reports | 71 | `ReportBeforeRecalling` |
| A segment that a hub still has is never written again, and is removed when it is free | 74 | `ReuseBorrowedSegment` |
| A start syncs a borrowed segment after reading it | 75 | `TrustLateWrite` |
| Once the next segment has been lent, the member adds nothing to the last | 76 | `WriteBehindLateListing` |
| After a loan, the member writes one record itself, if need be an empty one, before it lends again | 78 | `LendOverLateRecord` |
| A free segment that may hold a needed batch is made anew before it is lent | 79 | `LendOverStray` |
| An open segment whose rest may hold one is closed, not lent | 79 | `LendRestOverStray` |
| Of two copies of a batch, a start lists the later | 79 | `ListOlderCopy` |
| A lender counts for an epoch only if the hub has heard it since that epoch was whole | 77 | `CountUnheardLender` |

The last is for promise 4, and no write's safety rests on it. In effect a loan lasts for one epoch, and any packet over the link renews it. A busy member speaks in each tick, and any other is pinged. A packet that was already on its way counts too, so for that long after a cut an epoch may still be acknowledged. It is as durable as any.
After each flush the hub also checks that the file has its name, and that its blocks [have not moved](bugs/117-defragmented-file-loses-writes.md).

`crates/core/tests/model/loans.rs` checks every state of three members, one write and two recoveries (16 million), with power cuts, restarts, lost disks, catching up and a hub that stands still, and catches eight weakened rules. It has no listings and only one loan, so traps 76 and [78](bugs/450-late-write-replaces-a-listed-record.md) are beyond it.
A quarter of the random runs lend, and there a paused hub's round stands still with it. `harbor-audit local --lend` runs on real processes.

### The rule behind traps 74, 78 and 79
**No page that holds a batch which a member lists is written again.** A hub's write may land after any later start. So no page is lent that holds a needed batch which a start *could* list, whether or not the lender knows of it.

| Path | What could be listed | Why no hub writes there |
|---|---|---|
| A broken link, a view change, or a loan given back | One record with no receipt, at the open segment's end | The member writes over it, or moves on, before it lends (78) |
| The same with two loans open, or when the member moves on | That record, in a segment that is or will be free | Each segment of those loans is made anew before it is lent as the next (79) |
| A hub that still has the segment | Whatever the member would add | It adds nothing (74) |
| A restart | What the last process knew to suspect | Every segment that a start finds is suspected. The open one is read whole, and lent from behind its last record |
| A hub writes a batch that the member holds | The first copy | Its segment is suspected |
| Any other reuse | Only batches that the log has dropped | They do not count |
| The member itself opens a suspected segment | A stray beyond its end, if the opening rots | Once it lends, it opens no such segment. One that was open before is closed, as is one in which a start saw leftovers ([bug 520](bugs/520-rest-of-a-segment-holds-a-stray.md)) |

`crates/core/src/log/store/tests.rs` walks the real store and pens at random through all of these, with torn writes, and checks the rule at each write. It also checks that no needed batch lies ahead of a pen, listed or not. It catches six weakened rules.
250,000 seeds passed, and CI runs 2,000 in 2 s. It has one view's tag, and no rot.

### What it assumes of Linux
| Assumption | Checked against |
|---|---|
| A flush covers every write that the device has completed | The kernel's `Documentation/block/writeback_cache_control.rst`. It holds |
| `fdatasync` of an idle file flushes the device | `fs/ext4/fsync.c`. It holds with a journal and barriers, the defaults. Without a journal, [older kernels need `syncfs`](bugs/521-ext4-without-a-journal-skips-syncs.md) |
| A segment's lock lasts until the last reference to its open file is gone | The note on `F_OFD_SETLK` in `fcntl.h`. It holds |
| A write under way is such a reference, and a shut socket either has a receipt or refuses it | Not checked against a document |

## Options
| Option | Verdict |
|---|---|
| The hub tests a lock after its flush, and a member seals by unlocking and reading its segment back | Not built. A member could not tell a record that was counted and has rotted from one that was never written, and would vouch for a disk that lacks it. A view change would also read up to 1.2 GB |
| **Receipts on a socket** | The kernel either queues one or refuses it, so a single call both tells the member and tests the seal |
| A loan that lasts for some time or some records | Not built: until it ran out, hubs that were cut off together would acknowledge |
| The member opens each segment itself | Not built: all fill theirs in step, so 600 would sync at once every few seconds |

## Measurements
The main job on 600 processes and 32 cores, with a million objects, for 4 s after 2 s of warm-up, and an epoch every 14 ms. One run each, all verified. In so short a run every segment is new, so half of what the disk writes is zeros.

| How the hub writes | p50 / p99, ms | The log's mean | A round's writes: mean, ms | µs a commit: all; hubs |
|---|--:|--:|--:|--:|
| One by one, from small pages | 118 / 344 | 81 | | 174; 75 |
| All at once by AIO, from small pages | 85 / 173 | 55 | | 161; 67 |
| One by one, from a huge page | 84 / 152 | 59 | 11.1 | 148; 63 |
| **All at once by AIO, from a huge page** | **54 / 91** | **34** | 6.4 | 152; 65 |
| The same, counting lenders that were not heard (2 s stolen) | 62 / 152 | 41 | 6.9 | 161; 67 |

- **The huge page** matters as much as AIO: each separate page of a buffer takes one of the disk's 256 slots.
- **AIO** has a price: the kernel closes a killed process's sockets some 60 ms later, so such a hub's failover begins that much later. Where the kernel refuses AIO, the writes go one by one.
- **Waiting to hear each lender** cost nothing that we could see. From an epoch's being whole to a member's count took 2.2 ms more than the round, and 2.9 without the rule.
- Of the 34 ms, 9.7 are the round: 6.4 of writes, 1.4 of flush, and 1.9 for the checks, the receipts and waking. An epoch is durable 24 ms after it closes.

With the tick's fixed steps, and default settings:

| One run each | p50 / p99, ms | The log's mean | µs a commit: all; hubs; members |
|---|--:|--:|--:|
| **Lending** | **57 / 92** | **36** | 129; 57; 58 |
| The same build, each member syncing for itself every 32 ms | 100 / 154 | 69 | 119; 41; 65 |
| 8820a6ab, which stages, and lacks other work of the same day | It fell behind: 1,022 / 1,634 | 150 | 146; 52; 81 |

So lending takes 40% off p99, against the only other way that is left. We have no pair against staging in one build; its best runs had a log of 46 to 50 ms.
**It misses the aim of 28 ms for the log, and it costs 10 µs a commit,** since there are over twice as many writes. Some 12 ms of an epoch's 24 are not the disk's: coding, and the hops between hubs.
Sending counts to all hubs in one hop has not been tried, nor has a run so long that segments are reused.

With their faults brought forward to 2 s, `minority` (7 s) and `blackout` (14 s, a million objects) were verified on 600 processes, and lost nothing.

**Wrong guess:** that a hub's round could be forgotten with its view. Seed 18 of the hung disks showed a former hub that called itself sound while its last round hung.
