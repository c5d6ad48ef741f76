# 3182. A forked child keeps its parent's locks on a store

**Status:** open

**Found by.** A tester of the clients, on real processes.

**How it shows.** A member that keeps a store forks a child, and is killed. The store's marks and two segments stay locked while the child lives. By reading, the next keeper then removes those files and does not reuse them, and their space is free only once the child has ended.

**Cause.** `disk/store.rs` takes its locks on plain files. A child loses only those that are a `WithheldFile`.

**Proposed fix,** not tried. Hold every file of the log as a `WithheldFile`.

**Test.** `bug_3182_a_forked_child_keeps_no_lock_on_a_store` in `crates/harbor/tests/library/open_bugs/forks.rs` is expected to fail.
