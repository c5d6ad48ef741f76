# 3130. An undeclared body does not begin while others keep coming

**Status:** open

**Found by.** A tester of recorded histories, on real processes.

**How it shows.** 200 callers of one Rust process each confirm or await something, and then discover a busy key. A plain `atomically` on a key of its own waited for the whole load, 30 s, while 15,078 later transactions committed.

**Cause.** A body that has confirmed, has slept or has had three retries may not give up its thread, so `Threads::discover` lets it take a permit beyond `paused_bodies`. While such bodies keep coming, no permit is ever free for the queue. Later bodies pass that queue once it is slow.

**Proposed fix,** not tried. Keep a part of the permits for the queue, as a hub's admission queue does against urgent requests.

**Test.** `bug_3130_an_undeclared_body_begins_while_others_keep_coming` in `crates/sim/tests/open_bugs/backlogs.rs` is expected to fail.
