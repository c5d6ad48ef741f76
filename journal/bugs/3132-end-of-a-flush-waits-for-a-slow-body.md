# 3132. The end of a flush stops all writers behind the slowest transaction

**Status:** open

**Found by.** A tester of the clients, on real processes.

**How it shows.** While `FLUSHDB` empties database 1, three bodies of 3 s queue for one key of database 0. A writer of another key waited 5 to 6 s. Beside the restore of a prefix it was over 10 s.

**Cause.** Every transaction locks the marker for reading while that is there. `api/flush.rs::finish` then asks to write it, and waits for all earlier ones, even those that still queue for other keys. All later ones wait behind it.

**Proposed fix,** not tried. Have the removal only try for the marker, and give its place up after a turn's deadline. Or end a flush by a view, as it begins, so that nobody need lock the marker.

**Test.** `bug_3132_the_end_of_a_flush_makes_no_writer_wait_for_a_slow_body` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail.
