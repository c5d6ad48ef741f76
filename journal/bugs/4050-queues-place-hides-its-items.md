# 4050. An import's place in a queue hides items from a later import

**Status:** fixed

**Found by.** A tester of this round's fixes to streams and loads, on real processes. No release had it.

**How it showed.** An export that was taken during a queue's import gave an empty queue in another cluster. And after an import was cut short and its half queue deleted, the next left 10,000 items out. Both exited with 0.

**Cause.** The fix of 3005 keeps the place under a plain key. That was exported too, and it outlived the queue.

**Fix.** An export leaves such keys out. A run that finds a place and an empty queue cannot tell workers from a deletion, so it stops, and names the way on for each. That costs a rerun beside quick workers an edit of its file.

**Test.** `bug_3005_an_import_that_is_cut_short_goes_on_after_the_jobs_that_workers_have_taken` in `crates/harbor/src/records/tests.rs`.
