# 4052. An overwrite stores a stream's id twice

**Status:** fixed

**Found by.** A tester of this round's fixes to streams and loads, on real processes. No release had it.

**How it showed.** After `XSETID` had gone back, `import --overwrite` left two entries with one id, and the stream later refused every write.

**Cause.** The insertion chose the tree by the greatest id that it had ever held, though the root had that entry.

**Fix.** An entry goes to the tree only if it comes before all in the root.

**Test.** `bug_4052_an_overwrite_stores_no_id_twice_after_the_last_was_set_back` in `crates/cli/tests/operate/data/files.rs`.
