# 1442. A contended `WATCH` hangs for good after a flush

**Status:** fixed

**Found by.** A tester of [the atomic flush](1201-flushall-is-not-atomic.md), on real processes. 370d2925 does not have it.

**How it showed.** Three `WATCH` loops shared a key. After one or two `FLUSHALL`s, a `WATCH` never got its reply.

**Cause.** A pinned transaction was not to wait, but every transaction now waits for a flush. It stayed at the head of its node's line, woke unpinned, and so never left. All later pinned turns slept behind it.

**Fix.** It leaves the line when it begins to wait. It wakes revocable, as does one that was so before.

**Test.** `pinned_transactions_go_on_after_some_have_waited_for_a_flush` in `crates/harbor/src/api/flush.rs`.

**Cost.** A loop whose turn meets a flush may fail once more.
