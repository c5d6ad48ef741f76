# 4054. A stream that format 31 spoiled stops exports, and its lost group is both missing and there

**Status:** fixed

**Found by.** A tester of this round's fixes to streams and loads, on real processes.

**How it showed.** Until its first write, every export of such a stream failed, as in 4d2deb90. And `XREADGROUP` said `NOGROUP` while `XGROUP CREATE` said `BUSYGROUP`, which the fix of 3001 had brought in.

**Cause.** A snapshot reads the tree without opening the stream. The group was given a record again only within a write, which the error undid.

**Fix.** A snapshot counts such a tree again too. A lost group stays missing, and whoever begins it again gets its consumers and pending entries, at the place that they ask for.

**Test.** `streams_that_format_31_spoiled_open_and_lose_no_more` in `crates/cli/tests/operate/old_directories.rs`.
