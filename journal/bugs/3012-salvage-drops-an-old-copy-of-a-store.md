# 3012. A salvage throws away a store's old copy when it is given the newer one too

**Status:** fixed

**Found by.** A tester of stores and salvages, on real processes.

**How it showed.** A machine's snapshot alone gave 2,000 keys. With the same machine's damaged disk beside it, the salvage saved none.

**Cause.** What all copies of a store said of one tenure was merged, and then merged into each directory. So no source was left that counted the snapshot's epochs as its log, and they were dropped as trimmed.

**Fix.** Each copy has its own progress, and so its own extent of the log. A directory is placed by the copy nearest to its bookmark, and keeps the extent of its own segments too. It costs nothing outside a salvage.

**Test.** `bug_3012_one_more_source_never_costs_a_key_and_the_verdict_is_true` in `crates/sim/tests/log/wrecks.rs` adds directories and stores of four moments one by one, some of them damaged.
