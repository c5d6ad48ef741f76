# 4022. The scrub misses the label of a member in a store

**Status:** fixed

**Found by.** Reading for other things that a start needs and no running member looks at, after [3011](3011-scrub-misses-marks-and-heads.md). Real processes of 4d2deb90 then showed it.

**How it showed.** Three nodes shared a store. The first 64 KiB of each one's own segments were zeroed, with three scrubs between, and `status` stayed healthy. The next start of all was refused: "3 of 3 disks are empty, damaged or written off".

**Cause.** A disk with no label passes for an emptied one. A member in a store has only labels in its own segments, and writes one only when the log is trimmed or a view opens. The scrub reads only records that have batches.

**Fix.** Such a member writes its label afresh twice in each period of the scrub. That is one page each time.

**Test.** `bug_4022_the_own_segments_of_every_member_in_a_store_may_be_spoiled_in_turn` in `crates/sim/tests/log/belief.rs`.
