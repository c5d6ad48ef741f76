# 30. A cut-off node answers `TooLarge` and `OutOfMemory` from old values

**Status:** fixed

**Found by.** A reader of the core, at 86b2857.

**How it showed.** A minute after the majority had deleted the objects, a hub that was cut off still refused a transaction for their size, or because the cluster was full. The majority committed the same one.

**Cause.** The hub refused a turn by its own table, and the member failed a finished run at once. Neither waited for the log, as trap 13 asks of errors.
The same went for a write that is too large, and for a body that discovers too many objects. And a hub weighed values that the writers ahead might still shrink, or that only an older run had wanted.

**Fix.** `member/refusals.rs`. Such a transaction ends with a record that writes nothing, and fails when that is acknowledged. If the record is lost, it runs again.
So it does if the hub has said by then that there is room. A hub refuses only a turn with nobody ahead. If a body has discovered the objects, its reads are checked in one more turn first.

**Test.** All of `crates/sim/tests/refusals.rs`. The first two are the first reproduction. Without the fix each test gets `TooLarge` or `OutOfMemory` at once.

**Review.** A second reader broke it once. An old hub that was cut off weighed a body's discovered objects, and the view ended before the turn that checks its reads. The new view then confirmed `TooLarge` for objects that had long been deleted.
A new session now drops such a run. `what_an_old_hub_has_weighed_counts_for_nothing_in_a_new_view` failed before that. The first reproduction was run again, and no longer shows. The other paths of `want_less`, and the bound on retries, were only read.

**Cost.** These two errors take as long as a commit, and one more turn if the objects were discovered. A node that is cut off says `Unavailable` in their place. No format changes.
