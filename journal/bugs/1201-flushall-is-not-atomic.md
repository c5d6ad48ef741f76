# 1201. `FLUSHALL` is not atomic

**Status:** fixed

**Found by.** A reader of the project's records at 370d2925. It is F13 of [the fine print](../fine-print.md).

**How it shows.** While it runs, one `MGET` can find some keys gone and others not, though one `MSET` wrote them all. In Redis that cannot happen. The manual says so.

**Cause.** It deletes a few hundred keys to a transaction, since one transaction has 10,000 objects at most.

**Fix.** [Every transaction reads its marker](../flushing.md). One write decides it, and after a failure the root finishes it or calls it off.

**Elsewhere.** `FLUSHDB` uses the same code. A salvage leaves out the keys of a flush that was decided. `SCRIPT FLUSH` is [1571](1571-script-flush-is-not-atomic.md).

**Test.** `no_reader_sees_half_of_a_flushall` in `crates/redis/tests/redis/weak_spots.rs`, and those of `crates/harbor/src/api/flush.rs`.

**Cost.** Each flush is a change of view, and listings wait while it deletes.
