# 1201. `FLUSHALL` is not atomic

**Status:** open

**Found by.** A reader of the project's records at 370d2925. It is F13 of [the fine print](../fine-print.md).

**How it shows.** While it runs, one `MGET` can find some keys gone and others not, though one `MSET` wrote them all. In Redis that cannot happen. The manual says so.

**Cause.** It deletes a few hundred keys to a transaction, since one transaction has 10,000 objects at most.

**Proposed fix.** Hold clients back until it has ended, as a restore shuts them out, and finish it after a failure.

**Test.** `no_reader_sees_half_of_a_flushall` in `crates/redis/tests/redis/weak_spots.rs` is expected to fail.
