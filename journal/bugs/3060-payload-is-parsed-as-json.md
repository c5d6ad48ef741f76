# 3060. A stream of bytes parses what a Redis client added

**Status:** fixed

**Found by.** A tester of streams, by reading, and then on real processes.

**How it showed.** `Stream<Vec<u8>>` read the payload `[7,12,40]` as three bytes, and `[]` as none. Python read `null` as `None` for `bytes | None`. Reading the code for the fix showed the reverse too: a `Vec<u32>` field read `abc` as `[97, 98, 99]`.

**Cause.** `fields::meant` tried three readings of each string, and took the first that fitted.

**Fix.** The type picks the reading, as the reverse of how the library shows that type. Bytes are taken as they are, and JSON is only for what is neither text nor bytes. A `Vec<u8>` within a record is shown as a JSON list, so that is still read as one. No cost.

**Test.** `bug_3060_a_payload_that_looks_like_json_is_read_as_its_bytes` in `crates/redis/tests/redis/streams_by_both.rs`.
