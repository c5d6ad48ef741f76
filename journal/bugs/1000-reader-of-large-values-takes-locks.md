# 1000. A reader of large values takes locks

**Status:** fixed

**Found by.** A tester of the commit path.

**How it shows.** On nine nodes in three sites, a reader asks for 36 values of 1 MB that its hub does not hold. It waits 4 s for a writer of one of them, and a writer waits as long for it. Readers are promised to do neither.

**Cause.** A home sends a hub only its share of 16 MiB for each snapshot (`log/reads.rs`). The hub gives a reader that was left short an ordinary turn.

**Fix.** A home tells the sizes of the values that it withholds. The reader waits at its hub for that much room, holding nothing. It then gets a kept snapshot, and the hub gathers the rest by follow-ups (`hub/snapshots/gathering.rs`).
One that is over 64 MiB is refused by the sizes alone. Those that gather have 16 MiB between them, and one reader's more.
We did not let a home send all at once, since nothing would bound a hub's memory. Nor do all snapshots become kept ones: homes would then keep old values for every reader.

A reader still takes a turn if a home is rebuilding its objects, or has overwritten 64 MiB while the hub gathered.

**Test.** `a_reader_of_large_values_waits_for_no_writer` in `crates/sim/tests/readers/large.rs`, and `a_reader_of_large_values_sees_one_state_of_them`.
`trap_47_a_burst_of_large_snapshots_breaks_no_link` asserted that such readers take turns, and [was changed](../changed-tests.md#crowds-and-gathering).

**Cost.** Such a reader takes a second snapshot, and a round trip to the homes for each share. A home's answer has a further field.
