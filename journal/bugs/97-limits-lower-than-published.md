# 97. Four limits are lower than published

**Status:** open

**How it showed.** A script on 10,000 keys was refused, and so was `ONCE` with an `MSET` of as many. So were `SADD` and `ZADD` of an item of 1 MiB less 320 bytes. `SMEMBERS` failed on 12 MB of 20-byte members, where about 14 MB is published.

**Cause.** A script's text and a token's receipt count as keys. A member's hash and score count as part of the item. Small members have more overhead than the published figure allows for.

**Tried.** The four limits are mended. Scripts' texts and receipts are excused as the library's own objects are, up to about 60 in one transaction. A member's hash and score count within the 320 bytes.
Format 28's stamp on a receipt had taken 16 bytes from the largest reply of `ONCE`. It now counts within an entry's 64 bytes of overhead. So a reply of one string may again have 1 MiB, less 84 bytes and the token. That is still short of a whole MiB, as it always was.

For the 14 MB, leaves of 4 KiB were tried in place of 2 (`MAP_LEAF_BYTES`), and taken back. The 12 MB could then be read. But a write logs whole leaves, so an `SREM` of 9,000 scattered members, which works now, went over the 16 MiB that a transaction may write.
Next we would let a transaction read more than 10,000 parts, within its 64 MiB. That changes a limit of the core (`MAX_WANTS`).

**Test.** In `crates/redis/tests/redis/limits.rs`, `a_script_and_a_token_leave_room_for_ten_thousand_keys` and `the_largest_item_fits_in_every_kind_of_collection` were seen to fail without the fix. So was `a_token_keeps_the_largest_reply`. `one_command_reads_twelve_megabytes_of_small_members` is expected to fail. `one_command_removes_nine_thousand_scattered_members` fails with the larger leaves. The first reproduction, which has only the four limits, no longer shows.

**Review.** A second reader put five of the largest items into one set, hash and sorted set on real nodes, and read, moved and removed some. That held. The excusing of keys was only read. The change to the receipt's stamp has had no second reader.

**Cost.** None known.

**Known issue.** With very small members, one command may fail to read 12 MB of a set or hash or 29 MB of a list, or to `COPY` half of that, which is less than is published. Use `SSCAN`, `HSCAN` or ranges. And a reply under `ONCE` must be about 100 bytes short of 1 MiB.
