# 3173. The feed cannot read by type an entry that a Redis client added

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** After `XADD moves * container "MSKU 907" tier 3`, `Stream.range` gave a `Move`, and the feed's edit raised `EncodingError`.

**Cause.** Only a stream's handle knew how to read a record of strings by a type.

**Fix.** Python's codec has that step, for the handle, the feed, a snapshot and a scan. An entry that names a field twice is a list of pairs there.
In Rust, `Item::decode` has it. An item does not know where it came from, so any record of strings that fits in no other way is read so.

**Test.** `test_bug_3173_a_redis_client_s_entry_is_read_by_the_type` in `python/tests/test_feed.py`, and `bug_3173_an_entry_of_strings_is_read_by_the_reader_s_type` in `crates/harbor/tests/library/feed.rs`.
