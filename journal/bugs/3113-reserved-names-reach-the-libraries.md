# 3113. A read-only subscriber hears Harbor's own messages, and `get` reaches another database

**Status:** fixed

**Found by.** Testers of the feed and of roles, at 4d2deb90.

**How it showed.** A guest that subscribed to all channels heard the lines of `CLIENT LIST`, which its user may not ask for. And `harbor get` read a key of database 1 by its stored name.

**Cause.** The Redis port refused reserved names, but the libraries' subscribers and publishers did not, nor did `harbor get`.

**Fix.** `CLIENT LIST` and `PUBSUB` [publish nothing](3103-read-only-pubsub-wipes-the-feed.md) now. A library's subscriber to a prefix leaves out the reserved channels, which are then only those of `SPUBLISH`, and it is an error to name one. `harbor get` refuses a reserved name.

**Test.** `bug_3113_a_library_neither_hears_nor_names_a_reserved_channel` in `crates/redis/tests/redis/census.rs`, and `bug_3113_get_reads_no_key_of_another_database` in `crates/cli/tests/operate/data/files.rs`.
