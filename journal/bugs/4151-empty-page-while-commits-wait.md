# 4151. A reader gets an empty page though commits wait for it

**Status:** fixed

**Found by.** A tester of the feed, by reading 4d2deb90.

**How it showed.** An empty reply of `CHANGES`, or an empty batch, looks like having caught up. A reader whose link was full, or whose epochs were still being fetched, got one too.

**Cause.** Twice a second a hub answered all who waited, wherever they stood.

**Fix.** A question notes the last epoch that was closed when it came. It gets an empty page only once it is past that, and otherwise waits. So while a lost shard is rebuilt, `CHANGES` waits for it.

**Test.** `bug_4151_a_reader_that_is_behind_gets_no_empty_page` in `crates/sim/tests/log/feed.rs`.
