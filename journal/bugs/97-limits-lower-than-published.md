# 97. Four limits are lower than published

**Status:** fixed

**Found by.** The outside check of the promises, at 86b2857.

**How it showed.** A script on 10,000 keys was refused, and so was `ONCE` with an `MSET` of as many. So were `SADD` and `ZADD` of an item of 1 MiB less 320 bytes. `SMEMBERS` failed on 12 MB of 20-byte members, where about 14 MB is published,
and `LRANGE` on 29 MB of 10-byte items. So did `COPY` of half of either. A reply under `ONCE` had to be about 100 bytes short of 1 MiB.

**Cause.** Harbor's own overhead counted against the user's limits. Scripts' texts, receipts and the parts of collections counted as keys. A member's hash and score counted as part of the item.
Each item of a reply counted for the 32 bytes that it takes in memory. A receipt shared one object with its token.

**Fix.** Scripts' texts and receipts are excused as the library's own objects are, up to about 60 in one transaction. A member's hash and score count within the 320 bytes.
A transaction may use 40,000 parts besides its 10,000 keys, and write 4 MiB of parts besides its 16. The core bounds the sums, and the library tells keys from parts (`body/tx.rs`).
Parts are not bounded by bytes alone, since each part of a node works on a whole request in one poll. An item of a reply counts for 8 bytes, about as on the wire. A receipt that is too large for one object takes two (`session/token.rs`).

Leaves of 4 KiB were tried first, and taken back. A write logs whole leaves, so an `SREM` of 9,000 scattered members went over what a transaction may write.

The documents also said that a collection may have any size, and elsewhere that some commands fail on a large one. Both are true, and each place now says so: the limits are a transaction's.
Those limits come first for the very smallest items. 30 MB of 2-byte items would be a reply of 120 MB, and the copy of half of them would write 30 MB.

**Test.** In `crates/redis/tests/redis/limits.rs`, these were seen to fail without the fix: `a_script_and_a_token_leave_room_for_ten_thousand_keys`, `the_largest_item_fits_in_every_kind_of_collection` and `one_command_reads_twelve_megabytes_of_small_members`.
`one_command_copies_fifteen_megabytes_of_small_items_and_another_reads_thirty` fails if an item of a reply counts for 32 bytes. `one_command_removes_nine_thousand_scattered_members` fails with the larger leaves. The first reproduction no longer shows.
`a_token_keeps_the_largest_reply` has changed, and [is as strict](../changed-tests.md#since-86b2857). It wanted a reply just short of 1 MiB refused. It now wants that and a whole MiB kept, and 2 MiB refused.

**Review.** A second reader put five of the largest items into one set, hash and sorted set on real nodes, and read, moved and removed some. That held. Another had 24 clients read a set of 2.5 million tiny members at once. The node peaked at 1.3 GB: such a reply is charged only once it is made, but a member's window lets few large turns run together.
Through a hub of 86b2857, this build read a set of 38 MB and copied a list of 18 MB, and no view ended. The test of upgrades passes.
A tester ran the published limits on real nodes under kills and pauses, through a restore, and beside 86b2857. They held.

**Cost.** The widest request is five times as wide, and the largest record a quarter larger, so the longest poll is longer. The largest reply takes 256 MiB of memory, and so four commands that have waited for room run at once, where ten did.
A receipt is split only from format 28 on.
