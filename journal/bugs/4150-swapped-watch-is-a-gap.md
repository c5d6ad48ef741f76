# 4150. A watch that gives way to a longer or shorter one is a gap

**Status:** fixed

**Found by.** A tester of the feed, by reading 4d2deb90.

**How it showed.** After `harbor feed --watch ab --unwatch a`, a reader of `ab` was refused, though its keys had been watched throughout.

**Cause.** A view took over a prefix's first epoch only from the very same prefix.

**Fix.** It takes it from any that covered it. It also keeps that of a former prefix which a shorter one now covers, up to 128 in all. One that it forgets is a gap, as before.

**Test.** `bug_4150_a_prefix_keeps_its_start_while_any_watch_covers_it` in `crates/core/src/types/feed.rs`. The older test beside it expected the gap in one step, and now expects the earlier start.
