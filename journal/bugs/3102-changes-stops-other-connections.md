# 3102. `CHANGES` for a large commit stops a node's other clients

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** Eight clients asked for one commit that had copied a set of 400,000 members. An `INCR` on that node waited 10 s. One such reply raised the node's memory by 960 MiB.

**Cause.** The JSON was made on the connections' loop, through the trees of 3101, for any number of readers at once.

**Fix.** Each edit is written as it is read from the note. For more than 16 KiB of notes that is done on another thread, for 4 MiB of notes at once. A reader that finds no room drops its page, waits, and asks again. We first allowed four readers of any size. Their replies then reached the loop together, and on a crowded machine an `INCR` waited 0.3 to 0.8 s, as it did beside `SMEMBERS`.
A page now ends before the commit that would take it past its room, which for `CHANGES` is a megabyte. So only a reply of a single commit can pass 64 MiB. A commit is never cut.

**Test.** `bug_3102_other_connections_go_on_while_a_large_commit_is_read` in `crates/cli/tests/operate/feed.rs`.
