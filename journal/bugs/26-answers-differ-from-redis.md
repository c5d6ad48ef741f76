# 26. `ZREMRANGEBYLEX` deletes members outside its range, and other answers differ from Redis's

**Status:** fixed

**Found by.** A reader of the Redis layer, at 86b2857.

**How it showed.** Twelve cases gave other answers than Redis 7.0 does, and the manual listed none of them.

**Cause.** Each had its own. The table has them.

**Fix.** Each is mended where it lies.

| Case | Was | Is |
|---|---|---|
| `BYLEX` among different scores | A seek under the first score | Redis's walk of a small set, with one seek for each score that it passes |
| Members that share 128 KiB | Refused, for an inner node could not tell them apart | The separator is cut short. A binary search settles the tie |
| `LREM`, `LPOS`, `LINSERT` | Pages grew by count, and read far beyond the item | A page weighs a few megabytes at most, by the counts in the tree |
| The last item, after `RENAME` to a longer key | It had no room in the root, so the pop was refused | The list, hash or set stays large |
| Random members | Drawn by hash, which a scan and its removals leave uneven | Drawn by random children, and less often from thin nodes |
| `big_number`, `verbatim_string` | An empty array | Replies of their own |
| `cjson.decode` | As strict as `serde_json` | A reader of ours, with cjson's grammar and its errors |
| `table.foreach`, `foreachi`, `string.gfind`, `gcinfo`, `collectgarbage`, `cjson.encode_keep_buffer` | Missing | There. `collectgarbage` steers nothing, [for safety](../lua-advisories.md) |

Two corners were left, which [bug 213](213-map-keys-that-share-128-kib.md) has mended: such names in a hash or a set, and such a pop by the library.

**Test.** `ranges_by_name_among_different_scores`, `the_corners_of_lua_s_library` and `json_is_decoded_as_by_cjson` in `crates/redis/tests/redis/against_redis.rs`.
`members_of_a_sorted_set_may_differ_only_at_their_ends`, `a_search_of_a_list_reads_little_beyond_what_it_finds`, `a_collection_can_be_emptied_under_a_key_too_long_to_hold_its_last_item` and
`random_members_come_evenly_after_most_were_scanned_and_removed` in `crates/redis/tests/redis/large.rs`. Each failed without its fix. The reproduction no longer shows.
A test in `scripts.rs` demanded that `collectgarbage` and `gcinfo` be absent. `a_script_cannot_steer_the_collector` takes that part's place.

**Review.** Run beside a real Redis, with random input: 77,000 texts for `cjson.decode`, 16,000 commands by name among mixed scores, 3,500 on members that share 128 KiB, and 5,900 on lists under a long key. No answer differed.
In format 27 the tie and the pop were refused, and the old release then read all that the new one had stored.

**Cost.** Format 28 has cut separators, a list with one empty end, and two more kinds of reply in receipts. Until a cluster is upgraded, the first two are refused as before, and those replies are plain strings.
`BYLEX` reads a set with many scores up to its bounds. A search of a long list, and a random draw, take more trips. None of that was measured.
