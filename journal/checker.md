# Checking every answer

**Decision.** Every benchmark and every simulation ends by replaying its whole history in one serial order. Each written value names all that its transaction read, so the order is read off, and never searched for.
The main job's 10 million transactions take 8 s.

## The problem
Every figure that we publish comes from a verified run, so the checker runs after every benchmark and every
simulation. The main job makes 10 million transactions, and thirty minutes of it 270 million. It must decide
strict serializability of all of them, from what clients saw, and it may not trust Harbor for anything: a
checker that sorts by Harbor's epochs would pass a Harbor whose epochs are wrong.

## Making the question easy

In general the question is NP-complete, because one must guess the order of each object's writes. We choose
the transactions, so we can remove the guess. Every write follows a read of the same object, and the value
written begins with a 64-bit *tag*: a hash of the transaction and of everything that it read. A record then
holds only what was read, at 12 bytes an object. Whose write that was, and what this transaction wrote, follow.

We first meant to put a version number in each value too. It adds nothing: the chain of tags is the version
order. The rest of the value is filler that follows from the tag and the object, and is checked at each read.

## Three ways to check it

| | How | Why not |
|---|---|---|
| A general tool, such as Elle or Porcupine | Export the history | Another runtime for every user of `harbor bench`, and not made for 10⁸ transactions. We did not try them |
| The dependency graph | An edge for each write-read, write-write and read-write pair, and for time; look for a cycle | By arithmetic, 1.35 billion write-write edges at thirty minutes, all in memory beside an index of every version. Not built |
| **Replay** | Build the serial order as time passes, and run it on a model of the store | Chosen |

The replay merges the nodes' logs by time. A transaction is *open* from its submission, and is *placed* at the
end of the order only when it must be: at its acknowledgement, or when one that is being placed has to follow
it. That is so if it wrote what the other read, or read what the other overwrites. Placing it checks each of
its reads against the model.

- If the replay finishes, it has exhibited a serial order in which every transaction lies between its
  submission and its answer. That is the definition, and it rests only on the dozen lines that place one.
- If it sticks, every placement so far was forced, so no order exists. The transaction that it sticks on, and
  the one whose write it missed, are the error message.

Its memory is 16 bytes an object and the open transactions, however long the run.

| Transactions | History | Check (one thread) | Report | Machine |
|---|---|---|---|---|
| 10.6 million | 1.6 GB | 8.2 s | 0.3 s | 32-core Xeon virtual machine, lightly loaded |
| 271.6 million | 35 GB | 230 s | 10 s | the same, very busy with other work |

Those are flawless histories of the main job, made by the `checking_speed` test in
`crates/bench/src/benchmark/history/tests.rs`. The replay also knows where each object was last written, so it
counts the moves.

## Transactions with no answer

A node that is killed leaves transactions that may have committed. Trying both ways for each is exponential,
and leaving them out would make false alarms. But a write that took effect is always read, by the object's
next writer or by the final census. So one pass settles them all: such a transaction committed exactly if a
committed one read its tag. It then takes part with no deadline. Refused transactions never take part, so a
read of their tag, or of the tag of any run but a transaction's last, fails the check.

Our first sketch had the census as a table of final values. That is wrong: a transaction in doubt may commit
while the census is being read, and would look half applied. The census is now ordinary read-only
transactions in the same history, and the checker only requires that they cover every object.

## Clocks

On one machine, all processes read one clock, and order in time is checked to the microsecond. Between
machines, we read the other clock between two readings of ours, which bounds the offset whatever the network
does. We do so before the run and after it, on clocks that nothing slews, and widen each transaction's
interval by the larger bound. That can hide a read that is stale by less, and cannot invent one. With a second
host in a time namespace 5,000 s ahead, over loopback, the bound was 0.05 ms.

## Checking the checker

`crates/workload/tests/checker.rs` tells one story for each anomaly. It also makes 5,000 small histories from
a store that lies at random, and requires the same verdict as trying every order of every subset of those in
doubt. Its first run found our one bug: the tag mixed the object's number into the transaction's seed with a
bare XOR, so two transactions with neighbouring seeds could get one tag.

On real processes, one test deletes an object behind the benchmark's back, and the run must fail.

## What it cannot see

- A commit that was acknowledged before it was durable, unless a fault then loses it.
- A body that saw an inconsistent state and was abandoned. Only each transaction's last run is recorded.
- Two tags that collide: about one chance in 10¹⁹ for each wrong read.
