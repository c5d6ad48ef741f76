# 97. Four limits are lower than published

**Status:** open

**How it showed.** A script on 10,000 keys was refused, and so was `ONCE` with an `MSET` of as many. So were `SADD` and `ZADD` of an item of 1 MiB less 320 bytes. `SMEMBERS` failed on 12 MB of 20-byte members, where about 14 MB is published.

**Cause.** A script's text and a token's receipt count as keys. A member's hash and score count as part of the item. Small members have more overhead than the published figure allows for.

**Tried.** Nothing yet. Excuse the Redis layer's own objects as the library's are, and count a member's overhead within the 320 bytes.

**Test.** `a_script_and_a_token_leave_room_for_ten_thousand_keys` and `the_largest_item_fits_in_every_kind_of_collection` in `crates/redis/tests/redis/limits.rs`, expected to fail.

**Cost.** None known.

**Known issue.** A script or a token takes one of a transaction's 10,000 keys, and a set's largest item is up to 16 bytes less than published. One command may fail to read 12 MB of very small members: use `SSCAN`.
