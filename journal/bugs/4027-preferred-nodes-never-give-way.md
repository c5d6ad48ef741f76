# 4027. Three or more preferred nodes fill up while the others hold nothing

**Status:** open

**Found by.** A tester of the late fixes to placement, on real processes. 4d2deb90 refuses at the same size.

**How it shows.** Seven nodes have `memory_limit_mb = 12`, and three are preferred. From 18 MiB on every new key is refused, though four nodes hold nothing and `status` says "Healthy". With none, one or two preferred, all 27 MiB are taken. Nothing is lost.

**Cause.** `ring` in `crates/core/src/views/placement/spread.rs` gives way only once the data exceeds what the preferred nodes can hold. Writes are refused at that size or just before it, so the data never gets there.

**Options.** Give way at a margin, such as six eighths. That moves data which fits, and the test of 3037 forbids that as it stands.

**Test.** None yet.
