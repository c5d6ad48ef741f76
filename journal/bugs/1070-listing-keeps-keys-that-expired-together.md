# 1070. A listing shows most of the keys that expired together

**Status:** fixed

**Found by.** A tester of the fix of expiry, by reading, at d8bfe62d. 370d2925 does not have it.

**How it showed.** 30,000 keys had one expiry. After it, `DBSIZE` and `KEYS` gave 25,904.

**Cause.** The fix of [827](827-listings-show-expired-keys.md) ended its sweep at a page with no cursor. A page of expired objects has none in the last shard, even when it is full. What was left was then taken for spoiled.

**Fix.** The sweep ends only at a page with nothing new.

**Test.** `keys_that_expire_together_are_in_no_listing_though_they_fill_many_pages`.

**Cost.** One more page for each sweep.
