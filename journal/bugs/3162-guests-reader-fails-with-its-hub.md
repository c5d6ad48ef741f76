# 3162. A guest's subscriber or reader of the feed fails when its hub does

**Status:** fixed

**Found by.** A tester who followed up leads, in 4d2deb90.

**How it showed.** A guest's hub was cut off, or was killed while the subscriber worked on a message. `subscribe` and `changes` raised `Unavailable` within a second, while the same guest's transactions only waited.

**Cause.** An empty page becomes `Unavailable` on a party that is cut off. For a guest that meant only "not serving", which holds between any two seats.

**Fix.** A guest is cut off once its lease has run out, as for its transactions.

**Test.** `bug_3162_a_guest_s_reader_outlasts_a_hub_that_is_cut_off_and_fails_only_with_the_cluster` in `crates/harbor/tests/library/feed.rs`.
