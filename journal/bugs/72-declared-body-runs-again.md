# 72. A declared body is run again, where the rustdoc said that it is not

**Status:** open

**How it showed.** A body that kept to its declared key, and took 300 ms, ran twice as soon as a rival wanted that key.

**Cause.** A first turn is revoked after 200 ms. The rustdoc of `Transaction` and of Python's `atomically` said that such a body "is not run again however many others want them".

**Tried.** No code, for that sentence cannot be kept while a paused holder freezes nobody. After 200 ms, nothing tells a body that is about to return from one that is stuck.
If the turn is taken away, the rival commits, and the first body has read an old value: it must run again. If it is not, each stuck body freezes its keys on every node for its whole time limit, one after another, as in [bug 41](41-no-thread-keeps-a-hot-key.md).
Both sentences now say what [the promises](../../docs/promises.md) always did: it holds for a body that returns within 200 ms.

**Test.** `a_slow_body_that_keeps_to_its_declared_objects_is_not_run_again` in `crates/sim/tests/threads.rs`, expected to fail.

**Review.** Read. The argument above holds for a node that pauses in mid-body. Its rival must commit, or it would be frozen. The first body has then read an old value, and must still commit. So it runs again, and only because another wanted its key: the old sentence cannot be kept as it stood.
It does not show that 200 ms is needed. A hub can tell a paused node from a slow body, by its probes, and shuts the former out. So a healthy node's declared body could keep its keys for its whole 5 s. That is a choice against [holding others up](41-no-thread-keeps-a-hot-key.md), and no proof. The bug is rightly open.

**Cost.** None known.

**Known issue.** A body that takes over 200 ms may be run again, even if it keeps to its declared keys. Give no body an effect outside its transaction.
