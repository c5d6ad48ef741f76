# 3180. A script with two `KEYS` patterns fails for another database's keys

**Status:** open

**Found by.** A tester of the Redis port, on real processes.

**How it shows.** A script in database 0 lists `berth:*` and `crane:*`, which have one key each. Database 3 has 70 MB of names. The script fails, since the cluster "has too many keys to list". So does one with `KEYS *`.

**Cause.** One listing serves all of a script's patterns, by their common prefix (`session/alone.rs` of the Redis port). Database 0 has no prefix of its own, so an empty one lists every database. That second listing comes after the others are held up.

**Proposed fix,** not tried. List each pattern's prefix apart, and leave the other databases out of an empty one.

**Test.** `bug_3180_a_script_lists_its_keys_however_many_another_database_has` in `crates/redis/tests/redis/open_bugs.rs` is expected to fail.
