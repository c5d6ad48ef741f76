# 4124. `harbor changes` does not follow a change of members

**Status:** fixed

**Found by.** A tester of the operator's tools, in 4d2deb90.

**How it showed.** After `cluster replace` of a lone node it printed nothing for 120 s, and then said that no node was serving.

**Cause.** It read the cluster file once.

**Fix.** It reads the file again whenever a node fails it, and every 2 s while none serves.

**Test.** `bug_4124_harbor_changes_outlasts_all_the_members_that_it_knew` in `crates/cli/tests/operate/feed.rs`.
