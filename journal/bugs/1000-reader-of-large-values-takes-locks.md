# 1000. A reader of large values takes locks

**Status:** open

**Found by.** A tester of the commit path.

**How it shows.** On nine nodes in three sites, a reader asks for 36 values of 1 MB that its hub does not hold. It waits 4 s for a writer of one of them, and a writer waits as long for it. Readers are promised to do neither.

**Cause.** A home sends a hub only its share of 16 MiB for each snapshot (`log/reads.rs`). The hub gives a reader that was left short an ordinary turn.

**Proposed fix.** Keep the snapshot, and fetch the rest by follow-ups.

**Test.** `a_reader_of_large_values_waits_for_no_writer` in `crates/sim/tests/readers/large.rs` is expected to fail.
