# 3068. An expired collection is never `deleted` if one of its kind takes its place

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90. It is what was left of 2200.

**How it showed.** A small hash expired, and `HSET` set the same field again before the sweeper came. The feed had one `edited` with no edits. A copy that lets keys go by `expires` then lacked the field.

**Cause.** `describe_key` compared the new collection with any old one of its kind, expired or not.

**Fix.** One that has expired is `deleted`, and the new one is told whole.

The notes are made after the body, so a key may expire in between. It has gone on if it keeps that expiry or its parts. A small one that is renewed in just that span is told as deleted and made again, in one commit. That leaves every copy right, also one that has let it go.
A string that takes an expired one's place is still only a `set`, which replaces whatever the key held.

**Test.** `bug_3068_an_expired_collection_is_deleted_though_one_of_its_kind_takes_its_place` in `crates/cli/tests/operate/feed.rs`, for five kinds.
