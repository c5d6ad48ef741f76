# 3105. One `XREAD` of a read-only user takes gigabytes

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** A request of 80 KB named a stream of 1 MB 5,000 times, and took the node past 3 GiB.

**Cause.** Each stream's entries were bounded by themselves, and their sum only when all had been made. `XREADGROUP` and `XINFO STREAM FULL` did the same.

**Fix.** The keyspace has one account for the running command's reply. Each item is added to it as it is made, against the limit of 64 MiB and against the node's budget. Every command that bounded its own list now uses that.

**Test.** `bug_3105_no_command_of_a_read_only_user_swells_or_stalls_a_node` in `crates/redis/tests/redis/bounds.rs`.
