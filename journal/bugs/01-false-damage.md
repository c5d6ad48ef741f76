# 1. After one slow read, a sound node throws away an intact fragment

**Status:** fixed

**Found by.** A reader of the log, at 86b2857.

**How it showed.** A view ended with a tail, and a spare's read of it took 100 ms. The spare reported damage, and dropped its copy. One lost disk of three then lost acknowledged writes.

**Cause.** The read was made under the old view's tag. When the next view went live, the log server swapped its history. It then looked in the old pages for the new tag, and took the new copy for damaged.

**Fix.** The supplier keeps the history of the view before, as the root and the decoders do. And one piece of code now judges every read, for a recovery, the audit or the scrub (`log/store/reading.rs`).
A read proves damage only to a batch that it was made for, and that the index still has in that very place.
The other late answers were looked at. A write is acknowledged only under the current view's tag, a staged one is flushed by the member itself, and a hub's flush ends with its view.

**Test.** `a_read_that_ends_after_the_view_goes_live_is_not_taken_for_damage` in `crates/sim/tests/log/damage.rs`. Without the fix the spare counts one damaged batch.
A third of the random runs now stall some reads of the log. Whenever a simulated process ends, it must have found no damage unless some was done to its node. The two reproductions on real processes no longer show.

**Review.** A second reader went through each late answer: a batch that is trimmed, moved or stored again during its read, a read in pieces, a short file, and a change of view. Nothing broke. That was by reading. 130 random runs, some with stalled reads, found no false damage.

**Cost.** None known.
