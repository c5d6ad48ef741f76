# 3104. One `PUBSUB CHANNELS` stops every node's Redis port, or takes gigabytes

**Status:** fixed

**Found by.** A tester of roles and bad input, at 4d2deb90.

**How it showed.** With a channel of 15 MiB and a pattern of 1 KB, other clients waited for over 20 s at each node. With 150 MiB of names, 30 askers took a node past 3 GiB.

**Cause.** A match cost the pattern's length times the text's, and ran on the connections' loop, under the lock of the audiences. A subscription could have a name that no message can. The reply had no bound, and took no budget.

**Fix.** A match takes time by the sum of the two lengths. A channel's name has the limit of a message. A node examines 64 KiB of names for each page of its answer, outside the lock, and the asker pays for each page as it comes. `KEYS` and the scans have the same matcher.

**Test.** `bug_3104_the_names_of_channels_keep_to_the_limits`, and the two seeded tests of all such commands, in `crates/redis/tests/redis/bounds.rs`.
