# 4123. One frozen node ends `harbor changes` with a gap

**Status:** fixed

**Found by.** A tester of the operator's tools, in 4d2deb90.

**How it showed.** One of three nodes got SIGSTOP. The readers that had picked it printed nothing for 30 s, by when their changes had been dropped.

**Cause.** The command waited 30 s for any page, since one may be as large as a transaction.

**Fix.** While it waits for a page, it asks the node every 2 s whether it serves, and leaves one that does not say so in 2 s. A slow page of a sound node is waited for.

**Test.** `bug_4123_harbor_changes_soon_leaves_a_frozen_node` in `crates/cli/tests/operate/feed.rs`.
