# 1001. A reader of over 64 keys waits behind its process's writers of other keys

**Status:** fixed

**Found by.** A tester of the commit path.

**How it shows.** Forty writers of 1,000 keys each wait for one key that another node holds. A read of 100 other keys at their node waits until that holder ends. A read of 60 does not.

**Cause.** All wide transactions of a member share one window of 32,768 objects (`admission/asking.rs`), readers on snapshots too. A writer keeps its part while it waits for a lock.

**Fix.** Wide readers on snapshots have a window and a queue of their own. Whoever is in that waits for no lock.

**Test.** `a_wide_reader_does_not_wait_behind_wide_writers_of_other_keys` in `crates/sim/tests/readers/large.rs`.

**Cost.** A member may have asked for twice as many objects at once.
