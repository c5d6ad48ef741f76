# 3066. The SQLite mirror keeps trimmed entries, and deletes live ones

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** Twenty entries of a stream got their ids in one millisecond, and five were trimmed. The copy lacked `-10`, `-11` and `-12`, and still had `-2`, `-3` and `-4`.

**Cause.** The example found a splice's rows in the order of their names. A stream's are the texts of its ids, in which `-10` comes before `-2`. The manual did not say how ids sort.

**Fix.** It orders a stream by the two numbers of each id, and the manual says so. Each is compared by its length and then its digits, since SQLite's integers have only 63 bits. The file's tables are the same. A copy that has gone wrong must be deleted, and is then made again.

The example also ended, and again at each start, on a `dict` with bytes for keys. It now stores a list of pairs.

**Test.** `test_bug_3066_the_sqlite_copy_trims_a_stream_by_its_ids` in `python/tests/test_feed.py`.
