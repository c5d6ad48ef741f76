# 3130. An undeclared body does not begin while others keep coming

**Status:** fixed

**Found by.** A tester of recorded histories, on real processes.

**How it showed.** 200 callers of one Rust process each confirm or await something, and then discover a busy key. A plain `atomically` on a key of its own waited for the whole load, 30 s, while 15,078 later transactions committed.

**Cause.** A body that has confirmed, has slept or has had three retries may not give up its thread, so `Threads::discover` lets it take a permit beyond `paused_bodies`. While such bodies keep coming, no permit is ever free for the queue. Later bodies pass that queue once it is slow.

**Fix.** Permits that were taken out of turn are counted apart. However many those are, once the queue is slow the others may have an eighth of `paused_bodies` (`admission/threads.rs`). A hub's admission queue keeps a part from urgent requests in the same way.

**Cost.** Up to nine more bodies are paused at once, and only while others have passed the bound and the queue is slow. The first fix did not wait for a slow queue, and a backlog of 3,000 bodies then took 122 threads once, where its test allows 120. That this was the cause is reasoned, not shown.

**Test.** `bug_3130_an_undeclared_body_begins_while_others_keep_coming` in `crates/sim/tests/open_bugs/backlogs.rs` fails without the fix.
