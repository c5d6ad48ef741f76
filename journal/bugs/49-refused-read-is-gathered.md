# 49. A read that is too large is gathered at the hub before it is refused

**Status:** fixed

**Found by.** A reader of access control and input, at 86b2857.

**How it showed.** One `EXISTS` named 450 values of 1 MB at other hubs. It was refused, but its hub had grown by 430 MB. One command could so move 10 GB.

**Cause.** The directory never sees a value, and the hub weighs a turn only when all its objects have come (`hub/turns/mod.rs::offer`). Even a dropped turn must gather them (trap 9). They stayed until they were evicted.
Many legal requests could call for as much together.

**Fix.** Only the right to use an object has to travel, since its home gets every write. An object that finds its link full now goes *hollow*: with its size, and without its value (`hub/object_table/hollow.rs`).
A hub that holds 400 MiB of values makes further ones hollow as they come, and as their turns end. Wait queues treat a hollow object like any other, so their order and trap 9 are as they were.
A turn that has all its objects is weighed by their sizes. If it is not refused, it waits in order for room in its member's window of refills, and the homes send the values (`hub/turns/refills.rs`).
A home answers once it has applied the epoch that was open as the question came, as it does for an evicted object. Nobody can write the object meanwhile.

**Test.** `a_read_that_is_too_large_is_refused_before_all_of_it_has_come` in `crates/sim/tests/refusals.rs` failed before. It counts hops, and a hollow object's hop is counted only if it is refilled.
`crates/sim/tests/hollow.rs` has two more stories. The simulator now [weighs each node](../large-values.md#the-simulator), and random runs catch `KeepEveryValue`, which takes the fix out. The first reproduction no longer shows.

**Review.** A second reader broke it once. A hollow copy woke the waiters that had read it, and their turns took the other hubs' copies, which came back hollow. So waiters at two full hubs woke each other for ever ([trap 58](../../journal/traps.md)).
The hub's own fetch now has the object refilled. `trap_58_waiters_at_full_hubs_do_not_wake_each_other` in `hollow.rs` failed before.
No stale or missing value was found. Late refills, rebuilds, snapshots, handoffs, hosted calls and extensions were read. About 280 random runs of six kinds ran with a table of 1 KiB or none. The one that failed showed [a wrong check](../changed-tests.md#since-86b2857).
A third reader read that repair: the fetch's wait for room, and the end of its watch if no waiter is left. Nothing was found. With no object made hollow, the first test fails, and so do the two stories.
A tester checked six histories on real nodes, with reads of up to 60 MB, 38 faults and an upgrade under load. Nothing broke. That objects went hollow was not confirmed by a counter.

**Cost.** Format 28 has two more messages, and an older format gathers values as before. A turn with a hollow object takes no handoff, and waits for an epoch and a round trip to the home, or for that shard's rebuild.
That befalls any turn that wants more than 16 MiB from one other hub at once. Values of up to 100 bytes are never left out, and those that waiters have read are refilled and kept.
