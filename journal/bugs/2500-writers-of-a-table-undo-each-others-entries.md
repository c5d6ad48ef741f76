# 2500. Writers of a table undo each other's entries

**Status:** fixed

**Found by.** [A second reading](../second-reading-of-the-last-fixes.md#tables-later-entries-and-convoys) of 44b2c11c, which brought it in. No release had it.

**How it showed.** Eight writers each added two rows at a time to a table with no index, and read each key first. Of 960 acknowledged rows, 93 were missing from the order by key, so no range had them. An index's leaf was open to the same, and so was that of a `Map` in such a body.

**Cause.** A writer peeked at the leaf that its hints suggested, marked it as read, and went on with the bytes of the peek. That was sound while to read an object at hand took no trip. But a run that has put entries off fetches their leaves before it reads anything else that it came with. Others could write the leaf during that trip, and the run then stored its old bytes over their change.

A write of several entries reads its leaves beforehand, and so was safe. The tests changed an indexed field, which makes two entries.

**Fix.** `guess_leaf` goes on with the bytes that it has read, and checks again that they fit. It costs one more parse of a header.

**Test.** `bug_2500_writers_that_put_entries_off_lose_none_of_the_others` in `crates/harbor/tests/library/tables.rs`.
