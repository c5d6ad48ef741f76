# 4102. A body that is too large leaks a collection that it found expired

**Status:** fixed

**Found by.** A tester of bodies over large collections, by reading, and then on real processes.

**How it showed.** A body looked into an expired map of 20 MiB, and then wrote 10,100 keys. It got `TooLarge`, and the map's parts stayed for good, even after `FLUSHALL`.

**Cause.** A failed body still deletes the keys that it has found expired. To list a large one's parts as garbage took one more object, which the run could not have. The rollback after that failure deleted the root once more, and that was committed.

**Fix.** If the parts cannot be listed, the run writes nothing. Its caller gets only that error, and so has not been told of any expiry. No cost.

**Test.** `bug_4102_a_body_that_is_too_large_leaks_no_collection_that_it_found_expired` in `crates/harbor/tests/library/collections.rs`.
