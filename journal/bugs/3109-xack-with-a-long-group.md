# 3109. One `XACK` of 1.4 MB takes gigabytes

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** A group's name had 100 KB, and `XACK` gave 100,000 ids. The node passed 3 GiB in 3 s.

**Cause.** A key with the group's whole name was made for each id, before any limit. A delivery has its consumer's name too, and was copied for each entry that was read or claimed, and for each repeat of an id.

**Fix.** The names are paid for before the keys are made, against what a transaction may read and write. An id that is given twice is looked up once. This is in the stream's tree, so it holds for the libraries too.

**Test.** `bug_3109_no_command_of_a_writer_swells_or_stalls_a_node` in `crates/redis/tests/redis/bounds.rs`.
