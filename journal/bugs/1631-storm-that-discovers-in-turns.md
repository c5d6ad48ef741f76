# 1631. A storm whose bodies must discover in turns has more aborts than commits

**Status:** open

**Found by.** A developer, while fixing [bug 71](71-storm-has-more-aborts-than-commits.md).

**How it shows.** 3,000 bodies each declare a berth, and then discover one of 50 cranes and one of 37 trucks. Many lose two runs. All commit, within the bound on retries.

**Cause.** That of bug 71. They form no [crowd](../crowds.md): a body that declares a key is promised a turn on it, and nothing tells that it will stray. By reading, these may lose two runs too:
- Bodies whose further keys depend on the berth's value. What they find in a snapshot is of no use to their second run.
- Bodies that begin at different keys, or with a read, and meet only later.
- Those beyond some 1,600 at one member of a cluster with several cells, which step back first.

**Tried.** A member noted the objects on which runs were lost after a long wait, and sent whoever discovered those to a snapshot. Draw 20112, whose keys depend on values, stayed at 3.7 s, for 3.5.
Reservations from the first turn would end the aborts, but such a storm would take some 15 s between three sites.

**Test.** `a_storm_that_declares_one_of_three_shared_objects_has_no_more_aborts_than_commits` in `crates/sim/tests/extensions.rs` is expected to fail.
