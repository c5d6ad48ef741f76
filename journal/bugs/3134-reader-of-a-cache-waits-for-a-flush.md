# 3134. A reader of expiring keys waits out another database's flush

**Status:** open

**Found by.** A tester of the clients, on real processes.

**How it shows.** A body reads 200 undeclared keys of database 0, which keep expiring, while `FLUSHDB` deletes 1.2 million keys of database 1. It waited 12 to 23 s, each time until the flush had ended.

**Cause.** After two runs that are lost to expiry, it begins in a lull (`api/lull.rs`). That needs a count of the keys, and `Harbor::page` has every count wait for a flush's end.

**Proposed fix,** not tried. The lull needs only the homes' word on writes and expiries, and no true number of keys. So let its count skip the wait.

**Test.** `bug_3134_a_reader_of_expiring_keys_does_not_wait_for_the_flush_of_another_database` in `crates/harbor/src/api/flush/tests/open_bugs.rs` is expected to fail.
